package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.Map;

/** The records applied since a freeze. It holds no object per entry, so the garbage collector has little to trace. */
final class MemoryTable {
    private final Arena arena = new Arena();
    private final Map<Family, MemoryFamily> families = new EnumMap<>(Family.class);
    private final IndexEntry record = new IndexEntry();
    private long keyCount;

    MemoryTable() {
        Family.ALL.forEach(family -> families.put(family, new MemoryFamily(arena)));
    }

    /** Applies all of {@code records}, or none if they are malformed. */
    void applyRecords(ByteString records) {
        if (records.isEmpty()) {
            return;
        }
        long address = arena.appendRecords(records);
        byte[] chunk = arena.getChunk(address);
        int start = (int) address;
        int end = start + records.size();
        for (int offset = start; offset < end; offset = record.position) {
            Family family = Family.fromCode(chunk[offset]);
            record.decodeRecord(chunk, offset + 1);
            IndexEntry.checkLengths(family, record.keyLength, record.valueLength);
            checkArgument(
                    record.position <= end,
                    "Index record at offset %s of %s bytes is truncated",
                    offset - start,
                    records.size());
        }
        for (int offset = start; offset < end; offset = record.position) {
            record.decodeRecord(chunk, offset + 1);
            if (getFamily(Family.fromCode(chunk[offset])).putRecord(record, address + (offset + 1 - start))) {
                keyCount++;
            }
        }
    }

    MemoryFamily getFamily(Family family) {
        return requireNonNull(families.get(family));
    }

    long getSizeBytes() {
        return arena.getSize() + keyCount * MemoryFamily.BYTES_PER_KEY;
    }
}
