package io.varve.bench.machines;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Named totals that only grow, though the processes and threads whose counters feed them come and go. Thread-safe. */
final class CounterTotals {
    private final Map<String, Double> totals = new TreeMap<>();
    private final Map<String, Double> lastValues = new HashMap<>();
    private final Map<String, Double> gauges = new HashMap<>();
    private long integratedNanos = System.nanoTime();

    /** Records the value of a counter that starts at zero with its {@code source}. */
    synchronized void recordCounter(String name, String source, double value) {
        double lastValue = lastValues.getOrDefault(name + "/" + source, 0.0);
        lastValues.put(name + "/" + source, Math.max(value, lastValue));
        addAmount(name, Math.max(0, value - lastValue));
    }

    void recordCounter(String name, double value) {
        recordCounter(name, "", value);
    }

    synchronized void addAmount(String name, double amount) {
        totals.merge(name, amount, Double::sum);
    }

    /** From now on, the total {@code name} grows by {@code value} in each millisecond. */
    synchronized void setGauge(String name, double value) {
        integrateGauges();
        gauges.put(name, value);
    }

    synchronized Map<String, Double> copyTotals() {
        integrateGauges();
        return new TreeMap<>(totals);
    }

    static Map<String, Double> subtractTotals(Map<String, Double> end, Map<String, Double> start) {
        Map<String, Double> increases = new TreeMap<>();
        end.forEach((name, value) -> increases.put(name, value - start.getOrDefault(name, 0.0)));
        return increases;
    }

    private void integrateGauges() {
        long nowNanos = System.nanoTime();
        double elapsedMillis = (nowNanos - integratedNanos) / 1e6;
        integratedNanos = nowNanos;
        gauges.forEach((name, value) -> addAmount(name, value * elapsedMillis));
    }
}
