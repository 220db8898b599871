package io.varve.verify.workload;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResults;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.TransactionCall;
import io.varve.verify.history.ClientCall.TransactionStep;
import io.varve.verify.history.ContentDigest;
import io.varve.verify.history.RecordingReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One owner's recorded calls on a transaction. Block i is a function of the exact lease duration, which any worker can
 * list, so a worker that resumes a dead owner's transaction knows what the commit must contain.
 */
final class StagedImport {
    static final int BLOCKS_PER_TABLE = 2;

    final Tenant tenant;
    final Duration lease;
    private final Transaction transaction;
    private final String key;
    private int blockCount;
    private String jobArguments = "";
    private volatile @Nullable Throwable commitError;

    private StagedImport(Tenant tenant, Transaction transaction, Duration lease, String key) {
        this.tenant = tenant;
        this.transaction = transaction;
        this.lease = lease;
        this.key = key;
    }

    /** {@code key} may be empty. */
    static CompletableFuture<Optional<StagedImport>> beginImport(Tenant tenant, Duration lease, String key) {
        return openImport(
                tenant,
                new TransactionCall(TransactionStep.BEGIN, "", "", key),
                lease,
                tenant.database::beginTransactionAsync);
    }

    /** Begins one attempt of {@code job}, whose only argument is its {@code key}. */
    static CompletableFuture<Optional<StagedImport>> beginAttempt(Tenant tenant, Duration lease, Job job, String key) {
        return openImport(
                        tenant,
                        new TransactionCall(TransactionStep.BEGIN, "", "", key),
                        lease,
                        job.getDatabase()::beginTransactionAsync)
                .thenApply(result -> {
                    result.ifPresent(attempt -> attempt.jobArguments = key);
                    return result;
                });
    }

    static CompletableFuture<Optional<StagedImport>> resumeImport(
            Tenant tenant, String id, String owner, Duration lease, String key) {
        return openImport(
                tenant,
                new TransactionCall(TransactionStep.RESUME, id, owner, key),
                lease,
                options -> tenant.database.resumeTransactionAsync(id, owner, options));
    }

    /** Gets or aborts a transaction without owning it. */
    static CompletableFuture<?> callAsOperator(Tenant tenant, String id, boolean abort) {
        return tenant.recordCall(
                new TransactionCall(abort ? TransactionStep.ABORT : TransactionStep.GET, id, "", ""),
                () -> abort ? tenant.database.abortTransactionAsync(id) : tenant.database.getTransactionAsync(id),
                CallResults::convertTransaction);
    }

    String getId() {
        return transaction.getId();
    }

    CompletableFuture<Optional<StagedImport>> replaceOwner() {
        return resumeImport(tenant, getId(), transaction.getOwner(), lease, key);
    }

    /** Sends the blocks up to {@code targetCount} in random batches, and does not wait until they are durable. */
    CompletableFuture<?> stageBlocks(int targetCount) {
        return recordStep(
                TransactionStep.STAGE,
                key,
                () -> {
                    List<CompletableFuture<Void>> calls = new ArrayList<>();
                    for (; blockCount < targetCount; blockCount++) {
                        calls.add(transaction.stageBlockAsync(getTable(blockCount), generateBlock(blockCount)));
                        if (tenant.random.nextBoolean()) {
                            calls.add(transaction.endBatchAsync());
                        }
                    }
                    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
                },
                unused -> new CallResult.Done());
    }

    CompletableFuture<Optional<Savepoint>> createSavepoint() {
        return recordStep(
                TransactionStep.SAVEPOINT, key, transaction::createSavepointAsync, unused -> new CallResult.Done());
    }

    /** Continues after the blocks that a resume kept. */
    void continueAfter(Savepoint savepoint) {
        blockCount = savepoint.getBlockCount();
    }

    CompletableFuture<?> rollBackTo(Savepoint savepoint) {
        continueAfter(savepoint);
        return recordStep(
                TransactionStep.ROLLBACK,
                "",
                () -> transaction.rollbackToAsync(savepoint),
                unused -> new CallResult.Done());
    }

    CompletableFuture<?> renewLease() {
        return recordStep(TransactionStep.RENEW, "", transaction::renewAsync, CallResults::convertTransaction);
    }

    CompletableFuture<?> abortImport() {
        return recordStep(TransactionStep.ABORT, "", transaction::abortAsync, CallResults::convertTransaction);
    }

    /** Stops renewing, as if the owner had died. */
    CompletableFuture<?> detachOwner() {
        return recordStep(
                TransactionStep.DETACH,
                "",
                () -> CompletableFuture.allOf().thenRun(transaction::detach),
                unused -> new CallResult.Done());
    }

    /** Commits the staged blocks, with a precondition if {@code expectedVersion} is not null. */
    CompletableFuture<Optional<CommitResult>> commitImport(@Nullable Long expectedVersion) {
        return commitEdits(listStagedEdits(), List.of(), expectedVersion);
    }

    CompletableFuture<Optional<CommitResult>> commitWithOffset(ClientCall.OffsetEdit offset) {
        return commitEdits(listStagedEdits(), List.of(offset), null);
    }

    /** Repeats an uncertain commit up to {@code attemptCount} times in all, and then resolves the last exception's identity. */
    CompletableFuture<?> commitAndResolve(int attemptCount) {
        return commitImport(null).thenCompose(result -> {
            if (!(commitError instanceof UncertainOutcomeException uncertain)) {
                return CompletableFuture.allOf();
            }
            return attemptCount > 1
                    ? CompletableFuture.allOf(commitAndResolve(attemptCount - 1))
                    : tenant.lookUpOutcome(uncertain.request(), true, getId());
        });
    }

    boolean hasFailedCommit() {
        return commitError != null;
    }

    boolean hasConflict() {
        return commitError instanceof RejectedException error && Failures.isConflict(error.getCode());
    }

    /** Resolves the job's key, as an operator does who takes this run for dead. */
    CompletableFuture<?> resolveKey() {
        return lookUpKey(/* resolve= */ true);
    }

    CompletableFuture<?> lookUpKey(boolean resolve) {
        return key.isEmpty()
                ? CompletableFuture.allOf()
                : tenant.lookUpOutcome(RequestIdentity.ofIdempotencyKey(key), resolve);
    }

    /** Cancels a commit, which may still arrive, and then sends an invalid one, which drops a table with staged blocks. */
    CompletableFuture<?> cancelAndSendInvalidCommit() {
        List<ClientCall.TableEdit> edits = listStagedEdits();
        List<ClientCall.TableEdit> drops = edits.stream()
                .map(edit -> new ClientCall.TableEdit(edit.table(), edit.addedHashes(), List.of(), false, true))
                .toList();
        return commitEdits(edits, List.of(), null, /* isCancelled= */ true)
                .thenCompose(result -> result.isPresent()
                        ? CompletableFuture.completedFuture(result)
                        : commitEdits(drops, List.of(), null));
    }

    /** Commits the staged blocks, and removes {@code removedBlockIds} from the listed table, which must have staged blocks. */
    CompletableFuture<Optional<CommitResult>> commitRewrite(
            RecordingReader.TableListing listing, List<Long> removedBlockIds) {
        return commitEdits(
                listStagedEdits().stream()
                        .map(edit -> edit.table().equals(listing.table())
                                ? new ClientCall.TableEdit(
                                        edit.table(),
                                        edit.addedHashes(),
                                        removedBlockIds,
                                        false,
                                        false,
                                        listing.metadata(),
                                        null)
                                : edit)
                        .toList(),
                List.of(),
                null);
    }

    private List<ClientCall.TableEdit> listStagedEdits() {
        Map<String, List<Long>> hashesByTable = new LinkedHashMap<>();
        for (int index = 0; index < blockCount; index++) {
            hashesByTable
                    .computeIfAbsent(getTable(index), table -> new ArrayList<>())
                    .add(ContentDigest.hashContent(generateBlock(index)));
        }
        return hashesByTable.entrySet().stream()
                .map(entry -> new ClientCall.TableEdit(entry.getKey(), entry.getValue(), List.of(), false, false))
                .toList();
    }

    private CompletableFuture<Optional<CommitResult>> commitEdits(
            List<ClientCall.TableEdit> edits, List<ClientCall.OffsetEdit> offsets, @Nullable Long expectedVersion) {
        return commitEdits(edits, offsets, expectedVersion, /* isCancelled= */ false);
    }

    private CompletableFuture<Optional<CommitResult>> commitEdits(
            List<ClientCall.TableEdit> edits,
            List<ClientCall.OffsetEdit> offsets,
            @Nullable Long expectedVersion,
            boolean isCancelled) {
        String label = tenant.worker.generateLabel();
        CommitBuilder builder = transaction.newCommit().message(label);
        edits.forEach(edit -> CommitPlan.copyRewrite(edit, builder));
        edits.stream().filter(ClientCall.TableEdit::drop).forEach(edit -> builder.dropTable(edit.table()));
        CommitPlan.copyOffsets(offsets, builder);
        ClientCall.Precondition precondition = null;
        if (expectedVersion != null) {
            builder.expectVersion(expectedVersion);
            precondition = new ClientCall.Precondition(expectedVersion, List.of());
        }
        return tenant.sendWrite(
                new ClientCall.CommitEdits(
                        label,
                        "",
                        key,
                        edits,
                        precondition,
                        getId(),
                        transaction.getOwner(),
                        jobArguments,
                        offsets,
                        isCancelled),
                () -> (isCancelled ? tenant.worker.cancelSoon(builder.commitAsync()) : builder.commitAsync())
                        .whenComplete(
                                (result, error) -> commitError = error == null ? null : Futures.unwrapCause(error)));
    }

    private static CompletableFuture<Optional<StagedImport>> openImport(
            Tenant tenant,
            TransactionCall call,
            Duration lease,
            Function<TransactionOptions, CompletableFuture<Transaction>> opener) {
        TransactionOptions options = TransactionOptions.DEFAULT.withLease(lease);
        return tenant.recordCall(
                        call,
                        () -> opener.apply(call.key().isEmpty() ? options : options.withIdempotencyKey(call.key())),
                        opened -> new CallResult.TransactionState(
                                opened.getId(),
                                opened.getOwner(),
                                TransactionInfo.State.OPEN,
                                opened.getBaseVersion(),
                                lease.toMillis(),
                                null))
                .thenApply(result -> result.map(opened -> new StagedImport(
                        tenant,
                        opened,
                        lease,
                        Objects.toString(opened.getIdentity().idempotencyKey(), ""))));
    }

    private <T> CompletableFuture<Optional<T>> recordStep(
            TransactionStep step,
            String resolvedKey,
            Supplier<CompletableFuture<T>> action,
            Function<T, CallResult> converter) {
        return tenant.recordCall(
                new TransactionCall(step, getId(), transaction.getOwner(), resolvedKey), action, converter);
    }

    private static String getTable(int blockIndex) {
        return CommitPlan.TABLES.get(blockIndex / BLOCKS_PER_TABLE % CommitPlan.TABLES.size());
    }

    private byte[] generateBlock(int blockIndex) {
        return CommitPlan.generateContent(
                new SplittableRandom((lease.toMillis() << 40) + ((long) tenant.index << 20) + blockIndex));
    }
}
