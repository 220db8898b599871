package io.varve.engine.reclaim;

import static java.util.Objects.requireNonNull;

import io.varve.engine.catalog.BranchPass;
import io.varve.engine.catalog.RetentionPass;
import io.varve.engine.catalog.Usage;
import io.varve.engine.state.Decision;
import io.varve.engine.transaction.Transactions;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs the background tasks that visit each database of a shard. Confined to the shard's event loop. */
public final class DatabaseTasks {
    /** How far back the first pass of a leader looks for expiries that its predecessor may have missed. */
    private static final long FIRST_PASS_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private final ReclaimContext context;
    private OptionalLong previousPassMillis = OptionalLong.empty();
    private @Nullable CompletableFuture<Void> usageMigration;

    public DatabaseTasks(ReclaimContext context) {
        this.context = context;
    }

    private record PassStart(long nowMillis, boolean hasBranches) {}

    /** Runs one {@link RetentionPass} and one {@link BranchPass}. Calls must not overlap. */
    public CompletableFuture<Void> expireByPolicies() {
        return context.stateMachine()
                .runDecision(decision ->
                        new PassStart(RetentionPass.preparePass(decision), BranchPass.isNeeded(decision.getView())))
                .thenCompose(start -> start.hasBranches()
                        ? visitDatabases((decision, minName) ->
                                        BranchPass.runStep(decision, minName, Transactions::abortAllTransactions))
                                .thenApply(ignored -> start.nowMillis())
                        : CompletableFuture.completedFuture(start.nowMillis()))
                .thenCompose(nowMillis -> {
                    RetentionPass pass = new RetentionPass(
                            context.log().shard(),
                            previousPassMillis.orElse(nowMillis - FIRST_PASS_MILLIS),
                            nowMillis,
                            previousPassMillis.isEmpty());
                    return visitDatabases((decision, minName) -> pass.runStep(
                                    decision,
                                    minName,
                                    name -> Transactions.findMinBaseVersion(decision.getView(), name)))
                            .thenRun(() -> previousPassMillis = OptionalLong.of(nowMillis));
                });
    }

    /** Completes the usage of the databases from store format 1, unless an earlier call is running or has succeeded. */
    public CompletableFuture<Void> countOldBlocks() {
        if (usageMigration != null && !usageMigration.isCompletedExceptionally()) {
            return CompletableFuture.completedFuture(null);
        }
        usageMigration = visitDatabases(
                (decision, minName) -> Usage.countOldBlocks(decision, minName, context.getStepEntryCount()));
        return usageMigration;
    }

    /** {@code step} starts at a database name, and returns the name for the next step, if one is left. */
    private CompletableFuture<Void> visitDatabases(BiFunction<Decision, String, Optional<String>> step) {
        AtomicReference<String> minName = new AtomicReference<>("");
        return context.repeatSteps(() -> context.stateMachine()
                .runDecision(decision -> step.apply(decision, requireNonNull(minName.get())))
                .thenApply(nextName -> {
                    nextName.ifPresent(minName::set);
                    return nextName.isPresent();
                }));
    }
}
