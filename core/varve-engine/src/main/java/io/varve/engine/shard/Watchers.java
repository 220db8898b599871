package io.varve.engine.shard;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.varve.engine.catalog.Databases;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds the watch requests that have no version to return yet. Confined to the shard's event loop. */
final class Watchers {

    private final Epoch epoch;
    private final EventLoop eventLoop;
    private final SetMultimap<String, CompletableFuture<Void>> waiters = LinkedHashMultimap.create();

    Watchers(Epoch epoch) {
        this.epoch = epoch;
        this.eventLoop = epoch.getLog().store().getEventLoop();
    }

    /** Completes once the answer to {@code request} may be other than an empty page, or on timeout. */
    CompletableFuture<Void> awaitChange(Request request) {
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
