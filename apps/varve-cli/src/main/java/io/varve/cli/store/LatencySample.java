package io.varve.cli.store;

import com.google.common.math.Quantiles;
import io.varve.cli.output.Fields;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The latencies of one kind of operation. Thread-safe. */
final class LatencySample {
    private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();

    static BigDecimal roundValue(double value, int decimalCount) {
        return BigDecimal.valueOf(value).setScale(decimalCount, RoundingMode.HALF_UP);
    }

    void recordSince(long startNanos) {
        latencyNanos.add(System.nanoTime() - startNanos);
    }

    int getCount() {
        return latencyNanos.size();
    }

    void addPercentiles(String name, Fields result) {
        result.add(name + "_p50_ms", getPercentileMillis(50)).add(name + "_p99_ms", getPercentileMillis(99));
    }

    private @Nullable BigDecimal getPercentileMillis(int percentile) {
        return latencyNanos.isEmpty()
                ? null
                : roundValue(Quantiles.percentiles().index(percentile).compute(latencyNanos) / 1e6, 1);
    }
}
