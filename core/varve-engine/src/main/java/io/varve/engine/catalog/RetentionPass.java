package io.varve.engine.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One pass over a shard's databases, which expires versions by their policies. An expiry reads its policy in its own
 * decision, so none follows a change of that policy in the log.
 *
 * @param startMillis the leader's time of day at the previous pass
 * @param endMillis its time of day at this pass. The two only select the databases that are due
 * @param isFirst whether the leader has made no pass yet, so that the shard may have missed some
 */
public record RetentionPass(int shard, long startMillis, long endMillis, boolean isFirst) {
    private static final int DATABASES_PER_STEP = 128;

    /** An expiry causes a scan of its database and an erasure, so it is rare compared with the retention. */
    private static final int EXPIRIES_PER_RETENTION = 10;

    private static final long MAX_PERIOD_MILLIS = TimeUnit.DAYS.toMillis(1);

    /** Records the downtime that the steps will read, and returns the leader's time of day. It needs a decision of its own. */
    public static long preparePass(Decision decision) {
        if (!decision.getWallTime().hasStoreClock() && Policies.hasPolicies(decision.getView())) {
            Downtime.measureMillis(decision);
        }
        return decision.getWallTime().nodeMillis();
    }

    /** Visits databases from {@code minName} on, and returns the name at which the next step continues, if one is left. */
    public Optional<String> runStep(Decision decision, String minName, Function<String, OptionalLong> minBaseVersions) {
        IndexView view = decision.getView();
        if (!Policies.hasPolicies(view)) {
            return Optional.empty();
        }
        Cursor cursor = view.scan(Family.DATABASES, Keys.encode(minName), Keys.getNamesEnd());
        boolean hasExpired = false;
        for (int databaseCount = 0; cursor.next(); databaseCount++) {
            String name = Keys.decodeName(cursor.getKey(), 0);
            if (hasExpired || databaseCount == DATABASES_PER_STEP) {
                return Optional.of(name);
            }
            DatabaseEntry database = Databases.DATABASES.parseValue(cursor.getValue());
            PolicyEntry policy = Policies.resolvePolicy(view, name);
            // The source may have lengthened its retention since the last update. Each update brings its horizon.
            if (!database.getDropped()
                    && !database.getAwaitsFinalVersion()
                    && !database.hasPendingUpdate()
                    && Retention.getHorizon(database) < database.getVersion()
                    && isDue(view, name, database, policy)) {
                Request expiry = Request.newBuilder()
                        .setDatabase(name)
                        .setClientTimeMs(decision.getWallTime().nodeMillis())
                        .setExpireVersions(ExpireVersions.newBuilder()
                                .setMinAgeMs(policy.getRetentionMs())
                                .setObservedVersion(database.getVersion())
                                .setObservedImportId(database.getImportPosition()))
                        .build();
                long maxHorizon = Math.min(
                        minBaseVersions.apply(name).orElse(database.getVersion()),
                        findMaxHorizon(decision, name, database, policy));
                Expiry.raiseHorizon(decision, expiry, OptionalLong.of(maxHorizon), ReleaseQueue::addPolicyExpiry);
                hasExpired = true;
            }
        }
        return Optional.empty();
    }

    /** R15: without the store's clock, only the shard clock and the {@link Downtime} can confirm the age that this node's clock shows. */
    private static long findMaxHorizon(Decision decision, String name, DatabaseEntry database, PolicyEntry policy) {
        if (decision.getWallTime().hasStoreClock()) {
            return database.getVersion();
        }
        // The next leader would otherwise continue from the last write of an idle shard.
        ShardCounter.CLOCK.set(decision.getBatch(), decision.getLeaseTimeMillis());
        long version = CommitTimes.findVersionByShardClock(
                decision.getView(),
                name,
                database,
                decision.getLeaseTimeMillis() + Downtime.getSavedMillis(decision.getView()) - policy.getRetentionMs());
        if (version <= Retention.getHorizon(database)) {
            return version;
        }
        ManifestHeader header = Versions.readHeader(decision.getView(), name, version);
        return header.getShardTimeMs() > 0 || measureMinAgeMillis(decision, database, header) >= policy.getRetentionMs()
                ? version
                : Retention.getHorizon(database);
    }

    /** A version without a shard time ages from its restore from a backup, or else from the first call that finds it. */
    private static long measureMinAgeMillis(Decision decision, DatabaseEntry database, ManifestHeader header) {
        long nowMicros =
                decision.getLeaderUptimeMicros() + TimeUnit.MILLISECONDS.toMicros(Downtime.measureMillis(decision));
        long ageMicros = 0;
        if (Math.max(header.getLogPosition(), database.getImportPosition())
                < ShardCounter.AGE_REFERENCE_POSITION.get(decision.getView())) {
            ageMicros = nowMicros - ShardCounter.AGE_REFERENCE_TIME.get(decision.getView());
        } else {
            ShardCounter.AGE_REFERENCE_POSITION.set(decision.getBatch(), decision.getLogPosition());
            ShardCounter.AGE_REFERENCE_TIME.set(decision.getBatch(), nowMicros);
        }
        if (database.hasCreationTimeUs() && header.getLogPosition() <= database.getImportPosition()) {
            ageMicros = Math.max(ageMicros, decision.getLeaderUptimeMicros() - database.getCreationTimeUs());
        }
        return TimeUnit.MICROSECONDS.toMillis(ageMicros);
    }

    /**
     * A database is due once in each period, and after a change of its retention. The phase depends only on the shard, so databases
     * with equal retention release a pack in the same round, and it needs no repacking.
     */
    private boolean isDue(IndexView view, String name, DatabaseEntry database, PolicyEntry policy) {
        if (!policy.hasRetentionMs() || policy.getRetentionMs() > endMillis) {
            return false;
        }
        int periodMillis =
                (int) Longs.constrainToRange(policy.getRetentionMs() / EXPIRIES_PER_RETENTION, 1, MAX_PERIOD_MILLIS);
        int phaseMillis = Math.floorMod(Hashing.xxh3_64().hashIntToLong(shard), periodMillis);
        return policy.getRetentionChangeTimeMs() >= startMillis
                || (startMillis + phaseMillis) / periodMillis != (endMillis + phaseMillis) / periodMillis
                || (isFirst
                        && Versions.readHeader(view, name, Retention.getHorizon(database) + 1)
                                        .getCommitTimeMs()
                                < endMillis - policy.getRetentionMs() - periodMillis);
    }
}
