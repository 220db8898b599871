package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.client.BlockInfo;
import io.varve.client.ChangeFeed;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VersionInfo;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.ChangedRows.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rows of a typed table that a range of versions inserted and deleted. Applying them in order to the table of the first version gives
 * that of the last. They have the columns of the last version, and come in version order, with each version's deletes first.
 *
 * <p>It reads only the blocks that those versions added, removed or marked. A version's deletes are the rows that it marked, and those of its
 * removed blocks that its copies lack, which it declares unless they are many. A compaction declares that it changes no row, and is skipped. Each iteration reads the blocks
 * again, and throws {@link io.varve.client.VersionExpiredException} if a version that it needs expires meanwhile. A {@linkplain
 * Database#setHold hold} prevents that. Thread-safe.
 */
public final class TableChanges implements Iterable<ChangedRows> {
    /** One listing serves consecutive appends of up to this many blocks. */
    private static final int MAX_BATCH_BLOCK_COUNT = 10_000;

    /** The heap of a version's change and of its step, and that of each block id in them and in the listing of those blocks. */
    private static final int CHANGE_BYTES = 512;

    private static final int BLOCK_ID_BYTES = 96;

    /** A table's changes by version, up to and including {@code lastVersion}. */
    record History(Map<Long, VersionInfo.Change> changes, long lastVersion) {}

    private final Database database;
    private final long fromVersion;
    private final TableSnapshot last;
    private final Map<Long, VersionInfo.Change> history;

    // The columns that are fetched.
    private final List<Column> insertColumns;
    private final List<Column> deleteColumns;

    /** Each reads the changes of one version, or of consecutive appends. */
    private final List<Supplier<Iterable<ChangedRows>>> steps = new ArrayList<>();

    private TableChanges(
            Database database,
            long fromVersion,
            TableSnapshot last,
            Map<Long, VersionInfo.Change> history,
            List<Column> insertColumns,
            List<Column> deleteColumns) {
        this.database = database;
        this.fromVersion = fromVersion;
        this.last = last;
        this.history = history;
        this.insertColumns = insertColumns;
        this.deleteColumns = deleteColumns;
        planSteps();
    }

    /** Like {@link #open(Database, String, long, long)}, up to the latest version. */
    public static TableChanges open(Database database, String table, long fromVersion) {
        return open(database, table, fromVersion, database.getSnapshot());
    }

    /**
     * Reads the history of the versions after {@code fromVersion}, up to and including {@code toVersion}. The table may be created by one of them.
     *
     * @throws TableResetException if one of them restores the database, or truncates or drops the table
     * @throws io.varve.client.VersionExpiredException if one of them has expired, or one that precedes a deletion
     */
    public static TableChanges open(Database database, String table, long fromVersion, long toVersion) {
        return open(database, table, fromVersion, database.getSnapshot(toVersion));
    }

    private static TableChanges open(Database database, String table, long fromVersion, Snapshot to) {
        checkArgument(
                fromVersion >= 0 && fromVersion <= to.getVersion(),
                "The first version is %s; expected one from 0 to the last version, %s",
                fromVersion,
                to.getVersion());
        return open(
                database,
                table,
                fromVersion,
                to,
                readHistory(database, table, fromVersion, to.getVersion(), Long.MAX_VALUE));
    }

    /** {@code history} ends with the version of {@code to}. */
    static TableChanges open(Database database, String table, long fromVersion, Snapshot to, History history) {
        VersionInfo.Change first = history.changes().get(fromVersion + 1);
        if (first != null && !isAppend(first) && !first.rowsUnchanged()) {
            // Fails before any row is returned.
            database.getSnapshot(fromVersion);
        }
        TableSnapshot last = TableSnapshot.open(to, table);
        List<Column> columns = last.getSchema().columns();
        return new TableChanges(database, fromVersion, last, history.changes(), columns, columns);
    }

    /**
     * Returns the same changes, whose deleted rows have values only in {@code columns}, and null in the others. A consumer that applies
     * changes by a key needs no more, and the other columns of the blocks with deleted rows are then not fetched.
     */
    public TableChanges withDeleteColumns(List<String> columns) {
        checkArgument(!columns.isEmpty(), "columns is empty; expected at least one column for the deleted rows");
        return new TableChanges(
                database,
                fromVersion,
                last,
                history,
                insertColumns,
                columns.stream().map(getSchema()::getColumn).toList());
    }

    /** Returns the same changes, of which only the blocks and the row indexes can be read. */
    TableChanges withoutValues() {
        return new TableChanges(database, fromVersion, last, history, List.of(), List.of());
    }

    /** Returns the versions that removed or marked a block. */
    List<Long> listRemovingVersions() {
        return List.copyOf(
                Maps.filterValues(history, change -> !isAppend(change)).keySet());
    }

    public long getFromVersion() {
        return fromVersion;
    }

    /** Returns the last version, which is the first one of the next range. */
    public long getToVersion() {
        return last.getVersion();
    }

    public TableSchema getSchema() {
        return last.getSchema();
    }

    @Override
    public Iterator<ChangedRows> iterator() {
        return FluentIterable.from(steps)
                .transformAndConcat(Supplier::get)
                .filter(changed -> changed.rows().getRowCount() > 0)
                .iterator();
    }

    static String describeRestore(VersionInfo restore) {
        return restore.restoredTables().isEmpty() ? "restored the database" : "restored the table";
    }

    /**
     * Reads and reserves the changes up to {@code toVersion}, or up to the one with which their heap reaches {@code maxBytes}. A feed fails on an
     * expired version or a dropped database, which a listing would omit.
     */
    static History readHistory(Database database, String table, long fromVersion, long toVersion, long maxBytes) {
        long heapBytes = 0;
        Map<Long, VersionInfo.Change> history = Maps.newLinkedHashMap();
        ChangeFeed feed = database.watch(fromVersion);
        for (Iterator<VersionInfo> versions = feed.iterator();
                feed.getLastVersion() < toVersion && heapBytes < maxBytes; ) {
            VersionInfo version = versions.next();
            if (version.restoresTable(table)) {
                throw new TableResetException(
                        table,
                        version.version(),
                        describeRestore(version) + " to version "
                                + version.restoredVersion().getAsLong());
            }
            for (VersionInfo.Change change : version.changes()) {
                if (change.table().equals(table)) {
                    if (change.dropped() || (change.truncated() && !change.created())) {
                        throw new TableResetException(
                                table, version.version(), (change.dropped() ? "dropped" : "truncated") + " the table");
                    }
                    WorkMeter.reserveBytes(estimateBytes(change));
                    heapBytes += estimateBytes(change);
                    history.put(version.version(), change);
                }
            }
        }
        return new History(history, feed.getLastVersion());
    }

    private static long estimateBytes(VersionInfo.Change change) {
        long blockCount = (long) change.addedBlockCount()
                + change.removedBlockIds().size()
                + change.markedBlockIds().size()
                + change.deletedRows().size();
        long rowCount =
                change.deletedRows().values().stream().mapToLong(List::size).sum();
        return CHANGE_BYTES + BLOCK_ID_BYTES * blockCount + 2 * Integer.BYTES * rowCount;
    }

    private static boolean isAppend(VersionInfo.Change change) {
        return change.removedBlockIds().isEmpty() && change.markedBlockIds().isEmpty();
    }

    private void planSteps() {
        List<Long> appendedIds = new ArrayList<>();
        long appendVersion = fromVersion;
        for (Map.Entry<Long, VersionInfo.Change> entry : history.entrySet()) {
            VersionInfo.Change change = entry.getValue();
            if (!isAppend(change) || appendedIds.size() >= MAX_BATCH_BLOCK_COUNT) {
                addAppends(appendVersion, appendedIds);
            }
            if (isAppend(change)) {
                appendedIds.addAll(listAddedIds(change, 0, change.addedBlockCount()));
                appendVersion = entry.getKey();
            } else if (!change.rowsUnchanged()) {
                steps.add(() -> readVersion(entry.getKey(), change));
            }
        }
        addAppends(appendVersion, appendedIds);
    }

    /** No version up to {@code version} has changed those blocks. It clears {@code blockIds}. */
    private void addAppends(long version, List<Long> blockIds) {
        List<Long> batch = List.copyOf(blockIds);
        blockIds.clear();
        if (!batch.isEmpty()) {
            steps.add(() -> Iterables.transform(
                    readBlocks(database.getSnapshot(version), batch, insertColumns),
                    block -> new ChangedRows(block.getInfo().getAddedVersion(), Kind.INSERT, block)));
        }
    }

    private Iterable<ChangedRows> readVersion(long version, VersionInfo.Change change) {
        Snapshot before = database.getSnapshot(version - 1);
        Snapshot after = database.getSnapshot(version);
        int newCount = change.removedBlockIds().isEmpty() ? change.addedBlockCount() : change.insertedBlockCount();
        boolean isDeclared = !change.deletedRows().isEmpty();
        // Without a declaration, only the values tell which rows are copies.
        RowComparison.Side removed = new RowComparison.Side(last.withSnapshot(before), change.removedBlockIds());
        RowComparison.Side copies = new RowComparison.Side(
                last.withSnapshot(after),
                isDeclared ? List.of() : listAddedIds(change, newCount, change.addedBlockCount()));
        RowComparison.pairRows(removed, copies);
        Iterable<RowBlock> deleted = Iterables.concat(
                readMarkedRows(before, after, change.markedBlockIds()),
                isDeclared ? readDeclaredRows(before, change.deletedRows()) : removed.readUnpairedRows(deleteColumns));
        Iterable<RowBlock> inserted = Iterables.concat(
                readBlocks(after, listAddedIds(change, 0, newCount), insertColumns),
                copies.readUnpairedRows(insertColumns));
        StoredSchema deleteSchema = last.getStoredSchema().retainStoredColumns(deleteColumns);
        return Iterables.concat(
                Iterables.transform(
                        deleted, block -> new ChangedRows(version, Kind.DELETE, block.withSchema(deleteSchema))),
                Iterables.transform(inserted, block -> new ChangedRows(version, Kind.INSERT, block)));
    }

    private Iterable<RowBlock> readMarkedRows(Snapshot before, Snapshot after, List<Long> blockIds) {
        Map<Long, RowSet> marked = new HashMap<>();
        for (BlockInfo block : last.withSnapshot(after).streamBlocks(blockIds)) {
            marked.put(block.getId(), RowSet.copyOf(block.getMarkedRows()));
        }
        return readDeletedRows(
                before,
                blockIds,
                block -> requireNonNull(marked.get(block.getId())).toBitSet());
    }

    /** The leader does not compare the declared indexes with the row counts. */
    private Iterable<RowBlock> readDeclaredRows(Snapshot before, Map<Long, List<Integer>> rowsByBlockId) {
        return readDeletedRows(before, rowsByBlockId.keySet(), block -> {
            int rowCount = BlockStatistics.ofBlock(last.getName(), block).rowCount() + block.getMarkedRowCount();
            BitSet rows = new BitSet();
            requireNonNull(rowsByBlockId.get(block.getId())).stream()
                    .filter(row -> row < rowCount)
                    .forEach(rows::set);
            return rows;
        });
    }

    private Iterable<RowBlock> readDeletedRows(
            Snapshot before, Collection<Long> blockIds, Function<BlockInfo, BitSet> findRows) {
        return last.withSnapshot(before)
                .readSelectedRows(before.findBlocks(last.getName(), blockIds), deleteColumns, findRows);
    }

    /** Stored names keep their meaning until a reset, so the last version's schema reads the blocks of all earlier ones. */
    private Iterable<RowBlock> readBlocks(Snapshot snapshot, Collection<Long> blockIds, List<Column> columns) {
        return last.withSnapshot(snapshot).readBlocks(snapshot.findBlocks(last.getName(), blockIds), columns);
    }

    private static Collection<Long> listAddedIds(VersionInfo.Change change, int startIndex, int endIndex) {
        return ContiguousSet.closedOpen(change.firstBlockId() + startIndex, change.firstBlockId() + endIndex);
    }
}
