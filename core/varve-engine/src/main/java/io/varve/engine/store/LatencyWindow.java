package io.varve.engine.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;

/** The quantiles of the most recent latencies of one kind of request. Thread-safe. */
final class LatencyWindow {
    private static final int CAPACITY = 512;
    private static final int SORT_INTERVAL = 64;
    private static final int MAX_MEDIAN_TO_LAST_RATIO = 16;

    /** This many successive samples below half of the median show that the earlier ones are from a congestion that has ended. */
    private static final int RECOVERY_SAMPLE_COUNT = 16;

    private static final int RECOVERY_RATIO = 2;

    private final long[] samples = new long[CAPACITY];
    private long sampleCount;
    private int fastSampleCount;
    private volatile long lastSampleNanos;
    private final AtomicReference<long[]> sortedSamples;

    /** Creates a window whose quantiles are {@code initialNanos} until the first sample. */
    LatencyWindow(long initialNanos) {
        sortedSamples = new AtomicReference<>(new long[] {initialNanos});
        lastSampleNanos = initialNanos;
    }

    synchronized void addSample(long latencyNanos) {
        samples[(int) (sampleCount++ % CAPACITY)] = latencyNanos;
        lastSampleNanos = latencyNanos;
        fastSampleCount = RECOVERY_RATIO * latencyNanos < getQuantileNanos(0.5) ? fastSampleCount + 1 : 0;
        if (fastSampleCount == RECOVERY_SAMPLE_COUNT) {
            discardSlowSamples();
        }
        if (sampleCount < SORT_INTERVAL || sampleCount % SORT_INTERVAL == 0) {
            long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, CAPACITY));
            Arrays.sort(sorted);
            sortedSamples.set(sorted);
        }
    }

    private void discardSlowSamples() {
        long[] fastSamples = LongStream.range(sampleCount - fastSampleCount, sampleCount)
                .map(index -> samples[(int) (index % CAPACITY)])
                .toArray();
        System.arraycopy(fastSamples, 0, samples, 0, fastSamples.length);
        sampleCount = fastSamples.length;
        fastSampleCount = 0;
    }

    /** Hung requests can fill the window, and requests that were paced by that median would replace them only slowly. */
    long getCurrentMedianNanos() {
        return Math.min(getQuantileNanos(0.5), MAX_MEDIAN_TO_LAST_RATIO * lastSampleNanos);
    }

    long getQuantileNanos(double quantile) {
        long[] sorted = requireNonNull(sortedSamples.get());
        return sorted[(int) (quantile * sorted.length)];
    }
}
