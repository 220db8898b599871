package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/** Encodes sorted entries as pages with prefix-compressed keys. {@link PageCursor} decodes them. */
final class PageBuilder {
    /** The number of entries between restart points, whose keys are stored whole to allow a binary search. */
    private static final int RESTART_INTERVAL = 8;

    private final ByteWriter entries = new ByteWriter(1024);
    private final ByteWriter restartOffsets = new ByteWriter(64);
    private final ByteWriter lastKey = new ByteWriter(64);
    private int entryCount;

    void addEntry(IndexEntry entry) {
        int sharedLength = 0;
        if (entryCount++ % RESTART_INTERVAL == 0) {
            restartOffsets.writeInt(entries.getSize());
        } else {
            sharedLength = Arrays.mismatch(
                    lastKey.getArray(),
                    0,
                    lastKey.getSize(),
                    entry.keyBytes,
                    entry.keyOffset,
                    entry.keyOffset + entry.keyLength);
            checkState(sharedLength >= 0, "Duplicate key in an index page");
        }
        entries.writeVarint(sharedLength);
        entries.writeVarint(entry.keyLength - sharedLength);
        entries.writeVarint(entry.valueLength + 1);
        entries.writeBytes(entry.keyBytes, entry.keyOffset + sharedLength, entry.keyLength - sharedLength);
        entries.writeBytes(entry.buffer, entry.valueOffset, Math.max(0, entry.valueLength));
        lastKey.clear();
        lastKey.writeBytes(entry.keyBytes, entry.keyOffset, entry.keyLength);
    }

    int getSize() {
        return entries.getSize();
    }

    byte[] copyLastKey() {
        return lastKey.toByteArray();
    }

    /** Returns the current page and starts an empty one. */
    byte[] finishPage() {
        int entriesSize = entries.getSize();
        entries.writeBytes(restartOffsets);
        entries.writeInt(entriesSize);
        byte[] page = entries.toByteArray();
        entries.clear();
        restartOffsets.clear();
        entryCount = 0;
        return page;
    }
}
