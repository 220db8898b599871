package io.varve.server.placement;

/** Compares the rate of a node's durable decisions with its rate before its pressure rose. */
final class DecisionRate {
    /** A node that does more of its usual work than this is worth more to the cluster than its eviction. */
    private static final double MAX_SLOWED_SHARE = 0.5;

    private static final double RECENT_RATE_MILLIS = 300;
    private static final double USUAL_RATE_MILLIS = 5000;

    /** The recent rate needs this long to forget the work of takeovers. */
    private static final long TAKEOVER_RECOVERY_MILLIS = 1000;

    private long lastSampleMillis;
    private long recoveryEndMillis;

    // Moving means of the durable decisions in a millisecond.
    private double recentRate;
    private double usualRate;

    /** {@code count} is the number of decisions since the previous sample. */
    void addSample(long nowMillis, long count, boolean isOverloaded, boolean isTakingOver) {
        double elapsedMillis = Math.max(1, (double) (nowMillis - lastSampleMillis));
        lastSampleMillis = nowMillis;
        double rate = (double) count / elapsedMillis;
        recentRate += (rate - recentRate) * Math.min(1, elapsedMillis / RECENT_RATE_MILLIS);
        if (!isOverloaded) {
            usualRate += (rate - usualRate) * Math.min(1, elapsedMillis / USUAL_RATE_MILLIS);
        }
        if (isTakingOver) {
            recoveryEndMillis = nowMillis + TAKEOVER_RECOVERY_MILLIS;
        }
    }

    /** Takeovers displace the decisions of a saturated standby. Its eviction would pass the failover on to its own standbys. */
    boolean isSlowed() {
        return recentRate < MAX_SLOWED_SHARE * usualRate && lastSampleMillis >= recoveryEndMillis;
    }
}
