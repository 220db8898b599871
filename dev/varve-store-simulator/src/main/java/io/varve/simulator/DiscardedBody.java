package io.varve.simulator;

import io.netty.buffer.ByteBuf;

/** What remains of a body that {@link BodySampling} did not keep. */
record DiscardedBody(int size) implements Body {
    @Override
    public int getSize() {
        return size;
    }

    @Override
    public ByteBuf readRange(int offset, int length) {
        throw new IllegalStateException("The body of " + size + " bytes was discarded");
    }

    @Override
    public void release() {
        // It has no storage.
    }
}
