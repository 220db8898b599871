package io.varve.server.routing;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.ShedException;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StoredRange;
import io.varve.table.PageReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Fetches one block for a {@code read_rows}. The fetched bytes stay reserved until {@link #releaseMemory}. */
final class NodeBlockSource implements PageReader.Source {
    private final TenantTask task;
    private final MemoryPool.Reservation reservation;
    private final Request blockRead;
    private final Function<Request, CompletableFuture<Response>> blockReader;

    // The fetches of one block follow each other.
    private volatile Response firstResponse = Response.getDefaultInstance();
    private long reservedBytes;

    /** {@code blockReader} answers {@code blockRead}, also with ranges added. */
    NodeBlockSource(
            TenantTask task,
            MemoryPool.Reservation reservation,
            Request blockRead,
            Function<Request, CompletableFuture<Response>> blockReader) {
        this.task = task;
        this.reservation = reservation;
        this.blockRead = blockRead;
        this.blockReader = blockReader;
    }

    Response getFirstResponse() {
        return firstResponse;
    }

    void releaseMemory() {
        reservation.release();
    }

    @Override
    public BlockDescriptor getDescriptor() {
        return firstResponse.getBlockContent().getBlock();
    }

    @Override
    public CompletableFuture<ByteString> fetchBlock() {
        return fetchRanges(List.of());
    }

    @Override
    public CompletableFuture<ByteString> fetchRanges(List<StoredRange> ranges) {
        Request.Builder request = blockRead.toBuilder();
        request.getReadBlockBuilder().addAllRanges(ranges);
        return blockReader.apply(request.build()).thenApply(response -> {
            if (response.hasFailure()) {
                throw new ShedException(response);
            }
            if (!firstResponse.hasBlockContent()) {
                // Only the block's own head has been validated as a directory.
                if (!ranges.isEmpty()
                        && !ranges.equals(
                                List.of(response.getBlockContent().getBlock().getHead()))) {
                    throw new ShedException(
                            Failures.newResponse(FailureCode.INVALID_ARGUMENT, "head is not that of the block"));
                }
                firstResponse = response;
            }
            reservedBytes += response.getBlockContent().getData().size();
            if (!reservation.tryResize(reservedBytes)) {
                throw new ShedException(MemoryPool.EXHAUSTED_RESPONSE);
            }
            return response.getBlockContent().getData();
        });
    }

    @Override
    public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
        return task.runStep(computation);
    }
}
