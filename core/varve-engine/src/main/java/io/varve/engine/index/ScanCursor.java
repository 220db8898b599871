package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.List;

/** The live entries of a key range, merged from the memory tables and all runs. */
final class ScanCursor implements Cursor {
    /** The version bound that includes every entry. */
    static final long UNBOUNDED = Long.MIN_VALUE;

    private final MergingCursor entries = new MergingCursor();
    private final List<RunCursor> runCursors;
    private final long versionBound;
    private boolean hasEntry;

    /** Both lists are ordered from newest to oldest. */
    ScanCursor(List<EntryCursor> memoryCursors, List<RunCursor> runCursors, long versionBound) {
        this.runCursors = runCursors;
        this.versionBound = versionBound;
        memoryCursors.forEach(entries::addSource);
        try {
            runCursors.forEach(entries::addSource);
        } catch (CacheMissException e) {
            runCursors.forEach(RunCursor::readAhead);
            throw e;
        }
    }

    @Override
    public boolean next() {
        while (nextIncludingHidden()) {
            if (!isHidden()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean nextIncludingHidden() {
        try {
            hasEntry = entries.next();
            return hasEntry;
        } catch (CacheMissException e) {
            runCursors.forEach(RunCursor::readAhead);
            throw e;
        }
    }

    @Override
    public byte[] getKey() {
        checkState(hasEntry, "The cursor has no current entry");
        return entries.copyKey();
    }

    @Override
    public ByteString getValue() {
        checkState(hasEntry, "The cursor has no current entry");
        return entries.wrapValue();
    }

    @Override
    public boolean isHidden() {
        return entries.isTombstone() || (versionBound != UNBOUNDED && entries.getVersion() <= versionBound);
    }
}
