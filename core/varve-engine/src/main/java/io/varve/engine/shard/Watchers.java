package io.varve.engine.shard;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.varve.engine.catalog.Databases;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Holds the watch requests that have no version to return yet. Confined to the shard's event loop. */
final class Watchers {
    private static final int MAX_WAITER_COUNT = 10_000;

    private final Epoch epoch;
    private final EventLoop eventLoop;
    private final SetMultimap<String, CompletableFuture<Void>> waiters = LinkedHashMultimap.create();

    Watchers(Epoch epoch) {
        this.epoch = epoch;
        this.eventLoop = epoch.getLog().store().getEventLoop();
    }

    /** Passes {@code request} to {@code executor} once its answer may be other than an empty page, or on timeout. */
    void holdRequest(
            Request request,
            CompletableFuture<Response> reply,
            BiConsumer<Request, CompletableFuture<Response>> executor) {
        if (waiters.size() >= MAX_WAITER_COUNT) {
            reply.complete(Failures.newResponse(
                    FailureCode.OVERLOADED,
                    "Shard " + epoch.getLog().shard() + " has reached the limit of " + MAX_WAITER_COUNT + " watchers"));
            return;
        }
        Request immediate = request.toBuilder()
                .setWatch(request.getWatch().toBuilder().clearWaitMs())
                .build();
        awaitChange(request).whenComplete((ignored, error) -> executor.accept(immediate, reply));
    }

    private CompletableFuture<Void> awaitChange(Request request) {
        String name = request.getDatabase();
        return epoch.readState(view -> {
            if (Databases.getDatabase(view, name).getVersion()
                    != request.getWatch().getAfterVersion()) {
                return CompletableFuture.completedFuture(null);
            }
            CompletableFuture<Void> waiter = new CompletableFuture<>();
            waiters.put(name, waiter);
            Cancellable timeout = eventLoop.schedule(Requests.getWaitNanos(request), () -> {
                waiters.remove(name, waiter);
                waiter.complete(null);
            });
            return waiter.thenRunAsync(timeout::cancel, eventLoop);
        });
    }

    void notifyWaiters(String database) {
        if (!waiters.isEmpty()) {
            waiters.removeAll(database).forEach(waiter -> waiter.complete(null));
        }
    }

    void close() {
        List.copyOf(waiters.keySet()).forEach(this::notifyWaiters);
    }
}
