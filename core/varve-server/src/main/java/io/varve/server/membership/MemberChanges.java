package io.varve.server.membership;

/** Predicts from the recent changes of a view's members whether more will follow. Confined to the control loop. */
public final class MemberChanges {
    /** Joins that are at most this far apart belong to one series. */
    private static final long MAX_JOIN_INTERVAL_MILLIS = 5000;
    /** Bounds the time for which new nodes stay idle while others keep joining. */
    private static final long MAX_SERIES_MILLIS = 60_000;

    private final ControlLoop loop;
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
