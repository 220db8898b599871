package io.varve.engine.catalog;

import com.google.common.primitives.Ints;
import io.varve.engine.format.Fork;
import io.varve.engine.format.InsertionEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.Insertion;
import io.varve.protocol.v1.TableChange;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflict of a publication that no block reveals: a branch and its parent have each upserted or replaced rows with the same new key.
 * It lists the bounds of what the branch has replaced in one table, and compares the parent's insertions since the fork with each.
 * Like any reader of the index, a call is repeated after a cache miss.
 */
final class BranchInsertions {
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private static final int MAX_DECLARED_HASH_COUNT = 4096;

    private final byte[] branchKey;
    private final byte[] parentKey;

    /** The bounds of the branch's new rows, by column. Null without any. */
    private @Nullable Map<String, Insertions.Selection> inserted;

    /** The bounds of the rows that the branch would have replaced. */
    private final SelectionList replaced;

    /** The branch's entries above this version are in those bounds. */
    private long nextBranchVersion;

    /** The parent's entries are compared up to {@code checkedVersion}, and from above {@code nextVersion} to {@code passVersion}. */
    private long checkedVersion;

    private long nextVersion;
    private long passVersion;

    BranchInsertions(
            byte[] branchKey, byte[] parentKey, long branchVersion, long forkVersion, SelectionList.Budget budget) {
        replaced = new SelectionList(budget);
        this.branchKey = branchKey;
        this.parentKey = parentKey;
        nextBranchVersion = branchVersion;
        checkedVersion = forkVersion;
        nextVersion = forkVersion;
        passVersion = forkVersion;
    }

    /** Reads the next page of the branch's insertions, and returns whether that was the last. */
    boolean readBranchPage(IndexView view, Lineage lineage) {
        nextBranchVersion = visitPage(
                view, branchKey, nextBranchVersion, lineage.getDatabase().getFirstVersion(), (version, entry) -> {
                    if (lineage.containsVersion(version)) {
                        Map<String, Insertions.Selection> added = Insertions.toSelections(entry.getBoundsList());
                        inserted = SelectionList.uniteColumns(
                                inserted == null ? added : inserted, added, MAX_DECLARED_HASH_COUNT);
                        if (entry.getHasSelection()) {
                            replaced.addSelection(Insertions.toSelections(entry.getSelectionList()));
                        }
                    }
                    // The next entry may miss the cache.
                    nextBranchVersion = version - 1;
                });
        return nextBranchVersion == lineage.getDatabase().getFirstVersion();
    }

    /** Returns an upper bound of the size of what {@link #declareInsertion} declares. */
    long countDeclaredBytes() {
        return inserted == null ? 0 : SelectionList.countBytes(List.of(inserted));
    }

    /** Drops the declared hashes, and then the ranges, while they exceed {@code maxBytes}. That can only add conflicts. */
    void limitDeclaredBytes(long maxBytes) {
        if (inserted != null && countDeclaredBytes() > maxBytes) {
            inserted = SelectionList.uniteColumns(inserted, inserted, 0);
            inserted = countDeclaredBytes() > maxBytes ? Map.of() : inserted;
        }
    }

    /** Includes the copy that {@link #declareInsertion} makes. */
    long estimateHeapBytes() {
        return 2 * countDeclaredBytes() + replaced.estimateHeapBytes();
    }

    /** Compares the next page of the parent's insertions, and returns whether all up to its latest version are compared. */
    boolean checkParentPage(IndexView view, Lineage parent, Fork fork, Supplier<FailureException> conflict) {
        if (replaced.isEmpty()) {
            return true;
        }
        if (fork.getLacksInsertions()) {
            throw conflict.get();
        }
        if (nextVersion == checkedVersion) {
            passVersion = parent.getVersion();
            nextVersion = passVersion;
        }
        nextVersion = visitPage(view, parentKey, nextVersion, checkedVersion, (version, entry) -> {
            if (replaced.anyMatch(selected -> Insertions.overlaps(entry, selected))
                    && parent.forTable(parentKey).containsVersion(version)) {
                throw conflict.get();
            }
        });
        if (nextVersion == checkedVersion) {
            checkedVersion = passVersion;
            nextVersion = passVersion;
        }
        return checkedVersion == parent.getVersion();
    }

    /** Declares the branch's insertions in {@code change}, so that the parent's concurrent upserts conflict with the publication. */
    void declareInsertion(TableChange.Builder change) {
        if (inserted != null) {
            Insertion.Builder insertion = change.getInsertionBuilder();
            inserted.forEach((column, selection) -> insertion
                    .addBoundsBuilder()
                    .setColumn(column)
                    .setLower(selection.lower())
                    .setUpper(selection.upper())
                    .addAllHashes(Ints.asList(selection.sortedHashes())));
        }
    }

    /** Visits the entries from {@code maxVersion} down to above {@code endVersion}, and returns the highest version that is left. */
    private static long visitPage(
            IndexView view,
            byte[] tableKey,
            long maxVersion,
            long endVersion,
            BiConsumer<Long, InsertionEntry> visitor) {
        Cursor cursor = view.scan(
                Family.INSERTIONS,
                VersionedEntries.encodeKey(tableKey, maxVersion),
                VersionedEntries.encodeKey(tableKey, endVersion));
        for (int byteCount = 0;
                cursor.next();
                byteCount += cursor.getKey().length + cursor.getValue().size()) {
            long version = Versions.decodeVersion(cursor.getKey());
            if (byteCount >= MAX_PAGE_BYTES) {
                return version;
            }
            visitor.accept(version, Insertions.INSERTIONS.parseValue(cursor.getValue()));
        }
        return endVersion;
    }
}
