package io.varve.localcluster;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts, limits and delays one direction of all of a node's proxied connections. Instances are thread-safe. */
public final class TrafficShaper {
    private final LongAdder byteCount = new LongAdder();
    private volatile @Nullable RateLimiter limiter;
    private volatile long delayNanos;

    public long getByteCount() {
        return byteCount.sum();
    }

    public void setDelay(Duration delay) {
        delayNanos = delay.toNanos();
    }

    public void limitRate(double bytesPerSecond) {
        limiter = RateLimiter.create(bytesPerSecond);
    }

    public void removeRateLimit() {
        limiter = null;
    }

    /** Blocks until the rate limit admits {@code count} bytes, and returns their further delay in nanoseconds. */
    long admitBytes(int count) {
        byteCount.add(count);
        RateLimiter currentLimiter = limiter;
        if (currentLimiter != null && count > 0) {
            currentLimiter.acquire(count);
        }
        return delayNanos;
    }
}
