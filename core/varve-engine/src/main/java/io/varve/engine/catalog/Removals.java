package io.varve.engine.catalog;

import com.google.common.primitives.Longs;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.WallTime;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RunStart;
import io.varve.protocol.v1.TagDescriptor;
import java.util.concurrent.TimeUnit;

/** Binds a drop, an expiry or a tag deletion to what existed when its call began (R19). */
public final class Removals {
    private static final long MAX_REPLY_DELAY_MICROS = TimeUnit.SECONDS.toMicros(1);

    private Removals() {}

    /** Refuses {@code request} if it is a removal whose call began before the database was created or restored. */
    public static void checkTarget(Decision decision, Request request) {
        String name = request.getDatabase();
        DatabaseEntry database = Requests.isRemoval(request) ? Databases.findEntry(decision.getView(), name) : null;
        if (database == null || database.getDropped()) {
            return;
        }
        ManifestHeader creation = Versions.readHeader(decision.getView(), name, database.getFirstVersion());
        long creationMillis = Math.max(creation.getCommitTimeMs(), database.getImportTimeMs());
        // An upper bound by every clock. A restore records only one reading.
        long maxCreationMillis = Longs.max(
                creation.getCommitTimeMs() + WallTime.TOLERANCE_MILLIS,
                creation.getMaxCommitTimeMs(),
                database.getImportTimeMs() + WallTime.MAX_SKEW.toMillis());
        if (precedesCreation(
                        decision,
                        request,
                        Math.max(creation.getLogPosition(), database.getImportPosition()),
                        creationMillis)
                || (database.hasCreationTimeUs()
                        && hasLatePosition(
                                request,
                                decision.getShardTimeMicros(),
                                database.getCreationTimeUs(),
                                creationMillis,
                                maxCreationMillis))) {
            throw newConflict(request, database, "it");
        }
    }

    /** Refuses the deletion of a {@code tag} that was created after the call began. */
    static void checkTag(Decision decision, Request request, DatabaseEntry database, TagDescriptor tag) {
        // The position of a restored tag is from another log.
        long position = tag.getCreateTimeMs() < database.getImportTimeMs() ? 0 : tag.getLogPosition();
        if (precedesCreation(decision, request, position, tag.getCreateTimeMs())
                || tag.getCreateTimeMs() > getMaxStartMillis(decision, request)) {
            throw newConflict(request, database, "tag '" + tag.getName() + "'");
        }
    }

    /** Returns the version that was the latest when the call of {@code request} began, or now if it has no log position. */
    static long findLatestVersion(IndexView view, long startMillis, Request request, DatabaseEntry database) {
        long position = request.getLogPosition();
        return position == 0 || (database.getLogPosition() <= position && startMillis == Long.MAX_VALUE)
                ? database.getVersion()
                : CommitTimes.searchVersions(
                        view,
                        request.getDatabase(),
                        Retention.getHorizon(database),
                        database.getVersion() + 1,
                        header -> header.getLogPosition() <= position && header.getCommitTimeMs() <= startMillis);
    }

    /**
     * Returns when a delayed call began, because it may have read its log position after the delay. The caller's clock
     * counts only near the leader's lower bound. For a prompt call, the result is {@link Long#MAX_VALUE}.
     */
    static long getMaxStartMillis(Decision decision, Request request) {
        long ageMicros = decision.getShardTimeMicros() - request.getRunStart().getShardTimeUs();
        if (!request.hasRunStart() || ageMicros <= MAX_REPLY_DELAY_MICROS) {
            return Long.MAX_VALUE;
        }
        long minMillis = decision.getWallTime().millis() - TimeUnit.MICROSECONDS.toMillis(ageMicros);
        return Longs.constrainToRange(
                getIssueMillis(request), minMillis, minMillis + TimeUnit.MICROSECONDS.toMillis(MAX_REPLY_DELAY_MICROS));
    }

    /** Returns whether the call of {@code request} began before the decision with that position and time. */
    static boolean precedesCreation(Decision decision, Request request, long creationPosition, long creationMillis) {
        if (hasPosition(request)) {
            return request.getLogPosition() < creationPosition;
        }
        long startMillis = getStartMillis(request);
        // A request that arrives promptly passes, so that a clock that is slightly behind refuses nothing.
        long maxDelayMillis =
                Math.min(WallTime.TOLERANCE_MILLIS, TimeUnit.NANOSECONDS.toMillis(Requests.getTimeoutNanos(request)));
        // An expiry by age counts from the caller's time, so it selects no later version.
        return !request.getExpireVersions().hasMinAgeMs()
                && startMillis < creationMillis
                && decision.getWallTime().getMinMillis() - startMillis > maxDelayMillis;
    }

    /**
     * Returns whether the call of {@code request} began before the decision at the shard time {@code decisionMicros}. A slow
     * reply or a change of leader makes run_start too early, so one time of day must agree: the caller's with {@code
     * callerMillis}, or the leader's lower bound with the upper bound {@code leaderMillis}.
     */
    static boolean hasLatePosition(
            Request request, long nowMicros, long decisionMicros, long callerMillis, long leaderMillis) {
        // A time in the future is from another shard. Release 0.3.0 keeps it when it restores a database.
        if (!request.hasRunStart() || decisionMicros > nowMicros) {
            return false;
        }
        RunStart start = request.getRunStart();
        long delayMicros = decisionMicros - start.getShardTimeUs();
        return (delayMicros > MAX_REPLY_DELAY_MICROS && (!start.hasTimeMs() || start.getTimeMs() < leaderMillis))
                || (delayMicros > 0 && getIssueMillis(request) < callerMillis);
    }

    /** The position of an empty log is zero. */
    private static boolean hasPosition(Request request) {
        return request.getLogPosition() != 0 || request.hasRunStart();
    }

    static long getStartMillis(Request request) {
        return Math.max(getIssueMillis(request), request.getClientTimeMs());
    }

    static String getClockAdvice(Request request) {
        return hasPosition(request)
                ? ""
                : ". If the caller's clock is behind, pass the result of get_log_position as log_position";
    }

    private static long getIssueMillis(Request request) {
        return RequestId.parse(request.getRequestId()).getIssueTimeMillis();
    }

    private static FailureException newConflict(Request request, DatabaseEntry database, String subject) {
        return Databases.newConflict(
                FailureCode.VERSION_CONFLICT,
                request.getDatabase(),
                database,
                subject + " was created after this call began" + getClockAdvice(request));
    }
}
