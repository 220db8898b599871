package io.varve.client;

import static java.util.Objects.requireNonNull;

import io.varve.client.internal.call.MutationOperation;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.client.internal.staging.BatchBuilder;
import io.varve.client.internal.staging.StagingBudget;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TransactionHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compresses and sends the batches that follow one savepoint, many at a time. A rollback replaces it. Thread-safe.
 *
 * <p>While a small batch waits for the client's budget, the next ones join it, and share its request, its upload and its journal
 * entry. That delays none of them, and the longer the wait is, the less each costs the cluster. See journal/concurrent-imports.md.
 */
final class StagingPipeline {
    /** Bounds the number of small batches in flight, each of which is a store write. */
    private static final long MIN_BATCH_COST_BYTES = 512 << 10;

    /** Ends the wait for a shard that stays unavailable while the client's other transactions progress. */
    private static final int MAX_TIMEOUT_COUNT = 10;

    private final Database database;
    private final JobState job;
    private final long writerId;
    private final Consumer<Batch> batchListener;
    private final AtomicReference<Response> status = new AtomicReference<>(Response.getDefaultInstance());
    private final AtomicLong successCount = new AtomicLong();

    // Guarded by this.
    private BatchBuilder openBatch = new BatchBuilder();
    private int batchCount;
    private CompletableFuture<Savepoint> summary;
    private CompletableFuture<Void> lastGrant = CompletableFuture.completedFuture(null);

    /** The grant before {@link #lastGrant}. */
    private CompletableFuture<Void> previousGrant = lastGrant;

    /** The last batch, while further blocks may join it: it is small, had to wait for the budget, and no savepoint covers it. */
    private @Nullable BatchBuilder waitingBatch;

    StagingPipeline(Database database, JobState job, Savepoint start) {
        this(database, job, start, 0, batch -> {});
    }

    /** {@code batchListener} gets each answered batch without its data, in order, and before {@link #awaitBatches} completes. */
    StagingPipeline(Database database, JobState job, Savepoint start, long writerId, Consumer<Batch> batchListener) {
        this.writerId = writerId;
        this.batchListener = batchListener;
        this.database = database;
        this.job = job;
        this.batchCount = start.getBatchCount();
        this.summary = CompletableFuture.completedFuture(start);
    }

    synchronized void addBlock(BatchBuilder.RawBlock block, TransactionHandle handle) {
        openBatch.addBlock(block);
        if (openBatch.isFull()) {
            endBatch(handle);
        }
    }

    synchronized void endBatch(TransactionHandle handle) {
        if (openBatch.isEmpty()) {
            return;
        }
        BatchBuilder blocks = openBatch;
        openBatch = new BatchBuilder();
        if (waitingBatch != null && waitingBatch.tryAppend(blocks, MIN_BATCH_COST_BYTES)) {
            return;
        }
        int index = batchCount++;
        Dispatcher dispatcher = database.getDispatcher();
        AtomicLong reservedBytes = new AtomicLong(Math.max(MIN_BATCH_COST_BYTES, blocks.getSizeBytes()));
        previousGrant = lastGrant;
        lastGrant = dispatcher.stagingBudget().acquireBytes(reservedBytes.get());
        waitingBatch = lastGrant.isDone() || blocks.getSizeBytes() >= MIN_BATCH_COST_BYTES ? null : blocks;
        CompletableFuture<Batch> answered = lastGrant
                .thenComposeAsync(
                        ignored -> sendBatch(blocks, index, handle, reservedBytes),
                        dispatcher.environment().getBackgroundExecutor())
                .exceptionally(error -> {
                    recordStatus(Failures.newResponse(
                            FailureCode.INTERNAL,
                            "Encoding batch " + index + " failed: " + Futures.unwrapCause(error)));
                    return Batch.getDefaultInstance();
                })
                .whenComplete((batch, error) -> shrinkReservation(reservedBytes, 0));
        summary = summary.thenCombine(answered, (earlier, batch) -> {
            batchListener.accept(batch);
            return earlier.withBatch(batch);
        });
    }

    /** Completes when the client's staging budget covers every ended batch, except one that further blocks may join. */
    synchronized CompletableFuture<Void> awaitCapacity() {
        return waitingBatch == null ? lastGrant : previousGrant;
    }

    /** Completes when every ended batch is answered. The summary includes the batches that failed. */
    synchronized CompletableFuture<Savepoint> awaitBatches() {
        waitingBatch = null;
        return summary;
    }

    /** Returns the first failure, or an empty response. */
    Response getStatus() {
        return requireNonNull(status.get());
    }

    /** Returns {@code response}. If it is a failure, later batches are hashed and not sent. */
    Response recordStatus(Response response) {
        if (response.hasFailure()) {
            status.compareAndSet(Response.getDefaultInstance(), response);
        }
        return response;
    }

    /**
     * Returns what a commit names, after {@link #awaitBatches}. A batch that was reported as failed may have arrived, so the
     * summary then names one batch too many: the leader can replay an earlier commit of the content, but makes no new one.
     */
    Savepoint getCommittableSummary() {
        Savepoint answered = awaitBatches().join();
        return getStatus().hasFailure() ? answered.withBatch(Batch.getDefaultInstance()) : answered;
    }

    /** Returns the batch without its data, once it is answered. */
    private CompletableFuture<Batch> sendBatch(
            BatchBuilder blocks, int index, TransactionHandle handle, AtomicLong reservedBytes) {
        closeBatch(blocks);
        if (job.getOutcome().getExistingCommit().isPresent() || getStatus().hasFailure()) {
            return CompletableFuture.completedFuture(blocks.encodeBatch(index, false));
        }
        Request.Builder request = Request.newBuilder()
                .setDatabase(database.getName())
                .setStageBatch(StageBatch.newBuilder()
                        .setTransaction(handle)
                        .setBatch(blocks.encodeBatch(index, true).toBuilder().setWriterId(writerId)));
        shrinkReservation(
                reservedBytes,
                Math.max(MIN_BATCH_COST_BYTES, request.getStageBatch().getSerializedSize()));
        Batch hashes = Requests.mapBlocks(
                        request.build(), block -> block.toBuilder().clearData().build())
                .getStageBatch()
                .getBatch();
        return sendWhileProgressing(request, 0).thenApply(response -> {
            recordStatus(response);
            return hashes;
        });
    }

    private synchronized void closeBatch(BatchBuilder blocks) {
        if (blocks == waitingBatch) {
            waitingBatch = null;
        }
    }

    /**
     * Repeats a call that times out while other batches succeed: it has only waited behind them. The request id stays, so the leader
     * stages the batch once. {@code timeoutCount} is the number of its consecutive timeouts without a success in this pipeline.
     */
    private CompletableFuture<Response> sendWhileProgressing(Request.Builder request, int timeoutCount) {
        StagingBudget budget = database.getDispatcher().stagingBudget();
        long ownSuccessCount = successCount.get();
        long clientSuccessCount = budget.getSuccessCount();
        MutationOperation call = database.getDispatcher().operations().startMutation(request, null, false, null);
        return call.getResponse().thenCompose(response -> {
            if (!response.hasFailure()) {
                successCount.incrementAndGet();
                budget.recordSuccess();
            }
            int nextTimeoutCount = successCount.get() > ownSuccessCount ? 0 : timeoutCount + 1;
            boolean isRepeated = response.hasFailure()
                    && OutcomeClassifier.isTransient(response.getFailure().getCode())
                    && !getStatus().hasFailure()
                    && budget.getSuccessCount() > clientSuccessCount
                    && nextTimeoutCount < MAX_TIMEOUT_COUNT;
            return isRepeated
                    ? sendWhileProgressing(call.getRequest().toBuilder(), nextTimeoutCount)
                    : CompletableFuture.completedFuture(response);
        });
    }

    private void shrinkReservation(AtomicLong reservedBytes, long maxBytes) {
        long surplusBytes = Math.max(0, reservedBytes.get() - maxBytes);
        reservedBytes.addAndGet(-surplusBytes);
        database.getDispatcher().stagingBudget().releaseBytes(surplusBytes);
    }
}
