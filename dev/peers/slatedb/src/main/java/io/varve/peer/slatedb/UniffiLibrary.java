package io.varve.peer.slatedb;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import com.sun.jna.Callback;
import com.sun.jna.CallbackThreadInitializer;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import com.sun.jna.Structure;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The UniFFI calling convention of SlateDB's native library: status arguments, owned buffers and polled futures. */
final class UniffiLibrary {
    private static final String FUNCTION_PREFIX = "uniffi_slatedb_uniffi_fn_";
    private static final String RUNTIME_PREFIX = "ffi_slatedb_uniffi_";
    private static final byte POLL_READY = 0;

    @Structure.FieldOrder({"capacity", "length", "address"})
    public static final class RustBuffer extends Structure implements Structure.ByValue {
        public long capacity;
        public long length;
        public long address;
    }

    public interface Continuation extends Callback {
        void invoke(long future, byte pollResult);
    }

    /** The return type of an asynchronous function, which selects the functions that drive its future. */
    record ResultType<T>(String suffix, Class<T> javaType) {}

    static final ResultType<Long> HANDLE = new ResultType<>("u64", Long.class);
    static final ResultType<RustBuffer> BUFFER = new ResultType<>("rust_buffer", RustBuffer.class);
    static final ResultType<Void> VOID = new ResultType<>("void", Void.class);

    private record PendingCall<T>(ResultType<T> type, CompletableFuture<T> result, AtomicLong delayNanos) {}

    private final NativeLibrary library;
    private final Histogram delayMicros = new ConcurrentHistogram(2);
    private final Map<Long, PendingCall<?>> pendingCalls = new ConcurrentHashMap<>();
    private final ExecutorService pollers = Executors.newFixedThreadPool(4);

    // The library holds the future's lock during the callback, so the next call must come from another thread.
    private final Continuation continuation = (future, pollResult) -> {
        long callbackNanos = System.nanoTime();
        pollers.execute(() -> resumeCall(future, pollResult, callbackNanos));
    };

    UniffiLibrary(Path file) {
        library = NativeLibrary.getInstance(file.toString());
        // Keeps the library's threads attached to the JVM between callbacks.
        Native.setCallbackThreadInitializer(continuation, new CallbackThreadInitializer(true, false));
    }

    /** Calls a synchronous function. It takes ownership of every handle and buffer in {@code arguments}. */
    <T> T callFunction(String name, Class<T> resultType, Object... arguments) {
        return callWithStatus(FUNCTION_PREFIX + name, resultType, arguments);
    }

    <T> CompletableFuture<T> callAsync(String name, ResultType<T> type, Object... arguments) {
        long future = library.getFunction(FUNCTION_PREFIX + name).invokeLong(arguments);
        PendingCall<T> call = new PendingCall<>(type, new CompletableFuture<>(), new AtomicLong());
        pendingCalls.put(future, call);
        pollFuture(future, type);
        return call.result();
    }

    /** Returns a percentile of the total time for which a call was ready to proceed and waited for this binding. */
    double getDelayMillis(double percentile) {
        return delayMicros.getValueAtPercentile(percentile) / 1e3;
    }

    RustBuffer encodeString(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        RustBuffer buffer = allocateBuffer(bytes.length);
        viewBuffer(buffer).put(bytes);
        return buffer;
    }

    RustBuffer encodeBytes(ByteString bytes) {
        RustBuffer buffer = allocateBuffer(Integer.BYTES + bytes.size());
        bytes.copyTo(viewBuffer(buffer).putInt(bytes.size()));
        return buffer;
    }

    RustBuffer encodeAbsent() {
        return encodeString("\0");
    }

    /** Copies and frees {@code buffer}. */
    ByteString consumeBuffer(RustBuffer buffer) {
        ByteString bytes = buffer.length == 0 ? ByteString.EMPTY : ByteString.copyFrom(viewBuffer(buffer));
        callWithStatus(RUNTIME_PREFIX + "rustbuffer_free", Void.class, buffer);
        return bytes;
    }

    private RustBuffer allocateBuffer(int length) {
        RustBuffer buffer = callWithStatus(RUNTIME_PREFIX + "rustbuffer_alloc", RustBuffer.class, (long) length);
        buffer.length = length;
        return buffer;
    }

    private static ByteBuffer viewBuffer(RustBuffer buffer) {
        return new Pointer(buffer.address).getByteBuffer(0, buffer.length).order(ByteOrder.BIG_ENDIAN);
    }

    private void pollFuture(long future, ResultType<?> type) {
        library.getFunction(RUNTIME_PREFIX + "rust_future_poll_" + type.suffix())
                .invokeVoid(new Object[] {future, continuation, future});
    }

    private void resumeCall(long future, byte pollResult, long callbackNanos) {
        PendingCall<?> call = requireNonNull(pendingCalls.get(future));
        long delayNanos = call.delayNanos().addAndGet(System.nanoTime() - callbackNanos);
        if (pollResult == POLL_READY) {
            pendingCalls.remove(future);
            delayMicros.recordValue(delayNanos / 1000);
            completeCall(future, call);
        } else {
            pollFuture(future, call.type());
        }
    }

    private <T> void completeCall(long future, PendingCall<T> call) {
        String suffix = call.type().suffix();
        try {
            call.result()
                    .complete(callWithStatus(
                            RUNTIME_PREFIX + "rust_future_complete_" + suffix,
                            call.type().javaType(),
                            future));
        } catch (IllegalStateException e) {
            call.result().completeExceptionally(e);
        }
        library.getFunction(RUNTIME_PREFIX + "rust_future_free_" + suffix).invokeVoid(new Object[] {future});
    }

    private <T> T callWithStatus(String symbol, Class<T> resultType, Object... arguments) {
        // RustCallStatus is a code and an error buffer. JNA passes an array much faster than a nested Structure.
        long[] status = new long[4];
        Object result = library.getFunction(symbol).invoke(resultType, ObjectArrays.<Object>concat(arguments, status));
        if ((byte) status[0] != 0) {
            byte[] error = status[2] == 0 ? new byte[0] : new Pointer(status[3]).getByteArray(0, (int) status[2]);
            throw new IllegalStateException(symbol + " failed: " + new String(error, StandardCharsets.UTF_8));
        }
        return resultType.cast(result);
    }
}
