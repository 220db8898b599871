package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scans a key range for one page of a listing, within the work of one turn. */
public final class PageScan {
    /** Passing this many entries costs about as much as a seek. */
    private static final int MAX_PASSED_ENTRY_COUNT = 32;

    private final Query query;
    private final Family family;
    private final byte[] toExclusive;
    private final PageBudget budget;
    private Cursor cursor;

    /** All lower keys are done. */
    private byte[] minKey;

    public PageScan(Query query, Family family, byte[] fromInclusive, byte[] toExclusive, int limit) {
        this.query = query;
        this.family = family;
        this.toExclusive = toExclusive;
        budget = new PageBudget(limit);
        minKey = query.selectStartKey(fromInclusive);
        cursor = query.getView().scan(family, minKey, toExclusive);
    }

    /** Moves to the next entry, and returns false at the end of the range, the page or the turn. */
    public boolean next() {
        int passedCount = 0;
        while (budget.tryContinue() && cursor.nextIncludingHidden()) {
            budget.recordEntry(cursor);
            byte[] key = cursor.getKey();
            if (Arrays.compareUnsigned(key, minKey) >= 0) {
                minKey = key;
                if (!cursor.isHidden()) {
                    return true;
                }
            } else if (++passedCount == MAX_PASSED_ENTRY_COUNT) {
                recordSeek();
                cursor = query.getView().scan(family, minKey, toExclusive);
            }
        }
        return false;
    }

    /** In place of {@link #next}: returns the next name under which a branch or its {@code inheritance} has an entry, or null. */
    @Nullable
    String nextName(byte[] branchKey, Inheritance inheritance) {
        if (!budget.tryContinue()) {
            return null;
        }
        recordSeek();
        Cursor own = getView().scan(family, minKey, toExclusive);
        Cursor inherited = getView().scan(family, inheritance.mapKey(minKey), inheritance.mapKey(toExclusive));
        byte[] ownKey = own.next() ? own.getKey() : null;
        byte[] inheritedKey = inherited.next()
                ? Keys.append(branchKey, Keys.decodeName(inherited.getKey(), Keys.encode(inheritance.name()).length))
                : null;
        byte[] key = ownKey == null || (inheritedKey != null && Arrays.compareUnsigned(inheritedKey, ownKey) < 0)
                ? inheritedKey
                : ownKey;
        return key == null ? null : Keys.decodeName(key, branchKey.length);
    }

    IndexView getView() {
        return query.getView();
    }

    byte[] getKey() {
        return cursor.getKey();
    }

    public ByteString getValue() {
        return cursor.getValue();
    }

    /** Makes {@link #next} pass over all keys below {@code key}. */
    void skipTo(byte[] key) {
        minKey = key;
    }

    /** Counts a lookup that the caller made for the current entry. */
    void recordSeek() {
        budget.recordSeek();
    }

    /** Passes {@code entry} to {@code page}, unless the page is full. */
    public <T extends MessageLite> void addEntry(T entry, Consumer<T> page) {
        if (budget.tryAdd(entry)) {
            page.accept(entry);
        }
    }

    /** Returns {@code has_more}, after {@link #next} has returned false. */
    public boolean finishPage() {
        return budget.finishPage(query, minKey);
    }
}
