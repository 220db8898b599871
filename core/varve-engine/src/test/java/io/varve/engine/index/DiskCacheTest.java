package io.varve.engine.index;

import static io.varve.engine.index.IndexFixture.encodeLong;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks up idempotency keys whose filters are ten times the heap's share for them. */
class DiskCacheTest {
    private static final int KEY_COUNT = 46_000;
    private static final int RUN_KEY_COUNT = 2000;
    private static final int LOOKUP_COUNT = 500;
    private static final String VALUE = "tenant";

    private final IndexFixture fixture = new IndexFixture(1, new IndexOptions(1024, 64 << 10, 4), 19_000);
    private final List<Long> keys =
            new SplittableRandom(2).longs(KEY_COUNT).boxed().toList();

    @TempDir
    Path directory;

    private FileChannel channel;
    private boolean isDiskStalled;

    @BeforeEach
    void writeKeys() throws IOException {
        channel = FileChannel.open(directory.resolve("cache"), CREATE, READ, WRITE);
        for (int index = 0; index < KEY_COUNT; index++) {
            fixture.put(Family.IDEMPOTENCY_KEYS, encodeLong(keys.get(index)), VALUE.getBytes(StandardCharsets.UTF_8));
            if ((index + 1) % RUN_KEY_COUNT == 0) {
                fixture.flushAndMerge();
            }
        }
    }

    @AfterEach
    void closeFile() throws IOException {
        channel.close();
    }

    @Test
    void newKeysNeedNoStoreRead() {
        startWarmLeader(16 << 20);
        assertThat(countReadsOfNewKeys()).isZero();
    }

    @Test
    void newKeysWithoutDiskReadOnlyPartsOfFilters() {
        fixture.failOver();
        fixture.store.usage.readBytes = 0;
        long readCount = countReadsOfNewKeys();
        assertThat(readCount).isGreaterThan(LOOKUP_COUNT);
        assertThat(fixture.store.usage.readBytes / readCount).isLessThan(1100);
    }

    @Test
    void repeatedWarmUpReadsNothingIfFiltersExceedTheDisk() {
        startWarmLeader(1 << 20);
        fixture.store.usage.readCount = 0;
        warmCache();
        assertThat(fixture.store.usage.readCount).isZero();
    }

    @Test
    void filtersInUseOutlastManyLapsOfTheRing() {
        DiskCache disk = startWarmLeader(16 << 20);
        SplittableRandom random = new SplittableRandom(4);
        fixture.store.usage.readCount = 0;
        for (int index = 0; index < 4000; index++) {
            disk.putExtent(new Extent("other", index, 1, 0), new byte[1]);
            for (int count = 0; count < 5; count++) {
                assertThat(fixture.get(Family.IDEMPOTENCY_KEYS, encodeLong(random.nextLong())))
                        .isEmpty();
            }
        }
        // False positives read a footer and a page. Each of the four laps would reload more than 100 filters.
        assertThat(fixture.store.usage.readCount).isLessThan(50);
    }

    /** A filter of zeros would reject every key, and its job would commit twice. */
    @Test
    void zeroedDiskHidesNoKey() throws IOException {
        startWarmLeader(16 << 20);
        channel.write(ByteBuffer.allocate((int) channel.size()), 0);
        verifyKeys();
    }

    @Test
    void truncatedOrClosedFileHidesNoKey() throws IOException {
        startWarmLeader(16 << 20);
        channel.truncate(0);
        verifyKeys();
        channel.close();
        verifyKeys();
    }

    @Test
    void stalledDiskOnlyDelaysLookups() {
        startWarmLeader(16 << 20);
        isDiskStalled = true;
        verifyKeys();
    }

    @Test
    void fileHoldsNoReadableValue() throws IOException {
        DiskCache disk = startWarmLeader(16 << 20);
        byte[] page = VALUE.repeat(100).getBytes(StandardCharsets.UTF_8);
        Extent extent = new Extent("other", 0, page.length, ByteArrays.computeChecksum(page));
        disk.putExtent(extent, page);
        fixture.environment.runFor(Duration.ofSeconds(1));

        assertThat(Files.readString(directory.resolve("cache"), StandardCharsets.ISO_8859_1))
                .doesNotContain(VALUE);
        assertThat(fixture.environment.await(disk.readExtent(extent)).orElseThrow())
                .isEqualTo(page);
    }

    @Test
    void missingDirectoryGivesNoCache() {
        assertThat(DiskCache.open(directory.resolve("absent"), 1 << 20)).isEmpty();
    }

    private DiskCache startWarmLeader(long diskBytes) {
        Executor executor = task -> {
            if (!isDiskStalled) {
                fixture.environment.getBackgroundExecutor().execute(task);
            }
        };
        DiskCache disk = new DiskCache(new ScratchFile(channel), diskBytes, executor);
        fixture.diskCacheFactory = () -> disk;
        fixture.failOver();
        warmCache();
        return disk;
    }

    private void warmCache() {
        fixture.environment.await(fixture.index.warmCache());
        fixture.environment.runFor(Duration.ofSeconds(1));
    }

    private long countReadsOfNewKeys() {
        fixture.store.usage.readCount = 0;
        new SplittableRandom(3)
                .longs(LOOKUP_COUNT)
                .forEach(key -> assertThat(fixture.get(Family.IDEMPOTENCY_KEYS, encodeLong(key)))
                        .isEmpty());
        return fixture.store.usage.readCount;
    }

    private void verifyKeys() {
        for (int index = 0; index < KEY_COUNT; index += KEY_COUNT / LOOKUP_COUNT) {
            assertThat(fixture.get(Family.IDEMPOTENCY_KEYS, encodeLong(keys.get(index))))
                    .isPresent();
        }
    }
}
