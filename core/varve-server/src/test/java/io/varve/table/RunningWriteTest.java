package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail("A client that remembers the schema cannot tell whether the rename came before the call")
    void smallAppendInTransitFollowsRename() {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator)) {
            rows.setRowCount(1);
            Table table = new Table(observedDatabase, "t");
            long version = table.append(rows, WriteOptions.DEFAULT).version();
            beforeCommits.add(this::renameColumn);
            assertThat(table.append(rows, WriteOptions.DEFAULT).version()).isEqualTo(version + 2);
        }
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
