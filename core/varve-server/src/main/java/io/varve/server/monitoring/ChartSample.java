package io.varve.server.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.varve.protocol.v1.ActivitySample;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One second of the whole cluster. Rates are per second. A second without commits has no latencies. */
record ChartSample(
        long timeMs,
        double commitRate,
        double replayRate,
        double refusalRate,
        double unavailableRate,
        @Nullable Double p50Ms,
        @Nullable Double p99Ms) {
    /** Aligns the nodes' histories at their newest samples, so that their clocks do not matter. */
    static List<ChartSample> mergeHistories(
            List<List<ActivitySample>> histories, ClassicHistogramBuckets bounds, long nowMillis) {
        int sampleCount = histories.stream().mapToInt(List::size).max().orElse(0);
        return IntStream.iterate(sampleCount, age -> age > 0, age -> age - 1)
                .mapToObj(age -> mergeSamples(
                        histories.stream()
                                .filter(history -> history.size() >= age)
                                .map(history -> history.get(history.size() - age))
                                .toList(),
                        bounds,
                        nowMillis - 1000L * (age - 1)))
                .toList();
    }

    private static ChartSample mergeSamples(
            List<ActivitySample> samples, ClassicHistogramBuckets bounds, long timeMillis) {
        double[] rates = new double[bounds.size()];
        for (ActivitySample sample : samples) {
            for (int index = 0; index < Math.min(rates.length, sample.getCommitRatesCount()); index++) {
                rates[index] += sample.getCommitRates(index);
            }
        }
        return new ChartSample(
                timeMillis,
                Arrays.stream(rates).sum(),
                samples.stream().mapToDouble(ActivitySample::getReplayRate).sum(),
                samples.stream().mapToDouble(ActivitySample::getRefusalRate).sum(),
                samples.stream().mapToDouble(ActivitySample::getUnavailableRate).sum(),
                estimateQuantileMillis(bounds, rates, 0.5),
                estimateQuantileMillis(bounds, rates, 0.99));
    }

    /** Interpolates within a bucket, as Prometheus's histogram_quantile does. */
    private static @Nullable Double estimateQuantileMillis(
            ClassicHistogramBuckets bounds, double[] rates, double quantile) {
        double rank = quantile * Arrays.stream(rates).sum();
        if (rank == 0) {
            return null;
        }
        double lowerBound = 0;
        for (int index = 0; index < rates.length - 1; index++) {
            if (rank <= rates[index]) {
                return 1000 * (lowerBound + (bounds.getUpperBound(index) - lowerBound) * rank / rates[index]);
            }
            rank -= rates[index];
            lowerBound = bounds.getUpperBound(index);
        }
        return 1000 * lowerBound;
    }
}
