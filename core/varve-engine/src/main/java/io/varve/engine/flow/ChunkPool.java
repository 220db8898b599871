package io.varve.engine.flow;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.runtime.HeapLimits;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reference-counted chunks of direct memory. Thread-safe.
 *
 * <p>A chunk is reused after its last release. One that is never released, as when its epoch ends, is freed by the garbage collector.
 */
public final class ChunkPool {
    public static final int CHUNK_BYTES = 32 << 10;

    /** An eighth of a small heap, whose size also limits direct memory. */
    private static final int MAX_FREE_CHUNK_COUNT = HeapLimits.scaleToHeap(128 << 20) / CHUNK_BYTES;

    /** The nodes of a process share these. */
    private static final Queue<ByteBuffer> FREE_BUFFERS = new ArrayBlockingQueue<>(MAX_FREE_CHUNK_COUNT);

    /** Tests run with assertions, and then read zeros from a chunk that they use after its release. */
    private static final byte[] RELEASED_CONTENT = new byte[ChunkPool.class.desiredAssertionStatus() ? CHUNK_BYTES : 0];

    private final AtomicInteger unreleasedCount = new AtomicInteger();

    /** Returns an empty chunk, to which the caller holds the only reference. */
    public Chunk acquireChunk() {
        ByteBuffer buffer = FREE_BUFFERS.poll();
        unreleasedCount.incrementAndGet();
        return new Chunk(buffer == null ? ByteBuffer.allocateDirect(CHUNK_BYTES) : buffer);
    }

    /** Includes the chunks that were left to the garbage collector. */
    public int countUnreleasedChunks() {
        return unreleasedCount.get();
    }

    /** A buffer of {@link #CHUNK_BYTES}, which only the holder of a reference may use. */
    public final class Chunk {
        private final ByteBuffer buffer;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private Chunk(ByteBuffer buffer) {
            this.buffer = buffer;
        }

        public ByteBuffer getBuffer() {
            return buffer;
        }

        public void retain() {
            checkState(referenceCount.getAndIncrement() > 0, "A chunk was retained after its last release");
        }

        public void release() {
            int count = referenceCount.decrementAndGet();
            checkState(count >= 0, "A chunk was released more often than it was retained");
            if (count == 0) {
                unreleasedCount.decrementAndGet();
                FREE_BUFFERS.offer(buffer.clear().put(0, RELEASED_CONTENT));
            }
        }
    }
}
