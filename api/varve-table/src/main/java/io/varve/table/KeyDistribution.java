package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;

import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates from the bounds of a table's blocks how its bytes are distributed over the keys of one stored column. That gives
 * keys of any type a distance. The <em>position</em> of a key is the number of the table's bytes with smaller keys, and the
 * <em>width</em> of a block is the distance between its bounds.
 *
 * <p>In a table that was loaded in time order, the width of a block in the time column is about its own size. A block with
 * corrections from all days is as wide as the table.
 */
final class KeyDistribution {
    private final String storedName;
    /** For each bound of a sample: the bytes of the bounds before it, and those bytes with its own. */
    private final NavigableMap<byte[], Extent> extents = new TreeMap<>(KEY_ORDER);

    private final long totalBytes;
    private final double meanWidth;

    /** A range of positions. */
    record Extent(long start, long end) {
        long getWidth() {
            return end - start;
        }
    }

    private record Sample(RowBounds bounds, long byteCount) {}

    /** Samples the blocks of a listing of any length, in bounded memory. */
    static final class Sampler {
        private static final int MAX_SAMPLE_COUNT = 1024;
        /** A block of one row is narrow in every column, so consecutive blocks up to this size count as one. */
        private static final int MIN_SAMPLE_BYTES = BlockBuilder.TARGET_BYTES / 16;
        /** A query of a smaller table gains little from skipping. */
        private static final long MIN_TABLE_BYTES = 4L * BlockBuilder.TARGET_BYTES;

        private static final int COLUMN_OVERHEAD_BYTES = 160;

        private final List<Sample> samples = new ArrayList<>();
        private long heapBytes;
        private @Nullable Sample pending;
        private long stride = 1;
        private long sampleIndex;

        void addBlock(BlockStatistics statistics, int byteCount) {
            RowBounds bounds = new RowBounds(statistics.bounds());
            pending = pending == null || byteCount >= MIN_SAMPLE_BYTES
                    ? new Sample(bounds, byteCount)
                    : new Sample(pending.bounds().extendBy(bounds), pending.byteCount() + byteCount);
            if (pending.byteCount() < MIN_SAMPLE_BYTES) {
                return;
            }
            if (sampleIndex++ % stride == 0) {
                WorkMeter.reserveBytes(estimateBytes(pending));
                heapBytes += estimateBytes(pending);
                samples.add(pending);
            }
            pending = null;
            if (samples.size() == MAX_SAMPLE_COUNT
                    || (heapBytes > WorkMeter.getMaxBytes() / 8 && samples.size() % 2 == 0)) {
                halveSamples();
            }
        }

        private void halveSamples() {
            int count = samples.size() / 2;
            for (int index = 0; index < count; index++) {
                long byteCount = estimateBytes(samples.get(2 * index + 1));
                WorkMeter.releaseBytes(byteCount);
                heapBytes -= byteCount;
                samples.set(index, samples.get(2 * index));
            }
            samples.subList(count, samples.size()).clear();
            stride *= 2;
        }

        private static long estimateBytes(Sample sample) {
            return sample.bounds().keys().entrySet().stream()
                    .mapToLong(column -> COLUMN_OVERHEAD_BYTES
                            + column.getKey().length()
                            + column.getValue().get(0).length
                            + column.getValue().get(1).length)
                    .sum();
        }

        KeyDistribution computeDistribution(String storedName) {
            return new KeyDistribution(storedName, samples, stride);
        }

        /** Returns the distribution of the column in which blocks are narrowest, if queries can skip blocks by any. */
        Optional<KeyDistribution> findClusteredColumn(List<Column> storedColumns) {
            return storedColumns.stream()
                    .filter(column -> SortKeys.hasKeys(column.type()))
                    .map(column -> computeDistribution(column.name()))
                    .filter(column ->
                            column.totalBytes >= MIN_TABLE_BYTES && column.meanWidth <= column.totalBytes / 3.0)
                    .min(Comparator.comparingDouble(column -> column.meanWidth / column.totalBytes));
        }
    }

    /** Each of {@code samples} stands for {@code stride} of its size. Half of its bytes count at each of its bounds. */
    private KeyDistribution(String storedName, List<Sample> samples, long stride) {
        this.storedName = storedName;
        NavigableMap<byte[], Long> bytesByKey = new TreeMap<>(KEY_ORDER);
        for (Sample sample : samples) {
            findKeys(sample.bounds())
                    .ifPresent(keys ->
                            keys.forEach(key -> bytesByKey.merge(key, sample.byteCount() * stride / 2, Long::sum)));
        }
        long position = 0;
        for (var entry : bytesByKey.entrySet()) {
            extents.put(entry.getKey(), new Extent(position, position + entry.getValue()));
            position += entry.getValue();
        }
        totalBytes = position;
        double weightedWidth = 0;
        double sampledBytes = 0;
        for (Sample sample : samples) {
            weightedWidth += (double) sample.byteCount()
                    * findExtent(sample.bounds()).map(Extent::getWidth).orElse(totalBytes);
            sampledBytes += sample.byteCount();
        }
        meanWidth = weightedWidth / Math.max(1, sampledBytes);
    }

    /** Returns the least and the greatest key of the column within {@code bounds}, or empty if they have no such value. */
    Optional<List<byte[]>> findKeys(RowBounds bounds) {
        return Optional.ofNullable(bounds.keys().get(storedName))
                .filter(keys -> KEY_ORDER.compare(keys.get(0), keys.get(1)) <= 0);
    }

    /** Returns the positions that {@code bounds} cover. */
    Optional<Extent> findExtent(RowBounds bounds) {
        return findKeys(bounds).map(keys -> {
            var first = extents.ceilingEntry(keys.get(0));
            var last = extents.floorEntry(keys.get(1));
            return new Extent(
                    first == null ? totalBytes : first.getValue().start(),
                    last == null ? 0 : last.getValue().end());
        });
    }
}
