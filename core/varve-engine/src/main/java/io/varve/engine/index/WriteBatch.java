package io.varve.engine.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;

/** Encodes puts and deletions as log records. The concatenation of two encodings is a valid encoding. */
public final class WriteBatch {
    /** Holds the records of a typical commit. */
    private static final int INITIAL_CAPACITY = 768;

    private final ByteWriter records = new ByteWriter(INITIAL_CAPACITY);

    public void put(Family family, byte[] key, byte[] value) {
        writeKey(family, key, value.length);
        records.writeBytes(value, 0, value.length);
    }

    public void put(Family family, byte[] key, MessageLite value) {
        writeKey(family, key, value.getSerializedSize());
        records.writeMessage(value);
    }

    public void delete(Family family, byte[] key) {
        writeKey(family, key, IndexEntry.TOMBSTONE);
    }

    public boolean isEmpty() {
        return getSize() == 0;
    }

    /** Returns the size of the encoding in bytes. */
    public int getSize() {
        return records.getSize();
    }

    /** Returns the records written so far. Later writes do not change the result. */
    public ByteString toRecords() {
        return UnsafeByteOperations.unsafeWrap(records.getArray(), 0, records.getSize());
    }

    byte[] getArray() {
        return records.getArray();
    }

    private void writeKey(Family family, byte[] key, int valueLength) {
        IndexEntry.checkLengths(family, key.length, valueLength);
        records.writeVarint(family.code);
        records.writeVarint(key.length);
        records.writeVarint(valueLength + 1);
        records.writeBytes(key, 0, key.length);
    }
}
