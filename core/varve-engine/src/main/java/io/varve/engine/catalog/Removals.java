package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.state.Decision;
import io.varve.engine.state.WallTime;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import java.util.concurrent.TimeUnit;

/** Binds a drop, an expiry or a tag deletion to the database that had the name when its call began (R19). */
public final class Removals {
    private Removals() {}

    /** Refuses {@code request} if it is a removal whose call began before the database was created or restored. */
    public static void checkTarget(Decision decision, Request request) {
        String name = request.getDatabase();
        DatabaseEntry database = Requests.isRemoval(request) ? Databases.findEntry(decision.getView(), name) : null;
        if (database == null || database.getDropped()) {
            return;
        }
        ManifestHeader creation = Versions.readHeader(decision.getView(), name, database.getFirstVersion());
        if (request.getLogPosition() == 0) {
            // An expiry by age counts from the caller's time, so it selects no later version.
            if (!request.getExpireVersions().hasMinAgeMs()
                    && precedesByClock(decision, request, creation.getCommitTimeMs())) {
                throw Databases.newConflict(
                        FailureCode.VERSION_CONFLICT,
                        name,
                        database,
                        "it was created after request " + request.getRequestId()
                                + " was issued. If the caller's clock is behind, pass the result of get_log_position as log_position");
            }
        } else if (request.getLogPosition() < Math.max(creation.getLogPosition(), database.getImportPosition())) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    database,
                    "it was created after log position " + request.getLogPosition() + ", at which this call began");
        }
    }

    /** A request that arrives promptly passes, so that a clock that is slightly behind refuses nothing. */
    private static boolean precedesByClock(Decision decision, Request request, long creationMillis) {
        long startMillis =
                Math.max(RequestId.parse(request.getRequestId()).getIssueTimeMillis(), request.getClientTimeMs());
        long maxDelayMillis =
                Math.min(WallTime.TOLERANCE_MILLIS, TimeUnit.NANOSECONDS.toMillis(Requests.getTimeoutNanos(request)));
        return startMillis < creationMillis && decision.getWallTime().getMinMillis() - startMillis > maxDelayMillis;
    }
}
