package io.varve.engine.transaction;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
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

    /** Returns whether {@code database} may begin a transaction. */
    public boolean mayBeginTransaction(IndexView view, String database, long nowNanos) {
        UpperBound bound = boundsByDatabase.get(database);
        if (bound == null
                || (bound.openCount() >= MAX_OPEN_COUNT && nowNanos - bound.countNanos() >= RECOUNT_INTERVAL_NANOS)) {
            bound = new UpperBound(countTransactions(view, database), nowNanos);
            if (boundsByDatabase.size() >= MAX_DATABASE_COUNT) {
                removeSmallestBound();
            }
            boundsByDatabase.put(database, bound);
        }
        return bound.openCount() < MAX_OPEN_COUNT;
    }

    public void recordBegin(String database) {
        boundsByDatabase.computeIfPresent(
                database, (name, bound) -> new UpperBound(bound.openCount() + 1, bound.countNanos()));
    }

    private static int countTransactions(IndexView view, String database) {
        byte[] prefix = Keys.encode(database);
        Cursor cursor = view.scan(Family.OPEN_TRANSACTIONS, prefix, Keys.getPrefixEnd(prefix));
        int openCount = 0;
        while (openCount < MAX_OPEN_COUNT && cursor.next()) {
            openCount++;
        }
        return openCount;
    }

    /** That database is the cheapest to count again. */
    private void removeSmallestBound() {
        boundsByDatabase.entrySet().stream()
                .min(Comparator.comparingLong(entry -> entry.getValue().openCount()))
                .ifPresent(entry -> boundsByDatabase.remove(entry.getKey()));
    }
}
