package io.varve.server.rpc;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.grpc.GrpcSettings;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reserves memory for a large message while gRPC assembles it, and ends the call if there is none. If the message stalls while other
 * work lacks memory, it closes the connection. Confined to the connection's event loop.
 */
final class ReceiveMeter extends ServerStreamTracer {
    static final Context.Key<ReceiveMeter> KEY = Context.key("varve-receive-meter");

    /** The limit on the number of calls bounds these. */
    private static final int MAX_UNRESERVED_BYTES = 4 << 10;

    /** Batches of small requests may exceed their stage by this fraction of the pool. */
    private static final int OVERDRAFT_DIVISOR = 8;

    private final MemoryPool pool;
    private MemoryPool.@Nullable Reservation ownerReservation;
    private Runnable closeListener = () -> {};
    private long maxMessageBytes = Long.MAX_VALUE;
    private Consumer<Status> callCloser = status -> {};
    private @Nullable StallTimer stallTimer;
    private long messageBytes;
    private long reservedBytes;
    private boolean isClosed;

    ReceiveMeter(MemoryPool pool) {
        this.pool = pool;
    }

    void setMaxMessageBytes(long byteCount) {
        maxMessageBytes = byteCount;
    }

    /** Limits the incomplete messages of all calls of {@code owner} together. */
    void setOwner(String owner) {
        ownerReservation = pool.newReservation(Stage.REQUESTS, owner);
    }

    void setCloseListener(Runnable listener) {
        if (isClosed) {
            listener.run();
        } else {
            closeListener = listener;
        }
    }

    /** Ending only the call would free nothing while responses wait for a sender that is gone. */
    void setConnection(Channel connection) {
        stallTimer = new StallTimer(
                connection.eventLoop(), pool::getRefusalCount, () -> AcceptedConnections.closeSocket(connection));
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
        if (isClosed) {
            return;
        }
        if (stallTimer != null && messageBytes > MAX_UNRESERVED_BYTES) {
            stallTimer.recordProgress(byteCount);
        }
        if (messageBytes > maxMessageBytes) {
            closeCall("A message of this method exceeds the limit of " + maxMessageBytes + " bytes");
        } else if (messageBytes > MAX_UNRESERVED_BYTES && !tryReserveMessage()) {
            closeCall("The node has no free memory for a message of over " + messageBytes + " bytes");
        }
    }

    /** Ending a call leaves its other requests uncertain, so an ordinary message may use the last free bytes. */
    private boolean tryReserveMessage() {
        boolean isBatch = messageBytes <= 2 * GrpcSettings.TARGET_BATCH_BYTES;
        if (ownerReservation != null && !isBatch) {
            return ownerReservation.tryResize(messageBytes - reservedBytes);
        }
        long heldBytes = messageBytes <= ReceivedMessage.MAX_BUFFERED_BYTES ? 0 : reservedBytes;
        if (isBatch && pool.getFreeBytes(Stage.REQUESTS) > -pool.getCapacityBytes() / OVERDRAFT_DIVISOR) {
            pool.addBytes(Stage.REQUESTS, messageBytes - reservedBytes);
        } else if (!pool.tryAddBytes(Stage.REQUESTS, messageBytes - reservedBytes, heldBytes)) {
            return false;
        }
        reservedBytes = messageBytes;
        return true;
    }

    private void closeCall(String description) {
        isClosed = true;
        callCloser.accept(Status.RESOURCE_EXHAUSTED.withDescription(description));
    }

    @Override
    public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
        releaseMemory();
    }

    @Override
    public void streamClosed(Status status) {
        isClosed = true;
        releaseMemory();
        closeListener.run();
    }

    private void releaseMemory() {
        if (stallTimer != null) {
            stallTimer.stop();
        }
        if (ownerReservation != null) {
            ownerReservation.release();
        }
        pool.addBytes(Stage.REQUESTS, -reservedBytes);
        reservedBytes = 0;
        messageBytes = 0;
    }
}
