package io.varve.engine.index;

import io.varve.engine.flow.RequestMemory;
import java.util.Arrays;

/** Append-only storage for records. An address is a chunk index in the high 32 bits and an offset in the low 32. */
final class Arena {
    private static final int MIN_CHUNK_BYTES = 1 << 10;
    private static final int MAX_CHUNK_BYTES = 128 << 10;

    private byte[][] chunks = new byte[1][];
    private int chunkCount;
    private byte[] currentChunk = ByteArrays.EMPTY;
    private int position;
    private long size;

    /** Copies a record of {@code length} bytes into one chunk and returns its address. */
    long appendRecord(byte[] source, int offset, int length) {
        if (length > currentChunk.length - position) {
            int chunkSize = (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, size));
            currentChunk = new byte[length > chunkSize / 4 ? length : chunkSize];
            if (chunkCount == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * chunkCount);
            }
            chunks[chunkCount++] = currentChunk;
            position = 0;
        }
        long address = ((long) (chunkCount - 1) << Integer.SIZE) | position;
        System.arraycopy(source, offset, currentChunk, position, length);
        position += length;
        size += RequestMemory.estimateArrayBytes(length);
        return address;
    }

    byte[] getChunk(long address) {
        return chunks[(int) (address >>> Integer.SIZE)];
    }

    long getSize() {
        return size;
    }
}
