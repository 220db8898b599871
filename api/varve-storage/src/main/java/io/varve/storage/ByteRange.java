package io.varve.storage;

/** The bytes to read from an object. A range that extends beyond the object is clipped, possibly to nothing. */
public sealed interface ByteRange {
    static ByteRange all() {
        return new All();
    }

    /** Returns the offset of the first byte in an object of {@code objectSize} bytes. */
    long getStart(long objectSize);

    /** Returns the offset after the last byte in an object of {@code objectSize} bytes. */
    long getEnd(long objectSize);

    /** The whole object. */
    record All() implements ByteRange {
        @Override
        public long getStart(long objectSize) {
            return 0;
        }

        @Override
        public long getEnd(long objectSize) {
            return objectSize;
        }
    }

    /** The {@code length} bytes that start at {@code offset}. */
    record Slice(long offset, int length) implements ByteRange {
        public Slice {
            if (offset < 0 || length <= 0) {
                throw new IllegalArgumentException("Invalid range: offset " + offset + ", length " + length);
            }
        }

        @Override
        public long getStart(long objectSize) {
            return Math.min(offset, objectSize);
        }

        @Override
        public long getEnd(long objectSize) {
            return Math.min(getStart(objectSize) + length, objectSize);
        }
    }

    /** The last {@code length} bytes. */
    record Suffix(int length) implements ByteRange {
        public Suffix {
            if (length <= 0) {
                throw new IllegalArgumentException("Invalid suffix length " + length);
            }
        }

        @Override
        public long getStart(long objectSize) {
            return Math.max(0, objectSize - length);
        }

        @Override
        public long getEnd(long objectSize) {
            return objectSize;
        }
    }
}
