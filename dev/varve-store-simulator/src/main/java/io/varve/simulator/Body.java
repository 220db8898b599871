package io.varve.simulator;

import io.netty.buffer.ByteBuf;

/** The immutable bytes of an object. */
interface Body {
    int getSize();

    /** Returns a buffer that stays valid until the caller releases it, even if the object is deleted first. */
    ByteBuf readRange(int offset, int length);

    /** Drops one reference. The last one frees the storage. */
    void release();
}
