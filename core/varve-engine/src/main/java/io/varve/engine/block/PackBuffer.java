package io.varve.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.state.OpenPack;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Function;

/** The blocks of a pack that is not stored yet. They wait for seconds, so they are kept where no garbage collection copies them. */
final class PackBuffer {
    private static final int CHUNK_BYTES = 32 << 10;
    private static final int MAX_FREE_CHUNK_COUNT = 2048;
    private static final Queue<ByteBuffer> FREE_CHUNKS = new ArrayBlockingQueue<>(MAX_FREE_CHUNK_COUNT);

    final long position;
    final String name;
    final List<Integer> blockSizes = new ArrayList<>();
    final List<Integer> owners = new ArrayList<>();
    int checksumSum;
    int byteCount;

    private final List<ByteBuffer> chunks = new ArrayList<>();

    PackBuffer(OpenPack pack) {
        this.position = pack.position();
        this.name = pack.name();
    }

    void addBlock(int owner, ByteString block) {
        owners.add(owner);
        blockSizes.add(block.size());
        for (int offset = 0; offset < block.size(); ) {
            if (byteCount % CHUNK_BYTES == 0) {
                ByteBuffer free = FREE_CHUNKS.poll();
                chunks.add(free == null ? ByteBuffer.allocateDirect(CHUNK_BYTES) : free);
            }
            ByteBuffer chunk = chunks.get(chunks.size() - 1);
            int length = Math.min(block.size() - offset, chunk.remaining());
            block.substring(offset, offset + length).copyTo(chunk);
            offset += length;
            byteCount += length;
        }
    }

    /** Returns the result of {@code encoder} for the body, and then frees the body's memory. */
    ByteBuffer encodeAndFree(Function<List<ByteString>, ByteBuffer> encoder) {
        ByteBuffer object = encoder.apply(chunks.stream()
                .map(chunk -> UnsafeByteOperations.unsafeWrap(chunk.flip()))
                .toList());
        chunks.forEach(chunk -> FREE_CHUNKS.offer(chunk.clear()));
        chunks.clear();
        return object;
    }
}
