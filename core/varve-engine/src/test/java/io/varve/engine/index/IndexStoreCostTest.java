package io.varve.engine.index;

import static io.varve.engine.index.IndexFixture.countEntries;
import static io.varve.engine.index.IndexFixture.encodeLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts the store requests, round trips and bytes that index operations need. */
class IndexStoreCostTest {
    private static final IndexOptions OPTIONS = new IndexOptions(1024, 32 << 10, 4);
    private static final byte[] VALUE = new byte[50];
    private static final byte[] MIN_KEY = encodeLong(0);
    private static final byte[] MAX_KEY = encodeLong(-1);

    private final IndexFixture fixture = new IndexFixture(1, OPTIONS, 256 << 10);
    private final RandomGenerator random = new SplittableRandom(2);

    @Test
    void smallFlushWritesOneFileAndEmptyFlushNone() {
        Family.ALL.forEach(family -> fixture.put(family, MIN_KEY, VALUE));
        fixture.flushAndMerge();
        fixture.flushAndMerge();
        assertThat(fixture.store.usage.writeCount).isEqualTo(1);
    }

    @Test
    void commitLookupsStayCachedAfterMergesScansAndWarmUp() {
        writeRuns(Family.DATABASES, 7, 100, number -> number % 300);
        writeRuns(Family.IDEMPOTENCY_KEYS, 23, 500, number -> random.nextLong());
        writeRuns(Family.LEDGER, 23, 500, number -> 1_000_000 - number);
        writeRuns(Family.MANIFESTS, 23, 1000, number -> random.nextLong());
        assertThat(countUncachedCommitLookups()).isZero();

        assertThat(countAllEntries(Family.MANIFESTS)).isEqualTo(23_000);
        assertThat(countUncachedCommitLookups()).isZero();

        fixture.failOver();
        assertThat(countUncachedCommitLookups()).isPositive();
        fixture.failOver();
        fixture.environment.await(fixture.index.warmCache());
        assertThat(countUncachedCommitLookups()).isZero();
    }

    @Test
    void warmUpLoadsOnlyNewestLedgerFilters() {
        writeRuns(Family.LEDGER, 40, 500, number -> 1_000_000 - 2 * number);
        fixture.failOver();
        fixture.store.usage.readCount = 0;
        fixture.environment.await(fixture.index.warmCache());
        assertThat(fixture.get(Family.LEDGER, encodeLong(960_101))).isEmpty();
        assertThat(fixture.store.usage.readCount).isEqualTo(4);
    }

    @Test
    void repeatedWarmUpOfOversizedStateReadsNothing() {
        writeRuns(Family.DATABASES, 23, 500, number -> random.nextLong());
        fixture.failOver();
        fixture.environment.await(fixture.index.warmCache());
        fixture.store.usage.readCount = 0;
        fixture.environment.await(fixture.index.warmCache());
        assertThat(fixture.store.usage.readCount).isZero();
    }

    @Test
    void coldReadTakesTwoRoundTrips() {
        writeRuns(Family.BLOCKS, 15, 500, number -> number * 7919 % 7500);
        writeRuns(Family.MANIFESTS, 15, 500, number -> number * 7919 % 7500);
        fixture.failOver();
        long startNanos = fixture.environment.nanoTime();
        fixture.read(view -> {
            view.prefetch(
                    () -> assertThat(view.get(Family.MANIFESTS, encodeLong(3000)))
                            .isNotNull(),
                    () -> assertThat(countEntries(view.scan(Family.BLOCKS, encodeLong(3000), encodeLong(3400))))
                            .isEqualTo(400));
            return true;
        });
        assertThat(fixture.environment.nanoTime() - startNanos).isEqualTo(2 * IndexFixture.LATENCY_NANOS);
    }

    @Test
    void frequentFlushesDoNotStarveSequentialReads() {
        IndexFixture uncached = new IndexFixture(1, OPTIONS, 1024);
        Runnable flush = () -> {
            LongStream.range(0, 1000).forEach(number -> uncached.put(Family.BLOCKS, encodeLong(number), VALUE));
            uncached.writer.freezeMemoryTable();
            uncached.environment.await(uncached.writer.flushFrozenTable());
        };
        flush.run();

        CompletableFuture<Integer> read = uncached.index.read(view -> IntStream.range(0, 10)
                .map(index ->
                        countEntries(view.scan(Family.BLOCKS, encodeLong(100L * index), encodeLong(100L * index + 1))))
                .sum());
        for (int flushCount = 0; flushCount < 20 && !read.isDone(); flushCount++) {
            uncached.environment.runFor(Duration.ofNanos(4 * IndexFixture.LATENCY_NANOS));
            flush.run();
        }

        assertThat(read).isCompletedWithValue(10);
    }

    @Test
    void concurrentReadsShareStoreRequests() {
        writeRuns(Family.BLOCKS, 1, 100, number -> number);
        fixture.failOver();
        Stream.generate(() -> fixture.index.read(view -> view.get(Family.BLOCKS, MIN_KEY) != null))
                .limit(50)
                .toList()
                .forEach(read -> assertThat(fixture.environment.await(read)).isTrue());
        assertThat(fixture.store.usage.readCount).isEqualTo(2);
    }

    @Test
    void mergesMoveDisjointSectionsWithoutRewriting() {
        writeRuns(Family.LEDGER, 16, 500, number -> 1_000_000 - number);
        assertThat(fixture.index.getManifest().getRunsCount()).isEqualTo(1);
        assertThat(fixture.store.usage.writeCount).isEqualTo(16);
    }

    @Test
    void mergesBoundRunCountFileSizeAndWriteAmplification() {
        writeRuns(Family.IDEMPOTENCY_KEYS, 1, 200, number -> random.nextLong());
        long flushBytes = fixture.store.usage.writtenBytes;
        writeRuns(Family.IDEMPOTENCY_KEYS, 254, 200, number -> random.nextLong());
        assertThat(fixture.index.getManifest().getRunsCount()).isLessThanOrEqualTo(12);
        assertThat(fixture.store.usage.maxObjectSize).isLessThan(2 * OPTIONS.fileBytes());
        assertThat(fixture.store.usage.writtenBytes).isLessThan(4 * 255 * flushBytes);
    }

    @Test
    void mergesDropTombstonesAndFreeCacheSpace() {
        writeRuns(Family.SWEEPS, 3, 10, number -> number);
        WriteBatch batch = new WriteBatch();
        LongStream.range(0, 30).forEach(number -> batch.delete(Family.SWEEPS, encodeLong(number)));
        fixture.index.applyRecords(batch.toRecords());
        fixture.flushAndMerge();
        assertThat(fixture.writer.getLiveFiles()).isEmpty();
        assertThat(fixture.cache.getSizeBytes()).isZero();
    }

    @Test
    void discardDropsWholeFiles() {
        writeRuns(Family.LEDGER, 8, 500, number -> number);
        fixture.writer.discardFrom(Family.LEDGER, encodeLong(700));
        assertThat(fixture.writer.getLiveFiles()).hasSize(2);
        assertThat(countAllEntries(Family.LEDGER)).isEqualTo(700);
    }

    @Test
    void scanAboveSkipsPagesAndFiles() {
        for (int version = 1; version <= 20_000; version++) {
            fixture.put(Family.REMOVED_BLOCKS, encodeLong(version), encodeLong(version));
        }
        fixture.flushAndMerge();
        fixture.failOver();
        int entryCount =
                fixture.read(view -> countEntries(view.scanAbove(Family.REMOVED_BLOCKS, MIN_KEY, MAX_KEY, 19_990)));
        assertThat(entryCount).isEqualTo(10);
        assertThat(fixture.store.usage.readCount).isEqualTo(2);
        assertThat(fixture.store.usage.readBytes).isLessThan(fixture.store.usage.writtenBytes / 20);
    }

    @Test
    void scanUpToSkipsPagesAndFilesButNoTombstone() {
        for (int version = 1; version <= 20_000; version++) {
            fixture.put(Family.REMOVED_BLOCKS, encodeLong(version), encodeLong(version));
        }
        fixture.flushAndMerge();
        WriteBatch deletion = new WriteBatch();
        deletion.delete(Family.REMOVED_BLOCKS, encodeLong(3));
        fixture.index.applyBatch(deletion);
        fixture.flushAndMerge();
        fixture.failOver();
        int entryCount = fixture.read(view -> countEntries(view.scanUpTo(Family.REMOVED_BLOCKS, MIN_KEY, MAX_KEY, 10)));
        assertThat(entryCount).isEqualTo(9);
        assertThat(fixture.store.usage.readCount).isEqualTo(4);
        assertThat(fixture.store.usage.readBytes).isLessThan(fixture.store.usage.writtenBytes / 20);
    }

    @Test
    void filtersRejectAllButOneInTenThousandAbsentKeys() {
        long[] hashes =
                LongStream.range(0, 50_000).map(IndexStoreCostTest::hashNumber).toArray();
        List<byte[]> parts = BloomFilter.buildParts(hashes, hashes.length, BloomFilter.PRECISE_BITS_PER_KEY, 16 << 10);
        long falsePositiveCount = LongStream.range(50_000, 5_050_000)
                .map(IndexStoreCostTest::hashNumber)
                .filter(hash -> BloomFilter.mayContain(parts.get(BloomFilter.selectPart(hash, parts.size())), 0, hash))
                .count();
        assertThat(falsePositiveCount).isBetween(350L, 550L);
    }

    private static long hashNumber(long number) {
        return ByteArrays.hashKey(encodeLong(number), 0, Long.BYTES);
    }

    private int countAllEntries(Family family) {
        return fixture.read(view -> countEntries(view.scan(family, MIN_KEY, MAX_KEY)));
    }

    private long countUncachedCommitLookups() {
        return LongStream.range(0, 300)
                .mapToObj(number -> fixture.index.read(view -> view.get(Family.DATABASES, encodeLong(number)) != null
                        && view.get(Family.LEDGER, encodeLong(number)) == null
                        && view.get(Family.IDEMPOTENCY_KEYS, encodeLong(hashNumber(number % 30))) == null))
                .filter(read -> !read.getNow(false))
                .count();
    }

    private void writeRuns(Family family, int runCount, int entriesPerRun, Function<Long, Long> keyFunction) {
        for (long number = 0; number < (long) runCount * entriesPerRun; number++) {
            fixture.put(family, encodeLong(keyFunction.apply(number)), VALUE);
            if ((number + 1) % entriesPerRun == 0) {
                fixture.flushAndMerge();
            }
        }
    }
}
