package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.TableRestore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides the offsets of a restore of tables (R86). Only the caller knows which offset belongs to which table. One that stays ahead of its
 * table makes its consumer skip the removed rows, and one that is restored without its table makes it store rows twice.
 */
final class OffsetRestorer {
    /** Bounds the time that the decision takes on the shard's event loop. */
    private static final int MAX_COMPARED_OFFSET_COUNT = 10_000;

    private static final int MAX_REPORTED_NAME_COUNT = 10;

    private final IndexView view;
    private final String name;
    private final DatabaseEntry database;
    private final TableRestore restore;

    /** A pattern is a name, or a prefix and {@code *}. */
    private final Map<String, Boolean> isRestoredByPattern = new HashMap<>();

    /** The longest comes first. */
    private final List<String> prefixPatterns;

    private OffsetRestorer(IndexView view, String name, DatabaseEntry database, TableRestore restore) {
        this.view = view;
        this.name = name;
        this.database = database;
        this.restore = restore;
        restore.getRestoredOffsetsList().forEach(pattern -> isRestoredByPattern.put(pattern, true));
        restore.getKeptOffsetsList().forEach(pattern -> isRestoredByPattern.put(pattern, false));
        prefixPatterns = isRestoredByPattern.keySet().stream()
                .filter(pattern -> pattern.endsWith("*"))
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
    }

    /** Records the restored offsets with the next version of {@code database} and returns them, or fails with {@code OFFSET_CONFLICT}. */
    static List<OffsetChange> restoreOffsets(
            Decision decision, String name, DatabaseEntry database, TableRestore restore) {
        List<OffsetChange> changes = new OffsetRestorer(decision.getView(), name, database, restore).listChanges();
        Offsets.changeOffsets(decision, name, database, changes);
        return changes;
    }

    private List<OffsetChange> listChanges() {
        Lineage source = new Lineage(view, name, database, restore.getVersion());
        Lineage latest = new Lineage(view, name, database, database.getVersion());
        List<OffsetChange> changes = new ArrayList<>();
        List<String> unmatchedNames = new ArrayList<>();
        for (String offset : listCandidates()) {
            long sourceValue = Offsets.readValue(view, name, offset, source);
            long latestValue = Offsets.readValue(view, name, offset, latest);
            if (sourceValue == latestValue) {
                continue;
            }
            if (findPattern(offset) == null) {
                unmatchedNames.add("'" + offset + "'");
            } else {
                changes.add(OffsetChange.newBuilder()
                        .setName(offset)
                        .setExpectedValue(latestValue)
                        .setValue(sourceValue)
                        .build());
            }
        }
        if (!unmatchedNames.isEmpty()) {
            throw newConflict(
                    "the offsets %s%s have changed since version %d. Name those of the restored tables with --restore-offset, and the others with --keep-offset"
                            .formatted(
                                    String.join(
                                            ", ",
                                            unmatchedNames.subList(
                                                    0, Math.min(unmatchedNames.size(), MAX_REPORTED_NAME_COUNT))),
                                    unmatchedNames.size() > MAX_REPORTED_NAME_COUNT
                                            ? " and " + (unmatchedNames.size() - MAX_REPORTED_NAME_COUNT) + " more"
                                            : "",
                                    restore.getVersion()));
        }
        if (changes.size() > Limits.MAX_OFFSETS_PER_COMMIT) {
            throw newConflict("the restore would change %d offsets; the limit is %d. Keep some, and set them afterwards"
                    .formatted(changes.size(), Limits.MAX_OFFSETS_PER_COMMIT));
        }
        return changes;
    }

    /** Returns the offsets that the caller does not keep, and that a commit or a restore may have changed since the source. */
    private List<String> listCandidates() {
        byte[] databaseKey = Keys.encode(name);
        byte[] endKey = Keys.getPrefixEnd(databaseKey);
        List<String> candidates = new ArrayList<>();
        byte[] startKey = databaseKey;
        for (int count = 1; ; count++) {
            Cursor cursor = view.scan(Family.OFFSETS, startKey, endKey);
            if (!cursor.next()) {
                return candidates;
            }
            if (count > MAX_COMPARED_OFFSET_COUNT) {
                throw newConflict(
                        "it has over %d offsets to compare. Keep some by a prefix, as in --keep-offset 'PREFIX*'"
                                .formatted(MAX_COMPARED_OFFSET_COUNT));
            }
            String offset = Keys.decodeName(cursor.getKey(), databaseKey.length);
            startKey = Keys.getPrefixEnd(Keys.append(databaseKey, offset));
            String pattern = findPattern(offset);
            if (pattern == null || isRestoredByPattern.getOrDefault(pattern, true)) {
                if (Math.max(Versions.decodeVersion(cursor.getKey()), database.getRestoreVersion())
                        > restore.getVersion()) {
                    candidates.add(offset);
                }
            } else if (pattern.endsWith("*")) {
                String prefix = pattern.substring(0, pattern.length() - 1);
                if (restore.getRestoredOffsetsList().stream().noneMatch(other -> other.startsWith(prefix))) {
                    startKey = Offsets.encodePrefixEnd(name, prefix);
                }
            }
        }
    }

    /** Returns the most specific pattern that matches {@code offset}. */
    private @Nullable String findPattern(String offset) {
        if (isRestoredByPattern.containsKey(offset)) {
            return offset;
        }
        return prefixPatterns.stream()
                .filter(pattern -> offset.regionMatches(0, pattern, 0, pattern.length() - 1))
                .findFirst()
                .orElse(null);
    }

    private FailureException newConflict(String detail) {
        return Databases.newConflict(FailureCode.OFFSET_CONFLICT, name, database, detail);
    }
}
