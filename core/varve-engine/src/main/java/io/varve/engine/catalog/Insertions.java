package io.varve.engine.catalog;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.InsertionEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NoInsertion;
import io.varve.protocol.v1.TableChange;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Detects the conflict that no removed block reveals: two commits that each insert rows that the other would replace. */
final class Insertions {
    static final StateFamily<InsertionEntry> INSERTIONS = new StateFamily<>(Family.INSERTIONS, InsertionEntry.parser());
    static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    /** Bounds the work of one check. Beyond it the commit conflicts, and its next attempt names a later version. */
    private static final int MAX_SCANNED_BYTES = 512 << 10;

    /** The values of one column. {@code sortedHashes} is empty if any value in the range may occur. */
    @SuppressWarnings("ArrayRecordComponent") // A publication holds millions of hashes.
    record Selection(ByteString lower, ByteString upper, int[] sortedHashes) {
        static Selection fromBounds(InsertionEntry.Bounds bounds) {
            int[] hashes = Ints.toArray(bounds.getHashesList());
            Arrays.sort(hashes);
            return new Selection(bounds.getLower(), bounds.getUpper(), hashes);
        }

        boolean overlaps(InsertionEntry.Bounds inserted) {
            return ORDER.compare(lower, inserted.getUpper()) <= 0
                    && ORDER.compare(upper, inserted.getLower()) >= 0
                    && (sortedHashes.length == 0 || inserted.getHashesCount() == 0 || containsAnyHash(inserted));
        }

        private boolean containsAnyHash(InsertionEntry.Bounds inserted) {
            return IntStream.range(0, inserted.getHashesCount())
                    .anyMatch(index -> Arrays.binarySearch(sortedHashes, inserted.getHashes(index)) >= 0);
        }

        /** The result has no hashes if either operand has none, or if there are more than {@code maxHashCount}. */
        Selection unite(Selection other, int maxHashCount) {
            int[] hashes = sortedHashes.length == 0 || other.sortedHashes.length == 0
                    ? new int[0]
                    : Arrays.stream(Ints.concat(sortedHashes, other.sortedHashes))
                            .sorted()
                            .distinct()
                            .toArray();
            return new Selection(
                    Collections.min(List.of(lower, other.lower), ORDER),
                    Collections.max(List.of(upper, other.upper), ORDER),
                    hashes.length > maxHashCount ? new int[0] : hashes);
        }
    }

    private Insertions() {}

    /** Checks the {@code no_insertion} of {@code change}, and records its {@code insertion} with the next version. */
    static void applyChange(
            Decision decision, String name, DatabaseEntry database, byte[] tableKey, TableChange change) {
        if (change.hasNoInsertion() && mayConflict(decision.getView(), database, tableKey, change.getNoInsertion())) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    name,
                    database,
                    "table '" + change.getTable() + "' may have received rows within the commit's bounds after version "
                            + change.getNoInsertion().getSinceVersion());
        }
        InsertionEntry.Builder entry = InsertionEntry.newBuilder();
        if (change.getTruncate() && change.getAddedBlocksCount() + change.getStagedBlockCount() > 0) {
            // An overwrite replaces every row and can insert any, so it has no bounds.
            entry.setHasSelection(database.hasFork());
        } else if (change.hasInsertion()) {
            entry.addAllBounds(Lists.transform(change.getInsertion().getBoundsList(), Insertions::toRecord));
            if (database.hasFork() && change.hasNoInsertion()) {
                entry.setHasSelection(true)
                        .addAllSelection(
                                Lists.transform(change.getNoInsertion().getBoundsList(), Insertions::toRecord));
            }
        } else {
            return;
        }
        INSERTIONS.put(
                decision.getBatch(), VersionedEntries.encodeKey(tableKey, database.getVersion() + 1), entry.build());
    }

    private static InsertionEntry.Bounds toRecord(ColumnBounds bounds) {
        return InsertionEntry.Bounds.newBuilder()
                .setColumn(bounds.getColumn())
                .setLower(bounds.getLower())
                .setUpper(bounds.getUpper())
                .addAllHashes(bounds.getHashesList())
                .build();
    }

    /** Returns {@code bounds} by column. */
    static Map<String, Selection> toSelections(List<InsertionEntry.Bounds> bounds) {
        Map<String, Selection> selections = new TreeMap<>();
        bounds.forEach(column -> selections.put(column.getColumn(), Selection.fromBounds(column)));
        return selections;
    }

    private static boolean mayConflict(IndexView view, DatabaseEntry database, byte[] tableKey, NoInsertion condition) {
        long sinceVersion = condition.getSinceVersion();
        // The entry of an expired version may be gone.
        if (sinceVersion
                        < Math.max(Lineage.findLastRestoreVersion(view, tableKey, database), database.getFirstVersion())
                || sinceVersion < Retention.getHorizon(database) - 1
                || sinceVersion > database.getVersion()) {
            return true;
        }
        Map<String, Selection> selected =
                toSelections(Lists.transform(condition.getBoundsList(), Insertions::toRecord));
        Cursor cursor = view.scan(
                Family.INSERTIONS,
                VersionedEntries.encodeKey(tableKey, database.getVersion() + 1),
                VersionedEntries.encodeKey(tableKey, sinceVersion));
        int byteCount = 0;
        while (cursor.next()) {
            byteCount += cursor.getKey().length + cursor.getValue().size();
            if (byteCount > MAX_SCANNED_BYTES || overlaps(INSERTIONS.parseValue(cursor.getValue()), selected)) {
                return true;
            }
        }
        return false;
    }

    static boolean overlaps(InsertionEntry entry, Map<String, Selection> selected) {
        return entry.getBoundsList().stream().allMatch(inserted -> {
            Selection selection = selected.get(inserted.getColumn());
            return selection == null || selection.overlaps(inserted);
        });
    }
}
