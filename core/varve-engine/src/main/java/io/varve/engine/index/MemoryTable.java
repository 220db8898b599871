package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;

/** The records applied since a freeze. It holds no object per entry, so the garbage collector has little to trace. */
final class MemoryTable {
    private final Map<Family, MemoryFamily> families = new EnumMap<>(Family.class);
    private long sizeBytes;

    MemoryTable() {
        Family.ALL.forEach(family -> families.put(family, new MemoryFamily()));
    }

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
        for (int offset = 0; offset < length; offset = record.position) {
            MemoryFamily family = getFamily(Family.fromCode(bytes[offset]));
            record.decodeRecord(bytes, offset + 1);
            sizeBytes -= family.getSizeBytes();
            family.putRecord(record, offset + 1);
            sizeBytes += family.getSizeBytes();
        }
    }

    MemoryFamily getFamily(Family family) {
        return requireNonNull(families.get(family));
    }

    long getSizeBytes() {
        return sizeBytes;
    }
}
