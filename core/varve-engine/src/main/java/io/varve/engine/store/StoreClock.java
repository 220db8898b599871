package io.varve.engine.store;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates the store's clock from the replies to writes and the monotonic clock. Thread-safe. */
public final class StoreClock {
    private static final long RESOLUTION_MILLIS = 1000;

    /** The inclusive bounds of the store's clock minus the monotonic clock. */
    public record Offset(long minMillis, long maxMillis) {}

    private volatile @Nullable Offset offset;

    /** Returns null if no reply has had a time. */
    public @Nullable Offset getOffset() {
        return offset;
    }

    /** Narrows the bounds, or replaces them if a clock has jumped or drifted. A concurrent sample may be lost. */
    void recordSample(long storeTimeMillis, long sendNanos, long replyNanos) {
        long minMillis = storeTimeMillis - TimeUnit.NANOSECONDS.toMillis(replyNanos);
        long maxMillis = storeTimeMillis + RESOLUTION_MILLIS - TimeUnit.NANOSECONDS.toMillis(sendNanos);
        Offset previous = offset;
        if (previous == null || minMillis > previous.maxMillis || maxMillis < previous.minMillis) {
            offset = new Offset(minMillis, maxMillis);
        } else if (minMillis > previous.minMillis || maxMillis < previous.maxMillis) {
            offset = new Offset(Math.max(minMillis, previous.minMillis), Math.min(maxMillis, previous.maxMillis));
        }
    }
}
