package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.client.internal.call.RunOrigin;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.client.internal.staging.BatchBuilder;
import io.varve.client.internal.staging.LeaseRenewer;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RollbackTransaction;
import io.varve.protocol.v1.TransactionDescriptor;
import io.varve.protocol.v1.TransactionHandle;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Stages up to 100,000 blocks with 64 MiB of descriptors in bounded memory, and commits them as one version. Readers see none before that. The
 * client renews the lease until the transaction is committed, closed or detached.
 *
 * <p>Blocks are compressed and sent in the background, so a failure surfaces in a later call. The transaction then
 * cannot commit until it is rolled back to a savepoint.
 *
 * <p>Thread-safe, but staging during a commit or a rollback throws {@link IllegalStateException}.
 */
public final class Transaction implements AutoCloseable {
    private static final byte[] NO_METADATA = {};
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private enum Phase {
        OPEN,
        COMMITTING,
        ROLLING_BACK,
        /** The result was replayed, maybe from another transaction, so this one may still need an abort. */
        REPLAYED,
        CLOSED
    }

    private final Database database;
    private final JobState job;
    private final TransactionDescriptor descriptor;
    private final LeaseRenewer renewer;

    // Guarded by this.
    private final NavigableMap<Integer, Savepoint> savepoints = new TreeMap<>();
    private StagingPipeline pipeline;
    private TransactionHandle handle;
    private Phase phase = Phase.OPEN;
    /** Covers every commit attempt so far. */
    private RequestIdentity identity;

    private boolean hasCommitAttempt;

    Transaction(Database database, JobState job, TransactionDescriptor descriptor) {
        this.database = database;
        this.job = job;
        this.descriptor = descriptor;
        identity = job.getIdentity(descriptor.getId());
        handle = TransactionHandle.newBuilder()
                .setId(descriptor.getId())
                .setOwner(descriptor.getOwner())
                .setSequence((int) descriptor.getMinSequence())
                .build();
        pipeline = new StagingPipeline(database, job, new Savepoint());
        renewer = new LeaseRenewer(
                database.getDispatcher().operations(),
                database.getDispatcher().environment().newEventLoop(),
                database.getName(),
                handle,
                Duration.ofMillis(descriptor.getLeaseMs()));
        renewer.start();
    }

    public String getId() {
        return descriptor.getId();
    }

    /** Returns the value with which another process can {@linkplain Database#resumeTransaction resume}. */
    public String getOwner() {
        return descriptor.getOwner();
    }

    /** Returns the version at which the transaction began. It stays readable while the transaction is open. */
    public long getBaseVersion() {
        return descriptor.getBaseVersion();
    }

    /**
     * Returns the commit that already holds the key or request id of the {@link TransactionOptions}. The job may then
     * stop. If it continues, its blocks are hashed and not uploaded, and the commit compares them with that commit's.
     */
    public Optional<CommitResult> getExistingCommit() {
        return job.getOutcome().getExistingCommit().map(CommitResult::fromResponse);
    }

    /** Appends a copy of {@code content} to {@code table}. It blocks only while too many bytes are in flight. */
    public void stageBlock(String table, byte[] content) {
        stageBlock(table, content, NO_METADATA);
    }

    /** Appends a block with opaque {@code metadata} that listings return, such as a row count. */
    public void stageBlock(String table, byte[] content, byte[] metadata) {
        stageImmutableBlock(table, content.clone(), metadata);
    }

    /** Like {@link #stageBlock(String, byte[], byte[])}, but makes no copy. The caller must never change {@code content}. */
    public void stageImmutableBlock(String table, byte[] content, byte[] metadata) {
        stageImmutableBlock(table, content, metadata, BlockCodec.DEFAULT_COMPRESSOR);
    }

    /** Stages a block in the stored form that {@code compressor} returns on a background thread. */
    public void stageImmutableBlock(String table, byte[] content, byte[] metadata, UnaryOperator<byte[]> compressor) {
        startStage(table, content, metadata, compressor).awaitResult();
    }

    public CompletableFuture<Void> stageBlockAsync(String table, byte[] content) {
        return stageBlockAsync(table, content, NO_METADATA);
    }

    /** Appends the block at once. Memory is bounded if the caller awaits the future before it stages the next. */
    public CompletableFuture<Void> stageBlockAsync(String table, byte[] content, byte[] metadata) {
        return startStage(table, content.clone(), metadata, BlockCodec.DEFAULT_COMPRESSOR)
                .toFuture();
    }

    /**
     * Sends the buffered blocks, without waiting until they are durable. Full batches end by themselves. While too many batches are
     * in flight, consecutive small ones become one.
     */
    public void endBatch() {
        startEndBatch().awaitResult();
    }

    public CompletableFuture<Void> endBatchAsync() {
        return startEndBatch().toFuture();
    }

    /** Waits until all blocks staged so far are durable, and returns a savepoint that covers them. */
    public Savepoint createSavepoint() {
        return startSavepoint().awaitResult();
    }

    public CompletableFuture<Savepoint> createSavepointAsync() {
        return startSavepoint().toFuture();
    }

    /** Discards the blocks and the savepoints that came after {@code savepoint}. After a failure it may be repeated. */
    public void rollbackTo(Savepoint savepoint) {
        startRollback(savepoint).awaitResult();
    }

    public CompletableFuture<Void> rollbackToAsync(Savepoint savepoint) {
        return startRollback(savepoint).toFuture();
    }

    /** Renews the lease now, and returns the state on the cluster. The lease runs from no earlier than this call. */
    public TransactionInfo renew() {
        return startStep(renewer.newRequest()).awaitResult();
    }

    public CompletableFuture<TransactionInfo> renewAsync() {
        return startStep(renewer.newRequest()).toFuture();
    }

    /**
     * Returns a builder that commits the staged blocks together with its own changes and preconditions. A refused
     * commit leaves the transaction open. An uncertain one may be repeated: a transaction commits at most once. Resolving
     * the identity of any of its exceptions reports that commit, or aborts the transaction.
     */
    public CommitBuilder newCommit() {
        return new CommitBuilder(
                request -> startCall(operation -> runCommit(operation, request), CommitResult::fromResponse));
    }

    /** Commits the staged blocks without a precondition. It throws what {@link CommitBuilder#commit} does. */
    public CommitResult commit() {
        return newCommit().commit();
    }

    public CompletableFuture<CommitResult> commitAsync() {
        return newCommit().commitAsync();
    }

    /**
     * Ends the transaction, so that it never commits and its blocks are reclaimed.
     *
     * @throws AlreadyCommittedException if it has committed
     */
    public TransactionInfo abort() {
        return startAbort().awaitResult();
    }

    public CompletableFuture<TransactionInfo> abortAsync() {
        return startAbort().toFuture();
    }

    /** Stops renewing and sending, and leaves the transaction open until another process resumes it or it expires. */
    public synchronized void detach() {
        phase = Phase.CLOSED;
        renewer.stop();
        pipeline.recordStatus(Failures.newResponse(FailureCode.ABORTED, "Transaction " + getId() + " was closed"));
    }

    /** Aborts the transaction unless it is committed or detached. If that fails or is slow, the lease expires instead. */
    @Override
    public void close() {
        synchronized (this) {
            if (phase == Phase.CLOSED) {
                return;
            }
        }
        startAbort().awaitQuietly(CLOSE_TIMEOUT);
    }

    private Call<Void> startStage(String table, byte[] content, byte[] metadata, UnaryOperator<byte[]> compressor) {
        BatchBuilder.RawBlock block =
                new BatchBuilder.RawBlock(requireNonNull(table), content, ByteString.copyFrom(metadata), compressor);
        StagingPipeline current;
        synchronized (this) {
            current = getOpenPipeline();
            current.addBlock(block, handle);
        }
        return startWait(current, current.awaitCapacity());
    }

    private Call<Void> startEndBatch() {
        StagingPipeline current = endOpenBatch();
        return startWait(current, current.awaitCapacity());
    }

    private Call<Savepoint> startSavepoint() {
        StagingPipeline current = endOpenBatch();
        return startWait(current, current.awaitBatches().thenApply(savepoint -> recordSavepoint(current, savepoint)));
    }

    /** Waits for {@code result}, and reports a staging failure unless the job is committed and needs no uploads. */
    private <T> Call<T> startWait(StagingPipeline current, CompletableFuture<T> result) {
        UnaryOperator<Response> ignoreIfCommitted =
                status -> job.getOutcome().getExistingCommit().isPresent() && result.isDone()
                        ? Response.getDefaultInstance()
                        : status;
        return startCall(
                operation -> operation
                        .awaitResponse(result.thenApply(ignored -> current.getStatus()))
                        .thenApply(current::recordStatus)
                        .thenApply(ignoreIfCommitted)
                        .thenCompose(status -> job.resolveFailure(
                                operation, OutcomeClassifier.classifyStagingStatus(status), getOwner()))
                        .thenApply(ignoreIfCommitted),
                response -> result.join());
    }

    private <T> Call<T> startCall(
            Function<CompositeOperation, CompletableFuture<Response>> steps, Function<Response, T> decoder) {
        return CompositeOperation.startCall(database, this::getIdentity, steps, decoder);
    }

    private Call<TransactionInfo> startStep(Request.Builder request) {
        return startCall(operation -> operation.sendMutation(request), TransactionInfo::fromResponse);
    }

    private Call<Void> startRollback(Savepoint savepoint) {
        synchronized (this) {
            checkArgument(
                    savepoint.equals(savepoints.get(savepoint.getBatchCount())),
                    "The savepoint after %s batches was rolled back or belongs to another transaction",
                    savepoint.getBatchCount());
        }
        return startCall(operation -> runRollback(operation, savepoint), response -> null);
    }

    /** Does not wait for the batches in flight, because the rollback fences them. */
    CompletableFuture<Response> runRollback(CompositeOperation operation, Savepoint savepoint) {
        return runRollback(
                operation, RollbackTransaction.newBuilder().setBatchCount(savepoint.getBatchCount()), savepoint);
    }

    synchronized TransactionHandle getHandle() {
        return handle;
    }

    /** Makes the journal hold only {@code batches}, which other writers have staged. They must be in the journal's order. */
    void keepBatches(List<Batch> batches) {
        RollbackTransaction.Builder rollback = RollbackTransaction.newBuilder()
                .addAllKeptWriterIds(
                        batches.stream().map(Batch::getWriterId).distinct().toList());
        Savepoint summary = new Savepoint();
        for (Batch batch : batches) {
            summary = summary.withBatch(batch);
        }
        Savepoint remaining = summary;
        startCall(operation -> runRollback(operation, rollback, remaining), response -> response)
                .awaitResult();
    }

    /** {@code savepoint} describes the journal that remains after {@code rollback}. */
    private CompletableFuture<Response> runRollback(
            CompositeOperation operation, RollbackTransaction.Builder rollback, Savepoint savepoint) {
        StagingPipeline replacement = new StagingPipeline(database, job, savepoint);
        synchronized (this) {
            getOpenPipeline()
                    .recordStatus(
                            Failures.newResponse(FailureCode.ABORTED, "Transaction " + getId() + " was rolled back"));
            rollback.setTransaction(enterPhase(Phase.ROLLING_BACK));
            savepoints.tailMap(savepoint.getBatchCount(), false).clear();
            pipeline = replacement;
        }
        return operation
                .sendMutation(Request.newBuilder().setRollbackTransaction(rollback))
                .thenApply(response -> {
                    replacement.recordStatus(response);
                    leavePhase(Phase.OPEN);
                    return response;
                });
    }

    /** Sends the commit after a staging failure too: only the leader knows the journal, the key and the request id. */
    private CompletableFuture<Response> runCommit(CompositeOperation operation, Request.Builder request) {
        job.checkRequestId(request);
        RunOrigin origin = database.beginRun(job.selectIdempotencyKey(request));
        StagingPipeline current;
        synchronized (this) {
            current = endOpenBatch();
            request.getCommitBuilder().setTransaction(enterPhase(Phase.COMMITTING));
            recordIdentity(request);
        }
        CompletableFuture<Savepoint> summary = current.awaitBatches();
        return operation
                .awaitResponse(summary.thenApply(ignored -> Response.getDefaultInstance()))
                .thenCompose(waitResult -> {
                    // After an abort the mutation is classified, and not sent.
                    if (!waitResult.hasFailure()) {
                        current.getCommittableSummary().copyTo(request.getCommitBuilder());
                    }
                    return job.sendAttempt(operation, request, origin);
                })
                .thenApply(response -> finishCommit(response, current.getStatus()));
    }

    private Response finishCommit(Response response, Response stagingStatus) {
        if (!response.hasFailure()) {
            renewer.stop();
            leavePhase(response.getReplayed() ? Phase.REPLAYED : Phase.CLOSED);
            return response;
        }
        leavePhase(Phase.OPEN);
        return OutcomeClassifier.classifyTransactionCommit(response, stagingStatus);
    }

    /** Returns the identity that covers every commit attempt so far. After a resume, it has the key of the begin. */
    public synchronized RequestIdentity getIdentity() {
        return identity;
    }

    /** The identity has the caller's request id only if all attempts had it, so that the id alone covers them too. */
    private synchronized void recordIdentity(Request.Builder request) {
        String requestId = job.selectRequestId(request);
        String key = job.selectIdempotencyKey(request);
        identity = RequestIdentity.fromFields(
                !hasCommitAttempt || RequestId.isSameId(requestId, Objects.toString(identity.requestId(), ""))
                        ? requestId
                        : "",
                key.isEmpty() ? Objects.toString(identity.idempotencyKey(), "") : key,
                getId());
        hasCommitAttempt = true;
    }

    private Call<TransactionInfo> startAbort() {
        detach();
        Request.Builder request = Request.newBuilder();
        request.getAbortTransactionBuilder()
                .getTransactionBuilder()
                .setId(getId())
                .setOwner(getOwner());
        return startStep(request);
    }

    private synchronized StagingPipeline getOpenPipeline() {
        checkState(phase == Phase.OPEN, "Transaction %s is %s; expected OPEN", getId(), phase);
        return pipeline;
    }

    private synchronized StagingPipeline endOpenBatch() {
        getOpenPipeline().endBatch(handle);
        return pipeline;
    }

    private synchronized Savepoint recordSavepoint(StagingPipeline source, Savepoint savepoint) {
        if (source.equals(pipeline)) {
            savepoints.put(savepoint.getBatchCount(), savepoint);
        }
        return savepoint;
    }

    /** Returns the handle for a call that may fence its own sequence, so later calls use the next one. */
    private synchronized TransactionHandle enterPhase(Phase exclusivePhase) {
        phase = exclusivePhase;
        TransactionHandle current = handle;
        handle = current.toBuilder().setSequence(current.getSequence() + 1).build();
        return current;
    }

    private synchronized void leavePhase(Phase nextPhase) {
        if (phase != Phase.CLOSED) {
            phase = nextPhase;
        }
    }
}
