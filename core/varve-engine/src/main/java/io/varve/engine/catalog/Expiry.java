package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Query;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ReleaseEstimatePage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.OptionalLong;

/** Expires versions, and counts what an expiry or a drop would release. */
public final class Expiry {
    private static final int ESTIMATE_PAGE_ENTRIES = 4096;

    private Expiry() {}

    /** Raises the expiry horizon, at most to the head and to {@code minBaseVersion} of the open transactions. */
    public static Response expireVersions(Decision decision, Request request, OptionalLong minBaseVersion) {
        String name = request.getDatabase();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        long horizon = computeHorizon(database, request.getExpireVersions().getBeforeVersion(), minBaseVersion);
        if (horizon > Retention.getHorizon(database)) {
            Databases.putDatabase(decision, name, database.toBuilder().setExpiryHorizon(horizon));
            ReleaseQueue.addDatabase(decision, name);
        }
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(request, horizon, decision.getWallTimeMillis()))
                .build();
    }

    public static Response estimateRelease(Query query, Request request, OptionalLong minBaseVersion) {
        query.requireWholeLog();
        IndexView view = query.getView();
        String name = request.getDatabase();
        EstimateRelease estimate = request.getEstimateRelease();
        DatabaseEntry before = Databases.getDatabase(view, name);
        long horizon = estimate.getDrop()
                ? before.getVersion() + 1
                : computeHorizon(before, estimate.getBeforeVersion(), minBaseVersion);
        DatabaseEntry after = before.toBuilder()
                .setExpiryHorizon(horizon)
                .setDropped(estimate.getDrop())
                .build();
        Retention remaining = new Retention(view, name, after);
        GarbageScan.Page garbage = new GarbageScan(view, name, after)
                .readPage(GarbageScan.BLOCK_FAMILIES, estimate.getContinuation(), ESTIMATE_PAGE_ENTRIES);
        GarbageScan current = new GarbageScan(view, name, before);
        List<BlockLocation> locations = current.getLocations(
                garbage.entries().stream().filter(current::isNeeded).toList());
        ReleaseEstimatePage.Builder page = ReleaseEstimatePage.newBuilder()
                .setHorizon(horizon)
                .setVersionCount(new Retention(view, name, before).countVersions() - remaining.countVersions())
                .setTaggedVersionCount(remaining.getVersionsBelowHorizon().size())
                .setBlockCount(locations.size())
                .setStoredBytes(
                        locations.stream().mapToLong(BlockLocation::getSize).sum())
                .setContinuation(garbage.continuation());
        return Response.newBuilder().setReleaseEstimate(page).build();
    }

    private static long computeHorizon(DatabaseEntry database, long beforeVersion, OptionalLong minBaseVersion) {
        return Math.max(
                Retention.getHorizon(database), Math.min(beforeVersion, minBaseVersion.orElse(database.getVersion())));
    }
}
