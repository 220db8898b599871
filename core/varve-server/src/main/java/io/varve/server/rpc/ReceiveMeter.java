package io.varve.server.rpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.grpc.GrpcSettings;
import java.util.function.Consumer;

/**
 * Reserves memory for a large message while gRPC assembles it, and ends the call if there is none. Confined to the
 * connection's event loop.
 */
final class ReceiveMeter extends ServerStreamTracer {
    static final Context.Key<ReceiveMeter> KEY = Context.key("varve-receive-meter");

    private final MemoryPool pool;
    private Consumer<Status> callCloser = status -> {};
    private long messageBytes;
    private long reservedBytes;
    private boolean isClosed;

    ReceiveMeter(MemoryPool pool) {
        this.pool = pool;
    }

    void setCallCloser(Consumer<Status> closer) {
        callCloser = closer;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(KEY, this);
    }

    @Override
    public void inboundWireSize(long byteCount) {
        messageBytes += byteCount;
        if (isClosed || messageBytes <= 2 * GrpcSettings.TARGET_BATCH_BYTES) {
            return;
        }
        // Ending a call leaves its other requests uncertain, so an ordinary message may use the last free bytes.
        long heldBytes = messageBytes <= ReceivedMessage.MAX_BUFFERED_BYTES ? 0 : reservedBytes;
        if (pool.tryAddBytes(Stage.REQUESTS, messageBytes - reservedBytes, heldBytes)) {
            reservedBytes = messageBytes;
        } else {
            isClosed = true;
            callCloser.accept(Status.RESOURCE_EXHAUSTED.withDescription(
                    "The node has no free memory for a message of over " + messageBytes + " bytes"));
        }
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
        releaseMemory();
    }

    @Override
    public void streamClosed(Status status) {
        isClosed = true;
        releaseMemory();
    }

    private void releaseMemory() {
        pool.addBytes(Stage.REQUESTS, -reservedBytes);
        reservedBytes = 0;
        messageBytes = 0;
    }
}
