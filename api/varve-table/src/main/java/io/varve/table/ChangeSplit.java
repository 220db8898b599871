package io.varve.table;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.VarveClient;
import io.varve.protocol.v1.BlockDescriptor;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Consecutive changed rows of one table, from a {@link ChangeSplitPlanner}. Processes of one release can exchange it. Immutable. */
public final class ChangeSplit implements Serializable {
    private static final long serialVersionUID = 1;

    private final String database;
    private final String table;
    private final ByteString tableMetadata;
    private final List<BlockGroup> groups;

    /** {@code storedRows} is null for all rows that {@code block} does not mark. */
    record ChangedBlock(
            long version,
            ChangedRows.Kind kind,
            BlockDescriptor block,
            @Nullable BitSet storedRows) implements Serializable {
        ChangedRows selectRows(RowBlock rows) {
            return new ChangedRows(
                    version,
                    kind,
                    storedRows == null
                            ? rows
                            : rows.selectRows(RowIndexes.toVisible(
                                    storedRows, rows.getInfo().getMarkedRows())));
        }
    }

    /** Blocks that {@code readVersion} has. */
    record BlockGroup(long readVersion, List<ChangedBlock> blocks) implements Serializable {}

    ChangeSplit(String database, String table, ByteString tableMetadata, List<BlockGroup> groups) {
        this.database = database;
        this.table = table;
        this.tableMetadata = tableMetadata;
        this.groups = groups;
    }

    /**
     * Fetches {@code columns} of the changes, in order and in bounded memory.
     *
     * @param columns have the names and types of the planner's table
     * @param fetchedBytes is increased by the stored bytes that are requested
     */
    public Iterator<ChangedRows> readChanges(VarveClient client, List<Column> columns, LongAdder fetchedBytes) {
        StoredSchema schema = StoredSchema.parseMetadata(tableMetadata);
        return Iterators.concat(Iterators.transform(groups.iterator(), group -> {
            TableScan scan = new TableScan(
                    client.getDatabase(database)
                            .getSnapshot(group.readVersion())
                            .withMarkedBlocks(),
                    table,
                    schema,
                    columns.stream().map(Column::name).collect(Collectors.toSet()),
                    Lists.transform(group.blocks(), changed -> BlockInfo.fromDescriptor(changed.block()))
                            .iterator(),
                    KeyMatcher.ALL_ROWS,
                    fetchedBytes,
                    /* decompressesAhead= */ false);
            Iterator<ChangedBlock> changes = group.blocks().iterator();
            return Iterators.transform(scan, rows -> changes.next().selectRows(rows));
        }));
    }

    /** Returns the first version that deletes one of these rows. */
    public OptionalLong findDeletingVersion() {
        return groups.stream()
                .flatMap(group -> group.blocks().stream())
                .filter(changed -> changed.kind() == ChangedRows.Kind.DELETE)
                .mapToLong(ChangedBlock::version)
                .findFirst();
    }
}
