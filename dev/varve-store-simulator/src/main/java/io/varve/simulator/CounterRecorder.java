package io.varve.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Accumulates {@link Counters} without locks. */
final class CounterRecorder {
    private static final long MAX_OVERHEAD_MICROS = TimeUnit.HOURS.toMicros(1);

    private record RowKey(Operation operation, KeyClass keyClass) {}

    private record RowTotals(LongAdder requestCount, LongAdder byteCount) {}

    private static final class Interval {
        final long startNanos = System.nanoTime();
        final Map<RowKey, RowTotals> rows = new ConcurrentHashMap<>();
        final Map<Integer, LongAdder> statusCounts = new ConcurrentHashMap<>();
        final Histogram overheadMicros = new AtomicHistogram(MAX_OVERHEAD_MICROS, 2);
    }

    private volatile Interval interval = new Interval();

    void resetCounters() {
        interval = new Interval();
    }

    void recordRequest(S3Request request, long byteCount, int status) {
        Interval current = interval;
        RowKey key = new RowKey(
                request.operation(), KeyClass.classifyKey(request.keys().get(0)));
        RowTotals totals = current.rows.computeIfAbsent(key, unused -> new RowTotals(new LongAdder(), new LongAdder()));
        totals.requestCount().increment();
        totals.byteCount().add(byteCount);
        recordStatus(status);
    }

    void recordStatus(int status) {
        interval.statusCounts.computeIfAbsent(status, unused -> new LongAdder()).increment();
    }

    void recordOverhead(long nanos) {
        interval.overheadMicros.recordValue(Math.max(0, Math.min(MAX_OVERHEAD_MICROS, nanos / 1_000)));
    }

    Counters getCounters(ObjectTable table, Map<Long, Long> injectedCounts) {
        Interval current = interval;
        List<Counters.Row> rows = new ArrayList<>();
        current.rows.forEach((key, totals) -> rows.add(new Counters.Row(
                key.operation(),
                key.keyClass(),
                totals.requestCount().sum(),
                totals.byteCount().sum())));
        rows.sort(Comparator.comparing(Counters.Row::operation).thenComparing(Counters.Row::keyClass));
        Map<Integer, Long> statusCounts = new TreeMap<>();
        current.statusCounts.forEach((status, count) -> statusCounts.put(status, count.sum()));
        double costUsd = rows.stream()
                .mapToDouble(row -> row.requestCount() * row.operation().getUsdPerMillionRequests() / 1e6)
                .sum();
        Histogram micros = current.overheadMicros.copy();
        Counters.Overhead overhead = new Counters.Overhead(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
        return new Counters(
                (System.nanoTime() - current.startNanos) / 1e9,
                rows,
                statusCounts,
                injectedCounts,
                table.getObjectCount(),
                table.getStoredBytes(),
                table.getStoredBytesByClass(),
                costUsd,
                overhead);
    }
}
