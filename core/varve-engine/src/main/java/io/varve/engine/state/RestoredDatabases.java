package io.varve.engine.state;

import io.varve.engine.format.Counter;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;

/**
 * Which databases came from a backup, whose source may have decided requests that the ledger lacks (R8).
 *
 * <p>Each has a <b>restore horizon</b>: the issue time below which the backup may hold a commit without listing its id. It comes
 * from the ids in the backup, and never from a clock of the restore. Releases before 0.5.0 stored the time of the restore here.
 */
public final class RestoredDatabases {
    /** Denotes the restore of a cluster. No database has this name. */
    public static final String ALL_DATABASES = "";

    private static final StateFamily<Counter> HORIZONS = new StateFamily<>(Family.SHARD, Counter.parser());
    /** Follows the code of {@link ShardCounter#RESTORE_HORIZON}. */
    private static final byte KEY_CODE = 8;

    private RestoredDatabases() {}

    /** {@code unlistedTimeMillis} is the latest issue time of an id that the backup may omit, or 0 if it omits none. */
    public static void recordRestore(IndexView view, WriteBatch batch, String database, long unlistedTimeMillis) {
        long horizon = Math.max(Math.max(0, unlistedTimeMillis) + 1, getOwnHorizon(view, database));
        ShardCounter.RESTORE_HORIZON.set(batch, Math.max(horizon, ShardCounter.RESTORE_HORIZON.get(view)));
        HORIZONS.put(
                batch,
                encodeKey(database),
                Counter.newBuilder().setValue(horizon).build());
    }

    /** Returns whether {@code database} or its cluster was restored. */
    public static boolean isRestored(IndexView view, String database) {
        return getHorizon(view, database) > 0;
    }

    /** Returns the restore horizon of {@code database} or its cluster, or 0 if neither was restored. */
    public static long getHorizon(IndexView view, String database) {
        return Math.max(getOwnHorizon(view, ALL_DATABASES), getOwnHorizon(view, database));
    }

    /** Like {@link #getHorizon}, but only for a restore of {@code database} alone, which brought no ledger. */
    public static long getOwnHorizon(IndexView view, String database) {
        Counter horizon = ShardCounter.RESTORE_HORIZON.get(view) == 0 ? null : HORIZONS.get(view, encodeKey(database));
        return horizon == null ? 0 : horizon.getValue();
    }

    private static byte[] encodeKey(String database) {
        return Keys.append(new byte[] {KEY_CODE}, database);
    }
}
