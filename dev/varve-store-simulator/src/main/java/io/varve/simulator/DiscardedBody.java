package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** What remains of a body that {@link BodySampling} did not keep: its end, because a new leader reads the footers of recent packs. */
final class DiscardedBody implements Body {
    private static final int MAX_SUFFIX_BYTES = 128;

    private final int size;
    private final byte[] suffix;

    DiscardedBody(Body body) {
        size = body.getSize();
        int length = Math.min(MAX_SUFFIX_BYTES, size / 2);
        ByteBuf range = body.readRange(size - length, length);
        suffix = ByteBufUtil.getBytes(range);
        range.release();
    }

    boolean keepsBytesFrom(long offset) {
        return offset >= size - suffix.length;
    }

    @Override
    public int getSize() {
        return size;
    }

    @Override
    public ByteBuf readRange(int offset, int length) {
        return Unpooled.wrappedBuffer(suffix, offset - (size - suffix.length), length);
    }

    @Override
    public void release() {
        // It has no storage outside the heap.
    }
}
