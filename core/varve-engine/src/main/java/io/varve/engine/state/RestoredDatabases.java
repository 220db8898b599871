package io.varve.engine.state;

import io.varve.engine.format.RestoreHorizons;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.protocol.RequestId;

/**
 * Which databases came from a backup, whose source may have decided requests that the ledger lacks (R8).
 *
 * <p>Each has a <b>restore horizon</b>: the issue time below which the backup may hold a commit without listing its id. It comes
 * from the ids in the backup, and never from a clock of the restore. Releases before 0.5.0 stored the time of the restore here.
 */
public final class RestoredDatabases {
    /** Denotes the restore of a cluster. No database has this name. */
    public static final String ALL_DATABASES = "";

    /** Later than the issue time of any id, which has 48 bits. */
    public static final long UNBOUNDED_TIME_MILLIS = 1L << 48;

    private static final StateFamily<RestoreHorizons> ENTRIES =
            new StateFamily<>(Family.SHARD, RestoreHorizons.parser());
    /** Follows the code of {@link ShardCounter#RESTORE_HORIZON}. */
    private static final byte KEY_CODE = 8;

    private RestoredDatabases() {}

    /** The times are the latest at which a bare UUID, and an id that names a cluster, can be in the backup without being listed. */
    public static void recordRestore(
            IndexView view, WriteBatch batch, String database, long bareTimeMillis, long namedTimeMillis) {
        RestoreHorizons previous = getEntry(view, database);
        RestoreHorizons entry = RestoreHorizons.newBuilder()
                .setHorizonMs(Math.max(Math.max(0, bareTimeMillis) + 1, previous.getHorizonMs()))
                .setNamedIdHorizonMs(Math.max(namedTimeMillis + 1, previous.getNamedIdHorizonMs()))
                .build();
        ShardCounter.RESTORE_HORIZON.set(batch, Math.max(entry.getHorizonMs(), ShardCounter.RESTORE_HORIZON.get(view)));
        ENTRIES.put(batch, encodeKey(database), entry);
    }

    /** Returns whether {@code database} or its cluster was restored. */
    public static boolean isRestored(IndexView view, String database) {
        return getHorizon(view, database) > 0;
    }

    /** Returns whether {@code database} was restored alone, and so without its ledger. */
    public static boolean isImported(IndexView view, String database) {
        return getEntry(view, database).getHorizonMs() > 0;
    }

    /** Returns the higher restore horizon for bare UUIDs of {@code database} and its cluster, or 0 if neither was restored. */
    public static long getHorizon(IndexView view, String database) {
        return Math.max(
                getEntry(view, ALL_DATABASES).getHorizonMs(),
                getEntry(view, database).getHorizonMs());
    }

    /** Like {@link #getHorizon}, for ids that name a cluster. */
    public static long getNamedIdHorizon(IndexView view, String database) {
        return Math.max(
                getEntry(view, ALL_DATABASES).getNamedIdHorizonMs(),
                getEntry(view, database).getNamedIdHorizonMs());
    }

    /** Returns whether {@code id} is below the restore horizon of {@code database} or its cluster. */
    public static boolean precedesRestore(IndexView view, String database, RequestId id) {
        return precedesImport(view, ALL_DATABASES, id) || precedesImport(view, database, id);
    }

    /** Like {@link #precedesRestore}, but only for a restore of {@code database} alone. */
    public static boolean precedesImport(IndexView view, String database, RequestId id) {
        RestoreHorizons entry = getEntry(view, database);
        return id.getIssueTimeMillis()
                < (id.clusterId().isEmpty() ? entry.getHorizonMs() : entry.getNamedIdHorizonMs());
    }

    private static RestoreHorizons getEntry(IndexView view, String database) {
        RestoreHorizons entry =
                ShardCounter.RESTORE_HORIZON.get(view) == 0 ? null : ENTRIES.get(view, encodeKey(database));
        return entry == null ? RestoreHorizons.getDefaultInstance() : entry;
    }

    private static byte[] encodeKey(String database) {
        return Keys.append(new byte[] {KEY_CODE}, database);
    }
}
