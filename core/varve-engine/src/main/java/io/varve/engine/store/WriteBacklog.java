package io.varve.engine.store;

import io.varve.protocol.LoadShedder;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new work while many bytes of store writes have long been pending. That is how a saturated link to the store
 * appears: no local queue grows. Thread-safe.
 */
public final class WriteBacklog {
    /** Above the time that writes need on a store with ten times its usual latency. */
    private static final long TARGET_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment environment;
    private final LoadShedder shedder;
    private final long minBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    /** Nothing is refused below {@code minBytes}, where a lower load would not make the store faster. */
    public WriteBacklog(String subject, long minBytes, Environment environment) {
        this.environment = environment;
        this.shedder = new LoadShedder(subject, TARGET_NANOS);
        this.minBytes = minBytes;
    }

    /** Counts {@code byteCount} until {@code write} completes. */
    public void addWrite(long byteCount, CompletableFuture<?> write) {
        long backlogBytes = pendingBytes.addAndGet(byteCount);
        long startNanos = environment.nanoTime();
        write.whenComplete((result, error) -> {
            pendingBytes.addAndGet(-byteCount);
            synchronized (shedder) {
                shedder.recordDelay(startNanos, Math.max(minBytes, backlogBytes), environment.nanoTime());
            }
        });
    }

    public @Nullable Response findRefusal(Request request) {
        long backlogBytes = pendingBytes.get();
        return shedder.findRefusal(request, backlogBytes > minBytes ? backlogBytes : 0, environment);
    }
}
