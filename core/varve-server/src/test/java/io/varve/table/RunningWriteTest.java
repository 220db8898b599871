package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningWriteTest extends TransactionTestBase {
    @Test
    void blockingCallsNeedNoCallbackThread() {
        AtomicInteger callbackCount = new AtomicInteger();
        try (VarveClient client = VarveClient.builder()
                        .endpoints(getAddress())
                        .callbackExecutor(task -> {
                            callbackCount.incrementAndGet();
                            task.run();
                        })
                        .build();
                BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator)) {
            rows.getFieldVectors().forEach(vector -> ((BigIntVector) vector).setSafe(0, 1));
            rows.setRowCount(1);
            Database target = client.getDatabase(database.getName());
            Table table = new Table(target, "t");
            table.append(rows, WriteOptions.DEFAULT);
            table.append(rows, WriteOptions.DEFAULT.withIdempotencyKey("job"));
            table.compactBlocks(WriteOptions.DEFAULT);
            assertThat(readRows(target.getSnapshot(), "t")).containsExactly(new Row(1, 1), new Row(1, 1));
            assertThat(callbackCount).hasValue(0);
        }
    }

    @Test
    void commitsAfterRenameAndExpiry() {
        appendRows(database, listRows(0, 1, 0));
        appendDuring(this::renameColumn);
        new Table(database, "t").renameColumn("amount", "value", WriteOptions.DEFAULT);
        assertThat(readRows()).containsExactly(new Row(0, 0), new Row(1, 7));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsIfExpiredVersionsReplacedTheTable(boolean isRestore) {
        long version = appendRows(database, listRows(0, 1, 0)).version();
        assertThatThrownBy(() -> appendDuring(() -> {
                    if (isRestore) {
                        database.newRestore(version).commit();
                    } else {
                        new Table(database, "t").drop(WriteOptions.DEFAULT);
                        appendRows(database, listRows(0, 1, 0));
                    }
                    renameColumn();
                }))
                .hasMessageContaining("may have been replaced or restored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void smallAppendInTransitFollowsRename(boolean expiresHistory) {
        Table table = new Table(observedDatabase, "t");
        appendRow(table, new Row(1, 2));
        runDuringNextCommit(this::renameColumn, expiresHistory);

        appendRow(table, new Row(3, 4));
        appendRow(table, new Row(5, 6));

        assertThatThrownBy(() -> appendRow(new Table(database, "t"), new Row(7, 8)))
                .hasMessageContaining("no column 'value'");
        new Table(database, "t").renameColumn("amount", "value", WriteOptions.DEFAULT);
        assertThat(readRows()).containsExactly(new Row(1, 2), new Row(3, 4), new Row(5, 6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesSmallAppendInTransitDuringSwap(boolean expiresHistory) {
        Table table = new Table(observedDatabase, "t");
        appendRow(table, new Row(1, 2));
        runDuringNextCommit(this::swapColumns, expiresHistory);

        assertThatThrownBy(() -> appendRow(table, new Row(3, 4)))
                .isInstanceOf(SchemaChangedException.class)
                .hasMessageContaining("took the name 'id'");

        appendRow(new Table(database, "t"), new Row(5, 6));
        assertThat(readRows()).containsExactly(new Row(2, 1), new Row(5, 6));
    }

    @Test
    void smallAppendInTransitReachesNewTableWithItsNames() {
        Table table = new Table(database, "t");
        table.create(
                TableSchema.of(SCHEMA.getColumn("id"), new Column("amount", ColumnType.BIGINT)), WriteOptions.DEFAULT);
        table.renameColumn("amount", "value", WriteOptions.DEFAULT);
        Table writer = new Table(observedDatabase, "t");
        appendRow(writer, new Row(1, 2));
        runDuringNextCommit(
                () -> {
                    table.drop(WriteOptions.DEFAULT);
                    table.create(SCHEMA, WriteOptions.DEFAULT);
                },
                /* expiresHistory= */ false);

        appendRow(writer, new Row(3, 4));

        assertThat(readRows()).containsExactly(new Row(3, 4));
    }

    @Test
    void smallAppendOfNewHandleAfterSwapUsesNewNames() {
        appendRow(new Table(database, "t"), new Row(1, 2));
        swapColumns();
        appendRow(new Table(database, "t"), new Row(3, 4));
        assertThat(readRows()).containsExactly(new Row(2, 1), new Row(3, 4));
    }

    /** Release 0.1.0 stored no arguments with a key, so only the leader can compare the blocks. */
    @Test
    void repeatsCommitWithoutArgumentsInPlainFrames() {
        appendRows(database, listRows(0, 5000, 0));
        Snapshot snapshot = database.getSnapshot();
        BlockInfo block = snapshot.listBlocks("t").toList().get(0);
        database.newJob("job", null)
                .getDatabase()
                .newCommit()
                .expectTableMetadata("t", snapshot.getTable("t").getMetadata())
                .addBlock("t", snapshot.readBlock("t", block.getId()), block.getMetadata())
                .commit();
        try (TableTransaction transaction = TableTransaction.begin(database, "job")) {
            writeRows(transaction.newAppend("t", SCHEMA), listRows(0, 5000, 0));
            assertThat(transaction.commit(WriteOptions.DEFAULT).replayed()).isTrue();
        }
    }

    private void renameColumn() {
        new Table(database, "t").renameColumn("value", "amount", WriteOptions.DEFAULT);
    }

    private void swapColumns() {
        renameColumn();
        new Table(database, "t").renameColumn("id", "value", WriteOptions.DEFAULT);
        new Table(database, "t").renameColumn("amount", "id", WriteOptions.DEFAULT);
    }

    private void runDuringNextCommit(Runnable changes, boolean expiresHistory) {
        holdCommits(new FutureTask<>(
                () -> {
                    changes.run();
                    if (expiresHistory) {
                        database.expireVersions(ExpiryRule.keepVersions(1));
                    }
                },
                true));
    }

    /** Runs {@code changes} once, and holds every re-send of the commit until they end. */
    private void holdCommits(FutureTask<Boolean> changes) {
        beforeCommits.add(() -> {
            holdCommits(changes);
            changes.run();
            Futures.getUnchecked(changes);
        });
    }

    private static void appendRow(Table table, Row row) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator)) {
            ((BigIntVector) rows.getVector(0)).setSafe(0, row.id());
            ((BigIntVector) rows.getVector(1)).setSafe(0, row.value());
            rows.setRowCount(1);
            table.append(rows, WriteOptions.DEFAULT);
        }
    }

    private void appendDuring(Runnable changes) {
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newAppend("t", SCHEMA), listRows(1, 2, 7));
            changes.run();
            database.newCommit().addBlock("raw", new byte[] {1}).commit();
            database.expireVersions(ExpiryRule.keepVersions(1));
            transaction.commit(WriteOptions.DEFAULT);
        }
    }
}
