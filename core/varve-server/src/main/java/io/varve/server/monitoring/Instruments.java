package io.varve.server.monitoring;

import com.google.common.collect.Maps;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Creates metrics whose label values are enum constants. So the series are bounded, and all start at zero. */
final class Instruments {
    private static final double[] BUCKET_SECONDS = {
        0.001, 0.0025, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.065, 0.08, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1, 2.5, 5, 10,
        30
    };

    private Instruments() {}

    static Histogram.Builder newDurationHistogram(String name, String help) {
        return Histogram.builder()
                .name(name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(BUCKET_SECONDS)
                .withoutExemplars();
    }

    static <E extends Enum<E>> Map<E, CounterDataPoint> registerCounters(
            PrometheusRegistry registry, String name, String help, String label, Set<E> values) {
        Counter counter = Counter.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .withoutExemplars()
                .register(registry);
        return createSeries(values, counter::labelValues);
    }

    static <E extends Enum<E>, T> Map<E, T> createSeries(Set<E> values, Function<String, T> factory) {
        return Maps.immutableEnumMap(Maps.asMap(values, value -> factory.apply(formatLabel(value))));
    }

    static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
