package io.varve.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.HostCpuTime;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The event loop, clock and peer calls of membership and placement. All durations are in milliseconds. */
public final class ControlLoop implements Executor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlLoop.class);

    private final Environment environment;
    private final EventLoop eventLoop;
    private final Transport transport;
    private final long originNanos;
    private volatile boolean isClosed;

    public ControlLoop(Environment environment, EventLoop eventLoop, Transport transport) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        this.transport = transport;
        originNanos = environment.nanoTime();
    }

    /** Returns the monotonic time since this object was created. */
    public long getUptimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.nanoTime() - originNanos);
    }

    public ThreadPressure getThreadPressure() {
        return environment.getThreadPressure();
    }

    public HostCpuTime readHostCpuTime() {
        return environment.readHostCpuTime();
    }

    /** Returns a random duration between one half and three halves of {@code millis}. */
    public long addJitter(long millis) {
        return millis / 2 + environment.getRandom().nextLong(millis + 1);
    }

    /** Returns at most {@code count} randomly chosen {@code items}. */
    <T> List<T> chooseRandomly(Collection<T> items, int count) {
        List<T> chosen = new ArrayList<>(items);
        int size = Math.min(count, chosen.size());
        for (int index = 0; index < size; index++) {
            Collections.swap(chosen, index, environment.getRandom().nextInt(index, chosen.size()));
        }
        return chosen.subList(0, size);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    public Cancellable schedule(long delayMillis, Runnable task) {
        return eventLoop.schedule(MILLISECONDS.toNanos(delayMillis), () -> {
            if (!isClosed) {
                task.run();
            }
        });
    }

    /** Passes the result of {@code future} to {@code handler} on the loop. A failure is logged and passed as empty. */
    public <T> void awaitResult(String action, CompletableFuture<T> future, Consumer<Optional<T>> handler) {
        future.whenComplete((result, error) -> execute(() -> {
            if (error != null) {
                LOGGER.warn(
                        "Failed to {}: {}", action, Futures.unwrapCause(error).toString());
            }
            handler.accept(Optional.ofNullable(result));
        }));
    }

    /** Sends {@code request} to {@code receiver} and passes the response to {@code handler} on the loop. */
    public void callPeer(
            NodeDescriptor receiver, PeerRequest.Builder request, long timeoutMillis, Consumer<Response> handler) {
        sendToPeer(transport, receiver, request, timeoutMillis)
                .thenAccept(response -> execute(() -> handler.accept(response)));
    }

    public static CompletableFuture<Response> sendToPeer(
            Transport transport, NodeDescriptor receiver, PeerRequest.Builder request, long timeoutMillis) {
        return transport.send(
                receiver.getAddress(),
                Request.newBuilder()
                        .setPeer(request.setReceiverId(receiver.getId()))
                        .build(),
                MILLISECONDS.toNanos(timeoutMillis));
    }

    /** Discards all pending and future tasks. */
    public void close() {
        isClosed = true;
    }
}
