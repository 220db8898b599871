package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.HoldEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.HoldPage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetHold;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Named lower limits of the expiry horizon (R63). Unlike a tag, a hold keeps all later versions too, moves in one step, and ends by itself.
 *
 * <p>Its age counts on the shard clock, which never runs faster than real time, so a fault can only make it last longer. That clock
 * means nothing in another shard, so a backup of one database has no holds.
 */
public final class Holds {
    static final StateFamily<HoldEntry> HOLDS = new StateFamily<>(Family.HOLDS, HoldEntry.parser());

    private Holds() {}

    public static Response setHold(Decision decision, Request request) {
        String name = request.getDatabase();
        SetHold set = request.getSetHold();
        DatabaseEntry database = Databases.getDatabase(decision.getView(), name);
        Retention retention = new Retention(decision.getView(), name, database);
        retention.checkRetained(set.getVersion());
        if (set.getVersion() < Retention.getHorizon(database)) {
            throw retention.newExpiredException("A successor of version " + set.getVersion());
        }
        int otherCount = 0;
        for (Map.Entry<String, HoldEntry> hold :
                readHolds(decision.getView(), name).entrySet()) {
            if (!isActive(hold.getValue(), database, decision.getLeaseTimeMillis())) {
                decision.getBatch().delete(Family.HOLDS, encodeKey(name, hold.getKey()));
            } else if (!hold.getKey().equals(set.getName())) {
                otherCount++;
            }
        }
        if (otherCount >= Limits.MAX_HOLDS_PER_DATABASE) {
            throw new FailureException(
                    FailureCode.TOO_MANY_HOLDS,
                    "Database '" + name + "' has reached the limit of " + Limits.MAX_HOLDS_PER_DATABASE + " holds");
        }
        HOLDS.put(
                decision.getBatch(),
                encodeKey(name, set.getName()),
                HoldEntry.newBuilder()
                        .setVersion(set.getVersion())
                        .setDeadlineMs(decision.getLeaseTimeMillis() + set.getMaxAgeMs())
                        .setLogPosition(decision.getLogPosition())
                        .setIssueTimeMs(getIssueTimeMillis(request))
                        .build());
        return newResponse(decision, request, set.getVersion());
    }

    /** An absent hold is no error, because every hold ends by itself. A hold that was set after the call began stays (R19). */
    public static Response deleteHold(Decision decision, Request request) {
        DatabaseEntry database = Databases.getDatabase(decision.getView(), request.getDatabase());
        byte[] key = encodeKey(request.getDatabase(), request.getDeleteHold().getName());
        HoldEntry hold = HOLDS.get(decision.getView(), key);
        // The Python client of 0.5.0 sends 0 for no position.
        boolean hasPosition = request.getLogPosition() > 0;
        if (hold != null && !hasPosition && hold.getIssueTimeMs() > getIssueTimeMillis(request)) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    request.getDatabase(),
                    database,
                    "hold '%s' was set after request_id was issued; pass log_position, from get_log_position with confirmed"
                            .formatted(request.getDeleteHold().getName()));
        }
        // Otherwise the deletion counts as having preceded the later set_hold, which would have replaced the hold
        // anyway.
        if (hold != null && (!hasPosition || hold.getLogPosition() <= request.getLogPosition())) {
            decision.getBatch().delete(Family.HOLDS, key);
        }
        return newResponse(decision, request, database.getVersion());
    }

    private static long getIssueTimeMillis(Request request) {
        return RequestId.parse(request.getRequestId()).getIssueTimeMillis();
    }

    public static Response listHolds(Query query, Request request) {
        query.requireWholeLog();
        DatabaseEntry database = Databases.getDatabase(query.getView(), request.getDatabase());
        long timeMillis = query.getLeaseTimeMillis();
        HoldPage.Builder page = HoldPage.newBuilder();
        readHolds(query.getView(), request.getDatabase()).forEach((name, hold) -> {
            if (isActive(hold, database, timeMillis)) {
                page.addHoldsBuilder()
                        .setName(name)
                        .setVersion(hold.getVersion())
                        .setRemainingMs(hold.getDeadlineMs() - timeMillis);
            }
        });
        return Response.newBuilder().setHoldPage(page).build();
    }

    /** Returns the highest horizon that the holds allow at the shard time {@code timeMillis}. */
    static long findMaxHorizon(IndexView view, String name, DatabaseEntry database, long timeMillis) {
        return readHolds(view, name).values().stream()
                .filter(hold -> isActive(hold, database, timeMillis))
                .mapToLong(HoldEntry::getVersion)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A hold below the horizon has ended, whatever a new leader's clock reads, or is one of a dropped database. */
    private static boolean isActive(HoldEntry hold, DatabaseEntry database, long timeMillis) {
        return timeMillis < hold.getDeadlineMs() && hold.getVersion() >= Retention.getHorizon(database);
    }

    private static Map<String, HoldEntry> readHolds(IndexView view, String name) {
        byte[] databaseKey = Keys.encode(name);
        Map<String, HoldEntry> holds = new LinkedHashMap<>();
        Cursor cursor = view.scan(Family.HOLDS, databaseKey, Keys.getPrefixEnd(databaseKey));
        while (cursor.next()) {
            holds.put(Keys.decodeName(cursor.getKey(), databaseKey.length), HOLDS.parseValue(cursor.getValue()));
        }
        return holds;
    }

    private static Response newResponse(Decision decision, Request request, long version) {
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request, version, decision.getWallTime().millis()))
                .build();
    }

    private static byte[] encodeKey(String database, String hold) {
        return Keys.append(Keys.encode(database), hold);
    }
}
