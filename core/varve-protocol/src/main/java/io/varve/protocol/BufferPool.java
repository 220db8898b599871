package io.varve.protocol;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Reuses arrays of about a block's size. A new one costs a thousand page faults, and brings a collection closer. */
public final class BufferPool {
    private static final int MAX_POOLED_BYTES = 5 << 20;
    /** Lets blocks of nearly equal sizes share an array. */
    private static final int SPARE_BYTES = 64 << 10;

    private static final Queue<byte[]> IDLE_BUFFERS =
            new ArrayBlockingQueue<>((int) Math.min(32, 1 + Runtime.getRuntime().maxMemory() / 32 / MAX_POOLED_BYTES));

    private BufferPool() {}

    /** Returns an array of at least {@code size} bytes, with arbitrary content. */
    public static byte[] acquireBuffer(int size) {
        if (size <= SPARE_BYTES || size + SPARE_BYTES > MAX_POOLED_BYTES) {
            return new byte[size];
        }
        byte[] buffer = IDLE_BUFFERS.poll();
        return buffer != null && buffer.length >= size ? buffer : new byte[size + SPARE_BYTES];
    }

    /** The caller must not use {@code buffer} afterwards. Omitting this call leaks nothing. */
    public static void releaseBuffer(byte[] buffer) {
        if (buffer.length > SPARE_BYTES && buffer.length <= MAX_POOLED_BYTES) {
            IDLE_BUFFERS.offer(buffer);
        }
    }
}
