package io.varve.engine.catalog;

import com.google.protobuf.MessageLite;
import io.varve.engine.index.Cursor;
import io.varve.engine.state.Query;
import io.varve.protocol.Limits;

/** Bounds one page of a listing by entry count and by size, and one turn of it by the entries that it reads or skips. */
final class PageBudget {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** Work is counted in bytes read. A turn then takes about a millisecond. */
    private static final int MAX_TURN_WORK = 2 * MAX_PAGE_BYTES;

    private static final int ENTRY_WORK = 256;
    private static final int SEEK_WORK = 16 << 10;

    private int remainingEntryCount;
    private int remainingBytes = MAX_PAGE_BYTES;
    private int remainingWork = MAX_TURN_WORK;
    private boolean hasEntry;
    private boolean isExceeded;

    /** Creates a budget of {@code limit} entries, where zero means the maximum. */
    PageBudget(int limit) {
        remainingEntryCount = limit <= 0 ? Limits.MAX_PAGE_ENTRIES : Math.min(limit, Limits.MAX_PAGE_ENTRIES);
    }

    /** Returns whether {@code entry} belongs in the page. The first entry always does. */
    boolean tryAdd(MessageLite entry) {
        isExceeded = remainingEntryCount <= 0 || remainingBytes <= 0;
        remainingEntryCount--;
        remainingBytes -= entry.getSerializedSize();
        hasEntry = true;
        return !isExceeded;
    }

    /** Returns whether the turn may read another index entry. */
    boolean tryContinue() {
        isExceeded |= remainingWork <= 0;
        return !isExceeded;
    }

    void recordEntry(Cursor cursor) {
        remainingWork -= ENTRY_WORK + (cursor.isHidden() ? 0 : cursor.getValue().size());
    }

    void recordSeek() {
        remainingWork -= SEEK_WORK;
    }

    /** Returns whether entries may be left for the next page. */
    boolean isExceeded() {
        return isExceeded;
    }

    /** Returns {@code has_more}. A caller cannot continue after an empty page, so the node does, from {@code nextKey}. */
    boolean finishPage(Query query, byte[] nextKey) {
        if (isExceeded && !hasEntry) {
            query.continueFrom(nextKey);
        }
        return isExceeded;
    }
}
