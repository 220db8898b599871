package io.varve.server.membership;

import io.varve.protocol.v1.Member;
import java.util.OptionalLong;

/** Predicts from the recent changes of a view's members whether more will follow. Confined to the control loop. */
public final class MemberChanges {
    /** The nodes that one event cuts off are all declared unreachable within this time. */
    private static final long FAILURE_WINDOW_MILLIS = 1000;
    /** A new process is slow for this long. */
    private static final long JOIN_WINDOW_MILLIS = 8000;
    /** Joins that are at most this far apart belong to one series. */
    private static final long MAX_JOIN_INTERVAL_MILLIS = 5000;
    /** Bounds the time for which new nodes stay idle while others keep joining. */
    private static final long MAX_SERIES_MILLIS = 60_000;

    private final ControlLoop loop;
    private long lastChangeMillis;
    private long failureWindowEndMillis;
    private long joinWindowEndMillis;
    private long seriesStartMillis;
    private long lastJoinMillis;

    MemberChanges(ControlLoop loop) {
        this.loop = loop;
    }

    void recordChange(Member.State state, boolean isNewMember) {
        lastChangeMillis = loop.getUptimeMillis();
        if (state == Member.State.UNREACHABLE && lastChangeMillis >= failureWindowEndMillis) {
            failureWindowEndMillis = lastChangeMillis + FAILURE_WINDOW_MILLIS;
        } else if (state == Member.State.ACTIVE && isNewMember) {
            if (lastChangeMillis - lastJoinMillis > MAX_JOIN_INTERVAL_MILLIS
                    || lastChangeMillis - seriesStartMillis > MAX_SERIES_MILLIS) {
                seriesStartMillis = lastChangeMillis;
            }
            if (lastChangeMillis >= joinWindowEndMillis) {
                joinWindowEndMillis = lastChangeMillis + JOIN_WINDOW_MILLIS;
            }
            lastJoinMillis = lastChangeMillis;
        }
    }

    /** When a cluster starts, all members are equally new. */
    public void endJoinWindow() {
        joinWindowEndMillis = 0;
    }

    /** Returns the time since a member last changed. */
    public long getStableMillis() {
        return loop.getUptimeMillis() - lastChangeMillis;
    }

    /** Returns when the latest period of failures or joins began, unless all such periods have ended. */
    public OptionalLong findUnstablePeriod() {
        return loop.getUptimeMillis() < Math.max(failureWindowEndMillis, joinWindowEndMillis)
                ? OptionalLong.of(Math.max(
                        failureWindowEndMillis - FAILURE_WINDOW_MILLIS, joinWindowEndMillis - JOIN_WINDOW_MILLIS))
                : OptionalLong.empty();
    }

    /** The longer a series of joins has lasted, the longer its next join is expected. A single join predicts none. */
    public boolean isJoinExpected() {
        return loop.getUptimeMillis() - lastJoinMillis
                < Math.min(MAX_JOIN_INTERVAL_MILLIS, (lastJoinMillis - seriesStartMillis) * 3 / 2);
    }
}
