package io.varve.server.routing;

import io.varve.engine.shard.Shard;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One read that goes to the leader, and also to the store if the leader is slow or gives no answer (P5). */
final class HedgedRead {
    private static final long RESPONSIVE_LEADER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Shard shard;
    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final CompletableFuture<Response> storeResponse = new CompletableFuture<>();
    private final AtomicBoolean isStoreReadStarted = new AtomicBoolean();
    private volatile boolean isLeaderResponsive;

    HedgedRead(Shard shard, Request request) {
        this.shard = shard;
        this.request = request;
    }

    /** Returns the first final response, or the store's failure if neither source has one. */
    CompletableFuture<Response> awaitResponse(
            CompletableFuture<Response> leaderResponse, EventLoop eventLoop, long hedgeDelayNanos) {
        Cancellable timer = eventLoop.schedule(hedgeDelayNanos, () -> {
            if (isLeaderResponsive) {
                Cancellable extendedTimer = eventLoop.schedule(RESPONSIVE_LEADER_DELAY_NANOS, this::startStoreRead);
                result.thenRun(extendedTimer::cancel);
            } else {
                startStoreRead();
            }
        });
        leaderResponse.whenComplete((response, error) -> {
            timer.cancel();
            if (error == null && isFinal(response)) {
                result.complete(response);
            } else {
                startStoreRead();
                Futures.propagateResult(storeResponse, result);
            }
        });
        return result;
    }

    /** Postpones the store read if the leader has answered a probe, and so is only busy. */
    void recordProbeResult(boolean isAnswered) {
        isLeaderResponsive = isAnswered;
    }

    private void startStoreRead() {
        if (isStoreReadStarted.compareAndSet(false, true)) {
            storeResponse.thenAccept(response -> {
                if (isFinal(response)) {
                    result.complete(response);
                }
            });
            Futures.propagateResult(shard.readFromStore(request), storeResponse);
        }
    }

    private static boolean isFinal(Response response) {
        OutcomeClass outcomeClass = response.getFailure().getOutcomeClass();
        return !response.hasFailure()
                || (outcomeClass != OutcomeClass.UNCERTAIN && outcomeClass != OutcomeClass.NOT_ADMITTED)
                || Failures.hasCode(response, FailureCode.LEDGER_EXPIRED);
    }
}
