package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.Job;
import io.varve.client.TransactionInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Staged transactions, and the races between their commit, abort, resume and expiry. */
final class ImportActions {
    private static final int VARIANT_COUNT = 64;

    private ImportActions() {}

    static CompletableFuture<?> runImport(Tenant tenant) {
        return beginAndStage(tenant, owner -> switch (tenant.random.nextInt(10)) {
            case 0 -> owner.abortImport();
            case 1 -> CompletableFuture.allOf();
            case 2 ->
                tenant.worker.runRace(
                        () -> owner.commitImport(null), () -> StagedImport.callAsOperator(tenant, owner.getId(), true));
            case 3 -> tenant.worker.runRace(() -> owner.commitImport(null), () -> finishResumed(owner.replaceOwner()));
            case 4, 5 ->
                owner.commitImport(tenant.getKnownVersion())
                        .thenCompose(result -> result.isPresent()
                                ? CompletableFuture.completedFuture(result)
                                : owner.commitImport(null));
            case 6 -> owner.resolveKey().thenCompose(unused -> owner.commitAndResolve(1));
            default -> owner.commitAndResolve(2);
        });
    }

    /** Gives up on a commit, and looks up the key while that commit or a later one can still apply. */
    static CompletableFuture<?> abandonCommit(Tenant tenant) {
        return beginAndStage(
                tenant,
                owner -> (tenant.random.nextBoolean()
                                ? owner.cancelAndSendInvalidCommit()
                                : owner.commitImport(Long.MAX_VALUE))
                        .thenCompose(unused -> owner.lookUpKey(/* resolve= */ false))
                        .thenCompose(unused -> owner.hasFailedCommit()
                                ? CompletableFuture.allOf(owner.commitImport(null))
                                : CompletableFuture.allOf()));
    }

    /** Replaces blocks by staged blocks, as a large delete or compaction does, and aborts if the commit fails. */
    static CompletableFuture<?> rewriteBlocks(Tenant tenant) {
        return rewriteBlocks(
                tenant, lease -> StagedImport.beginImport(tenant, lease, ""), owner -> CompletableFuture.allOf());
    }

    /** Runs a keyed delete, which other workers run too and compute from other versions. */
    static CompletableFuture<?> runDeleteJob(Tenant tenant) {
        String key = "delete-" + RetryActions.selectSlot(tenant) / 2;
        Job job = tenant.database.newJob(key, null);
        job.setArguments(List.of(key));
        job.enableConflictRetries();
        Function<Duration, CompletableFuture<Optional<StagedImport>>> opener =
                lease -> StagedImport.beginAttempt(tenant, lease, job, key);
        Function<StagedImport, CompletableFuture<?>> resolver = owner -> tenant.lookUpOutcome(job.getIdentity(), true);
        return rewriteBlocks(
                tenant,
                opener,
                owner -> owner.hasConflict() ? rewriteBlocks(tenant, opener, resolver) : resolver.apply(owner));
    }

    private static CompletableFuture<?> rewriteBlocks(
            Tenant tenant,
            Function<Duration, CompletableFuture<Optional<StagedImport>>> opener,
            Function<StagedImport, CompletableFuture<?>> failureHandler) {
        return CommitActions.runOnListedTable(tenant, listing -> {
            Duration lease = tenant.worker.options.lease().plusMillis(tenant.random.nextInt(VARIANT_COUNT));
            int blockCount = StagedImport.BLOCKS_PER_TABLE * (CommitPlan.TABLES.indexOf(listing.table()) + 1);
            return continueIfPresent(
                    opener.apply(lease),
                    owner -> releaseAfter(
                            owner,
                            owner.stageBlocks(blockCount)
                                    .thenCompose(unused -> owner.commitRewrite(
                                            listing, CommitActions.selectRemovedBlocks(tenant, listing)))
                                    .thenCompose(result -> result.isPresent()
                                            ? CompletableFuture.allOf()
                                            : CompletableFuture.allOf(owner.abortImport()
                                                    .thenCompose(unused -> failureHandler.apply(owner))))));
        });
    }

    /** Holds a transaction for up to three leases, with or without renewals, and then tries to commit it. */
    static CompletableFuture<?> raceWithExpiry(Tenant tenant) {
        return beginAndStage(tenant, owner -> {
            Duration maxDelay = owner.lease.multipliedBy(3);
            if (tenant.random.nextBoolean()) {
                return tenant.worker
                        .delayRandomly(maxDelay)
                        .thenCompose(
                                unused -> tenant.worker.runRace(owner::renewLease, () -> owner.commitImport(null)));
            }
            return owner.renewLease()
                    .thenCompose(unused -> owner.detachOwner())
                    .thenCompose(unused -> tenant.worker.delayRandomly(maxDelay))
                    .thenCompose(unused -> finishResumed(owner.replaceOwner()));
        });
    }

    /** Resumes, aborts or inspects the transaction of any worker, dead or alive. */
    static CompletableFuture<?> takeOverImport(Tenant tenant) {
        return continueIfPresent(tenant.reader.listTransactions(), transactions -> {
            if (transactions.isEmpty()) {
                return CompletableFuture.allOf();
            }
            TransactionInfo info = tenant.worker.selectFrom(transactions);
            return tenant.random.nextBoolean()
                    ? finishResumed(StagedImport.resumeImport(tenant, info.id(), info.owner(), info.lease(), ""))
                    : StagedImport.callAsOperator(tenant, info.id(), tenant.random.nextBoolean());
        });
    }

    /** A quarter of the imports are jobs that other workers run too. */
    private static CompletableFuture<?> beginAndStage(
            Tenant tenant, Function<StagedImport, CompletableFuture<?>> ending) {
        boolean isJob = tenant.random.nextInt(4) == 0;
        long variant = isJob ? RetryActions.selectSlot(tenant) / 4 : tenant.random.nextInt(VARIANT_COUNT);
        Duration lease = tenant.worker.options.lease().plusMillis(variant % VARIANT_COUNT);
        return continueIfPresent(
                StagedImport.beginImport(tenant, lease, isJob ? "import-" + variant : ""),
                owner -> releaseAfter(owner, stageWithRollback(owner).thenCompose(unused -> ending.apply(owner))));
    }

    private static CompletableFuture<?> stageWithRollback(StagedImport owner) {
        RandomGenerator random = owner.tenant.random;
        int blockCount = getBlockCount(owner);
        if (random.nextBoolean()) {
            return owner.stageBlocks(blockCount);
        }
        return continueIfPresent(
                        owner.stageBlocks(random.nextInt(blockCount + 1))
                                .thenCompose(unused -> owner.createSavepoint()),
                        savepoint -> owner.stageBlocks(blockCount + 3)
                                .thenCompose(unused -> owner.tenant.worker.delayRandomly(Worker.MAX_RACE_DELAY))
                                .thenCompose(unused -> owner.rollBackTo(savepoint)))
                .thenCompose(unused -> owner.stageBlocks(blockCount));
    }

    private static CompletableFuture<Void> finishResumed(CompletableFuture<Optional<StagedImport>> resumption) {
        return continueIfPresent(
                resumption,
                owner -> releaseAfter(owner, continueIfPresent(owner.createSavepoint(), savepoint -> {
                    owner.continueAfter(savepoint);
                    return owner.stageBlocks(getBlockCount(owner)).thenCompose(unused -> owner.commitImport(null));
                })));
    }

    /** Stops the renewals once {@code work} is complete, and reads the state that it left. */
    static CompletableFuture<?> releaseAfter(StagedImport owner, CompletableFuture<?> work) {
        return work.thenCompose(unused -> owner.detachOwner())
                .thenCompose(unused -> StagedImport.callAsOperator(owner.tenant, owner.getId(), false));
    }

    private static int getBlockCount(StagedImport owner) {
        return 1 + (int) (owner.lease.toMillis() % 8);
    }
}
