package io.varve.storage.internal;

import io.varve.storage.ObjectBody;
import io.varve.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Reads a body in consecutive slices, so that an adapter copies little at a time and sees its progress. Not thread-safe. */
public final class BodySlicer {
    public static final int MAX_SLICE_BYTES = 128 << 10;

    private final ObjectBody body;
    private final Queue<ByteBuffer> remainingParts;
    private int remainingBytes;

    public BodySlicer(ObjectBody body) {
        this.body = body;
        remainingParts = new ArrayDeque<>(body.getParts());
        remainingBytes = body.getSize();
    }

    public boolean hasRemaining() {
        return remainingBytes > 0;
    }

    /** Returns views of the next slice, and adds a reference to the body that the caller must release. */
    public List<ByteBuffer> retainNextSlice() {
        if (!body.tryRetain()) {
            throw new StorageException("the body was released before it was sent", null);
        }
        List<ByteBuffer> views = new ArrayList<>();
        for (int missingBytes = getNextSliceSize(); missingBytes > 0; ) {
            ByteBuffer part = remainingParts.element();
            int length = Math.min(missingBytes, part.remaining());
            views.add(part.slice(part.position(), length));
            if (!part.position(part.position() + length).hasRemaining()) {
                remainingParts.remove();
            }
            missingBytes -= length;
            remainingBytes -= length;
        }
        return views;
    }

    /** Returns a heap copy of the next slice. */
    public ByteBuffer copyNextSlice() {
        ByteBuffer copy = ByteBuffer.allocate(getNextSliceSize());
        retainNextSlice().forEach(copy::put);
        body.release();
        return copy.flip();
    }

    private int getNextSliceSize() {
        return Math.min(MAX_SLICE_BYTES, remainingBytes);
    }
}
