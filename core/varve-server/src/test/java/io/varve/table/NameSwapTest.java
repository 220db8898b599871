package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.varve.client.CommitResult;
import io.varve.client.ExpiryRule;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A table handle binds its column names, so their changes have one effect whether they precede a write or overlap it. */
@Tag("slow")
class NameSwapTest extends TransactionTestBase {
    enum Write {
        SMALL_APPEND,
        ASYNC_APPEND,
        LARGE_APPEND,
        APPENDER,
        UPSERTER,
        REPLACER
    }

    enum Timing {
        BEFORE_CALL,
        DURING_FIRST_REQUEST
    }

    /** After each, the name "id" denotes another column. */
    enum Change {
        SWAP,
        THREE_SWAPS,
        SWAP_AND_EXPIRY,
        RENAME_AND_ADDITION,
        DROP_AND_ADDITION
    }

    private static final int LARGE_ROW_COUNT = 300_000;
    private static final Row ROW = new Row(1, 2);

    private final AtomicReference<Runnable> beforeNextRequest = new AtomicReference<>();
    private final AtomicReference<Runnable> beforeNextReceipt = new AtomicReference<>();
    private volatile CompletableFuture<Void> pendingChanges = CompletableFuture.allOf();
    private Table table;
    private Table writer;

    @BeforeEach
    void createTable() {
        beforeNextRequest.set(null);
        pendingChanges = CompletableFuture.allOf();
        table = new Table(database, "t");
        writer = new Table(observedDatabase, "t");
        table.create(SCHEMA, WriteOptions.DEFAULT);
    }

    static Stream<Arguments> listWritesAndTimings() {
        return combineValues(Write.values(), Timing.values());
    }

    static Stream<Arguments> listWritesTimingsAndChanges() {
        return combineValues(Write.values(), Timing.values(), Change.values());
    }

    @ParameterizedTest
    @MethodSource("listWritesTimingsAndChanges")
    void refusesNameThatAnotherColumnTookUntilTableIsOpenedAgain(Write write, Timing timing, Change change) {
        writeRows(Write.SMALL_APPEND);
        runChanges(timing, () -> applyChange(change));

        assertRefused(() -> writeRows(write));
        assertRefused(() -> writeRows(write));
        writer = new Table(observedDatabase, "t");
        writeRows(Write.SMALL_APPEND);
        assertThat(countRows()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void everyKindOfWriteBindsItsNames(Write write) {
        writeRows(write);
        swapColumns();

        assertRefused(() -> writeRows(Write.SMALL_APPEND));
        assertRefused(() -> writer.deleteRows(SCHEMA, List.of(), block -> new BitSet(), WriteOptions.DEFAULT));
    }

    @Test
    void refusesToChangeColumnThatTookABoundName() {
        writeRows(Write.SMALL_APPEND);
        swapColumns();

        assertRefused(() -> writer.dropColumn("ID", WriteOptions.DEFAULT));
        assertRefused(() -> writer.renameColumn("id", "key", WriteOptions.DEFAULT));
        assertRefused(() -> writer.widenColumn("id", new ColumnType("HUGEINT"), WriteOptions.DEFAULT));
        assertRefused(() -> writer.setSortKey(List.of("id"), WriteOptions.DEFAULT));
    }

    @Test
    void changesColumnThatTheHandleItselfNamed() {
        writeRows(Write.SMALL_APPEND);
        writer.renameColumn("id", "old_id", WriteOptions.DEFAULT);
        writer.renameColumn("value", "id", WriteOptions.DEFAULT);

        writer.dropColumn("id", WriteOptions.DEFAULT);

        assertThat(TableSnapshot.open(database.getSnapshot(), "t").getSchema().columns())
                .extracting(Column::name)
                .containsExactly("old_id");
    }

    @ParameterizedTest
    @MethodSource("listWritesAndTimings")
    void followsTwoRenamesAndExpiry(Write write, Timing timing) {
        writeRows(Write.SMALL_APPEND);
        runChanges(timing, () -> {
            table.renameColumn("id", "key", WriteOptions.DEFAULT);
            table.renameColumn("value", "amount", WriteOptions.DEFAULT);
            expireVersions();
        });
        writeRows(write);

        table.renameColumn("key", "id", WriteOptions.DEFAULT);
        table.renameColumn("amount", "value", WriteOptions.DEFAULT);
        assertThat(readRows().stream().distinct()).containsExactly(ROW);
        assertThat(countRows())
                .isEqualTo(
                        switch (write) {
                            case UPSERTER, REPLACER -> 1;
                            case LARGE_APPEND -> 1 + LARGE_ROW_COUNT;
                            default -> 2;
                        });
    }

    @ParameterizedTest
    @MethodSource("listWritesAndTimings")
    void writesBoundColumnsAfterSwapBackOrRestore(Write write, Timing timing) {
        writeRows(Write.SMALL_APPEND);
        long version = database.getSnapshot().getVersion();
        swapColumns();
        runChanges(timing, () -> database.newRestore(version).commit());
        writeRows(write);
        swapColumns();
        runChanges(timing, () -> applyChange(Change.SWAP_AND_EXPIRY));
        writeRows(write);

        assertThat(readRows().stream().distinct()).containsExactly(ROW);
    }

    @ParameterizedTest
    @MethodSource("listWritesAndTimings")
    void refusesRestoreOfOriginalNamesAfterBindingSwappedOnes(Write write, Timing timing) {
        long version = database.getSnapshot().getVersion();
        swapColumns();
        writeRows(Write.SMALL_APPEND);
        runChanges(timing, () -> database.newRestore(version).commit());

        assertThatThrownBy(() -> writeRows(write)).isInstanceOf(SchemaChangedException.class);
        assertThat(countRows()).isZero();
    }

    /** The call takes effect after the swap, like one that began a moment later. */
    @ParameterizedTest
    @MethodSource("listWritesAndTimings")
    void firstWriteBindsTheNamesThatItFinds(Write write, Timing timing) {
        runChanges(timing, () -> applyChange(Change.SWAP_AND_EXPIRY));
        writeRows(write);
        assertThat(readRows().stream().distinct()).containsExactly(ROW);

        swapColumns();
        assertRefused(() -> writeRows(write));
    }

    @Test
    void replayedFirstAppendBindsThePresentNames() {
        WriteOptions keyed = WriteOptions.DEFAULT.withIdempotencyKey("job");
        appendRows(1, keyed);
        swapColumns();
        writer = new Table(observedDatabase, "t");
        assertThat(appendRows(1, keyed).replayed()).isTrue();

        swapColumns();
        assertRefused(() -> writeRows(Write.SMALL_APPEND));
        swapColumns();
        writeRows(Write.SMALL_APPEND);
        assertThat(readRows()).containsExactly(new Row(2, 1), ROW);
    }

    @Test
    void refusesAppendAfterOverlappingFirstAppendsUsedDifferentColumns() {
        beforeNextReceipt.set(() -> {
            swapColumns();
            writeRows(Write.SMALL_APPEND);
        });
        writeRows(Write.SMALL_APPEND);

        assertRefused(() -> writeRows(Write.SMALL_APPEND));
    }

    @Test
    void followsNoRenameIntoNewTable() {
        table.renameColumn("id", "key", WriteOptions.DEFAULT);
        TableSchema written = TableSchema.of(new Column("key", ColumnType.BIGINT));
        writer.newAppender(written, null).close();
        table.drop(WriteOptions.DEFAULT);
        table.create(SCHEMA, WriteOptions.DEFAULT);

        assertThatThrownBy(() -> writer.newAppender(written, null)).hasMessageContaining("no column 'key'");
    }

    @Test
    void refusesRestoreOfColumnWhoseNameWasTaken() {
        long version = database.getSnapshot().getVersion();
        applyChange(Change.RENAME_AND_ADDITION);
        writeRows(Write.SMALL_APPEND);
        database.newRestore(version).commit();

        assertRefused(() -> writeRows(Write.SMALL_APPEND));
    }

    @Test
    void createsDroppedTableAgain() {
        swapColumns();
        writeRows(Write.SMALL_APPEND);
        table.drop(WriteOptions.DEFAULT);
        writeRows(Write.SMALL_APPEND);
        writeRows(Write.APPENDER);

        assertThat(readRows()).containsExactly(ROW, ROW);
    }

    @Test
    void appendAfterFollowedRenameTakesOneRequest() {
        writeRows(Write.SMALL_APPEND);
        table.renameColumn("id", "key", WriteOptions.DEFAULT);
        writeRows(Write.SMALL_APPEND);
        observedRequests.clear();

        writeRows(Write.SMALL_APPEND);

        assertThat(observedRequests)
                .filteredOn(request -> !request.hasGetClusterStatus())
                .hasSize(1);
    }

    @Override
    CompletableFuture<Response> sendRequest(Request request) {
        if (!request.getDatabase().equals(database.getName())) {
            return super.sendRequest(request);
        }
        Runnable changes = beforeNextRequest.getAndSet(null);
        if (changes != null) {
            pendingChanges = runOnNewThread(changes);
        }
        return pendingChanges.thenCompose(unused -> super.sendRequest(request)).thenCompose(response -> {
            Runnable action = response.hasReceipt() ? beforeNextReceipt.getAndSet(null) : null;
            return (action == null ? CompletableFuture.allOf() : runOnNewThread(action)).thenApply(unused -> response);
        });
    }

    private static CompletableFuture<Void> runOnNewThread(Runnable action) {
        return CompletableFuture.runAsync(action, task -> new Thread(task).start());
    }

    private static Stream<Arguments> combineValues(Object[]... values) {
        return Lists.cartesianProduct(Stream.of(values).map(List::of).toList()).stream()
                .map(combination -> Arguments.of(combination.toArray()));
    }

    private void runChanges(Timing timing, Runnable changes) {
        if (timing == Timing.BEFORE_CALL) {
            changes.run();
        } else {
            beforeNextRequest.set(changes);
        }
    }

    private void applyChange(Change change) {
        switch (change) {
            case SWAP -> swapColumns();
            case THREE_SWAPS -> {
                swapColumns();
                swapColumns();
                swapColumns();
            }
            case SWAP_AND_EXPIRY -> {
                swapColumns();
                expireVersions();
            }
            case RENAME_AND_ADDITION -> {
                table.renameColumn("id", "key", WriteOptions.DEFAULT);
                table.addColumn(new Column("id", ColumnType.BIGINT), WriteOptions.DEFAULT);
            }
            case DROP_AND_ADDITION -> {
                table.dropColumn("id", WriteOptions.DEFAULT);
                table.addColumn(new Column("id", ColumnType.BIGINT), WriteOptions.DEFAULT);
            }
        }
    }

    private void swapColumns() {
        table.renameColumn("value", "amount", WriteOptions.DEFAULT);
        table.renameColumn("id", "value", WriteOptions.DEFAULT);
        table.renameColumn("amount", "id", WriteOptions.DEFAULT);
    }

    private void expireVersions() {
        database.expireVersions(ExpiryRule.keepVersions(1));
    }

    private void assertRefused(Runnable write) {
        long rowCount = countRows();
        assertThatThrownBy(write::run)
                .isInstanceOf(SchemaChangedException.class)
                .hasMessageContaining("took the name 'id'");
        assertThat(countRows()).isEqualTo(rowCount);
    }

    private long countRows() {
        return TableSnapshot.open(database.getSnapshot(), "t").computeSize().rowCount();
    }

    private void writeRows(Write write) {
        switch (write) {
            case SMALL_APPEND -> appendRows(1, WriteOptions.DEFAULT);
            case LARGE_APPEND -> appendRows(LARGE_ROW_COUNT, WriteOptions.DEFAULT);
            case ASYNC_APPEND -> appendAsync();
            case APPENDER -> commitRow(writer.newAppender(SCHEMA, null));
            case UPSERTER -> commitRow(writer.newUpserter(SCHEMA, KEY, null));
            case REPLACER -> commitRow(writer.newReplacer(SCHEMA, selectIds(1, 2), null));
        }
    }

    private CommitResult appendRows(int rowCount, WriteOptions options) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = createRows(rowCount, allocator)) {
            return writer.append(rows, options);
        }
    }

    private void appendAsync() {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = createRows(1, allocator)) {
            Throwable failure = writer.appendAsync(rows, WriteOptions.DEFAULT)
                    .handle((result, error) -> error)
                    .join();
            if (failure != null) {
                throw (RuntimeException) failure;
            }
        }
    }

    private static void commitRow(TableAppender opened) {
        try (TableAppender appender = opened;
                BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = createRows(1, allocator)) {
            appender.appendRows(rows);
            appender.commit(WriteOptions.DEFAULT);
        }
    }

    private static VectorSchemaRoot createRows(int rowCount, BufferAllocator allocator) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator);
        for (int index = 0; index < rowCount; index++) {
            ((BigIntVector) rows.getVector(0)).setSafe(index, ROW.id());
            ((BigIntVector) rows.getVector(1)).setSafe(index, ROW.value());
        }
        rows.setRowCount(rowCount);
        return rows;
    }
}
