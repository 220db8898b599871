package io.varve.server.routing;

import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.EpochPositions;
import io.varve.protocol.Requests;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Converts a {@link SectionedFrame} to a zstd frame, for clients that have only a zstd library. */
record FrameConverter(FlowControl flowControl) {
    CompletableFuture<Response> convertIfNeeded(Request request, Response response) {
        ReadBlock read = request.getReadBlock();
        BlockContent stored = response.getBlockContent();
        if (read.getAcceptsSections() || read.getRangesCount() > 0 || !SectionedFrame.isSectioned(stored.getData())) {
            return CompletableFuture.completedFuture(response);
        }
        MemoryPool.Reservation reservation =
                flowControl.memoryPool().newReservation(Stage.REQUESTS, Requests.getOwner(request));
        if (!reservation.tryResize(
                RequestMemory.estimateArrayBytes(stored.getData().size()))) {
            return CompletableFuture.completedFuture(MemoryPool.EXHAUSTED_RESPONSE);
        }
        return flowControl
                .workerQueue()
                .submitTurn(
                        Requests.getOwner(request),
                        QueuedWork.Lane.READ,
                        Requests.getTimeoutNanos(request),
                        () -> reservation.tryResize(estimateConversionBytes(stored))
                                ? EpochPositions.copyPosition(response, convertFrame(stored))
                                : MemoryPool.EXHAUSTED_RESPONSE)
                .whenComplete((converted, error) -> reservation.release());
    }

    /** The stored frame, the content, and a buffer for the new frame. */
    private static long estimateConversionBytes(BlockContent stored) {
        return RequestMemory.estimateArrayBytes(stored.getData().size())
                + 2 * RequestMemory.estimateArrayBytes(stored.getBlock().getUncompressedSize());
    }

    private static Response convertFrame(BlockContent stored) {
        byte[] frame = BlockCodec.compressContent(BlockCodec.decompressBlock(stored));
        return Response.newBuilder()
                .setBlockContent(stored.toBuilder().setData(UnsafeByteOperations.unsafeWrap(frame)))
                .build();
    }
}
