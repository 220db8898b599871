package io.varve.engine.index;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Append-only storage for records. An address is a chunk index in the high 32 bits and an offset in the low 32. */
final class Arena {
    private static final int MIN_CHUNK_BYTES = 4 << 10;

    /** Below half of the smallest G1 region, so that a chunk is not a humongous object. */
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final List<byte[]> chunks = new ArrayList<>();
    private byte[] currentChunk = ByteArrays.EMPTY;
    private int position;
    private long size;

    /** Copies {@code records}, which must not be empty, into one chunk and returns their address. */
    long appendRecords(ByteString records) {
        if (records.size() > currentChunk.length - position) {
            int chunkSize = (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, size));
            currentChunk = new byte[records.size() > chunkSize / 4 ? records.size() : chunkSize];
            chunks.add(currentChunk);
            position = 0;
        }
        long address = ((long) (chunks.size() - 1) << Integer.SIZE) | position;
        records.copyTo(currentChunk, position);
        position += records.size();
        size += records.size();
        return address;
    }

    byte[] getChunk(long address) {
        return chunks.get((int) (address >>> Integer.SIZE));
    }

    long getSize() {
        return size;
    }
}
