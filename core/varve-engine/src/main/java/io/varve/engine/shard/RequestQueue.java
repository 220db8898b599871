package io.varve.engine.shard;

import io.varve.protocol.Failures;
import io.varve.protocol.LoadShedder;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Passes requests to a shard's event loop, a few at a time, so that a backlog delays neither log writes nor replies. Measures how long they wait. Thread-safe. */
final class RequestQueue {
    /** Only the requests beyond this count are charged to the node, whose counter all shards share. */
    private static final int MAX_TASK_COUNT = 32;

    /** A short queue waits mostly for other work, so its delay for each request would overestimate that of a burst. */
    private static final int MIN_BURST_SIZE = 256;

    private record Entry(
            Request request, CompletableFuture<Response> reply, long enqueueNanos, int queueSize, long chargedBytes) {}

    private final Environment environment;
    private final EventLoop eventLoop;
    private final AtomicLong freeNodeBytes;
    private final LoadShedder shedder;
    private final BiConsumer<Request, CompletableFuture<Response>> executor;
    private final Runnable task = this::executeNextRequest;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicInteger requestCount = new AtomicInteger();

    /** {@code executor} runs on {@code eventLoop}, and must complete the reply that it is given. */
    RequestQueue(
            ShardContext context,
            int shard,
            EventLoop eventLoop,
            BiConsumer<Request, CompletableFuture<Response>> executor) {
        this.executor = executor;
        this.environment = context.store().getEnvironment();
        this.eventLoop = eventLoop;
        this.freeNodeBytes = context.freeRequestBytes();
        this.shedder = new LoadShedder("Shard " + shard, LoadShedder.LOCAL_TARGET_NANOS);
    }

    int getLength() {
        return requestCount.get();
    }

    @Nullable
    Response findRefusal(Request request) {
        int count = requestCount.get();
        if (count > MAX_TASK_COUNT && freeNodeBytes.get() <= 0 && !Requests.hasReservedCapacity(request)) {
            return Failures.newOverloadResponse("The node has no memory for more requests");
        }
        return shedder.findRefusal(request, count, environment);
    }

    CompletableFuture<Response> submitRequest(Request request) {
        int queueSize = requestCount.get() + 1;
        long chargedBytes = queueSize > MAX_TASK_COUNT ? Admission.getCost(request) : 0;
        addFreeBytes(-chargedBytes);
        CompletableFuture<Response> reply = new CompletableFuture<>();
        entries.add(new Entry(request, reply, environment.nanoTime(), queueSize, chargedBytes));
        if (requestCount.incrementAndGet() <= MAX_TASK_COUNT) {
            eventLoop.execute(task);
        }
        return reply;
    }

    private void executeNextRequest() {
        Entry entry = entries.remove();
        if (requestCount.getAndDecrement() > MAX_TASK_COUNT) {
            eventLoop.execute(task);
        }
        addFreeBytes(entry.chargedBytes());
        long nowNanos = environment.nanoTime();
        boolean isLate = nowNanos - entry.enqueueNanos() > LoadShedder.LOCAL_TARGET_NANOS;
        int queueSize = Math.max(entry.queueSize(), isLate ? MAX_TASK_COUNT : MIN_BURST_SIZE);
        shedder.recordDelay(entry.enqueueNanos(), queueSize, nowNanos);
        executor.accept(entry.request(), entry.reply());
    }

    private void addFreeBytes(long byteCount) {
        if (byteCount != 0) {
            freeNodeBytes.addAndGet(byteCount);
        }
    }
}
