package io.varve.engine.index;

/** The keys from {@code startKey} (inclusive) to {@code endKey} (exclusive). */
public final class KeyRange {
    final byte[] startKey;
    final byte[] endKey;

    public KeyRange(byte[] startKey, byte[] endKey) {
        this.startKey = startKey;
        this.endKey = endKey;
    }
}
