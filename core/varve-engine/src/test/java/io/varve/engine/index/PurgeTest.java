package io.varve.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeTest {
    private static final int VALUE_BYTES = 100;

    /** Merges, which narrow and move sections, are in progress or were abandoned when each purge starts. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void removesBytesOfReplacedAndDeletedValues(long seed) {
        IndexFixture fixture = new IndexFixture(seed, new IndexOptions(512, 8192, 2), 1 << 20);
        SplittableRandom random = new SplittableRandom(seed);
        Map<Long, String> values = new HashMap<>();
        List<String> removedValues = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            WriteBatch batch = new WriteBatch();
            for (int index = random.nextBoolean() ? 1 : 100; index > 0; index--) {
                long key = random.nextLong(1000);
                String value = random.nextInt(4) == 0 ? null : "<" + round + "," + index + ">";
                if (value == null) {
                    batch.delete(Family.BLOCKS, IndexFixture.encodeLong(key));
                } else {
                    batch.put(
                            Family.BLOCKS,
                            IndexFixture.encodeLong(key),
                            Arrays.copyOf(value.getBytes(StandardCharsets.UTF_8), VALUE_BYTES));
                }
                String previous = values.put(key, value);
                if (previous != null && key % 500 >= 100) {
                    removedValues.add(previous);
                }
            }
            batch.put(Family.TAGS, IndexFixture.encodeLong(round), new byte[1]);
            fixture.index.applyBatch(batch);
            fixture.writer.freezeMemoryTable();
            fixture.environment.await(fixture.writer.flushFrozenTable());
            if (round % 5 == 4) {
                if (random.nextBoolean()) {
                    fixture.failOver();
                }
                fixture.environment.await(fixture.writer.purgeRanges(
                        List.of(Family.BLOCKS), List.of(newRange(600, 1000), newRange(100, 500))));
                String content = readLiveFiles(fixture);
                assertThat(removedValues).noneMatch(content::contains);
                assertThat(values.values()).allMatch(value -> value == null || content.contains(value));
            }
        }
        assertThat(removedValues).hasSizeGreaterThan(500);
    }

    @Test
    void writesSameNumberOfFilesForTenfoldIndex() {
        assertThat(List.of(countPurgeWrites(10_000), countPurgeWrites(100_000))).containsOnly(2L);
    }

    /** Like a table whose oldest blocks were removed: the newest run spans all others, but has keys only at both ends. */
    @Test
    void readsSameNumberOfBytesForTenfoldRange() {
        long smallBytes = countPurgedBytes(10_000);
        assertThat(countPurgedBytes(100_000)).isLessThan(2 * smallBytes);
    }

    /** The range is too small a part of its family to start a merge. */
    @Test
    void leavesNoTombstonesOfDeletedRange() {
        IndexFixture fixture = new IndexFixture(1, new IndexOptions(4096, 65_536, 4), 0);
        for (int key = 0; key < 10_000; key++) {
            fixture.put(Family.BLOCKS, IndexFixture.encodeLong(key), new byte[VALUE_BYTES]);
        }
        fixture.flushAndMerge();
        WriteBatch deletions = new WriteBatch();
        for (int key = 4000; key < 5000; key++) {
            deletions.delete(Family.BLOCKS, IndexFixture.encodeLong(key));
        }
        fixture.index.applyBatch(deletions);
        fixture.flushAndMerge();
        fixture.environment.await(fixture.writer.purgeRanges(List.of(Family.BLOCKS), List.of(newRange(4000, 5000))));

        assertThat(fixture.index.runs.streamSections(Family.BLOCKS))
                .noneMatch(section -> section.layout.getHasTombstones());
        int entryCount = fixture.read(view -> IndexFixture.countEntries(
                view.scan(Family.BLOCKS, IndexFixture.encodeLong(0), IndexFixture.encodeLong(10_000))));
        assertThat(entryCount).isEqualTo(9000);
    }

    private static long countPurgeWrites(int entryCount) {
        IndexFixture fixture = new IndexFixture(1, new IndexOptions(4096, 65_536, 4), 0);
        for (int key = 0; key < entryCount; key++) {
            fixture.put(Family.BLOCKS, IndexFixture.encodeLong(key), new byte[VALUE_BYTES]);
        }
        fixture.flushAndMerge();
        fixture.put(Family.BLOCKS, IndexFixture.encodeLong(5000), new byte[0]);
        fixture.put(Family.BLOCKS, IndexFixture.encodeLong(entryCount - 1), new byte[0]);
        fixture.flushAndMerge();
        long readCount = fixture.store.usage.readCount;
        long writeCount = fixture.store.usage.writeCount;

        fixture.environment.await(fixture.writer.purgeRanges(List.of(Family.BLOCKS), List.of(newRange(4000, 7000))));

        assertThat(fixture.store.usage.readCount - readCount).isLessThan(50);
        return fixture.store.usage.writeCount - writeCount;
    }

    private static long countPurgedBytes(int entryCount) {
        IndexFixture fixture = new IndexFixture(1, new IndexOptions(4096, 65_536, 4), 0);
        String marker = "replaced value";
        for (int key = 0; key < entryCount; key++) {
            byte[] value = (key == 5 || key == entryCount / 3 ? marker : "").getBytes(StandardCharsets.UTF_8);
            fixture.put(Family.BLOCKS, IndexFixture.encodeLong(key), Arrays.copyOf(value, VALUE_BYTES));
            if (key == entryCount * 3 / 4) {
                fixture.flushAndMerge();
            }
        }
        fixture.flushAndMerge();
        WriteBatch batch = new WriteBatch();
        batch.delete(Family.BLOCKS, IndexFixture.encodeLong(5));
        batch.put(Family.BLOCKS, IndexFixture.encodeLong(entryCount / 3), new byte[0]);
        batch.put(Family.BLOCKS, IndexFixture.encodeLong(entryCount), new byte[0]);
        fixture.index.applyBatch(batch);
        fixture.flushAndMerge();
        assertThat(readLiveFiles(fixture)).contains(marker);
        fixture.store.usage.readBytes = 0;

        fixture.environment.await(
                fixture.writer.purgeRanges(List.of(Family.BLOCKS), List.of(newRange(0, Long.MAX_VALUE))));

        long readBytes = fixture.store.usage.readBytes;
        assertThat(readLiveFiles(fixture)).doesNotContain(marker);
        return readBytes;
    }

    private static KeyRange newRange(long startKey, long endKey) {
        return new KeyRange(IndexFixture.encodeLong(startKey), IndexFixture.encodeLong(endKey));
    }

    private static String readLiveFiles(IndexFixture fixture) {
        return IndexWriter.getFiles(fixture.index.getManifest()).stream()
                .map(file -> fixture.environment
                        .await(fixture.store.get(IndexFixture.SHARD_PREFIX + file, ByteRange.all()))
                        .orElseThrow()
                        .bytes())
                .map(StandardCharsets.ISO_8859_1::decode)
                .collect(Collectors.joining());
    }
}
