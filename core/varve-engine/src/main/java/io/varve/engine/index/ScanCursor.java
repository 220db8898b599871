package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.List;

/** The live entries of a key range, merged from the memory tables and all runs. */
final class ScanCursor implements Cursor {
    private final MergingCursor entries = new MergingCursor();
    private final List<RunCursor> runCursors;
    private final VersionRange versions;
    private boolean hasEntry;

    /** Both lists are ordered from newest to oldest. */
    ScanCursor(List<EntryCursor> memoryCursors, List<RunCursor> runCursors, VersionRange versions) {
        this.runCursors = runCursors;
        this.versions = versions;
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
        return entries.isTombstone() || !versions.containsEntry(entries);
    }
}
