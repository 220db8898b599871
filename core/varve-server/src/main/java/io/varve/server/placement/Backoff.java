package io.varve.server.placement;

import io.varve.server.membership.ControlLoop;

/** A jittered exponential delay that resets after a period without failures. Confined to the control loop. */
final class Backoff {
    private static final long RESET_MILLIS = 10_000;

    private final ControlLoop loop;
    private final long initialDelayMillis;
    private final long maxDelayMillis;
    private long delayMillis;
    private long endMillis;

    Backoff(ControlLoop loop, long initialDelayMillis, long maxDelayMillis) {
        this.loop = loop;
        this.initialDelayMillis = initialDelayMillis;
        this.maxDelayMillis = maxDelayMillis;
    }

    void recordFailure() {
        long nowMillis = loop.getUptimeMillis();
        boolean isFirstFailure = delayMillis == 0 || nowMillis - endMillis > RESET_MILLIS;
        delayMillis = isFirstFailure ? initialDelayMillis : Math.min(maxDelayMillis, 2 * delayMillis);
        endMillis = nowMillis + loop.addJitter(delayMillis);
    }

    boolean hasElapsed() {
        return loop.getUptimeMillis() >= endMillis;
    }
}
