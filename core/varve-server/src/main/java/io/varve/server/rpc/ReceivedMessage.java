package io.varve.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Detachable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.runtime.HeapLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The unparsed bytes of one gRPC message. A network thread copies only those that fit its own buffer. */
final class ReceivedMessage {
    static final int MAX_BUFFERED_BYTES = GrpcSettings.FLOW_CONTROL_WINDOW_BYTES;

    static final MethodDescriptor.Marshaller<ReceivedMessage> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ReceivedMessage message) {
            throw new UnsupportedOperationException("A server sends no request");
        }

        @Override
        public ReceivedMessage parse(InputStream stream) {
            try {
                return receiveMessage(stream);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    /** Each network thread keeps its buffer, outside the memory pool. With its header, the array fits in one region of the heap. */
    private static final int MAX_RETAINED_BYTES = HeapLimits.scaleToHeap(MAX_BUFFERED_BYTES - 1024);

    private static final ThreadLocal<byte[]> BUFFER = ThreadLocal.withInitial(() -> new byte[0]);

    private final ByteString bufferedBytes;
    private final @Nullable InputStream detachedStream;
    private final int size;

    private ReceivedMessage(ByteString bufferedBytes, @Nullable InputStream detachedStream, int size) {
        this.bufferedBytes = bufferedBytes;
        this.detachedStream = detachedStream;
        this.size = size;
    }

    /** Returns {@code bytes}, which are part of a message, in a form that stays valid. */
    static ByteString retainBytes(ByteString bytes) {
        return bytes.size() > MAX_BUFFERED_BYTES ? bytes : UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
    }

    /** Calls {@code consumer} on the connection's event loop. The bytes are valid only until it returns. */
    void deliverBytes(ServerCallContext context, Consumer<ByteString> consumer) {
        InputStream stream = detachedStream;
        if (stream == null) {
            consumer.accept(bufferedBytes);
            return;
        }
        // This continues the charge that ReceiveMeter has just ended.
        MemoryPool pool = context.flowControl().memoryPool();
        pool.addBytes(Stage.REQUESTS, size);
        context.flowControl()
                .workerQueue()
                .submitTurn("", QueuedWork.Lane.PRIORITY, Long.MAX_VALUE, () -> copyAndClose(stream))
                .thenAcceptAsync(consumer, context.connection().eventLoop())
                .whenComplete((ignored, error) -> {
                    pool.addBytes(Stage.REQUESTS, -size);
                    if (error != null) {
                        context.closeConnection();
                    }
                });
    }

    void discardBytes() {
        try {
            if (detachedStream != null) {
                detachedStream.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ByteString copyAndClose(InputStream stream) {
        try (stream) {
            return readBytes(stream, new byte[size], size);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ReceivedMessage receiveMessage(InputStream stream) throws IOException {
        if (!(stream instanceof KnownLength && stream instanceof Detachable detachable)) {
            byte[] inflated = readLimitedBytes(stream, MAX_BUFFERED_BYTES);
            return new ReceivedMessage(UnsafeByteOperations.unsafeWrap(inflated), null, inflated.length);
        }
        int size = stream.available();
        if (size > MAX_BUFFERED_BYTES) {
            return new ReceivedMessage(ByteString.EMPTY, detachable.detach(), size);
        }
        if (size > MAX_RETAINED_BYTES) {
            return new ReceivedMessage(readBytes(stream, new byte[size], size), null, size);
        }
        if (BUFFER.get().length < size) {
            BUFFER.set(new byte[Math.min(MAX_RETAINED_BYTES, 2 * size)]);
        }
        return new ReceivedMessage(readBytes(stream, BUFFER.get(), size), null, size);
    }

    /** Returns the rest of {@code stream}, a message that may be compressed, or fails its call if that exceeds {@code maxBytes}. */
    static byte[] readLimitedBytes(InputStream stream, int maxBytes) throws IOException {
        byte[] bytes = stream.readNBytes(maxBytes);
        if (stream.read() >= 0) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("A message with grpc-encoding exceeds the limit of " + maxBytes + " bytes")
                    .asRuntimeException();
        }
        return bytes;
    }

    private static ByteString readBytes(InputStream stream, byte[] target, int size) throws IOException {
        return UnsafeByteOperations.unsafeWrap(target, 0, stream.readNBytes(target, 0, size));
    }
}
