package io.varve.engine.shard;

import com.google.common.primitives.Doubles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits a node's inline blocks after its link was saturated, so that the rest is uploaded and crosses the link once instead of twice.
 * It is a token bucket for the bytes that blocks will put on the link. Thread-safe. See journal/narrow-links.md.
 *
 * <p>A link shows its rate only while it is saturated, and a slow store looks the same. So the allowance doubles every minute after
 * the last saturation, and soon limits nothing. A load that still exceeds the link then saturates it again, but only slightly.
 */
public final class LinkAllowance {
    /** An inline block is written in the log and in a pack, and some log writes are hedged. */
    public static final double STORE_BYTES_PER_INLINE_BYTE = 2.3;

    private static final double STORE_BYTES_PER_UPLOADED_BYTE = 1.05;
    private static final double INITIAL_LINK_SHARE = 0.75;
    private static final double DOUBLING_SECONDS = 60;
    private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(3);

    /** The bucket holds or owes at most the bytes of this time. */
    private static final double BURST_SECONDS = 0.2;

    private final LongSupplier nanoClock;

    /** Zero without a recent saturation. */
    private volatile long linkBytesPerSecond;

    @GuardedBy("this")
    private long saturationNanos;

    @GuardedBy("this")
    private long refillNanos;

    @GuardedBy("this")
    private double availableBytes;

    LinkAllowance(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        refillNanos = nanoClock.getAsLong();
    }

    /** Call this repeatedly while the link is saturated at {@code bytesPerSecond}. */
    public synchronized void recordSaturation(long bytesPerSecond) {
        saturationNanos = nanoClock.getAsLong();
        linkBytesPerSecond = bytesPerSecond;
    }

    /** Ends the limit, because the link has carried more than its measured rate. */
    public void clearSaturation() {
        linkBytesPerSecond = 0;
    }

    /** Returns whether {@code blockBytes} may be inline, and charges their cost in either case. */
    boolean tryChargeInline(long blockBytes) {
        return linkBytesPerSecond == 0 || chargeBucket(blockBytes);
    }

    private synchronized boolean chargeBucket(long blockBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - saturationNanos >= EXPIRY_NANOS) {
            linkBytesPerSecond = 0;
            return true;
        }
        double rate = INITIAL_LINK_SHARE
                * (double) linkBytesPerSecond
                * Math.pow(2, (double) (nowNanos - saturationNanos) / 1e9 / DOUBLING_SECONDS);
        availableBytes = Doubles.constrainToRange(
                availableBytes + rate * (double) (nowNanos - refillNanos) / 1e9,
                -BURST_SECONDS * rate,
                BURST_SECONDS * rate);
        refillNanos = nowNanos;
        boolean isInline = availableBytes > 0;
        availableBytes -=
                (isInline ? STORE_BYTES_PER_INLINE_BYTE : STORE_BYTES_PER_UPLOADED_BYTE) * (double) blockBytes;
        return isInline;
    }
}
