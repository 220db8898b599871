package io.varve.engine.transaction;

import io.varve.engine.index.IndexView;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the open transactions of a database, which its drop aborts in one decision. Counting them is slow, so a leader
 * counts again only when its begin requests may have reached the limit. Confined to the event loop.
 */
public final class OpenTransactionLimit {
    public static final int MAX_OPEN_COUNT = 100_000;

    private static final int MAX_DATABASE_COUNT = 256;
    private static final long RECOUNT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record UpperBound(long openCount, long countNanos) {}

    private final Map<String, UpperBound> boundsByDatabase = new HashMap<>();

    /** Returns whether {@code database} may begin a transaction. A repeat after a cache miss only raises the upper bound. */
    public boolean tryAddTransaction(IndexView view, String database, long nowNanos) {
        UpperBound bound = boundsByDatabase.get(database);
        if (bound == null
                || (bound.openCount() >= MAX_OPEN_COUNT && nowNanos - bound.countNanos() >= RECOUNT_INTERVAL_NANOS)) {
            bound = new UpperBound(
                    TransactionState.scanOpen(view, database, "")
                            .limit(MAX_OPEN_COUNT)
                            .count(),
                    nowNanos);
            if (boundsByDatabase.size() >= MAX_DATABASE_COUNT) {
                removeSmallestBound();
            }
        }
        boundsByDatabase.put(database, new UpperBound(bound.openCount() + 1, bound.countNanos()));
        return bound.openCount() < MAX_OPEN_COUNT;
    }

    /** That database is the cheapest to count again. */
    private void removeSmallestBound() {
        boundsByDatabase.entrySet().stream()
                .min(Comparator.comparingLong(entry -> entry.getValue().openCount()))
                .ifPresent(entry -> boundsByDatabase.remove(entry.getKey()));
    }
}
