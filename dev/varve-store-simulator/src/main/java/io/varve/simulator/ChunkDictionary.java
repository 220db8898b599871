package io.varve.simulator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Splits bodies into chunks at offsets that their content determines, and keeps equal chunks once. A benchmark's blocks are a few
 * templates with unique headers, so a body of them shrinks to about a twentieth and stays readable. Not thread-safe.
 */
final class ChunkDictionary {
    private static final int MIN_CHUNK_BYTES = 64;
    private static final int MAX_CHUNK_BYTES = 8 << 10;

    /** One offset in 1,024 ends a chunk. The high bits of the rolling hash depend on the last 64 bytes. */
    private static final long BOUNDARY_MASK = -1L << (Long.SIZE - 10);

    private static final long[] BYTE_HASHES = new SplittableRandom(1).longs(256).toArray();

    private final Cache<Long, Chunk> chunksByHash =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
    private byte[] buffer = new byte[0];

    private static final class Chunk {
        final byte[] bytes;

        /** What followed this chunk last time. Comparing with it is twenty times as fast as finding the next boundary. */
        @Nullable
        Chunk successor;

        Chunk(byte[] bytes) {
            this.bytes = bytes;
        }
    }

    /** Returns a body with the {@code content}, which it does not release. */
    Body deduplicateBody(ByteBuf content) {
        int size = content.readableBytes();
        buffer = buffer.length < size ? new byte[size] : buffer;
        content.readBytes(buffer, 0, size);
        List<Chunk> chunks = new ArrayList<>();
        Chunk previous = null;
        for (int offset = 0; offset < size; offset += previous.bytes.length) {
            Chunk chunk = previous == null ? null : previous.successor;
            if (chunk == null || !matchesBuffer(chunk, offset, Math.min(size, offset + chunk.bytes.length))) {
                chunk = internChunk(offset, findChunkEnd(offset, size));
            }
            if (previous != null) {
                previous.successor = chunk;
            }
            chunks.add(chunk);
            previous = chunk;
        }
        return new ChunkedBody(chunks.toArray(Chunk[]::new), size);
    }

    long countBytes() {
        return chunksByHash.asMap().values().stream()
                .mapToLong(chunk -> chunk.bytes.length)
                .sum();
    }

    private int findChunkEnd(int start, int size) {
        int limit = Math.min(size, start + MAX_CHUNK_BYTES);
        long hash = 0;
        for (int offset = start; offset < limit; offset++) {
            hash = (hash << 1) + BYTE_HASHES[buffer[offset] & 0xff];
            if ((hash & BOUNDARY_MASK) == 0 && offset - start >= MIN_CHUNK_BYTES) {
                return offset + 1;
            }
        }
        return limit;
    }

    private Chunk internChunk(int start, int end) {
        long hash = StoredObject.CONTENT_HASHER.hashBytesToLong(buffer, start, end - start);
        Chunk chunk = chunksByHash.getIfPresent(hash);
        if (chunk == null || !matchesBuffer(chunk, start, end)) {
            chunk = new Chunk(Arrays.copyOfRange(buffer, start, end));
            chunksByHash.put(hash, chunk);
        }
        return chunk;
    }

    private boolean matchesBuffer(Chunk chunk, int start, int end) {
        return Arrays.equals(chunk.bytes, 0, chunk.bytes.length, buffer, start, end);
    }

    private static final class ChunkedBody implements Body {
        private final Chunk[] chunks;
        private final int size;

        ChunkedBody(Chunk[] chunks, int size) {
            this.chunks = chunks;
            this.size = size;
        }

        @Override
        public int getSize() {
            return size;
        }

        /** Searches from the end, where the footers are. */
        @Override
        public ByteBuf readRange(int offset, int length) {
            byte[] result = new byte[length];
            int chunkEnd = size;
            for (int index = chunks.length - 1; chunkEnd > offset; index--) {
                byte[] bytes = chunks[index].bytes;
                int chunkStart = chunkEnd - bytes.length;
                int start = Math.max(chunkStart, offset);
                int end = Math.min(chunkEnd, offset + length);
                if (start < end) {
                    System.arraycopy(bytes, start - chunkStart, result, start - offset, end - start);
                }
                chunkEnd = chunkStart;
            }
            return Unpooled.wrappedBuffer(result);
        }

        @Override
        public void release() {
            // The garbage collector frees the chunks that no other body has.
        }
    }
}
