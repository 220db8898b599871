package io.varve.server.monitoring;

import com.google.common.collect.EvictingQueue;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The recent rates and latencies that the status page charts. Thread-safe. */
final class ActivityHistory {
    /** Rates are per second. An interval without commits has no latencies. */
    record Sample(
            long timeMs,
            double commitRate,
            double replayRate,
            double failureRate,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}

    private static final int MAX_SAMPLE_COUNT = 300;

    private final RequestMetrics metrics;
    private final Queue<Sample> samples = EvictingQueue.create(MAX_SAMPLE_COUNT);
    private ClassicHistogramBuckets previousBuckets;
    private long previousReplayCount;
    private long previousFailureCount;

    ActivityHistory(RequestMetrics metrics) {
        this.metrics = metrics;
        previousBuckets = metrics.getCommitBuckets();
    }

    synchronized void finishInterval(long timeMillis, double durationSeconds) {
        ClassicHistogramBuckets buckets = metrics.getCommitBuckets();
        long[] counts = new long[buckets.size()];
        Arrays.setAll(counts, index -> buckets.getCount(index) - previousBuckets.getCount(index));
        long replayCount = metrics.getMutationCount(MutationOutcome.REPLAYED);
        long failureCount = Arrays.stream(MutationOutcome.values())
                .filter(outcome -> outcome != MutationOutcome.APPLIED && outcome != MutationOutcome.REPLAYED)
                .mapToLong(metrics::getMutationCount)
                .sum();
        samples.add(new Sample(
                timeMillis,
                Arrays.stream(counts).sum() / durationSeconds,
                (replayCount - previousReplayCount) / durationSeconds,
                (failureCount - previousFailureCount) / durationSeconds,
                estimateQuantileMillis(buckets, counts, 0.5),
                estimateQuantileMillis(buckets, counts, 0.99)));
        previousBuckets = buckets;
        previousReplayCount = replayCount;
        previousFailureCount = failureCount;
    }

    synchronized List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    /** Interpolates within a bucket, as Prometheus's histogram_quantile does. */
    private static @Nullable Double estimateQuantileMillis(
            ClassicHistogramBuckets bounds, long[] counts, double quantile) {
        double rank = quantile * Arrays.stream(counts).sum();
        if (rank == 0) {
            return null;
        }
        double lowerBound = 0;
        for (int index = 0; index < counts.length - 1; index++) {
            if (rank <= counts[index]) {
                return 1000 * (lowerBound + (bounds.getUpperBound(index) - lowerBound) * rank / counts[index]);
            }
            rank -= counts[index];
            lowerBound = bounds.getUpperBound(index);
        }
        return 1000 * lowerBound;
    }
}
