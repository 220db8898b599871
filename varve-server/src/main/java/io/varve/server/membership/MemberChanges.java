package io.varve.server.membership;

import io.varve.protocol.v1.Member;

/** Predicts from the recent changes of a view's members whether more will follow. Confined to the control loop. */
public final class MemberChanges {
    /** The nodes that one event cuts off are all declared unreachable within this time. */
    private static final long FAILURE_WINDOW_MILLIS = 1000;
    /** Joins that are at most this far apart belong to one series. */
    private static final long MAX_JOIN_INTERVAL_MILLIS = 5000;
    /** Bounds the time for which new nodes stay idle while others keep joining. */
    private static final long MAX_SERIES_MILLIS = 60_000;

    private final ControlLoop loop;
    private long lastChangeMillis;
    private long failureWindowEndMillis;
    private long seriesStartMillis;
    private long lastJoinMillis;

    MemberChanges(ControlLoop loop) {
        this.loop = loop;
    }

    void recordChange(Member.State state, boolean isNewMember) {
        lastChangeMillis = loop.getUptimeMillis();
        if (state == Member.State.UNREACHABLE && !isFailureRecent()) {
            failureWindowEndMillis = lastChangeMillis + FAILURE_WINDOW_MILLIS;
        } else if (state == Member.State.ACTIVE && isNewMember) {
            if (lastChangeMillis - lastJoinMillis > MAX_JOIN_INTERVAL_MILLIS
                    || lastChangeMillis - seriesStartMillis > MAX_SERIES_MILLIS) {
                seriesStartMillis = lastChangeMillis;
            }
            lastJoinMillis = lastChangeMillis;
        }
    }

    /** Returns the time since a member last changed. */
    public long getStableMillis() {
        return loop.getUptimeMillis() - lastChangeMillis;
    }

    public boolean isFailureRecent() {
        return loop.getUptimeMillis() < failureWindowEndMillis;
    }

    /** The longer a series of joins has lasted, the longer its next join is expected. A single join predicts none. */
    public boolean isJoinExpected() {
        return loop.getUptimeMillis() - lastJoinMillis
                < Math.min(MAX_JOIN_INTERVAL_MILLIS, (lastJoinMillis - seriesStartMillis) * 3 / 2);
    }
}
