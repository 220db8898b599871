package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.OffsetConflictException;
import io.varve.client.RejectedException;
import io.varve.protocol.v1.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistributedAppendTest extends TransactionTestBase {
    @Test
    void commitHasOnlyItsPartsInTheOrderOfTheirWriters() {
        try (DistributedAppend append = DistributedAppend.begin(observedDatabase, "t", SCHEMA, null)) {
            AppendPart last = writePart(append, 9, 300_000, 600_000);
            writePart(append, 2, 0, 300_000);
            AppendPart first = writePart(append, 3, 0, 300_000);
            AppendPart empty = writePart(append, 4, 0, 0);
            beforeCommits.add(
                    () -> assertThatThrownBy(() -> writePart(append, 5, 0, 10)).isInstanceOf(RejectedException.class));

            assertThat(append.commit(List.of(last, empty, first), false, WriteOptions.DEFAULT)
                            .version())
                    .isEqualTo(1);
        }
        assertThat(beforeCommits).isEmpty();
        assertThat(readRows()).isEqualTo(listRows(0, 600_000, 1));
    }

    @Test
    void closeWithoutACommitLeavesNothing() {
        try (DistributedAppend append = DistributedAppend.begin(database, "t", SCHEMA, null)) {
            writePart(append, 1, 0, 10);
        }
        assertThat(database.getSnapshot().getVersion()).isZero();
        assertThat(database.listTransactions().toList()).isEmpty();
    }

    @Test
    void commitFollowsAConcurrentCreationAndRename() {
        try (DistributedAppend append = DistributedAppend.begin(observedDatabase, "t", SCHEMA, null)) {
            AppendPart part = writePart(append, 1, 5, 10);
            Table table = new Table(database, "t");
            beforeCommits.add(() -> appendRows(database, listRows(0, 5, 1)));
            beforeCommits.add(() -> table.renameColumn("value", "other", WriteOptions.DEFAULT));
            append.commit(List.of(part), false, WriteOptions.DEFAULT);
            table.renameColumn("other", "value", WriteOptions.DEFAULT);
        }
        assertThat(readRows()).isEqualTo(listRows(0, 10, 1));
    }

    @Test
    void replacedColumnFailsTheCommit() {
        appendRows(database, listRows(0, 5, 1));
        try (DistributedAppend append = DistributedAppend.begin(database, "t", SCHEMA, null)) {
            AppendPart part = writePart(append, 1, 5, 10);
            new Table(database, "t").dropColumn("value", WriteOptions.DEFAULT);
            new Table(database, "t").addColumn(new Column("value", ColumnType.BIGINT), WriteOptions.DEFAULT);
            assertThatThrownBy(() -> append.commit(List.of(part), true, WriteOptions.DEFAULT))
                    .isInstanceOf(TableException.class);
        }
        assertThat(database.getSnapshot().getVersion()).isEqualTo(3);
    }

    @Test
    void staleOffsetFailsTheCommit() {
        WriteOptions options = WriteOptions.DEFAULT.withOffset("epoch", 0, 1);
        try (DistributedAppend first = DistributedAppend.begin(database, "t", SCHEMA, null);
                DistributedAppend second = DistributedAppend.begin(database, "t", SCHEMA, null)) {
            first.commit(List.of(writePart(first, 1, 0, 5)), false, options);
            assertThatThrownBy(() -> second.commit(List.of(writePart(second, 1, 0, 5)), false, options))
                    .isInstanceOf(OffsetConflictException.class);
        }
        assertThat(readRows()).isEqualTo(listRows(0, 5, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedCommitHasADefiniteOutcome(boolean hasArrived) {
        Thread caller = Thread.currentThread();
        CompletableFuture<Request> sent = new CompletableFuture<>();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        beforeCommits.add(() -> {
            sent.complete(observedRequests.stream()
                    .filter(Request::hasCommit)
                    .findFirst()
                    .orElseThrow());
            if (hasArrived) {
                sendRequest(sent.join()).join();
            }
            caller.interrupt();
            ended.join();
        });
        try (DistributedAppend append = DistributedAppend.begin(observedDatabase, "t", SCHEMA, null)) {
            List<AppendPart> parts = List.of(writePart(append, 1, 0, 5));
            if (hasArrived) {
                assertThat(append.commit(parts, false, WriteOptions.DEFAULT).version())
                        .isEqualTo(1);
            } else {
                assertThatThrownBy(() -> append.commit(parts, false, WriteOptions.DEFAULT))
                        .isInstanceOf(TableException.class)
                        .hasMessageContaining("had no effect");
            }
            assertThat(Thread.interrupted()).isTrue();
            assertThat(sendRequest(sent.join()).join().hasReceipt()).isEqualTo(hasArrived);
        } finally {
            ended.complete(null);
        }
        assertThat(readRows()).isEqualTo(listRows(0, hasArrived ? 5 : 0, 1));
    }

    @Test
    void keyComparesRowsRegardlessOfTheirParts() {
        assertThat(appendWithKey(4, 10).replayed()).isFalse();
        assertThat(appendWithKey(7, 10).replayed()).isTrue();
        assertThatThrownBy(() -> appendWithKey(7, 11)).isInstanceOf(AlreadyCommittedException.class);
        try (DistributedAppend append = DistributedAppend.begin(database, "t", SCHEMA, "job")) {
            assertThatThrownBy(() -> append.commit(List.of(writePart(append, 1, 1, 11)), false, WriteOptions.DEFAULT))
                    .isInstanceOf(AlreadyCommittedException.class);
        }
        assertThat(readRows()).isEqualTo(listRows(0, 10, 1));
        assertThat(database.listTransactions().toList()).isEmpty();
    }

    private CommitResult appendWithKey(int middleId, int endId) {
        try (DistributedAppend append = DistributedAppend.begin(database, "t", SCHEMA, "job")) {
            return append.commit(
                    List.of(writePart(append, 1, 0, middleId), writePart(append, 2, middleId, endId)),
                    false,
                    WriteOptions.DEFAULT);
        }
    }

    private AppendPart writePart(DistributedAppend append, long writerId, int startId, int endId) {
        try (AppendPartWriter writer = append.getPlan().newWriter(client, writerId);
                VectorSchemaRoot rows = writer.createRows()) {
            for (int id = startId; id < endId; id++) {
                ((BigIntVector) rows.getVector(0)).setSafe(id - startId, id);
                ((BigIntVector) rows.getVector(1)).setSafe(id - startId, 1);
            }
            rows.setRowCount(endId - startId);
            writer.writeRows(rows);
            return writer.finishPart();
        }
    }
}
