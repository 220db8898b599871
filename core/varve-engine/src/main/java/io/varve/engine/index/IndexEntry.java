package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A reusable pointer to the key and the value of one entry, so that iteration allocates nothing. */
class IndexEntry {
    static final int MAX_KEY_BYTES = 16 << 10;
    static final int MAX_VALUE_BYTES = 64 << 20;

    /** The value length of a deletion. */
    static final int TOMBSTONE = -1;

    byte[] keyBytes = ByteArrays.EMPTY;
    int keyOffset;
    int keyLength;

    /** The encoded entries, which include the value. */
    byte[] buffer = ByteArrays.EMPTY;

    int valueOffset;
    int valueLength;

    /** The offset in {@link #buffer} of the next byte to decode. */
    int position;

    static void checkLengths(Family family, int keyLength, int valueLength) {
        checkArgument(keyLength <= MAX_KEY_BYTES, "Index key has %s bytes; the limit is %s", keyLength, MAX_KEY_BYTES);
        checkArgument(
                valueLength <= MAX_VALUE_BYTES,
                "Index value has %s bytes; the limit is %s",
                valueLength,
                MAX_VALUE_BYTES);
        checkArgument(
                family.access != Family.Access.VERSION_BOUNDED || valueLength == TOMBSTONE || valueLength >= Long.BYTES,
                "Value in %s has %s bytes; its leading version needs 8",
                family,
                valueLength);
    }

    /** Points at the record whose key length is at {@code offset}. The caller checks its bounds. */
    final void decodeRecord(byte[] records, int offset) {
        buffer = records;
        keyBytes = records;
        position = offset;
        keyLength = readVarint();
        valueLength = readVarint() - 1;
        keyOffset = position;
        skipToNextEntry(keyLength);
    }

    /** Skips {@code storedKeyLength} bytes and the value that follows them. */
    final void skipToNextEntry(int storedKeyLength) {
        valueOffset = position + storedKeyLength;
        position = valueOffset + Math.max(0, valueLength);
    }

    final int readVarint() {
        int value = 0;
        for (int shift = 0; shift < 28 && position < buffer.length; shift += 7) {
            byte next = buffer[position++];
            value |= (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("Index entry has a length that is truncated or exceeds 4 bytes");
    }

    final int compareKey(byte[] other) {
        return Arrays.compareUnsigned(keyBytes, keyOffset, keyOffset + keyLength, other, 0, other.length);
    }

    final int compareKey(IndexEntry other) {
        return Arrays.compareUnsigned(
                keyBytes,
                keyOffset,
                keyOffset + keyLength,
                other.keyBytes,
                other.keyOffset,
                other.keyOffset + other.keyLength);
    }

    final long hashKey() {
        return ByteArrays.hashKey(keyBytes, keyOffset, keyLength);
    }

    final byte[] copyKey() {
        return Arrays.copyOfRange(keyBytes, keyOffset, keyOffset + keyLength);
    }

    /** Replaces the key after its first {@code sharedLength} bytes. This entry must own {@link #keyBytes}. */
    final void setKeySuffix(int sharedLength, byte[] source, int offset, int length) {
        keyLength = sharedLength + length;
        if (keyLength > keyBytes.length) {
            keyBytes = Arrays.copyOf(keyBytes, Math.min(MAX_KEY_BYTES, 2 * keyLength));
        }
        System.arraycopy(source, offset, keyBytes, sharedLength, length);
    }

    final boolean isTombstone() {
        return valueLength == TOMBSTONE;
    }

    /** Returns the leading version of a value. */
    final long getVersion() {
        return ByteArrays.getLong(buffer, valueOffset);
    }

    final ByteString wrapValue() {
        return UnsafeByteOperations.unsafeWrap(buffer, valueOffset, valueLength);
    }
}
