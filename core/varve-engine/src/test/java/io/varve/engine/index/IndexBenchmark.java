package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkState;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures the index's CPU time for each commit on one thread, including flushes, merges, key generation and the memory
 * store's copy of each file. Arguments: the commit count, the shard count and the database count of a shard.
 */
final class IndexBenchmark {
    private static final long CACHE_BYTES = 512 << 20;
    private static final long MEMORY_TABLE_BYTES = 16 << 20;
    private static final int COMMITS_PER_SCAN = 100;
    private static final int REPORT_COUNT = 4;
    private static final byte[] SMALL_VALUE = new byte[40];
    private static final byte[] LARGE_VALUE = new byte[100];
    private static final byte[] TABLE_NAME = "events\0".getBytes(StandardCharsets.UTF_8);

    private final IndexFixture fixture;
    private final RandomGenerator random;
    private final List<byte[]> databaseKeys;
    private long sequence;
    private long backgroundNanos;
    private long uncachedCommitCount;

    private IndexBenchmark(int seed, long cacheBytes, int databaseCount) {
        fixture = new IndexFixture(seed, IndexOptions.DEFAULT, cacheBytes);
        random = fixture.environment.getRandom();
        databaseKeys = IntStream.range(0, databaseCount)
                .mapToObj(number -> "tenant-%012d\0".formatted(31 * number).getBytes(StandardCharsets.UTF_8))
                .toList();
    }

    public static void main(String[] arguments) {
        int roundCount = Integer.parseInt(arguments[0]) / REPORT_COUNT / COMMITS_PER_SCAN;
        int shardCount = Integer.parseInt(arguments[1]);
        List<IndexBenchmark> shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new IndexBenchmark(shard, CACHE_BYTES / shardCount, Integer.parseInt(arguments[2])))
                .toList();
        double commitsPerReport = (double) roundCount * COMMITS_PER_SCAN;
        for (int report = 1; report <= REPORT_COUNT; report++) {
            shards.forEach(shard -> shard.backgroundNanos = 0);
            long startNanos = getCpuNanos();
            for (int round = 0; round < roundCount; round++) {
                shards.get(round % shardCount).runRound();
            }
            System.out.printf(
                    "commits=%.0f us/commit=%.2f (flush and merge %.2f) uncached commits=%d written MB=%d writes=%d manifest bytes=%d runs=%d%n",
                    report * commitsPerReport,
                    (getCpuNanos() - startNanos) / 1e3 / commitsPerReport,
                    shards.stream().mapToLong(shard -> shard.backgroundNanos).sum() / 1e3 / commitsPerReport,
                    shards.stream()
                            .mapToLong(shard -> shard.uncachedCommitCount)
                            .sum(),
                    shards.stream()
                                    .mapToLong(shard -> shard.fixture.store.usage.writtenBytes)
                                    .sum()
                            / 1_000_000,
                    shards.stream()
                            .mapToLong(shard -> shard.fixture.store.usage.writeCount)
                            .sum(),
                    shards.get(0).fixture.index.getManifest().getSerializedSize(),
                    shards.get(0).fixture.index.getManifest().getRunsCount());
        }
    }

    private void runRound() {
        for (int count = 0; count < COMMITS_PER_SCAN; count++) {
            runCommit();
        }
        byte[] database = drawDatabaseKey();
        fixture.read(view -> view.scan(
                        Family.BLOCKS,
                        database,
                        newKey(database, 1).put((byte) -1).array())
                .next());
        if (fixture.index.getMemoryTableBytes() >= MEMORY_TABLE_BYTES) {
            long startNanos = getCpuNanos();
            fixture.flushAndMerge();
            fixture.deleteDeadFiles();
            backgroundNanos += getCpuNanos() - startNanos;
        }
    }

    private void runCommit() {
        sequence++;
        byte[] database = drawDatabaseKey();
        byte[] table = newKey(database, TABLE_NAME.length).put(TABLE_NAME).array();
        byte[] idempotencyKey = newKey(database, 16)
                .putLong(random.nextLong())
                .putLong(random.nextLong())
                .array();
        long issueMillis = sequence / 12 + random.nextInt(5);
        byte[] ledgerKey = ByteBuffer.allocate(16 + database.length)
                .putLong(Long.MAX_VALUE - issueMillis)
                .putLong(random.nextLong())
                .put(database)
                .array();
        CompletableFuture<Boolean> lookups = fixture.index.read(
                view -> (view.get(Family.DATABASES, database) == null) == (view.get(Family.TABLE_HEADS, table) == null)
                        && view.get(Family.LEDGER, ledgerKey) == null
                        && view.get(Family.IDEMPOTENCY_KEYS, idempotencyKey) == null);
        if (!lookups.isDone()) {
            uncachedCommitCount++;
            fixture.environment.await(lookups);
        }
        checkState(lookups.join(), "A commit read an unexpected state");
        WriteBatch batch = new WriteBatch();
        batch.put(Family.DATABASES, database, SMALL_VALUE);
        batch.put(Family.TABLE_HEADS, table, SMALL_VALUE);
        batch.put(
                Family.MANIFESTS,
                newKey(database, 8).putLong(Long.MAX_VALUE - sequence).array(),
                LARGE_VALUE);
        batch.put(Family.BLOCKS, newKey(table, 8).putLong(sequence).array(), LARGE_VALUE);
        batch.put(Family.LEDGER, ledgerKey, SMALL_VALUE);
        batch.put(Family.IDEMPOTENCY_KEYS, idempotencyKey, SMALL_VALUE);
        fixture.index.applyRecords(batch.toRecords());
    }

    private byte[] drawDatabaseKey() {
        return databaseKeys.get(random.nextInt(databaseKeys.size()));
    }

    private static ByteBuffer newKey(byte[] prefix, int suffixLength) {
        return ByteBuffer.allocate(prefix.length + suffixLength).put(prefix);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
