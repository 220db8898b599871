package io.varve.engine.state;

import io.varve.engine.format.Counter;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.protocol.RequestId;

/** When backups were restored. A request that was issued until then may have run in the source after the backup (R8). */
public final class RestoreTimes {
    /** Denotes the restore of a cluster. No database has this name. */
    public static final String ALL_DATABASES = "";

    private static final StateFamily<Counter> TIMES = new StateFamily<>(Family.SHARD, Counter.parser());
    /** Follows the code of {@link ShardCounter#RESTORE_HORIZON}. */
    private static final byte KEY_CODE = 8;

    private RestoreTimes() {}

    public static void recordRestore(IndexView view, WriteBatch batch, String database, long timeMillis) {
        long horizon = Math.max(timeMillis + 1, ShardCounter.RESTORE_HORIZON.get(view));
        ShardCounter.RESTORE_HORIZON.set(batch, horizon);
        TIMES.put(
                batch,
                encodeKey(database),
                Counter.newBuilder().setValue(horizon).build());
    }

    /** Returns whether {@code id} was issued before {@code database} was restored, or its cluster was restored or created. */
    public static boolean precedesRestore(IndexView view, String database, RequestId id, CallerClock clock) {
        long issueTimeMillis = clock.estimateIssueMillis(id);
        return clock.precedesCluster(id)
                || (issueTimeMillis < ShardCounter.RESTORE_HORIZON.get(view)
                        && issueTimeMillis < getLatestHorizon(view, database));
    }

    /** Like {@link #precedesRestore}, but only for a restore of {@code database} alone. */
    public static boolean precedesImport(IndexView view, String database, RequestId id, CallerClock clock) {
        return precedesRestore(view, database, id, clock) && clock.estimateIssueMillis(id) < getHorizon(view, database);
    }

    /** Returns the first issue time after the last restore of {@code database} or its cluster, or 0 if there was none. */
    public static long getLatestHorizon(IndexView view, String database) {
        return ShardCounter.RESTORE_HORIZON.get(view) == 0
                ? 0
                : Math.max(getHorizon(view, ALL_DATABASES), getHorizon(view, database));
    }

    private static long getHorizon(IndexView view, String database) {
        Counter horizon = TIMES.get(view, encodeKey(database));
        return horizon == null ? 0 : horizon.getValue();
    }

    private static byte[] encodeKey(String database) {
        return Keys.append(new byte[] {KEY_CODE}, database);
    }
}
