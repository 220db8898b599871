package io.varve.engine.catalog;

import io.varve.engine.format.Fork;
import io.varve.engine.format.InsertionEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.Insertion;
import io.varve.protocol.v1.TableChange;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflict of a publication that no block reveals: a branch and its parent have each upserted or replaced rows with the same new key.
 * It unites the bounds of what the branch has replaced in one table, and compares the parent's insertions since the fork with them.
 * Like any reader of the index, a call is repeated after a cache miss.
 */
final class BranchInsertions {
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** Beyond this, only the ranges count. */
    private static final int MAX_HASH_COUNT = 500_000;

    private static final int MAX_DECLARED_HASH_COUNT = 4096;

    private final byte[] branchKey;
    private final byte[] parentKey;

    /** The bounds of the branch's new rows, and of those that it would have replaced, by column. Null without any. */
    private @Nullable Map<String, Insertions.Selection> inserted;

    private @Nullable Map<String, Insertions.Selection> replaced;

    /** The branch's entries above this version are in those bounds. */
    private long nextBranchVersion;

    /** The parent's entries are compared up to {@code checkedVersion}, and from above {@code nextVersion} to {@code passVersion}. */
    private long checkedVersion;

    private long nextVersion;
    private long passVersion;

    BranchInsertions(byte[] branchKey, byte[] parentKey, long branchVersion, long forkVersion) {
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
                        inserted = uniteBounds(inserted, entry.getBoundsList());
                        replaced = entry.getHasSelection() ? uniteBounds(replaced, entry.getSelectionList()) : replaced;
                    }
                });
        return nextBranchVersion == lineage.getDatabase().getFirstVersion();
    }

    /** Compares the next page of the parent's insertions, and returns whether all up to its latest version are compared. */
    boolean checkParentPage(IndexView view, Lineage parent, Fork fork, Supplier<FailureException> conflict) {
        Map<String, Insertions.Selection> selected = replaced;
        if (selected == null) {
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
            if (Insertions.overlaps(entry, selected)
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
                    .addAllHashes(
                            selection.hashes().size() <= MAX_DECLARED_HASH_COUNT ? selection.hashes() : Set.of()));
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

    /** Keeps the columns that both have. It reuses the hash sets of {@code union}, so adding the same bounds again changes nothing. */
    private static Map<String, Insertions.Selection> uniteBounds(
            @Nullable Map<String, Insertions.Selection> union, List<InsertionEntry.Bounds> added) {
        Map<String, Insertions.Selection> united = new TreeMap<>();
        for (InsertionEntry.Bounds bounds : added) {
            Insertions.Selection earlier = union == null
                    ? new Insertions.Selection(
                            bounds.getLower(), bounds.getUpper(), new TreeSet<>(bounds.getHashesList()))
                    : union.get(bounds.getColumn());
            if (earlier == null) {
                continue;
            }
            Set<Integer> hashes = earlier.hashes();
            if (bounds.getHashesCount() == 0 || hashes.size() > MAX_HASH_COUNT) {
                hashes.clear();
            } else if (!hashes.isEmpty()) {
                hashes.addAll(bounds.getHashesList());
            }
            united.put(
                    bounds.getColumn(),
                    new Insertions.Selection(
                            Collections.min(List.of(earlier.lower(), bounds.getLower()), Insertions.ORDER),
                            Collections.max(List.of(earlier.upper(), bounds.getUpper()), Insertions.ORDER),
                            hashes));
        }
        return united;
    }
}
