package io.varve.server.rpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.util.AttributeKey;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the sum of the bytes that wait in the HTTP/2 receive windows of a node. Thread-safe.
 *
 * <p>A window is empty while the node reads its streams, so it can stay large, which fast uploads need. It fills only while a stream
 * waits for the memory of its earlier responses, and those bytes are charged to that stage of the pool. There are three states:
 *
 * <ul>
 *   <li>Up to the soft limit, streams may wait.
 *   <li>Above it, a stream sheds the requests that would wait, and so reads on. That is impossible if its client reads no responses,
 *       and such a connection is closed once it has stalled.
 *   <li>Above the hard limit, a connection is closed at once if its window fills further.
 * </ul>
 *
 * <p>For example, 10,000 clients that each send 8 MiB behind a waiting read would take 80 GiB. With a pool of 2 GiB, the first 32 wait,
 * and the reads of the others are shed.
 */
final class ReceiveWindows {
    private static final AttributeKey<Window> WINDOW = AttributeKey.valueOf("varve-receive-window");

    private static final int SOFT_LIMIT_DIVISOR = 8;
    private static final int HARD_LIMIT_DIVISOR = 4;

    /** The limit on the number of calls bounds these, so a client that only queues a few small requests is never affected. */
    private static final int MAX_UNLIMITED_BYTES = 4 << 10;

    private final MemoryPool pool;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong shortageCount = new AtomicLong();

    ReceiveWindows(MemoryPool pool) {
        this.pool = pool;
    }

    /** Starts to meter {@code connection}, on its event loop. That of a peer is never closed, or clients could make a node look dead. */
    void addConnection(Channel connection, boolean isPeer) {
        if (!connection.hasAttr(WINDOW)) {
            Window window = new Window(connection, isPeer);
            connection.attr(WINDOW).set(window);
            connection.pipeline().addFirst(window);
            connection.closeFuture().addListener(ignored -> window.measureBytes());
        }
    }

    static Window getWindow(Channel connection) {
        return connection.attr(WINDOW).get();
    }

    private boolean exceedsLimit(int divisor) {
        return totalBytes.get() > pool.getCapacityBytes() / divisor;
    }

    /** The receive windows of the streams of one connection. Confined to its event loop. */
    final class Window extends ChannelInboundHandlerAdapter {
        private final Channel connection;
        private final Http2Connection http2;
        private final boolean isPeer;
        private final StallTimer stallTimer;
        private final List<Runnable> streamResumers = new ArrayList<>();
        private long heldBytes;

        private Window(Channel connection, boolean isPeer) {
            this.connection = connection;
            this.http2 = connection.pipeline().get(Http2ConnectionHandler.class).connection();
            this.isPeer = isPeer;
            this.stallTimer = new StallTimer(connection.eventLoop(), shortageCount::get, this::reclaimBytes);
        }

        /** {@code resumer} dispatches the waiting requests of a stream, or sheds them if {@link #isOverdrawn}. */
        void addStream(Runnable resumer) {
            streamResumers.add(resumer);
        }

        void removeStream(Runnable resumer) {
            streamResumers.remove(resumer);
            measureBytes();
        }

        long getHeldBytes() {
            return heldBytes;
        }

        /** Returns whether this connection's streams must not wait. */
        boolean isOverdrawn() {
            return heldBytes > MAX_UNLIMITED_BYTES && exceedsLimit(SOFT_LIMIT_DIVISOR);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            long previousBytes = heldBytes;
            measureBytes();
            if (heldBytes > previousBytes && isOverdrawn()) {
                shortageCount.incrementAndGet();
                resumeStreams();
                if (heldBytes > previousBytes && isOverdrawn() && exceedsLimit(HARD_LIMIT_DIVISOR)) {
                    closeConnection();
                }
            }
        }

        /** Updates the charge. Call it after a stream has been read. */
        void measureBytes() {
            long byteCount = connection.isOpen() ? sumUnconsumedBytes() : 0;
            long addedBytes = byteCount - heldBytes;
            if (addedBytes == 0) {
                return;
            }
            heldBytes = byteCount;
            totalBytes.addAndGet(addedBytes);
            pool.addBytes(Stage.RESPONSES, addedBytes);
            if (heldBytes > MAX_UNLIMITED_BYTES) {
                stallTimer.recordProgress(Math.max(0, -addedBytes));
            } else {
                stallTimer.stop();
            }
        }

        /** gRPC refills the connection's own window at once, so each stream can hold a whole one. */
        private long sumUnconsumedBytes() {
            long[] byteCount = {0};
            try {
                http2.forEachActiveStream(stream -> {
                    byteCount[0] += http2.local().flowController().unconsumedBytes(stream);
                    return true;
                });
            } catch (Http2Exception e) {
                throw new AssertionError("Only a visitor throws this exception", e);
            }
            return byteCount[0];
        }

        private void reclaimBytes() {
            long previousBytes = heldBytes;
            resumeStreams();
            if (heldBytes >= previousBytes && isOverdrawn()) {
                closeConnection();
            }
        }

        private void resumeStreams() {
            List.copyOf(streamResumers).forEach(Runnable::run);
            measureBytes();
        }

        private void closeConnection() {
            if (!isPeer) {
                AcceptedConnections.closeSocket(connection);
            }
        }
    }
}
