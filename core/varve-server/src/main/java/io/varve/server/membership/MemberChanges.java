package io.varve.server.membership;

import java.util.HashMap;
import java.util.Map;

/** Predicts from the recent changes of a view's members whether more will follow. Confined to the control loop. */
public final class MemberChanges {
    /** Joins that are at most this far apart belong to one series. */
    private static final long MAX_JOIN_INTERVAL_MILLIS = 5000;
    /** Bounds the time for which new nodes stay idle while others keep joining. */
    private static final long MAX_SERIES_MILLIS = 60_000;

    private static final long REFUTATION_MEMORY_MILLIS = 30_000;

    /** The nodes that return at the end of one partition or pause do so within this time. */
    private static final long MIN_REFUTATION_INTERVAL_MILLIS = 1000;

    private final ControlLoop loop;
    private final Map<String, Long> refutationMillisById = new HashMap<>();
    private long nextRefutationMillis;
    private long lastChangeMillis;
    private long seriesStartMillis;
    private long lastJoinMillis;

    MemberChanges(ControlLoop loop) {
        this.loop = loop;
    }

    void recordChange(boolean isJoin) {
        lastChangeMillis = loop.getUptimeMillis();
        if (isJoin) {
            if (lastChangeMillis - lastJoinMillis > MAX_JOIN_INTERVAL_MILLIS
                    || lastChangeMillis - seriesStartMillis > MAX_SERIES_MILLIS) {
                seriesStartMillis = lastChangeMillis;
            }
            lastJoinMillis = lastChangeMillis;
        }
    }

    /** Records that the leader {@code id} was declared unreachable, and yet is running. */
    void recordRefutation(String id) {
        long nowMillis = loop.getUptimeMillis();
        if (nowMillis >= nextRefutationMillis) {
            nextRefutationMillis = nowMillis + MIN_REFUTATION_INTERVAL_MILLIS;
            refutationMillisById.put(id, nowMillis);
        }
    }

    /** Returns how many leaders have recently refuted a suspicion, on separate occasions. */
    int countRefutations() {
        refutationMillisById.values().removeIf(millis -> loop.getUptimeMillis() - millis > REFUTATION_MEMORY_MILLIS);
        return refutationMillisById.size();
    }

    /** Returns the time since a member last changed. */
    public long getStableMillis() {
        return loop.getUptimeMillis() - lastChangeMillis;
    }

    /** The longer a series of joins has lasted, the longer its next join is expected. A single join predicts none. */
    public boolean isJoinExpected() {
        return loop.getUptimeMillis() - lastJoinMillis
                < Math.min(MAX_JOIN_INTERVAL_MILLIS, (lastJoinMillis - seriesStartMillis) * 3 / 2);
    }
}
