package io.varve.server.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Answers a read through the leader or, while there is none, from a copy of the log (P5). Thread-safe. */
final class ReadRouter {
    private final EventLoop eventLoop;
    private final LeaderCaller leaderCaller;

    ReadRouter(EventLoop eventLoop, LeaderCaller leaderCaller) {
        this.eventLoop = eventLoop;
        this.leaderCaller = leaderCaller;
    }

    CompletableFuture<Response> sendRead(ShardRoute route, Request request) {
        return new RoutedRead(eventLoop, leaderCaller, route, request).followSource();
    }

    /**
     * Returns the reads that locate a block again after its object has gone. The first asks the leader, which has usually
     * just flushed the block. A deposed leader would repeat the outdated location, so later ones replay the log.
     */
    Supplier<CompletableFuture<Response>> newRelocator(ShardRoute route, Request request) {
        AtomicBoolean hasAskedLeader = new AtomicBoolean();
        return () -> hasAskedLeader.getAndSet(true) ? readFromStore(route, request) : sendRead(route, request);
    }

    /** Starts again if a takeover by this node interrupts the read. */
    private static CompletableFuture<Response> readFromStore(ShardRoute route, Request request) {
        return route.getShard()
                .readFromStore(request)
                .thenCompose(response -> Failures.hasCode(response, FailureCode.LEADERSHIP_LOST)
                        ? readFromStore(route, request)
                        : CompletableFuture.completedFuture(response));
    }
}
