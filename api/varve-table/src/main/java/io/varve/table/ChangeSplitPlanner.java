package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.protocol.v1.FailureCode;
import io.varve.table.ChangeSplit.BlockGroup;
import io.varve.table.ChangeSplit.ChangedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Divides {@link TableChanges} into splits for parallel workers. All splits have the columns of one version of the table, because the
 * schema of a running query cannot change. It fetches only the blocks whose changed rows no version has declared. Thread-safe.
 */
public final class ChangeSplitPlanner {
    /** Each version's deletes are fetched in turn, so they would make a split of few bytes slow. */
    private static final int MAX_GROUP_COUNT = 64;

    private static final int MAX_BLOCK_COUNT = 1000;

    private final Database database;
    private final TableSnapshot table;
    private final int workerCount;
    private final long maxSplitBytes;

    private record LocatedChange(long readVersion, ChangedBlock change) {}

    /** Splits have the columns of {@code table}. They are small enough for {@code workerCount}, and end at {@code maxSplitBytes} stored bytes. */
    public ChangeSplitPlanner(Database database, TableSnapshot table, int workerCount, long maxSplitBytes) {
        checkArgument(workerCount > 0, "workerCount is %s; expected at least 1", workerCount);
        this.database = database;
        this.table = table;
        this.workerCount = workerCount;
        this.maxSplitBytes = maxSplitBytes;
    }

    /** Returns all rows of {@code version} as its inserts. It throws like {@link #planChanges}. */
    public List<ChangeSplit> planTable(long version) {
        TableSnapshot listed = TableSnapshot.open(database.getSnapshot(version), table.getName());
        checkColumns(listed);
        List<LocatedChange> changes = new ArrayList<>();
        for (BlockInfo block : listed.listBlocks(List.of())) {
            changes.add(new LocatedChange(
                    version, new ChangedBlock(version, ChangedRows.Kind.INSERT, block.toDescriptor(), null)));
        }
        return divideChanges(changes);
    }

    /**
     * Returns the changes in their order. It also throws what {@link TableChanges#open(Database, String, long, long)} does.
     *
     * @throws TableException if the rows of {@code toVersion} cannot be read with this planner's columns
     */
    public List<ChangeSplit> planChanges(long fromVersion, long toVersion) {
        TableChanges changes;
        try {
            changes = TableChanges.open(database, table.getName(), fromVersion, toVersion);
        } catch (NotFoundException e) {
            // The range has no drop, so the table was created after it.
            if (e.getCode() == FailureCode.TABLE_NOT_FOUND && toVersion < table.getVersion()) {
                return List.of();
            }
            throw e;
        }
        checkColumns(TableSnapshot.open(database.getSnapshot(toVersion), table.getName()));
        NavigableSet<Long> removingVersions = new TreeSet<>(changes.listRemovingVersions());
        removingVersions.add(toVersion + 1);
        List<LocatedChange> located = new ArrayList<>();
        for (ChangedRows changed : changes.withoutValues()) {
            BlockInfo block = changed.rows().getInfo();
            boolean hasAllRows = changed.rows().getRowCount()
                    == BlockStatistics.ofBlock(table.getName(), block).rowCount();
            // Consecutive appends share the last version before a removal, and so one scan.
            long endVersion = changed.kind() == ChangedRows.Kind.DELETE
                    ? changed.version()
                    : requireNonNull(removingVersions.higher(changed.version()));
            located.add(new LocatedChange(
                    endVersion - 1,
                    new ChangedBlock(
                            changed.version(),
                            changed.kind(),
                            block.toDescriptor(),
                            hasAllRows ? null : changed.rows().getStoredIndexes())));
        }
        return divideChanges(located);
    }

    /** The columns of a later version read the blocks of an earlier one, unless the table was reset in between. */
    private void checkColumns(TableSnapshot other) {
        StoredSchema schema = table.getStoredSchema();
        if (other.getStoredSchema().storedColumns().equals(schema.storedColumns())) {
            return;
        }
        if (other.getVersion() > table.getVersion()) {
            throw new TableException(
                    "The columns of table '%s' changed between the versions %d and %d. Open the table again, and continue with its new columns"
                            .formatted(table.getName(), table.getVersion(), other.getVersion()));
        }
        if (!table.continuesFrom(other)) {
            throw new TableException(
                    "Table '%s' was restored, truncated or dropped between the versions %d and %d, and has other columns. Read the whole table, and continue from there"
                            .formatted(table.getName(), other.getVersion(), table.getVersion()));
        }
    }

    private List<ChangeSplit> divideChanges(List<LocatedChange> changes) {
        long totalBytes = changes.stream()
                .mapToLong(located -> located.change().block().getStoredSize())
                .sum();
        long targetBytes = Math.min(maxSplitBytes, totalBytes / workerCount + 1);
        ByteString metadata = ByteString.copyFrom(table.getMetadata());
        List<ChangeSplit> splits = new ArrayList<>();
        int index = 0;
        while (index < changes.size()) {
            List<BlockGroup> groups = new ArrayList<>();
            int endIndex = Math.min(changes.size(), index + MAX_BLOCK_COUNT);
            for (long bytes = 0; index < endIndex && bytes < targetBytes && groups.size() < MAX_GROUP_COUNT; index++) {
                LocatedChange located = changes.get(index);
                if (groups.isEmpty() || groups.get(groups.size() - 1).readVersion() != located.readVersion()) {
                    groups.add(new BlockGroup(located.readVersion(), new ArrayList<>()));
                }
                groups.get(groups.size() - 1).blocks().add(located.change());
                bytes += located.change().block().getStoredSize();
            }
            splits.add(new ChangeSplit(database.getName(), table.getName(), metadata, groups));
        }
        return splits;
    }
}
