package io.varve.server.routing;

import io.varve.engine.store.SpeculationBudget;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One read that also goes to a fallback source if the first is slow or gives no answer (P5). */
final class HedgedRead {
    private static final long BUSY_SOURCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SpeculationBudget budget;
    private final Supplier<CompletableFuture<Response>> fallback;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final CompletableFuture<Response> fallbackResponse = new CompletableFuture<>();
    private final AtomicBoolean isFallbackStarted = new AtomicBoolean();

    HedgedRead(SpeculationBudget budget, Supplier<CompletableFuture<Response>> fallback) {
        this.budget = budget;
        this.fallback = fallback;
    }

    /**
     * Returns the first final response, or the fallback's failure if neither source has one.
     *
     * @param isSourceResponsive tells, after the hedge delay, whether the first source is working. The fallback then starts later
     */
    CompletableFuture<Response> awaitResponse(
            CompletableFuture<Response> firstResponse,
            EventLoop eventLoop,
            long hedgeDelayNanos,
            BooleanSupplier isSourceResponsive) {
        Cancellable timer = eventLoop.schedule(hedgeDelayNanos, () -> {
            if (isSourceResponsive.getAsBoolean()) {
                scheduleSpeculativeFallback(eventLoop);
            } else {
                startFallback();
            }
        });
        firstResponse.whenComplete((response, error) -> {
            timer.cancel();
            if (error == null && isFinal(response)) {
                result.complete(response);
            } else {
                startFallback();
                Futures.propagateResult(fallbackResponse, result);
            }
        });
        return result;
    }

    /** The first source works, so the fallback is speculative. If that source stops, its request fails. */
    private void scheduleSpeculativeFallback(EventLoop eventLoop) {
        Cancellable timer = eventLoop.schedule(BUSY_SOURCE_DELAY_NANOS, () -> {
            if (isFallbackStarted.get() || budget.tryAcquireReplicaRead()) {
                startFallback();
            } else {
                scheduleSpeculativeFallback(eventLoop);
            }
        });
        result.thenRun(timer::cancel);
    }

    private void startFallback() {
        if (isFallbackStarted.compareAndSet(false, true)) {
            fallbackResponse.thenAccept(response -> {
                if (isFinal(response)) {
                    result.complete(response);
                }
            });
            Futures.propagateResult(fallback.get(), fallbackResponse);
        }
    }

    /** A shed read is final, because replaying the log for it would cost more than serving it. */
    static boolean isFinal(Response response) {
        OutcomeClass outcomeClass = response.getFailure().getOutcomeClass();
        return !response.hasFailure()
                || (outcomeClass != OutcomeClass.UNCERTAIN && outcomeClass != OutcomeClass.NOT_ADMITTED)
                || Failures.hasCode(response, FailureCode.OVERLOADED)
                || Failures.hasCode(response, FailureCode.LEDGER_EXPIRED);
    }
}
