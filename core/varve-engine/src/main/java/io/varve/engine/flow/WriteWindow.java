package io.varve.engine.flow;

import com.google.common.primitives.Longs;
import io.varve.protocol.runtime.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of unconfirmed store writes to what the store accepts in a second. A saturated link or a stalled store
 * fills no local queue by itself; this moves the backlog into an {@link AdmissionQueue}. Thread-safe.
 */
public final class WriteWindow {
    /** Above the time that writes need on a store with ten times its usual latency. */
    private static final long TARGET_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A first burst must not fill a slow link for many seconds. On a fast one, the first reply widens the window. */
    private static final int INITIAL_GROWTH_FACTOR = 4;

    /** Each write needs a connection. Opening thousands would slow all writes of the node, and so need more still. */
    private static final int DEFAULT_MAX_WRITE_COUNT = 256;

    private final Environment environment;
    private final long minBytes;
    private final long maxBytes;
    private final int maxWriteCount;
    private volatile @Nullable CompletableFuture<Void> blocker;

    // Guarded by this.
    private long windowBytes;
    private long pendingBytes;
    private int pendingCount;

    /** Creates a window that only the store's rate limits. */
    public WriteWindow(long minBytes, Environment environment) {
        this(minBytes, Long.MAX_VALUE, DEFAULT_MAX_WRITE_COUNT, environment);
    }

    /** Below {@code minBytes}, a lower load would not make the store faster. {@code maxBytes} bounds the memory. */
    public WriteWindow(long minBytes, long maxBytes, int maxWriteCount, Environment environment) {
        this.environment = environment;
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
        this.maxWriteCount = maxWriteCount;
        this.windowBytes = Math.min(maxBytes, INITIAL_GROWTH_FACTOR * minBytes);
    }

    /** Counts {@code byteCount} until {@code write} completes. */
    public void addWrite(long byteCount, CompletableFuture<?> write) {
        long backlogBytes = startWrite(byteCount);
        long startNanos = environment.nanoTime();
        write.whenComplete((result, error) -> {
            CompletableFuture<Void> ended = finishWrite(byteCount, backlogBytes, environment.nanoTime() - startNanos);
            if (ended != null) {
                ended.complete(null);
            }
        });
    }

    /** Returns a future that completes when the window has room again, or null if it has room. */
    public @Nullable CompletableFuture<?> findBlocker() {
        return blocker;
    }

    public synchronized long getPendingBytes() {
        return pendingBytes;
    }

    /** Returns about what the store has been seen to accept in a second. */
    public synchronized long getWindowBytes() {
        return windowBytes;
    }

    private synchronized long startWrite(long byteCount) {
        pendingBytes += byteCount;
        pendingCount++;
        if ((pendingBytes >= windowBytes || pendingCount >= maxWriteCount) && blocker == null) {
            blocker = new CompletableFuture<>();
        }
        return pendingBytes;
    }

    /** Returns the blocker that the caller must complete, outside the lock. */
    private synchronized @Nullable CompletableFuture<Void> finishWrite(
            long byteCount, long backlogBytes, long latencyNanos) {
        pendingBytes -= byteCount;
        pendingCount--;
        long estimateBytes = (long) ((double) backlogBytes * TARGET_NANOS / Math.max(1, latencyNanos));
        // A write that was on time shows only a lower bound of the store's rate.
        if (latencyNanos > TARGET_NANOS || estimateBytes > windowBytes) {
            windowBytes = Longs.constrainToRange(estimateBytes, minBytes, maxBytes);
        }

        // All blocked flows wake together, so there should be room for many of them.
        if (pendingBytes >= windowBytes || pendingCount > maxWriteCount * 7 / 8) {
            return null;
        }
        CompletableFuture<Void> ended = blocker;
        blocker = null;
        return ended;
    }
}
