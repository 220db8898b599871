package io.varve.engine.catalog;

import com.google.protobuf.MessageLite;
import io.varve.protocol.Limits;

/** Bounds one page of a listing by entry count and by size. */
public final class PageBudget {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private int remainingEntryCount;
    private int remainingBytes = MAX_PAGE_BYTES;
    private boolean isExceeded;

    /** Creates a budget of {@code limit} entries, where zero means the maximum. */
    public PageBudget(int limit) {
        remainingEntryCount = limit <= 0 ? Limits.MAX_PAGE_ENTRIES : Math.min(limit, Limits.MAX_PAGE_ENTRIES);
    }

    /** Returns whether {@code entry} belongs in the page. The first entry always does. */
    public boolean tryAdd(MessageLite entry) {
        isExceeded = remainingEntryCount <= 0 || remainingBytes <= 0;
        remainingEntryCount--;
        remainingBytes -= entry.getSerializedSize();
        return !isExceeded;
    }

    /** Returns whether an entry was left for the next page. */
    public boolean isExceeded() {
        return isExceeded;
    }
}
