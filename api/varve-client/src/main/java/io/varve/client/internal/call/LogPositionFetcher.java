package io.varve.client.internal.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.routing.ShardMap;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets the log position for keyed calls (R10), with at most one request in flight for each shard.
 *
 * <p>A call shares only a request that starts after the call began. An earlier request could return a position before
 * a fence that the caller has already been told about, and the new call would be superseded.
 */
final class LogPositionFetcher {
    private final ShardMap shardMap;
    private final EventLoop eventLoop;
    private final Function<Request, CompletableFuture<Response>> sender;
    private final Map<Integer, ShardQueue> queues = new ConcurrentHashMap<>();

    LogPositionFetcher(ShardMap shardMap, EventLoop eventLoop, Function<Request, CompletableFuture<Response>> sender) {
        this.shardMap = shardMap;
        this.eventLoop = eventLoop;
        this.sender = sender;
    }

    CompletableFuture<Response> fetchLogPosition(String database) {
        Request request = Request.newBuilder()
                .setDatabase(database)
                .setGetLogPosition(GetLogPosition.getDefaultInstance())
                .build();
        int shard = shardMap.getShard(request);
        if (shard == ShardMap.UNKNOWN_SHARD) {
            return sender.apply(request);
        }
        // The shared request may have named another database, which the token does not cover.
        return queues.computeIfAbsent(shard, ignored -> new ShardQueue())
                .joinNextFetch(request)
                .thenCompose(response -> Failures.hasCode(response, FailureCode.PERMISSION_DENIED)
                        ? sender.apply(request)
                        : CompletableFuture.completedFuture(response));
    }

    private record Fetch(Request request, List<CompletableFuture<Response>> waiters) {}

    private final class ShardQueue {
        @GuardedBy("this")
        private boolean isInFlight;

        @GuardedBy("this")
        private @Nullable Fetch nextFetch;

        CompletableFuture<Response> joinNextFetch(Request request) {
            CompletableFuture<Response> waiter = new CompletableFuture<>();
            boolean wasInFlight;
            synchronized (this) {
                if (nextFetch == null) {
                    nextFetch = new Fetch(request, new ArrayList<>());
                }
                nextFetch.waiters().add(waiter);
                wasInFlight = isInFlight;
                isInFlight = true;
            }
            if (!wasInFlight) {
                sendNextFetch();
            }
            return waiter;
        }

        private void sendNextFetch() {
            Fetch fetch;
            synchronized (this) {
                fetch = nextFetch;
                nextFetch = null;
                isInFlight = fetch != null;
            }
            if (fetch != null) {
                sender.apply(fetch.request()).thenAccept(response -> {
                    fetch.waiters().forEach(waiter -> waiter.complete(response));
                    continueFetching();
                });
            }
        }

        /** Goes through the event loop, because responses that complete at once would otherwise recurse. */
        private synchronized void continueFetching() {
            isInFlight = nextFetch != null;
            if (isInFlight) {
                eventLoop.execute(this::sendNextFetch);
            }
        }
    }
}
