package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The records applied since a freeze. It holds no object per entry, so the garbage collector has little to trace.
 *
 * <p>A node has too many tables for the CPU's caches, so each object on the way to a record costs a read of main memory. That is why all
 * families share one arena, and are found in an array (journal/peak.md).
 */
@SuppressWarnings("EnumOrdinal")
final class MemoryTable {
    /** Reflects this table and all older state, so only that of the active table is valid. */
    final SingletonCache singletons = new SingletonCache();

    private final Arena arena = new Arena();
    private final MemoryFamily[] families =
            Family.ALL.stream().map(family -> new MemoryFamily(arena)).toArray(MemoryFamily[]::new);
    private long keyCount;

    /** Applies all records in the first {@code length} of {@code bytes}, or none if they are malformed. */
    void applyRecords(byte[] bytes, int length) {
        IndexEntry record = new IndexEntry();
        for (int offset = 0; offset < length; offset = record.position) {
            Family family = Family.fromCode(bytes[offset]);
            record.decodeRecord(bytes, offset + 1);
            IndexEntry.checkLengths(family, record.keyLength, record.valueLength);
            checkArgument(
                    record.position <= length, "Index record at offset %s of %s bytes is truncated", offset, length);
        }
        IndexEntry match = new IndexEntry();
        for (int offset = 0; offset < length; offset = record.position) {
            record.decodeRecord(bytes, offset + 1);
            long address = arena.appendRecord(bytes, offset + 1, record.position - offset - 1);
            keyCount += getFamily(Family.fromCode(bytes[offset])).putRecord(record, address, match) ? 1 : 0;
            singletons.removeValue(record);
        }
    }

    MemoryFamily getFamily(Family family) {
        return families[family.ordinal()];
    }

    long getSizeBytes() {
        return arena.getSize() + keyCount * MemoryFamily.BYTES_PER_KEY;
    }
}
