package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.Job;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.WorkerQueue;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.EncodeRows;
import io.varve.protocol.v1.EncodedRows;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.JobSummary;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.ReadRows;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RowPage;
import io.varve.protocol.v1.TableChange;
import io.varve.table.RowCodec;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes one request that carries or returns Arrow rows, through the corresponding request for blocks. */
final class RowOperations {
    /** A conversion holds its input, vectors before and after it, and its output. */
    private static final int COPY_COUNT = 4;

    private final WorkerQueue workerQueue;
    private final MemoryPool memoryPool;
    private final Environment environment;
    private final Request request;
    private final long deadlineNanos;

    RowOperations(WorkerQueue workerQueue, MemoryPool memoryPool, Environment environment, Request request) {
        this.workerQueue = workerQueue;
        this.memoryPool = memoryPool;
        this.environment = environment;
        this.request = request;
        deadlineNanos = environment.nanoTime() + Requests.getTimeoutNanos(request);
    }

    static boolean isRowOperation(Request request) {
        return request.hasCommitRows() || request.hasEncodeRows() || request.hasReadRows();
    }

    private Job.Lane selectLane() {
        return switch (request.getOperationCase()) {
            case COMMIT_ROWS -> Job.Lane.MUTATION;
            case READ_ROWS -> Job.Lane.READ;
            default -> Job.Lane.BULK;
        };
    }

    CompletableFuture<Response> executeRequest(
            Function<Job.Lane, @Nullable Response> shedder, Function<Request, CompletableFuture<Response>> router) {
        Response shedResponse = shedder.apply(selectLane());
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        if (request.hasCommitRows()) {
            return runConversion(
                    request.getCommitRows().getRows().size(),
                    this::buildCommit,
                    commit -> router.apply(Requests.limitTimeout(commit, deadlineNanos - environment.nanoTime())));
        }
        if (request.hasEncodeRows()) {
            return runConversion(
                    request.getEncodeRows().getRows().size(), this::encodeRows, CompletableFuture::completedFuture);
        }
        ReadRows read = request.getReadRows();
        if (read.getBlockId() == 0) {
            return runConversion(
                    read.getTableMetadata().size(),
                    () -> RowCodec.describeColumns(read.getTableMetadata()),
                    RowOperations::returnPage);
        }
        Request blockRead = request.toBuilder()
                .setReadBlock(ReadBlock.newBuilder()
                        .setVersion(read.getVersion())
                        .setTable(read.getTable())
                        .setBlockId(read.getBlockId())
                        .setAcceptsSections(true))
                .build();
        return router.apply(blockRead)
                .thenCompose(response -> response.hasFailure()
                        ? CompletableFuture.completedFuture(response)
                        : runConversion(
                                response.getBlockContent().getBlock().getUncompressedSize(),
                                () -> RowCodec.decodeRows(read, BlockCodec.decompressBlock(response.getBlockContent())),
                                RowOperations::returnPage));
    }

    /** Only a failure of {@code conversion} is reported as invalid, because {@code continuation} may have an effect. */
    private <T> CompletableFuture<Response> runConversion(
            long byteCount, Supplier<T> conversion, Function<T, CompletableFuture<Response>> continuation) {
        MemoryPool.Reservation reservation = memoryPool.newReservation(Stage.REQUESTS, request.getDatabase());
        if (!reservation.tryResize(COPY_COUNT * byteCount)) {
            return CompletableFuture.completedFuture(MemoryPool.EXHAUSTED_RESPONSE);
        }
        return workerQueue
                .submitTurn(request.getDatabase(), selectLane(), deadlineNanos - environment.nanoTime(), conversion)
                .handle((result, error) -> {
                    reservation.release();
                    return error == null ? continuation.apply(result) : describeError(error);
                })
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Response> describeError(Throwable error) {
        if (!(Futures.unwrapCause(error) instanceof IllegalArgumentException invalid)) {
            return CompletableFuture.failedFuture(error);
        }
        ReadRows read = request.getReadRows();
        String action = request.hasReadRows()
                ? "read block " + read.getBlockId() + " of table '" + read.getTable() + "'"
                : "append the rows";
        return CompletableFuture.completedFuture(
                Failures.newResponse(FailureCode.INVALID_ARGUMENT, "Cannot " + action + ": " + invalid.getMessage()));
    }

    private Request buildCommit() {
        Commit.Builder commit = request.getCommitRows().getCommit().toBuilder();
        checkArgument(commit.getChangesCount() > 0, "the commit has no change that names their table");
        TableChange.Builder change = commit.getChangesBuilder(0);
        EncodedRows encoded = RowCodec.encodeRows(
                change.getExpectedMetadata(), request.getCommitRows().getRows());
        change.addAllAddedBlocks(encoded.getBlocksList());
        if (change.getExpectedMetadata().isEmpty()) {
            change.setExpectedMetadata(ByteString.EMPTY).setMetadata(encoded.getNewTableMetadata());
        }
        Request.Builder converted = request.toBuilder().setCommit(commit);
        if (request.getJob().hasSummary()) {
            JobSummary.Builder summary = converted.getJobBuilder().getSummaryBuilder();
            for (ByteString hash : encoded.getRowHashesList()) {
                summary.setArgumentsDigest(BlockCodec.hashContent(
                        summary.getArgumentsDigest().concat(hash).toByteArray()));
            }
        }
        Request result = converted.build();
        RequestValidator.validateRequest(result);
        return result;
    }

    private Response encodeRows() {
        EncodeRows encode = request.getEncodeRows();
        return Response.newBuilder()
                .setEncodedRows(RowCodec.encodeRows(encode.getTableMetadata(), encode.getRows()))
                .build();
    }

    private static CompletableFuture<Response> returnPage(RowPage page) {
        return CompletableFuture.completedFuture(
                Response.newBuilder().setRowPage(page).build());
    }
}
