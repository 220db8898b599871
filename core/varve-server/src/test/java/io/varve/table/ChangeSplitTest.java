package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.v1.Request;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;

class ChangeSplitTest extends TransactionTestBase {
    private record Change(long version, ChangedRows.Kind kind, Row row) {}

    @Test
    void splitsHaveTheChangesOfEveryRange() throws Exception {
        Table table = new Table(database, "t");
        database.newCommit().addBlock("other", new byte[1]).commit();
        appendRows(database, listRows(0, 6000, 1));
        appendRows(database, listRows(6000, 6100, 1));
        upsertRows(database, listRows(5990, 6010, 2));
        table.compactBlocks(WriteOptions.DEFAULT);
        upsertRows(database, listRows(0, 5, 3));
        table.deleteRows(SCHEMA, List.of(), selectIds(3, 50).matcher(), WriteOptions.DEFAULT);
        upsertRows(database, listRows(100, 5000, 4));
        long lastVersion = appendRows(database, listRows(7000, 7001, 5)).version();

        ChangeSplitPlanner planner = openPlanner();
        assertThat(planner.planChanges(0, 1)).isEmpty();
        for (long from = 0; from < lastVersion; from++) {
            for (long to = Math.max(2, from); to <= lastVersion; to++) {
                assertThat(readSplits(planner.planChanges(from, to)))
                        .isEqualTo(listChanges(
                                TableChanges.open(database, "t", from, to).iterator()));
            }
        }
        assertThat(readSplits(planner.planTable(4))).map(Change::row).isEqualTo(readRows(database.getSnapshot(4), "t"));
    }

    @Test
    void planOfAppendsAndMarksFetchesNoBlock() {
        appendRows(database, listRows(0, 100, 1));
        appendRows(database, listRows(100, 200, 1));
        upsertRows(database, listRows(0, 5, 2));

        assertThat(openPlanner().planChanges(0, 3)).hasSizeGreaterThan(1);
        assertThat(observedRequests).isNotEmpty().noneMatch(Request::hasReadBlock);
    }

    @Test
    void earlierRowsHaveLaterColumnsButLaterColumnsAreRefused() {
        Table table = new Table(database, "t");
        appendRows(database, listRows(0, 3, 7));
        ChangeSplitPlanner earlier = openPlanner();
        table.dropColumn("id", WriteOptions.DEFAULT);
        table.renameColumn("value", "id", WriteOptions.DEFAULT);

        assertThatThrownBy(() -> earlier.planChanges(1, 3)).hasMessageContaining("columns of table 't' changed");
        List<Column> columns = List.of(new Column("id", ColumnType.BIGINT));
        ChangedRows first = openPlanner()
                .planChanges(0, 1)
                .get(0)
                .readChanges(client, columns, new LongAdder())
                .next();
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = first.rows().readRows(columns, allocator)) {
            assertThat(rows.getVector(0).getObject(0)).isEqualTo(7L);
        }
    }

    @Test
    void columnsOfAReplacedTableAreRefused() {
        appendRows(database, listRows(0, 3, 7));
        new Table(database, "t").drop(WriteOptions.DEFAULT);
        new Table(database, "t").create(TableSchema.of(new Column("other", ColumnType.BIGINT)), WriteOptions.DEFAULT);

        assertThatThrownBy(() -> openPlanner().planChanges(0, 1)).hasMessageContaining("has other columns");
        assertThatThrownBy(() -> openPlanner().planChanges(1, 3)).isInstanceOf(TableResetException.class);
    }

    private ChangeSplitPlanner openPlanner() {
        return new ChangeSplitPlanner(observedDatabase, TableSnapshot.open(database.getSnapshot(), "t"), 3, 1 << 20);
    }

    private List<Change> readSplits(List<ChangeSplit> splits) throws IOException, ClassNotFoundException {
        List<Change> changes = new ArrayList<>();
        for (ChangeSplit split : splits) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            new ObjectOutputStream(bytes).writeObject(split);
            ChangeSplit copy =
                    (ChangeSplit) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
            changes.addAll(listChanges(copy.readChanges(client, SCHEMA.columns(), new LongAdder())));
        }
        return changes;
    }

    private static List<Change> listChanges(Iterator<ChangedRows> source) {
        List<Change> changes = new ArrayList<>();
        source.forEachRemaining(changed -> readBlock(changed.rows())
                .forEach(row -> changes.add(new Change(changed.version(), changed.kind(), row))));
        return changes;
    }
}
