package io.varve.server.monitoring;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Estimates the databases with the most commits from a bounded random sample of each interval. Thread-safe. */
final class BusiestDatabases {
    record DatabaseRate(String name, double commitRate) {
        static final Comparator<DatabaseRate> BUSIEST_FIRST =
                Comparator.comparingDouble(DatabaseRate::commitRate).reversed().thenComparing(DatabaseRate::name);
    }

    private record Interval(long samplingPeriod, LongAdder commitCount, Map<String, Long> commitsByDatabase) {
        Interval(long samplingPeriod) {
            this(samplingPeriod, new LongAdder(), new ConcurrentHashMap<>());
        }
    }

    private record FinishedInterval(Map<String, Long> commitsByDatabase, double durationSeconds) {}

    static final int MAX_NAMES_PER_INTERVAL = 2000;
    private static final int SAMPLES_PER_INTERVAL = 1000;
    private static final int INTERVAL_COUNT = 10;

    private final Queue<FinishedInterval> finishedIntervals = EvictingQueue.create(INTERVAL_COUNT);
    private volatile Interval current = new Interval(1);

    void recordCommit(String database) {
        Interval interval = current;
        if (ThreadLocalRandom.current().nextLong(interval.samplingPeriod()) == 0) {
            interval.commitCount().add(interval.samplingPeriod());
            // Only the first interval of a sudden increase in load reaches the limit.
            if (interval.commitsByDatabase().size() < MAX_NAMES_PER_INTERVAL
                    || interval.commitsByDatabase().containsKey(database)) {
                interval.commitsByDatabase().merge(database, interval.samplingPeriod(), Long::sum);
            }
        }
    }

    synchronized void finishInterval(double durationSeconds) {
        Interval finished = current;
        current = new Interval(1 + finished.commitCount().sum() / SAMPLES_PER_INTERVAL);
        finishedIntervals.add(new FinishedInterval(finished.commitsByDatabase(), durationSeconds));
    }

    /** Returns the highest rates among the names that {@code filter} accepts, in descending order. */
    synchronized List<DatabaseRate> listBusiest(Predicate<String> filter, int maxCount) {
        double durationSeconds = finishedIntervals.stream()
                .mapToDouble(FinishedInterval::durationSeconds)
                .sum();
        Map<String, Long> totals = new HashMap<>();
        finishedIntervals.forEach(interval ->
                interval.commitsByDatabase().forEach((name, count) -> totals.merge(name, count, Long::sum)));
        return totals.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .map(entry -> new DatabaseRate(entry.getKey(), entry.getValue() / durationSeconds))
                .collect(Comparators.least(maxCount, DatabaseRate.BUSIEST_FIRST));
    }
}
