package io.varve.engine.reclaim;

import io.varve.engine.block.DeferredRepacks;
import io.varve.engine.block.Relocations;
import io.varve.engine.catalog.ErasureMigration;
import io.varve.engine.catalog.ReleaseQueue;
import io.varve.engine.state.Decision;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Frees the storage of expired versions and dropped databases. A round deletes their index entries, copies the remaining
 * blocks out of the objects that they shared, and runs the {@link Eraser}. Confined to the shard's event loop.
 */
public final class Reclaimer {
    /** A large database continues in the next round, so that it does not delay the erasure of the others. */
    private static final int MAX_STEPS_PER_DATABASE = 10_000;

    /** If each step waited for the log, a database could commit faster than its versions are released. */
    private static final int STEPS_PER_LOG_WAIT = 16;

    private final ReclaimContext context;
    private final Eraser eraser;
    private String nextDatabase = "";
    private byte[] nextDeferralKey = new byte[0];
    private int stepCount;

    public Reclaimer(ReclaimContext context, Eraser eraser) {
        this.context = context;
        this.eraser = eraser;
    }

    /** Runs the {@link ErasureMigration} unless it is complete. */
    public CompletableFuture<Void> migrateShard() {
        return migrateFrom("");
    }

    /** Visits each queued database and then each queued object once. Calls must not overlap. */
    public CompletableFuture<Void> runRound() {
        nextDatabase = "";
        nextDeferralKey = new byte[0];
        Repacker repacker = new Repacker(context, Relocations::findQueuedObjects);
        return migrateShard()
                .thenCompose(ignored -> context.repeatSteps(this::releaseEntries))
                .thenCompose(ignored -> context.repeatSteps(this::queueDeferredObjects))
                .thenCompose(ignored -> repacker.runSteps(Long.MAX_VALUE))
                .thenCompose(ignored -> eraser.runRound(repacker.isComplete()));
    }

    private CompletableFuture<Void> migrateFrom(String minName) {
        return context.stateMachine()
                .runDecision(decision -> ErasureMigration.runStep(decision, minName))
                .thenComposeAsync(
                        nextName -> nextName.map(this::migrateFrom)
                                .orElseGet(() -> CompletableFuture.completedFuture(null)),
                        context.log().store().getEventLoop());
    }

    private CompletableFuture<Boolean> queueDeferredObjects() {
        return context.stateMachine()
                .runDecision(decision ->
                        DeferredRepacks.queueDueObjects(decision, nextDeferralKey, context.getStepEntryCount()))
                .thenApply(nextKey -> {
                    nextKey.ifPresent(key -> nextDeferralKey = key);
                    return nextKey.isPresent();
                });
    }

    private CompletableFuture<Boolean> releaseEntries() {
        Function<Decision, Optional<ReleaseQueue.Step>> decider =
                decision -> ReleaseQueue.runStep(decision, nextDatabase, context.getStepEntryCount());
        // The round's next phase begins with a decision that waits for all of these.
        return (stepCount % STEPS_PER_LOG_WAIT == 0
                        ? context.stateMachine().runDecision(decider)
                        : context.stateMachine().runDecisionWithoutWaiting(decider))
                .thenApply(result -> {
                    result.ifPresent(step -> {
                        stepCount = step.hasMore() ? (stepCount + 1) % MAX_STEPS_PER_DATABASE : 0;
                        nextDatabase = stepCount == 0 ? step.name() + '\1' : step.name();
                        step.deletedBytes().forEach(context.indexWriter()::recordDeletedBytes);
                    });
                    return result.isPresent();
                });
    }
}
