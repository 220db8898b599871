package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.EpochPositions;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.BlockSelection;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.EncodeRows;
import io.varve.protocol.v1.EncodedRows;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.JobSummary;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.ReadRows;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RowPage;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableDescriptor;
import io.varve.table.PageReader;
import io.varve.table.RowCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Converts between Arrow rows and blocks, for the requests that carry or return rows. */
record RowOperations(FlowControl flowControl) {
    private static final String APPEND_ACTION = "append the rows";

    static boolean isNeeded(Request request) {
        return request.hasEncodeRows()
                || request.hasChangeSchema()
                || request.hasReadRows()
                || request.getListBlocks().hasFilter();
    }

    /** Answers a read for which this {@link #isNeeded}. {@code blockReader} answers a {@code read_block} or a plain {@code list_blocks}. */
    CompletableFuture<Response> executeRequest(
            ShardRoute route, Request request, Function<Request, CompletableFuture<Response>> blockReader) {
        QueuedWork.Lane lane = request.hasEncodeRows() ? QueuedWork.Lane.BULK : QueuedWork.Lane.READ;
        Response shedResponse = Admission.findShedResponse(flowControl, route, request, lane);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        TenantTask task = flowControl.newTask(request, lane);
        if (request.hasEncodeRows()) {
            EncodeRows encode = request.getEncodeRows();
            return runConversion(
                    task,
                    APPEND_ACTION,
                    () -> Response.newBuilder()
                            .setEncodedRows(RowCodec.encodeRows(encode.getTableMetadata(), encode.getRows()))
                            .build());
        }
        if (request.hasChangeSchema()) {
            return runConversion(
                    task,
                    "change the schema",
                    () -> Response.newBuilder()
                            .setChangedTable(TableDescriptor.newBuilder()
                                    .setMetadata(RowCodec.changeSchema(request.getChangeSchema())))
                            .build());
        }
        if (request.hasListBlocks()) {
            return listSelectedBlocks(task, request, blockReader);
        }
        ReadRows read = request.getReadRows();
        List<BlockSelection> blocks;
        try {
            blocks = PageReader.listBlocks(read);
        } catch (IllegalArgumentException e) {
            return ErrorResponses.rejectRequest(e);
        }
        if (blocks.isEmpty()) {
            return runConversion(
                    task,
                    "read the schema of table '" + read.getTable() + "'",
                    () -> wrapPage(RowCodec.describeColumns(read.getTableMetadata())));
        }
        List<BlockSelection> wholeBlocks =
                List.of(blocks.get(0).toBuilder().clearHead().build());
        return readPage(task, request, blocks, blockReader)
                // Only the whole block tells whether the request or the object is wrong. A page may end after it.
                .thenCompose(response ->
                        Failures.hasCode(response, FailureCode.INVALID_ARGUMENT) && !wholeBlocks.equals(blocks)
                                ? readPage(task, request, wholeBlocks, blockReader)
                                : CompletableFuture.completedFuture(response));
    }

    private static CompletableFuture<Response> listSelectedBlocks(
            TenantTask task, Request request, Function<Request, CompletableFuture<Response>> blockReader) {
        ListBlocks listing = request.getListBlocks();
        return blockReader
                .apply(request.toBuilder()
                        .setListBlocks(listing.toBuilder().clearFilter())
                        .build())
                .thenCompose(response -> response.hasFailure()
                        ? CompletableFuture.completedFuture(response)
                        : runConversion(
                                task,
                                "select blocks of table '" + listing.getTable() + "'",
                                () -> response.toBuilder()
                                        .setBlockPage(
                                                RowCodec.selectBlocks(response.getBlockPage(), listing.getFilter()))
                                        .build()));
    }

    private CompletableFuture<Response> readPage(
            TenantTask task,
            Request request,
            List<BlockSelection> blocks,
            Function<Request, CompletableFuture<Response>> blockReader) {
        ReadRows read = request.getReadRows();
        List<NodeBlockSource> sources = blocks.stream()
                .map(block -> new NodeBlockSource(
                        task,
                        flowControl.memoryPool().newReservation(Stage.REQUESTS, Requests.getOwner(request)),
                        request.toBuilder()
                                .setReadBlock(ReadBlock.newBuilder()
                                        .setVersion(read.getVersion())
                                        .setTable(read.getTable())
                                        .setBlockId(block.getBlockId())
                                        .setAcceptsSections(true)
                                        .setAcceptsDeletionVectors(true))
                                .build(),
                        blockReader))
                .toList();
        return PageReader.readPage(read, blocks, sources)
                .thenApply(page -> EpochPositions.copyPosition(sources.get(0).getFirstResponse(), wrapPage(page)))
                .whenComplete((response, error) -> sources.forEach(NodeBlockSource::releaseMemory))
                .exceptionallyCompose(ErrorResponses::rejectIfInvalid)
                .exceptionally(ErrorResponses::describeError);
    }

    /** Returns the commit that {@code commit_rows} stands for, or throws {@link IllegalArgumentException}. */
    static Request convertCommit(Request request) {
        return describeFailure(APPEND_ACTION, () -> buildCommit(request));
    }

    private static CompletableFuture<Response> runConversion(
            TenantTask task, String action, Supplier<Response> conversion) {
        return task.runStep(() -> describeFailure(action, conversion))
                .exceptionallyCompose(ErrorResponses::rejectIfInvalid);
    }

    private static <T> T describeFailure(String action, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Cannot " + action + ": " + e.getMessage(), e);
        }
    }

    private static Request buildCommit(Request request) {
        Commit.Builder commit = request.getCommitRows().getCommit().toBuilder();
        checkArgument(commit.getChangesCount() > 0, "the commit has no change that names their table");
        TableChange.Builder change = commit.getChangesBuilder(0);
        EncodedRows encoded = RowCodec.encodeRows(
                change.getExpectedMetadata(), request.getCommitRows().getRows());
        // Without a summary, the leader compares the blocks' metadata with that of an earlier release's commit.
        change.addAllAddedBlocks(
                request.getJob().hasSummary()
                        ? encoded.getBlocksList()
                        : Lists.transform(encoded.getBlocksList(), RowCodec::removeUuidBounds));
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

    private static Response wrapPage(RowPage page) {
        return Response.newBuilder().setRowPage(page).build();
    }
}
