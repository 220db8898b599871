package io.varve.verify.simulation;

import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.RowMove;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.Trace;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Concurrent upserts, compactions, restores and expiries of one small table with deletion vectors, in a database of its own.
 *
 * <p>An upsert marks the row of a key and adds a new one, and no commit has a precondition apart from R60. So that rule alone keeps the
 * invariant: every version has exactly one row for each key. Every read of a version must also give the same rows, and have the row of the
 * upsert that made it. The checks need no outcome of a failed call. Confined to the simulation's thread.
 */
final class MarkWorkload {
    private static final String DATABASE = "marks";
    private static final String TABLE = "rows";
    private static final int KEY_COUNT = 8;
    private static final Duration MAX_THINK_TIME = Duration.ofMillis(100);
    private static final Duration ERASURE_POLL_INTERVAL = Duration.ofSeconds(1);

    private record Row(int key, int value) {}

    private record StoredBlock(BlockInfo info, List<Row> rows) {
        List<Row> listUnmarkedRows() {
            BitSet marked = info.getMarkedRows();
            return IntStream.range(0, rows.size())
                    .filter(index -> !marked.get(index))
                    .mapToObj(rows::get)
                    .toList();
        }
    }

    private final Trace trace;
    private final SplittableRandom random;
    private final NavigableMap<Long, List<Row>> readRows = new TreeMap<>();
    private final Map<Long, Row> upsertedRows = new HashMap<>();
    private int lastValue;

    MarkWorkload(Trace trace, long seed) {
        this.trace = trace;
        random = new SplittableRandom(seed);
    }

    /** The calls of one client, one after the other. They end with its process. */
    final class Session {
        private final VarveClient client;
        private final Database database;
        private final EventLoop loop;
        private final CompletableFuture<Void> completion = new CompletableFuture<>();
        private boolean isStopping;

        Session(SimulatedProcess process, VarveClient client) {
            this.client = client;
            database = client.getDatabase(DATABASE);
            loop = process.getEnvironment().newEventLoop();
        }

        Session start() {
            loop.schedule(
                    random.nextLong(MAX_THINK_TIME.toNanos()),
                    () -> runAction()
                            .whenCompleteAsync(
                                    (result, error) -> {
                                        if (error != null && !(Futures.unwrapCause(error) instanceof VarveException)) {
                                            trace.addViolation("MARK_WORKLOAD", error.toString());
                                        }
                                        if (isStopping) {
                                            completion.complete(null);
                                        } else {
                                            start();
                                        }
                                    },
                                    loop));
            return this;
        }

        CompletableFuture<Void> stop() {
            isStopping = true;
            return completion;
        }

        /** Without faults or other sessions: an erasure must be blocked exactly while the table has a marked row (R62). */
        CompletableFuture<?> checkErasure() {
            return createTableIfAbsent()
                    .thenCompose(unused -> readLatestBlocks())
                    .thenCompose(blocks -> upsertRow(blocks))
                    .thenCompose(unused -> expireAndCheck(/* isBlocked= */ true))
                    .thenCompose(unused -> readLatestBlocks())
                    .thenCompose(blocks -> newCompaction(blocks).commitAsync())
                    .thenCompose(unused -> expireAndCheck(/* isBlocked= */ false))
                    .thenCompose(unused -> readLatestBlocks());
        }

        private CompletableFuture<?> expireAndCheck(boolean isBlocked) {
            return database.expireVersionsAsync(ExpiryRule.keepVersions(1))
                    .thenCompose(horizon -> database.getErasureAsync())
                    .thenCompose(erasure -> isBlocked ? checkBlockage(erasure, 10) : awaitErasure(erasure));
        }

        private CompletableFuture<Void> checkBlockage(Erasure erasure, int pollCount) {
            return erasure.isCompleteAsync().thenCompose(isComplete -> {
                if (isComplete) {
                    trace.addViolation(
                            "ERASURE_WITH_MARKED_ROW",
                            "An erasure completed beside a marked row of an expired version (R62)");
                }
                return isComplete || pollCount == 0
                        ? CompletableFuture.allOf()
                        : runLater(() -> checkBlockage(erasure, pollCount - 1));
            });
        }

        private CompletableFuture<Void> awaitErasure(Erasure erasure) {
            return erasure.isCompleteAsync()
                    .thenCompose(isComplete ->
                            isComplete ? CompletableFuture.allOf() : runLater(() -> awaitErasure(erasure)));
        }

        private CompletableFuture<Void> runLater(Supplier<CompletableFuture<Void>> step) {
            CompletableFuture<Void> timer = new CompletableFuture<>();
            loop.schedule(ERASURE_POLL_INTERVAL.toNanos(), () -> timer.complete(null));
            return timer.thenCompose(unused -> step.get());
        }

        private CompletableFuture<?> runAction() {
            if (readRows.isEmpty()) {
                return createTableIfAbsent().thenCompose(unused -> readLatestBlocks());
            }
            Long oldVersion = readRows.floorKey(readRows.lastKey() - random.nextInt(8));
            long version = oldVersion == null ? readRows.firstKey() : oldVersion;
            return switch (random.nextInt(12)) {
                case 0 -> countSuccess("restores", database.newRestore(version).commitAsync());
                case 1 -> countSuccess("expiries", database.expireVersionsAsync(ExpiryRule.beforeVersion(version)));
                case 2, 3 -> database.getSnapshotAsync(version).thenCompose(this::readBlocks);
                case 4, 5 ->
                    readLatestBlocks()
                            .thenCompose(blocks -> countSuccess(
                                    "compactions", newCompaction(blocks).commitAsync()));
                case 6 ->
                    readLatestBlocks().thenCompose(blocks -> countSuccess("inheriting_copies", copyWithMarks(blocks)));
                default -> readLatestBlocks().thenCompose(this::upsertRow);
            };
        }

        private CompletableFuture<?> createTableIfAbsent() {
            List<Row> rows = IntStream.range(0, KEY_COUNT)
                    .mapToObj(key -> new Row(key, 0))
                    .toList();
            return allowFailure(client.createDatabaseAsync(DATABASE), FailureCode.DATABASE_EXISTS)
                    .thenCompose(unused -> allowFailure(
                            addBlock(database.newCommit(), rows)
                                    .expectVersion(0)
                                    .commitAsync(),
                            FailureCode.VERSION_CONFLICT));
        }

        private CompletableFuture<?> upsertRow(List<StoredBlock> blocks) {
            Row added = new Row(random.nextInt(KEY_COUNT), ++lastValue);
            CommitBuilder commit = addBlock(database.newCommit(), List.of(added));
            for (StoredBlock block : blocks) {
                for (Row replaced : block.listUnmarkedRows()) {
                    if (replaced.key == added.key) {
                        BitSet rows = new BitSet();
                        rows.set(block.rows.indexOf(replaced));
                        commit.markRows(TABLE, block.info.getId(), rows);
                    }
                }
            }
            return countSuccess("upserts", commit.commitAsync()).thenAccept(result -> {
                upsertedRows.put(result.version(), added);
                checkUpsert(result.version());
            });
        }

        private CommitBuilder newCompaction(List<StoredBlock> blocks) {
            CommitBuilder commit = database.newCommit().declareRowsUnchanged(TABLE);
            List<Row> rows = new ArrayList<>();
            List<RowMove> moves = new ArrayList<>();
            for (StoredBlock block : blocks) {
                commit.removeBlock(TABLE, block.info);
                List<Integer> markedRows =
                        block.info.getMarkedRows().stream().boxed().toList();
                // Without a move, the leader must refuse a late mark instead.
                if (block.info.getId() % 4 != 0) {
                    moves.add(RowMove.newBuilder()
                            .setBlockId(block.info.getId())
                            .addAllMarkedRows(markedRows)
                            .addAllOmittedRows(markedRows)
                            .setFirstPosition(rows.size())
                            .build());
                }
                rows.addAll(block.listUnmarkedRows());
            }
            moves.sort(Comparator.comparingLong(RowMove::getBlockId));
            return addBlock(commit, rows).declareMoves(TABLE, moves, rows.isEmpty() ? List.of() : List.of(rows.size()));
        }

        private CompletableFuture<CommitResult> copyWithMarks(List<StoredBlock> blocks) {
            StoredBlock block = blocks.get(random.nextInt(blocks.size()));
            CommitBuilder commit = addBlock(database.newCommit(), block.rows).removeBlock(TABLE, block.info);
            return (block.info.getMarkedRowCount() == 0
                            ? commit
                            : commit.markAddedRows(TABLE, 0, block.info.getMarkedRows()))
                    .commitAsync();
        }

        private CompletableFuture<List<StoredBlock>> readLatestBlocks() {
            return database.getSnapshotAsync().thenCompose(this::readBlocks);
        }

        private CompletableFuture<List<StoredBlock>> readBlocks(Snapshot snapshot) {
            return snapshot.listBlocks(TABLE)
                    .toListAsync()
                    .thenCompose(listed -> Futures.collectResults(listed.stream()
                            .map(info -> snapshot.withMarkedBlocks()
                                    .readBlockAsync(TABLE, info.getId())
                                    .thenApply(content -> new StoredBlock(info, decodeRows(content))))
                            .toList()))
                    .thenApply(blocks -> checkVersion(snapshot.getVersion(), blocks));
        }
    }

    private List<StoredBlock> checkVersion(long version, List<StoredBlock> blocks) {
        List<Row> rows = blocks.stream()
                .flatMap(block -> block.listUnmarkedRows().stream())
                .sorted(Comparator.comparingInt(Row::key))
                .toList();
        List<Row> earlier = readRows.putIfAbsent(version, rows);
        if (!rows.stream()
                .map(Row::key)
                .toList()
                .equals(IntStream.range(0, KEY_COUNT).boxed().toList())) {
            trace.addViolation(
                    "LOST_OR_REPEATED_ROW",
                    "Version %d has the rows %s; expected one for each key (R60)".formatted(version, rows));
        } else if (earlier != null && !earlier.equals(rows)) {
            trace.addViolation(
                    "CHANGED_ROWS", "Version %d had the rows %s, and now has %s".formatted(version, earlier, rows));
        }
        checkUpsert(version);
        return blocks;
    }

    private void checkUpsert(long version) {
        List<Row> rows = readRows.get(version);
        Row upserted = upsertedRows.get(version);
        if (rows != null && upserted != null && !rows.contains(upserted)) {
            trace.addViolation(
                    "LOST_UPSERT", "Version %d upserted %s, but has the rows %s".formatted(version, upserted, rows));
        }
    }

    private <T> CompletableFuture<T> countSuccess(String name, CompletableFuture<T> call) {
        return call.whenComplete(
                (result, error) -> trace.addCount("marks." + (error == null ? name : "failed_" + name), 1));
    }

    private static CompletableFuture<Void> allowFailure(CompletableFuture<?> call, FailureCode code) {
        return CompletableFuture.allOf(call)
                .exceptionallyCompose(error ->
                        Futures.unwrapCause(error) instanceof VarveException failure && failure.getCode() == code
                                ? CompletableFuture.allOf()
                                : CompletableFuture.failedFuture(error));
    }

    /** The table is raw, and its blocks have only the header of typed ones, because Arrow's writers need threads of their own. */
    private static CommitBuilder addBlock(CommitBuilder commit, List<Row> rows) {
        ByteBuffer content = ByteBuffer.allocate(2 * Integer.BYTES * rows.size());
        rows.forEach(row -> content.putInt(row.key).putInt(row.value));
        return commit.addBlock(
                TABLE,
                content.array(),
                ByteBuffer.allocate(BlockHeader.BYTES)
                        .putInt(BlockHeader.MARKER)
                        .putInt(rows.size())
                        .array());
    }

    private static List<Row> decodeRows(byte[] content) {
        List<Row> rows = new ArrayList<>();
        for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
            rows.add(new Row(buffer.getInt(), buffer.getInt()));
        }
        return rows;
    }
}
