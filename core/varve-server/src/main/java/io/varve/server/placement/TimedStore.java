package io.varve.server.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.varve.engine.store.ReorderingDetector;
import io.varve.server.membership.ControlLoop;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StoreDecorator;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures a node's single store writes, and observes its failed requests, for its {@link NodeReporter}. */
public final class TimedStore extends StoreDecorator {
    /** A write of this size may take twice as long as an empty one. A node with large segments is not slow. */
    private static final long DOUBLING_BYTES = 1 << 20;

    private static final long BUSY_PERIOD_MILLIS = 2500;

    private final ControlLoop loop;
    private final UnreadableKeyMonitor keyMonitor;
    private final ReorderingDetector reorderingDetector = new ReorderingDetector(0);
    private final LinkMeter linkMeter = new LinkMeter();

    // Guarded by this.
    private final RecentMedian latenciesMillis = new RecentMedian();
    private final long[] expiryMillis = new long[RecentMedian.SAMPLE_COUNT];
    private long writeCount;

    private long lastAppliedMillis;

    public TimedStore(ObjectStore store, ControlLoop loop) {
        super(store);
        this.loop = loop;
        keyMonitor = new UnreadableKeyMonitor(store, loop);
    }

    UnreadableKeyMonitor getKeyMonitor() {
        return keyMonitor;
    }

    LinkMeter.Estimate updateLinkEstimate() {
        return linkMeter.updateEstimate(
                loop.getUptimeMillis(),
                getMedianMillis(),
                loop.getThreadPressure().getLevel() >= 1);
    }

    void clearLinkMeasurement() {
        linkMeter.clearMeasurement();
    }

    /** Returns the median latency of the latest writes, adjusted for their sizes. */
    synchronized int getMedianMillis() {
        return latenciesMillis.getMedian();
    }

    /** Returns whether all writes of the median are recent. */
    synchronized boolean isBusy() {
        return loop.getUptimeMillis() < expiryMillis[(int) (writeCount % expiryMillis.length)];
    }

    /** Returns the time since the store last applied a write. */
    synchronized long getIdleMillis() {
        return loop.getUptimeMillis() - lastAppliedMillis;
    }

    private synchronized void addSample(long startMillis, int byteCount, WriteResult result) {
        long nowMillis = loop.getUptimeMillis();
        lastAppliedMillis = result instanceof WriteResult.Applied ? nowMillis : lastAppliedMillis;
        if (reorderingDetector.recordWrite(
                byteCount, MILLISECONDS.toNanos(startMillis), MILLISECONDS.toNanos(nowMillis - startMillis))) {
            return;
        }
        int latencyMillis =
                Ints.saturatedCast((nowMillis - startMillis) * DOUBLING_BYTES / (DOUBLING_BYTES + byteCount));
        latenciesMillis.addSample(latencyMillis);
        linkMeter.recordLatency(byteCount, latencyMillis);
        expiryMillis[(int) (writeCount++ % expiryMillis.length)] = nowMillis + BUSY_PERIOD_MILLIS;
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return timeWrite(key, body.getSize(), super.putIfAbsent(key, body, context), context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return timeWrite(key, bytes.remaining(), super.compareAndSwap(key, token, bytes), new RequestContext());
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return observeRead(key, super.get(key, range, context), context);
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return observeRead(prefix, super.list(prefix, continuation), new RequestContext());
    }

    private <T> CompletableFuture<T> observeRead(String key, CompletableFuture<T> read, RequestContext context) {
        read.whenComplete((result, error) -> {
            if (error != null && !context.isCancelled()) {
                keyMonitor.recordFailure(key);
            }
        });
        return read;
    }

    private CompletableFuture<WriteResult> timeWrite(
            String key, int byteCount, CompletableFuture<WriteResult> write, RequestContext context) {
        long startMillis = loop.getUptimeMillis();
        linkMeter.recordStart(byteCount);
        write.whenComplete((result, error) ->
                linkMeter.recordEnd(byteCount, startMillis, error == null && !(result instanceof WriteResult.Unknown)));
        write.thenAccept(result -> {
            addSample(startMillis, byteCount, result);
            if (result instanceof WriteResult.Unknown && !context.isCancelled()) {
                keyMonitor.recordWriteFailure(key);
            }
        });
        return write;
    }
}
