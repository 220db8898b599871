package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.client.ExpiryRule;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes column names while the first request of a write is in transit. */
@Tag("slow")
class NameSwapTest extends TransactionTestBase {
    private static final int LARGE_ROW_COUNT = 300_000;

    private volatile CompletableFuture<Boolean> requestArrival = new CompletableFuture<>();
    private volatile CompletableFuture<Void> pendingChanges = CompletableFuture.allOf();
    private volatile long clientSkewMillis;
    private volatile boolean delaysAgeReads;
    private volatile boolean ignoresAge;
    private Table table;
    private Table writer;

    @BeforeEach
    void createTable() {
        pendingChanges = CompletableFuture.allOf();
        clientSkewMillis = 0;
        delaysAgeReads = false;
        ignoresAge = false;
        table = new Table(database, "t");
        writer = new Table(observedDatabase, "t");
        table.create(SCHEMA, WriteOptions.DEFAULT);
    }

    @Test
    void refusesLargeAppendDuringSwap() {
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> appendRows(LARGE_ROW_COUNT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"appender", "upserter", "replacer"})
    void refusesAppenderThatOpensDuringSwap(String kind) {
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> openAppender(kind).close());
    }

    @Test
    void refusesTransactionThatOpensWriterDuringSwap() {
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> upsertRows(observedDatabase, List.of(new Row(1, 2))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"appender", "upserter", "replacer"})
    void appenderFollowsRenameBeforeItsFirstRead(String kind) {
        appendRows(1);
        runDuringNextRequest(() -> table.renameColumn("id", "key", WriteOptions.DEFAULT));

        try (TableAppender appender = openAppender(kind);
                BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = createRows(1, allocator)) {
            appender.appendRows(rows);
            appender.commit(WriteOptions.DEFAULT);
        }

        table.renameColumn("key", "id", WriteOptions.DEFAULT);
        assertThat(readRows()).containsOnly(new Row(1, 2)).hasSize(kind.equals("appender") ? 2 : 1);
    }

    @Test
    void refusesAppendDuringSwapBackToRememberedNames() {
        appendRows(1);
        swapColumns();
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> appendRows(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 60_000})
    void refusesAppendWithWrongClockOnSlowLink(long skewMillis) {
        clientSkewMillis = skewMillis;
        delaysAgeReads = true;
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> appendRows(1));
    }

    @Test
    void refusesAppendDuringSwapIfLeaderIgnoresAge() {
        ignoresAge = true;
        runDuringNextRequest(this::swapColumns);
        assertRefused(() -> appendRows(1));
    }

    @Test
    void expiryAloneFailsNoFirstAppendAfterSwap() {
        swapColumns();
        runDuringNextRequest(() -> {
            database.newCommit().createTableIfAbsent("other").commit();
            database.expireVersions(ExpiryRule.keepVersions(1));
        });
        appendRows(1);
        assertThat(readRows()).containsExactly(new Row(1, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, LARGE_ROW_COUNT})
    void appendAfterSwapUsesNewNames(int rowCount) {
        swapColumns();
        appendRows(rowCount);
        assertThat(readRows().stream().distinct()).containsExactly(new Row(1, 2));
    }

    @Test
    @ExpectedToFail(value = "The commit names the current metadata", withExceptions = AssertionError.class)
    void refusesAppendDuringRestoreOfRememberedSchema() {
        appendRows(1);
        long version = database.getSnapshot().getVersion();
        swapColumns();
        runDuringNextRequest(() -> database.newRestore(version).commit());
        assertRefused(() -> appendRows(1));
    }

    @Test
    @ExpectedToFail(value = "No version has the names of the call's start", withExceptions = AssertionError.class)
    void refusesFirstAppendDuringSwapAndExpiry() {
        runDuringNextRequest(this::swapColumnsAndExpire);
        assertRefused(() -> appendRows(1));
    }

    @Test
    @ExpectedToFail(
            value = "The client cannot prove which names its caller meant",
            withExceptions = TableException.class)
    void appendDuringSwapUsesNamesOfItsStart() {
        runDuringNextRequest(this::swapColumns);
        appendRows(1);
        swapColumns();
        assertThat(readRows()).containsExactly(new Row(1, 2));
    }

    @Override
    CompletableFuture<Response> sendRequest(Request request) {
        if (!request.getDatabase().equals(database.getName())) {
            return super.sendRequest(request);
        }
        requestArrival.complete(true);
        long delayMillis = delaysAgeReads ? request.getGetSnapshot().getAsOfAgeMs() : 0;
        return pendingChanges
                .thenComposeAsync(
                        unused -> super.sendRequest(convertSelector(request)),
                        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run))
                .thenApply(this::shiftLeaderTimes);
    }

    private Request convertSelector(Request request) {
        GetSnapshot selector = request.getGetSnapshot();
        Request.Builder converted = request.toBuilder();
        if (selector.hasAsOfTimeMs()) {
            converted.getGetSnapshotBuilder().setAsOfTimeMs(selector.getAsOfTimeMs() + clientSkewMillis);
        } else if (selector.hasAsOfAgeMs() && ignoresAge) {
            converted.getGetSnapshotBuilder().clearSelector();
        }
        return converted.build();
    }

    private Response shiftLeaderTimes(Response response) {
        Response.Builder shifted = response.toBuilder();
        if (response.hasSnapshot() && clientSkewMillis != 0) {
            SnapshotDescriptor.Builder snapshot = shifted.getSnapshotBuilder();
            snapshot.setCommitTimeMs(snapshot.getCommitTimeMs() - clientSkewMillis)
                    .setAgeTimeMs(snapshot.getAgeTimeMs() == 0 ? 0 : snapshot.getAgeTimeMs() - clientSkewMillis);
        }
        return shifted.build();
    }

    private void runDuringNextRequest(Runnable changes) {
        requestArrival = new CompletableFuture<>();
        pendingChanges = requestArrival.thenRunAsync(
                () -> {
                    // Commit times have milliseconds.
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                    changes.run();
                },
                task -> new Thread(task).start());
    }

    private void swapColumns() {
        table.renameColumn("value", "amount", WriteOptions.DEFAULT);
        table.renameColumn("id", "value", WriteOptions.DEFAULT);
        table.renameColumn("amount", "id", WriteOptions.DEFAULT);
    }

    private void swapColumnsAndExpire() {
        swapColumns();
        database.expireVersions(ExpiryRule.keepVersions(1));
    }

    private TableAppender openAppender(String kind) {
        return switch (kind) {
            case "appender" -> writer.newAppender(SCHEMA, "job");
            case "upserter" -> writer.newUpserter(SCHEMA, KEY, "job");
            default -> writer.newReplacer(SCHEMA, selectIds(1, 2), "job");
        };
    }

    private void assertRefused(Runnable write) {
        int rowCount = readRows().size();
        assertThatThrownBy(write::run).isInstanceOf(TableException.class).hasMessageContaining("took the name");
        assertThat(readRows()).hasSize(rowCount);
    }

    private void appendRows(int rowCount) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = createRows(rowCount, allocator)) {
            writer.append(rows, WriteOptions.DEFAULT);
        }
    }

    private static VectorSchemaRoot createRows(int rowCount, BufferAllocator allocator) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator);
        for (int index = 0; index < rowCount; index++) {
            ((BigIntVector) rows.getVector(0)).setSafe(index, 1);
            ((BigIntVector) rows.getVector(1)).setSafe(index, 2);
        }
        rows.setRowCount(rowCount);
        return rows;
    }
}
