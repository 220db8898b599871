package io.varve.engine.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TransactionHandle;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The renewals that reached this leader and were not decided, for example because an index read failed. Each defers the
 * expiry as a decided one would, which R13 permits. Confined to the shard's event loop.
 */
public final class RenewalAttempts {
    private static final int MAX_ENTRY_COUNT = 8192;

    /** Shard times by the hash of a transaction and its owner, oldest first. A collision only defers an expiry. */
    private final Map<Long, Long> attemptMillis = new LinkedHashMap<>();

    private final long inheritedMillis;

    /** Every transaction counts as renewed at {@code inheritedMillis}, when an earlier leader could not decide a renewal. */
    public RenewalAttempts(long inheritedMillis) {
        this.inheritedMillis = inheritedMillis;
    }

    /** Records the arrival of {@code renewal}, and returns the action that forgets it once it is decided. */
    public Runnable recordAttempt(Request renewal, long shardTimeMillis) {
        TransactionHandle handle = renewal.getRenewTransaction().getTransaction();
        Long hash = hashOwner(new TransactionKey(renewal.getDatabase(), handle.getId()), handle.getOwner());
        attemptMillis.remove(hash);
        attemptMillis.put(hash, shardTimeMillis);
        if (attemptMillis.size() > MAX_ENTRY_COUNT) {
            attemptMillis.remove(attemptMillis.keySet().iterator().next());
        }
        return () -> attemptMillis.remove(hash, shardTimeMillis);
    }

    /** Returns the deadline that {@code transaction} would have if its owner's last renewal had been decided. */
    long computeDeadlineMillis(TransactionState transaction) {
        long timeMillis = attemptMillis.getOrDefault(
                hashOwner(transaction.key, transaction.descriptor.getOwner()), inheritedMillis);
        return Math.max(transaction.entry.getDeadlineMs(), timeMillis + transaction.descriptor.getLeaseMs());
    }

    private static long hashOwner(TransactionKey key, String owner) {
        return Hashing.xxh3_64()
                .hashStream()
                .putByteArray(key.encodeKey())
                .putString(owner)
                .getAsLong();
    }
}
