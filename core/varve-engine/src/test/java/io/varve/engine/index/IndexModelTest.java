package io.varve.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.protocol.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index with a TreeMap while flushes, merges, deletions, failovers and store faults overlap its reads. */
class IndexModelTest {
    private static final List<Family> FAMILIES =
            List.of(Family.DATABASES, Family.BLOCKS, Family.REMOVED_BLOCKS, Family.LEDGER);
    private static final byte[] KEY_ALPHABET = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};
    private static final byte[] MAX_KEY = HexFormat.of().parseHex("ff".repeat(32));
    private static final long[] CACHE_SIZES = {0, 4 << 10, 16 << 20};

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("varve.index.seeds", 18));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void matchesModel(long seed) {
        new Simulation(seed).runOperations();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void matchesModelDuringPurges(long seed) {
        Simulation simulation = new Simulation(seed);
        simulation.isPurging = true;
        simulation.runOperations();
        assertThat(simulation.purgeCount).isPositive();
    }

    /** The ring is small, so it wraps while reads are in progress, and some of its calls outlast their timeout. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 3, 4})
    void matchesModelWithDiskCache(long seed, @TempDir Path directory) throws IOException {
        Simulation simulation = new Simulation(seed);
        IndexFixture fixture = simulation.fixture;
        EventLoop diskLoop = fixture.environment.newEventLoop();
        Executor executor = task -> diskLoop.schedule(
                simulation.random.nextLong((simulation.random.nextInt(50) == 0 ? 100 : 1) * IndexFixture.LATENCY_NANOS),
                task);
        try (ScratchFile file = ScratchFile.create(directory)) {
            // The caches of successive leaders also overwrite each other's entries.
            fixture.diskCacheFactory = () -> new DiskCache(file, 2 << 20, executor);
            fixture.failOver();
            simulation.runOperations();
        }
    }

    @Test
    void repeatsExactlyFromSeed() {
        assertThat(new Simulation(1).runOperations()).isEqualTo(new Simulation(1).runOperations());
    }

    @Test
    void matchesModelWithLargeMemoryTable() {
        Simulation simulation = new Simulation(1);
        for (int step = 0; step < 20_000; step++) {
            simulation.writeBatch(step);
            if (step % 400 == 0) {
                simulation.verifyGroupScan();
            }
        }
    }

    private record Trace(IndexManifest manifest, long readCount, long writeCount, long endNanos) {}

    private static final class Simulation {
        private final IndexFixture fixture;
        private final SplittableRandom random;
        private final Map<Family, NavigableMap<byte[], ByteString>> model = new EnumMap<>(Family.class);
        private final List<ByteString> unflushedRecords = new ArrayList<>();
        private final List<CompletableFuture<?>> reads = new ArrayList<>();
        private final Set<String> deletedFiles = new HashSet<>();
        private CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
        private CompletableFuture<Void> purge = CompletableFuture.completedFuture(null);
        private boolean isPurging;
        private int purgeCount;
        private byte[] ledgerEndKey = MAX_KEY;

        Simulation(long seed) {
            IndexOptions options = seed % 2 == 0 ? IndexOptions.TINY : new IndexOptions(700, 1500, 3);
            fixture = new IndexFixture(seed, options, CACHE_SIZES[(int) (seed % CACHE_SIZES.length)]);
            fixture.faultProbability = 0.005;
            fixture.jitterNanos = 5 * IndexFixture.LATENCY_NANOS;
            random = new SplittableRandom(seed).split();
        }

        Trace runOperations() {
            for (int step = 0; step < 3000; step++) {
                if (isPurging && purge.isDone()) {
                    purge.join();
                    purge = fixture.writer
                            .purgeRanges(List.of(drawFamily()), List.of(new KeyRange(drawKey(step), MAX_KEY)))
                            .thenRun(() -> purgeCount++);
                }
                int choice = random.nextInt(1000);
                if (choice < 600) {
                    writeBatch(step);
                } else if (choice < 850) {
                    startRead(step);
                } else if (choice < 930) {
                    startFlush();
                } else if (choice < 933) {
                    failOver();
                } else if (choice < 935) {
                    ledgerEndKey = ByteArrays.min(ledgerEndKey, ByteArrays.max(drawKey(step), drawKey(step)));
                    fixture.writer.discardFrom(Family.LEDGER, ledgerEndKey);
                } else {
                    assertThat(fixture.writer.getLiveFiles()).noneMatch(deletedFiles::contains);
                    deletedFiles.addAll(fixture.deleteDeadFiles());
                }
                fixture.environment.runFor(Duration.ofNanos(random.nextLong(2 * IndexFixture.LATENCY_NANOS)));
            }
            reads.forEach(fixture.environment::await);
            verifyStoredState();
            return new Trace(
                    fixture.index.getManifest(),
                    fixture.store.usage.readCount,
                    fixture.store.usage.writeCount,
                    fixture.environment.nanoTime());
        }

        /** Scans the group of the ascending keys, which alternates between few and many unsorted keys. */
        void verifyGroupScan() {
            fixture.read(view ->
                    verifyScan(view, Family.BLOCKS, new byte[] {2, 0}, new byte[] {2, 0, 1}, -1, Integer.MAX_VALUE));
        }

        private void verifyStoredState() {
            fixture.environment.await(flush);
            fixture.flushAndMerge();
            fixture.deleteDeadFiles();
            assertThat(deletedFiles).isNotEmpty();
            assertThat(fixture.index.getMemoryTableBytes()).isZero();
            assertThat(fixture.cache.getSizeBytes()).isBetween(0L, fixture.cache.getMaxBytes());
            fixture.failOver();
            getModel(Family.LEDGER).tailMap(ledgerEndKey).clear();
            FAMILIES.forEach(family ->
                    fixture.read(view -> verifyScan(view, family, new byte[0], MAX_KEY, -1, Integer.MAX_VALUE)));
        }

        private void writeBatch(int step) {
            WriteBatch batch = new WriteBatch();
            for (int count = random.nextInt(8); count > 0; count--) {
                Family family = drawFamily();
                byte[] key = drawKey(step);
                if (random.nextInt(4) == 0) {
                    key = Objects.requireNonNullElse(getModel(family).floorKey(key), key);
                    batch.delete(family, key);
                    getModel(family).remove(key);
                } else {
                    byte[] payload = new byte[random.nextInt(random.nextInt(100) == 0 ? 5000 : 40)];
                    random.nextBytes(payload);
                    ByteString version = family == Family.REMOVED_BLOCKS
                            ? ByteString.copyFrom(IndexFixture.encodeLong(step))
                            : ByteString.EMPTY;
                    ByteString value = version.concat(ByteString.copyFrom(payload));
                    batch.put(family, key, value.toByteArray());
                    getModel(family).put(key, value);
                }
            }
            fixture.index.applyRecords(batch.toRecords());
            unflushedRecords.add(batch.toRecords());
        }

        private void startRead(int step) {
            Family family = drawFamily();
            byte[] from = drawKey(random.nextInt(step + 1));
            byte[] to = switch (random.nextInt(3)) {
                case 0 -> MAX_KEY;
                case 1 -> drawKey(step);
                default -> Bytes.concat(Arrays.copyOf(from, random.nextInt(from.length + 1)), MAX_KEY);
            };
            List<byte[]> keys = List.of(
                    from, to, Objects.requireNonNullElse(getModel(family).higherKey(from), from));
            long version = family == Family.REMOVED_BLOCKS && random.nextInt(4) > 0 ? random.nextInt(step + 1) : -1;
            int limit = random.nextInt(60);
            Index index = fixture.index;
            reads.add(index.read(view -> {
                // The index of a replaced leader no longer follows the model.
                if (!index.equals(fixture.index)) {
                    return 0;
                }
                byte[] endKey = family == Family.LEDGER ? ledgerEndKey : MAX_KEY;
                view.prefetch(keys.stream()
                        .filter(key -> ByteArrays.isLess(key, endKey))
                        .<Runnable>map(key -> () -> assertThat(view.get(family, key))
                                .isEqualTo(getModel(family).get(key)))
                        .toList());
                return verifyScan(view, family, from, ByteArrays.min(to, endKey), version, limit);
            }));
        }

        private int verifyScan(IndexView view, Family family, byte[] from, byte[] to, long version, int limit) {
            Cursor cursor = version < 0 ? view.scan(family, from, to) : view.scanAbove(family, from, to, version);
            List<Map.Entry<ByteString, ByteString>> actual = new ArrayList<>();
            while (actual.size() < limit && cursor.next()) {
                actual.add(Map.entry(ByteString.copyFrom(cursor.getKey()), cursor.getValue()));
            }
            assertThat(actual)
                    .isEqualTo(getModel(family).tailMap(from).entrySet().stream()
                            .takeWhile(entry -> Arrays.compareUnsigned(entry.getKey(), to) < 0)
                            .filter(entry -> version < 0
                                    || entry.getValue().asReadOnlyByteBuffer().getLong() > version)
                            .limit(limit)
                            .map(entry -> Map.entry(ByteString.copyFrom(entry.getKey()), entry.getValue()))
                            .toList());
            return actual.size();
        }

        private void startFlush() {
            if (flush.isDone()) {
                flush.join();
                int frozenCount = unflushedRecords.size();
                fixture.writer.freezeMemoryTable();
                flush = fixture.writer
                        .flushFrozenTable()
                        .thenRun(() -> unflushedRecords.subList(0, frozenCount).clear());
            }
        }

        private void failOver() {
            fixture.failOver();
            purge = CompletableFuture.completedFuture(null);
            flush = CompletableFuture.completedFuture(null);
            fixture.index.applyRecords(ByteString.copyFrom(unflushedRecords));
            fixture.writer.discardFrom(Family.LEDGER, ledgerEndKey);
            // The new leader deletes files that reads on the previous index may still be loading.
            reads.forEach(fixture.environment::await);
            reads.clear();
            reads.add(fixture.index.warmCache());
        }

        /** Mixes ascending keys, whose sections merges can move, with short keys and keys with a long common prefix. */
        private byte[] drawKey(int step) {
            if (step / 500 % 2 == 1) {
                return ByteBuffer.allocate(5)
                        .put((byte) 2)
                        .putInt(4 * step + random.nextInt(8))
                        .array();
            }
            int prefixLength = random.nextInt(4) == 0 ? 14 : 0;
            byte[] key = new byte[prefixLength + random.nextInt(6)];
            for (int index = prefixLength; index < key.length; index++) {
                key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
            }
            return key;
        }

        private Family drawFamily() {
            return FAMILIES.get(random.nextInt(FAMILIES.size()));
        }

        private NavigableMap<byte[], ByteString> getModel(Family family) {
            return model.computeIfAbsent(family, ignored -> new TreeMap<>(Arrays::compareUnsigned));
        }
    }
}
