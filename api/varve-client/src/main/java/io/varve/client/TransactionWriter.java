package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.client.internal.staging.BatchBuilder;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.TransactionHandle;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;

/**
 * Stages blocks in the {@link SharedTransaction} of another process. They are sent in the background, so a failure surfaces in a later
 * call. A writer that has failed stays failed: replace it by one with another id. Not thread-safe.
 */
public final class TransactionWriter implements AutoCloseable {
    private final Database database;
    private final TransactionHandle handle;
    private final JobState job;
    private final StagingPipeline pipeline;
    private final Queue<Batch> answeredBatches = new ConcurrentLinkedQueue<>();

    /** Sends nothing. {@code writerId} must not be zero, nor that of another writer of the transaction. */
    public TransactionWriter(Database database, TransactionHandle handle, long writerId) {
        checkArgument(writerId != 0, "writerId is 0, which is the id of the transaction's owner");
        this.database = database;
        this.handle = handle;
        job = new JobState("", () -> "", /* isIdSaved= */ false, database.beginRun(null));
        pipeline = new StagingPipeline(database, job, new Savepoint(), writerId, answeredBatches::add);
    }

    /** See {@link Transaction#stageImmutableBlock(String, byte[], byte[], UnaryOperator)}. */
    public void stageImmutableBlock(String table, byte[] content, byte[] metadata, UnaryOperator<byte[]> compressor) {
        pipeline.addBlock(new BatchBuilder.RawBlock(table, content, ByteString.copyFrom(metadata), compressor), handle);
        awaitStaging(pipeline.awaitCapacity());
    }

    /** Waits until all blocks are durable. Returns their batches without the data, for {@link SharedTransaction#selectBatches}. */
    public List<Batch> finishBatches() {
        pipeline.endBatch(handle);
        awaitStaging(pipeline.awaitBatches());
        return List.copyOf(answeredBatches);
    }

    /** Sends no further batch. Those that are durable stay in the transaction. */
    @Override
    public void close() {
        pipeline.recordStatus(Failures.newResponse(
                FailureCode.ABORTED, "The writer of transaction " + handle.getId() + " was closed"));
    }

    private void awaitStaging(CompletableFuture<?> progress) {
        CompositeOperation.startCall(
                        database,
                        () -> job.getIdentity(handle.getId()),
                        operation -> operation
                                .awaitResponse(progress.thenApply(ignored -> pipeline.getStatus()))
                                .thenApply(pipeline::recordStatus)
                                .thenApply(OutcomeClassifier::classifyStagingStatus),
                        response -> response)
                .awaitResult();
    }
}
