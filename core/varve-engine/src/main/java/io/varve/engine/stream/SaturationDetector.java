package io.varve.engine.stream;

import java.util.concurrent.TimeUnit;

/** Notices that the link to the store is saturated: segments keep being confirmed, but all late. A stall ends all at once. */
final class SaturationDetector {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private boolean isSlow;
    private long slowStartNanos;
    private volatile long holdEndNanos;

    SaturationDetector(long nowNanos) {
        holdEndNanos = nowNanos;
    }

    /** Called on the writer's event loop. */
    void recordWrite(long startNanos, long endNanos) {
        slowStartNanos = isSlow ? slowStartNanos : endNanos;
        isSlow = endNanos - startNanos > SLOW_NANOS;
        if (isSlow && endNanos - slowStartNanos > SLOW_NANOS) {
            holdEndNanos = endNanos + HOLD_NANOS;
        }
    }

    /** Any thread may call this. */
    boolean isSaturated(long nowNanos) {
        return nowNanos - holdEndNanos < 0;
    }
}
