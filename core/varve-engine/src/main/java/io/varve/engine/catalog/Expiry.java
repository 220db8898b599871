package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Query;
import io.varve.engine.state.WallTime;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ReleaseEstimatePage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Expires versions, and counts what an expiry or a drop would release. */
public final class Expiry {
    private static final int ESTIMATE_PAGE_ENTRIES = 4096;

    private Expiry() {}

    /** Raises the expiry horizon, at most to the head, to any hold and to {@code minBaseVersion} of the open transactions. */
    public static Response expireVersions(Decision decision, Request request, OptionalLong minBaseVersion) {
        // A policy may already have expired the versions that the caller wants erased.
        ErasureQueue.expediteErasures(decision, request.getDatabase(), decision.getLogPosition());
        long horizon = raiseHorizon(decision, request, minBaseVersion, ReleaseQueue::addDatabase);
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request, horizon, decision.getWallTime().millis()))
                .build();
    }

    /** Returns the new horizon. If it has risen, {@code releaser} queues the database. */
    static long raiseHorizon(
            Decision decision, Request request, OptionalLong minBaseVersion, BiConsumer<Decision, String> releaser) {
        String name = request.getDatabase();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        long beforeVersion =
                resolveRule(decision.getView(), decision.getWallTime(), request, request.getExpireVersions());
        long heldVersion = Holds.findMaxHorizon(decision.getView(), name, database, decision.getLeaseTimeMillis());
        long horizon = computeHorizon(database, Math.min(beforeVersion, heldVersion), minBaseVersion);
        if (horizon > Retention.getHorizon(database)) {
            Databases.putDatabase(decision, name, database.toBuilder().setExpiryHorizon(horizon));
            releaser.accept(decision, name);
        }
        return horizon;
    }

    public static Response estimateRelease(Query query, Request request, OptionalLong minBaseVersion) {
        query.requireWholeLog();
        IndexView view = query.getView();
        String name = request.getDatabase();
        EstimateRelease estimate = request.getEstimateRelease();
        DatabaseEntry stored = Databases.findEntry(view, name);
        if (estimate.getDrop()
                && !estimate.getExpiry().hasObservedVersion()
                && stored != null
                && stored.hasPendingImport()) {
            // An unfinished restore has no version yet.
            return Response.newBuilder()
                    .setReleaseEstimate(ReleaseEstimatePage.getDefaultInstance())
                    .build();
        }
        DatabaseEntry before = Databases.getDatabase(view, name);
        ExpireVersions.Builder rule = estimate.getExpiry().toBuilder();
        if (!rule.hasObservedVersion()) {
            rule.setObservedVersion(before.getVersion()).setObservedImportId(before.getImportPosition());
        }
        long beforeVersion = estimate.hasExpiry()
                ? resolveRule(view, query.getWallTime(), request, rule.build())
                : estimate.getBeforeVersion();
        long horizon = estimate.getDrop()
                ? before.getVersion() + 1
                : computeHorizon(
                        before,
                        Math.min(beforeVersion, Holds.findMaxHorizon(view, name, before, query.getLeaseTimeMillis())),
                        minBaseVersion);
        DatabaseEntry after = before.toBuilder()
                .setExpiryHorizon(horizon)
                .setDropped(estimate.getDrop())
                .build();
        Retention remaining = new Retention(view, name, after);
        GarbageScan.Page garbage = new GarbageScan(view, name, after)
                .readPage(DatabaseFamily.WITH_BLOCKS, estimate.getContinuation(), ESTIMATE_PAGE_ENTRIES);
        GarbageScan current = new GarbageScan(view, name, before);
        List<BlockLocation> locations = current.getLocations(
                garbage.entries().stream().filter(current::isNeeded).toList());
        ReleaseEstimatePage.Builder page = ReleaseEstimatePage.newBuilder()
                .setHorizon(horizon)
                .setObservedVersion(rule.getObservedVersion())
                .setImportId(before.getImportPosition())
                .setVersionCount(new Retention(view, name, before).countVersions() - remaining.countVersions())
                .setTaggedVersionCount(remaining.getVersionsBelowHorizon().size())
                .setBlockCount(locations.size())
                .setStoredBytes(
                        locations.stream().mapToLong(BlockLocation::getSize).sum())
                .setContinuation(garbage.continuation());
        return Response.newBuilder().setReleaseEstimate(page).build();
    }

    /** Returns the lowest version that {@code rule} keeps. */
    private static long resolveRule(IndexView view, @Nullable WallTime now, Request request, ExpireVersions rule) {
        DatabaseEntry database = Databases.getDatabase(view, request.getDatabase());
        Removals.checkObservedVersion(
                request.getDatabase(), database, rule.getObservedVersion(), rule.getObservedImportId());
        long beforeVersion = switch (rule.getRuleCase()) {
            case BEFORE_VERSION, RULE_NOT_SET -> rule.getBeforeVersion();
            case KEPT_VERSION_COUNT -> rule.getObservedVersion() - rule.getKeptVersionCount() + 1;
            case MIN_AGE_MS -> {
                long nowMillis =
                        now == null ? request.getClientTimeMs() : getMinTimeMillis(now, request.getClientTimeMs());
                yield CommitTimes.findVersionByAllClocks(
                        view,
                        request.getDatabase(),
                        database,
                        LogDelays.findVisibleTime(view, nowMillis - rule.getMinAgeMs()));
            }
        };
        // R19: a version that the caller has not seen may be one that it would have kept.
        long observedBound = Math.min(beforeVersion, rule.getObservedVersion());
        return rule.hasMaxHorizon() ? Math.min(observedBound, rule.getMaxHorizon()) : observedBound;
    }

    /** Returns the lowest reading of all clocks (R15), or fails with {@code CLOCK_SKEW}. */
    private static long getMinTimeMillis(WallTime now, long clientMillis) {
        long minMillis = Math.min(now.getMinMillis(), clientMillis);
        if (Math.max(now.getMaxMillis(), clientMillis) - minMillis > WallTime.MAX_SKEW.toMillis()) {
            throw new FailureException(
                    FailureCode.CLOCK_SKEW,
                    "An expiry by age requires clocks within " + WallTime.MAX_SKEW.toMinutes()
                            + " minutes of each other; the client's reads " + Instant.ofEpochMilli(clientMillis)
                            + ", the leader's " + Instant.ofEpochMilli(now.nodeMillis())
                            + " and its reference, the store's or else the monotonic clock, "
                            + Instant.ofEpochMilli(now.referenceMillis()));
        }
        return minMillis;
    }

    private static long computeHorizon(DatabaseEntry database, long beforeVersion, OptionalLong minBaseVersion) {
        return Math.max(
                Retention.getHorizon(database), Math.min(beforeVersion, minBaseVersion.orElse(database.getVersion())));
    }
}
