package io.varve.engine.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.format.Counter;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TransactionHandle;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The renewals that reached this leader and were not decided, for example because an index read failed. Each defers the
 * expiry as a decided one would, which R13 permits. Confined to the shard's event loop.
 */
public final class RenewalAttempts {
    private static final int MAX_ENTRY_COUNT = 8192;
    private static final byte COUNTER_CODE = 23;
    private static final StateFamily<Counter> SAVED_TIMES = new StateFamily<>(Family.SHARD, Counter.parser());

    /** Shard times by the hash of a transaction and its owner, oldest first. A collision only defers an expiry. */
    private final Map<Long, Long> attemptMillis = new LinkedHashMap<>();

    private final Set<Attempt> unsavedAttempts = new LinkedHashSet<>();

    /** One renewal. It remains until {@link #markDecided} or {@link #saveAttempts}. */
    public final class Attempt {
        private final long ownerHash;
        private final long timeMillis;

        private Attempt(long ownerHash, long timeMillis) {
            this.ownerHash = ownerHash;
            this.timeMillis = timeMillis;
        }

        public void markDecided() {
            attemptMillis.remove(ownerHash, timeMillis);
            unsavedAttempts.remove(this);
        }
    }

    /** Records the arrival of {@code renewal}. */
    public Attempt recordAttempt(Request renewal, long shardTimeMillis) {
        TransactionHandle handle = renewal.getRenewTransaction().getTransaction();
        long hash = hashOwner(new TransactionKey(renewal.getDatabase(), handle.getId()), handle.getOwner());
        attemptMillis.remove(hash);
        attemptMillis.put(hash, shardTimeMillis);
        if (attemptMillis.size() > MAX_ENTRY_COUNT) {
            attemptMillis.remove(attemptMillis.keySet().iterator().next());
        }
        Attempt attempt = new Attempt(hash, shardTimeMillis);
        unsavedAttempts.add(attempt);
        return attempt;
    }

    /** Unless {@code stalled} is saved or decided, gives {@code logWriter} the batch that tells successors of all unsaved attempts. */
    public void saveAttempts(Attempt stalled, Consumer<WriteBatch> logWriter) {
        if (unsavedAttempts.contains(stalled)) {
            WriteBatch batch = new WriteBatch();
            for (Attempt attempt : unsavedAttempts) {
                SAVED_TIMES.put(
                        batch,
                        encodeKey(attempt.ownerHash),
                        Counter.newBuilder().setValue(attempt.timeMillis).build());
            }
            unsavedAttempts.clear();
            logWriter.accept(batch);
        }
    }

    /** Returns the deadline that {@code transaction} would have if its owner's last renewal had been decided. */
    long computeDeadlineMillis(IndexView view, TransactionState transaction) {
        long hash = hashOwner(transaction.key, transaction.descriptor.getOwner());
        Counter savedTime = SAVED_TIMES.get(view, encodeKey(hash));
        long timeMillis = attemptMillis.getOrDefault(hash, savedTime == null ? 0 : savedTime.getValue());
        return Math.max(transaction.entry.getDeadlineMs(), timeMillis + transaction.descriptor.getLeaseMs());
    }

    /** Two bytes of the hash bound the number of entries, so none is ever deleted. */
    private static byte[] encodeKey(long ownerHash) {
        return new byte[] {COUNTER_CODE, (byte) (ownerHash >> Byte.SIZE), (byte) ownerHash};
    }

    private static long hashOwner(TransactionKey key, String owner) {
        return Hashing.xxh3_64()
                .hashStream()
                .putByteArray(key.encodeKey())
                .putString(owner)
                .getAsLong();
    }
}
