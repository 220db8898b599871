package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Sets;
import io.varve.engine.format.BranchEntry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.OffsetEntry;
import io.varve.engine.format.PublicationEntry;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.PublishBranch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What a publication takes from one version of a branch. It is read in turns, each of which may be repeated after a cache miss. */
final class PublicationPlan {
    private static final int PAGES_PER_TURN = 8;

    /** The part of a commit's metadata that the bounds of its insertions may take. */
    private static final int MAX_DECLARED_BYTES = Limits.MAX_TABLE_METADATA_BYTES_PER_COMMIT / 4;

    final String branchName;
    final DatabaseEntry branch;
    final BranchEntry record;

    /** The tables that the publication covers, with or without a change. */
    final Set<String> tableNames = new TreeSet<>();

    /** Those of {@link #tableNames} that the branch has committed to. Their keys need carrying, even if the changes cancel out. */
    final Set<String> committedTables = new TreeSet<>();

    /** The tables that the branch has changed since its fork or their publication, and that this one omits. */
    final Set<String> omittedTables = new TreeSet<>();

    /** The latest publication of a named table, if there is one. */
    @Nullable
    PublicationEntry repeated;

    final List<TablePublication> tables = new ArrayList<>();
    final List<OffsetChange> offsets;

    private final Set<String> namedTables;
    private final Queue<String> unreadTables = new ArrayDeque<>();
    private final SelectionList.Budget selectionBudget;
    private @Nullable TablePublication current;

    // The sums over the elements of tables.
    private long declaredBytes;
    private long heapBytes;

    /** {@code maxSelectionBytes} limits the heap of the bounds with which the parent's insertions are compared. */
    PublicationPlan(IndexView view, String branchName, PublishBranch request, long maxSelectionBytes) {
        selectionBudget = new SelectionList.Budget(maxSelectionBytes);
        this.branchName = branchName;
        branch = Databases.getDatabase(view, branchName);
        record = readRecord(view, branchName, branch);
        namedTables = Set.copyOf(request.getTablesList());
        selectTables(view);
        offsets = readOffsets(view);
        unreadTables.addAll(tableNames);
    }

    /** Returns a number that differs for every other state of the branch. */
    long getRevision() {
        return Hashing.xxh3_64()
                .hashLongLongLongToLong(
                        branch.getFork().getLogPosition(), branch.getVersion(), record.getPublicationsCount());
    }

    boolean isCurrent(IndexView view, Lineage parent) {
        DatabaseEntry latest = Databases.getDatabase(view, branchName);
        return latest.getVersion() == branch.getVersion()
                && readRecord(view, branchName, latest).equals(record)
                && tables.stream().noneMatch(table -> table.isOutdated(view, parent));
    }

    /** Reads further pages, and returns whether the plan is complete. It must be {@linkplain #isCurrent current}. */
    boolean readTurn(IndexView view, Lineage parent) {
        Lineage lineage = Lineage.load(view, branchName, branch.getVersion());
        for (int pageCount = 0; !unreadTables.isEmpty() && pageCount < PAGES_PER_TURN; pageCount++) {
            if (current == null) {
                current = new TablePublication(
                        view, branchName, unreadTables.element(), lineage, parent, selectionBudget);
            }
            TablePublication table = current;
            boolean isComplete = table.readPage(view, lineage);
            table.insertions.limitDeclaredBytes(MAX_DECLARED_BYTES - declaredBytes);
            checkLimits(table);
            if (isComplete) {
                if (!table.isKnown() && namedTables.contains(table.table)) {
                    throw new FailureException(
                            FailureCode.TABLE_NOT_FOUND,
                            "Database '" + branchName + "' has no table '" + table.table + "'");
                }
                if (table.hasChanges()) {
                    tables.add(table);
                    declaredBytes += table.insertions.countDeclaredBytes();
                    heapBytes += table.estimateHeapBytes();
                }
                unreadTables.remove();
                current = null;
            }
        }
        return unreadTables.isEmpty();
    }

    long estimateHeapBytes() {
        return heapBytes + (current == null ? 0 : current.estimateHeapBytes());
    }

    FailureException newRefusal(String detail) {
        return new FailureException(
                FailureCode.BRANCH_NOT_PUBLISHABLE, "Database '" + branchName + "' cannot be published: " + detail);
    }

    static BranchEntry readRecord(IndexView view, String name, DatabaseEntry branch) {
        return requireNonNull(Branches.BRANCHES.get(
                view, Branches.encodeKey(name, branch.getFork().getLogPosition())));
    }

    private void selectTables(IndexView view) {
        Map<String, PublicationEntry> publications = new HashMap<>();
        record.getPublicationsList()
                .forEach(entry -> entry.getTablesList().forEach(table -> publications.put(table, entry)));
        Map<String, Long> changedVersions = readChangedVersions(view);
        for (String table : Sets.union(changedVersions.keySet(), namedTables)) {
            PublicationEntry publication = publications.get(table);
            boolean isPending = publication == null
                    || Math.max(changedVersions.getOrDefault(table, 0L), branch.getRestoreVersion())
                            > publication.getBranchVersion();
            if (!namedTables.isEmpty() && !namedTables.contains(table)) {
                if (isPending) {
                    omittedTables.add(table);
                }
            } else if (publication == null) {
                tableNames.add(table);
                if (changedVersions.containsKey(table)) {
                    committedTables.add(table);
                }
            } else if (isPending) {
                throw newRefusal(
                        "table '%s' was published as version %d, and has changed on the branch since. Create a new branch for further changes"
                                .formatted(table, publication.getReceipt().getVersion()));
            } else if (repeated == null
                    || repeated.getReceipt().getVersion()
                            < publication.getReceipt().getVersion()) {
                repeated = publication;
            }
        }
    }

    /** An offset belongs to no table. If it moved without all of them, its consumer would skip rows. */
    private List<OffsetChange> readOffsets(IndexView view) {
        long carriedVersion = record.getPublicationsList().stream()
                .filter(PublicationEntry::getIsComplete)
                .mapToLong(PublicationEntry::getBranchVersion)
                .max()
                .orElse(branch.getFirstVersion());
        Lineage lineage = Lineage.load(view, branchName, branch.getVersion());
        Inheritance inheritance = requireNonNull(lineage.getInheritance());
        List<OffsetChange> changes = new ArrayList<>();
        byte[] branchKey = Keys.encode(branchName);
        Cursor cursor = view.scan(Family.OFFSETS, branchKey, Keys.getPrefixEnd(branchKey));
        for (int count = 1; cursor.next(); count++) {
            checkLimit("changed offsets", count, Limits.MAX_OFFSETS_PER_COMMIT);
            String name = Keys.decodeName(cursor.getKey(), branchKey.length);
            byte[] key = Keys.append(branchKey, name);
            OffsetEntry entry = VersionedEntries.findEntry(view, Offsets.VALUES, key, lineage);
            if (entry != null && entry.getVersion() > carriedVersion) {
                OffsetEntry forked = VersionedEntries.findEntry(
                        view, Offsets.VALUES, inheritance.mapKey(key), inheritance.databaseLineage());
                changes.add(OffsetChange.newBuilder()
                        .setName(name)
                        .setExpectedValue(forked == null ? 0 : forked.getValue())
                        .setValue(entry.getValue())
                        .build());
            }
            cursor = view.scan(Family.OFFSETS, Keys.getPrefixEnd(key), Keys.getPrefixEnd(branchKey));
        }
        if (!changes.isEmpty() && !omittedTables.isEmpty()) {
            throw newRefusal("it has changed offset '%s', so the tables %s must be published too"
                    .formatted(changes.get(0).getName(), omittedTables));
        }
        return changes;
    }

    private Map<String, Long> readChangedVersions(IndexView view) {
        byte[] branchKey = Keys.encode(branchName);
        Map<String, Long> versions = new TreeMap<>();
        Cursor cursor = view.scan(Family.TABLE_HEADS, branchKey, Keys.getPrefixEnd(branchKey));
        while (cursor.next()) {
            TableHead head = Tables.HEADS.parseValue(cursor.getValue());
            if (head.getChangedVersion() > branch.getFirstVersion()) {
                // A compaction of a published table leaves nothing to publish.
                versions.put(Keys.decodeName(cursor.getKey(), branchKey.length), Tables.getRowsChangedVersion(head));
                checkLimit("changed tables", versions.size(), Limits.MAX_TABLES_PER_COMMIT);
            }
        }
        return versions;
    }

    private void checkLimits(TablePublication table) {
        ToIntFunction<ToIntFunction<TablePublication>> sum = counter ->
                counter.applyAsInt(table) + tables.stream().mapToInt(counter).sum();
        checkLimit(
                "added and removed blocks",
                sum.applyAsInt(TablePublication::countBlocks),
                Limits.MAX_BLOCKS_PER_COMMIT);
        checkLimit(
                "blocks with new marks",
                sum.applyAsInt(TablePublication::countMarkedBlocks),
                Limits.MAX_MARKED_BLOCKS_PER_COMMIT);
        checkLimit(
                "newly marked rows",
                sum.applyAsInt(TablePublication::countMarkedRows),
                Limits.MAX_MARKED_ROWS_PER_COMMIT);
        checkLimit(
                "bytes of new metadata and bounds",
                sum.applyAsInt(TablePublication::countMetadataBytes)
                        + Math.toIntExact(declaredBytes + table.insertions.countDeclaredBytes()),
                Limits.MAX_TABLE_METADATA_BYTES_PER_COMMIT);
    }

    private void checkLimit(String subject, int count, int limit) {
        if (count > limit) {
            throw newRefusal("it has more than " + limit + " " + subject + ", which is the limit of a commit");
        }
    }
}
