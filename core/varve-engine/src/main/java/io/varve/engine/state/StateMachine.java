package io.varve.engine.state;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs decisions on a leader. Confined to the shard's event loop. */
public interface StateMachine {
    /** Runs {@code decider} and applies its records. The future completes when they and all earlier ones are durable. */
    <T> CompletableFuture<T> runDecision(Function<Decision, T> decider);

    /** Like {@link #runDecision}, but the records may not be durable yet. No reply or deletion may depend on the result (R3). */
    <T> CompletableFuture<T> runDecisionWithoutWaiting(Function<Decision, T> decider);

    /** Returns a future that completes when the store holds every pack that has been registered so far (S5). */
    CompletableFuture<Void> flushPacks();
}
