package io.varve.engine.index;

import com.google.protobuf.ByteString;

/** Iterates over entries in unsigned key order. It is valid only until the reader that opened it returns. */
public interface Cursor {
    /** Moves to the next entry, initially the first, and returns whether there is one. */
    boolean next();

    /** Like {@link #next}, but also stops at the entries that it would skip, so that the caller can bound its work. */
    boolean nextIncludingHidden();

    /** Returns whether the current entry is deleted or outside the scan's version range. Only its key is valid then. */
    boolean isHidden();

    /** Returns a copy of the current key. */
    byte[] getKey();

    /** Returns the current value, which shares memory like the result of {@link IndexView#get}. */
    ByteString getValue();
}
