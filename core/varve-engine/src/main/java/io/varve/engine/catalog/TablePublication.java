package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.TableChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The difference of one table between a branch's fork version and its latest one, as a change of the parent. Reading it costs in proportion
 * to the branch's changes, and takes several pages. Each page changes this object only after its last read, which may miss the cache.
 */
final class TablePublication {
    private static final int PAGE_ENTRY_COUNT = 1000;

    /** The heap of this object with its names and definitions, and that of each of its blocks. */
    private static final int TABLE_BYTES = 4 << 10;

    private static final int BLOCK_BYTES = 48;

    private enum Phase {
        REMOVALS,
        MARKS,
        ADDITIONS,
        INSERTIONS
    }

    final String table;
    final byte[] branchKey;
    final BranchInsertions insertions;

    /** The branch's ids of the change's staged blocks. */
    final List<Long> addedIds = new ArrayList<>();

    private final byte[] parentKey;
    private final long forkVersion;
    private final TableChange.Builder change;

    /** Null if the fork version, or the branch's latest one, lacks the table. They have only the hash of their metadata. */
    private final @Nullable TableDefinition forked;

    private final @Nullable TableDefinition latest;

    /** Whether the branch has truncated the table, or dropped it. */
    private final boolean isReplaced;

    private final Queue<Phase> phases = new ArrayDeque<>();
    private long nextBlockId;
    private int markedRowCount;

    TablePublication(
            IndexView view,
            String branchName,
            String table,
            Lineage lineage,
            Lineage parent,
            SelectionList.Budget budget) {
        Inheritance inheritance = requireNonNull(lineage.getInheritance());
        this.table = table;
        branchKey = Tables.encodeTableKey(branchName, table);
        parentKey = inheritance.mapKey(branchKey);
        forkVersion = inheritance.databaseLineage().getVersion();
        insertions = new BranchInsertions(branchKey, parentKey, lineage.getVersion(), forkVersion, budget);
        forked = replaceMetadataByHash(Tables.findDefinition(view, parentKey, inheritance.getTableLineage(branchKey)));
        TableDefinition definition = Tables.findDefinition(view, branchKey, lineage);
        latest = replaceMetadataByHash(definition);
        isReplaced = forked != null && (latest == null || latest.getFirstBlockId() != forked.getFirstBlockId());
        change = TableChange.newBuilder().setTable(table).setDrop(isReplaced && latest == null);
        // To keep the parent's later appends, a truncation becomes the removal of each inherited block.
        change.setTruncate(isReplaced && latest != null && (hasNewMetadata() || !isChangedInParent(view, parent)));
        if (latest != null && (forked == null || hasNewMetadata())) {
            change.setMetadata(Tables.readMetadata(view, branchKey, requireNonNull(definition), lineage))
                    .setMetadataRequired(latest.getMetadataRequired());
        }
        if (latest != null) {
            phases.addAll(EnumSet.range(
                    forked == null || change.getTruncate() ? Phase.ADDITIONS : Phase.REMOVALS, Phase.INSERTIONS));
        }
    }

    boolean isKnown() {
        return forked != null || latest != null;
    }

    /** Call it after the last page. */
    boolean hasChanges() {
        return change.getDrop()
                || change.getTruncate()
                || change.hasMetadata()
                || countBlocks() > 0
                || countMarkedBlocks() > 0;
    }

    /** Returns whether the change stands for a truncation, and keeps the parent's later appends. */
    boolean removesAllInheritedBlocks() {
        return isReplaced && !change.getDrop() && !change.getTruncate();
    }

    int countBlocks() {
        return addedIds.size() + change.getRemovedBlockIdsCount();
    }

    int countMarkedBlocks() {
        return change.getMarksCount();
    }

    int countMarkedRows() {
        return markedRowCount;
    }

    int countMetadataBytes() {
        return change.getMetadata().size();
    }

    /** Includes the copy that {@link #buildChange} makes. */
    long estimateHeapBytes() {
        return TABLE_BYTES
                + (long) BLOCK_BYTES * (countBlocks() + 2 * countMarkedBlocks())
                + 2L * Integer.BYTES * markedRowCount
                + countMetadataBytes()
                + insertions.estimateHeapBytes();
    }

    /** Returns whether a new plan would keep the appends that this one conflicts with. */
    boolean isOutdated(IndexView view, Lineage parent) {
        return change.getTruncate() && !hasNewMetadata() && isChangedInParent(view, parent);
    }

    /** Reads the next page, and returns whether the difference is complete. */
    boolean readPage(IndexView view, Lineage branch) {
        Lineage lineage = branch.forTable(branchKey);
        boolean isLastPage = !phases.isEmpty()
                && switch (phases.element()) {
                    case REMOVALS -> isReplaced ? readInheritedBlocks(view, lineage) : readRemovals(view, lineage);
                    case MARKS -> isReplaced || readMarks(view, lineage);
                    case ADDITIONS -> readAdditions(view, lineage);
                    case INSERTIONS -> insertions.readBranchPage(view, lineage);
                };
        if (isLastPage) {
            phases.remove();
            nextBlockId = 0;
        }
        return phases.isEmpty();
    }

    /**
     * Returns the change for the latest version of {@code parent}, or the reason of a conflict to {@code conflict}. The commit itself
     * checks each removed and each marked block (R60), but not the metadata, which this compares.
     */
    TableChange buildChange(IndexView view, Lineage parent, Function<String, FailureException> conflict) {
        if (!parent.forTable(parentKey).containsVersion(forkVersion)) {
            throw conflict.apply("table '" + table + "' was restored to a version that lacks the fork version");
        }
        TableDefinition current = replaceMetadataByHash(Tables.findDefinition(view, parentKey, parent));
        if (forked != null
                && (current == null
                        || current.getCreatedVersion() != forked.getCreatedVersion()
                        || current.getTruncatedVersion() != forked.getTruncatedVersion()
                        || current.getFirstBlockId() != forked.getFirstBlockId())) {
            throw conflict.apply("table '" + table + "' was dropped or truncated");
        }
        if (current != null && !hasSameMetadata(current, forked) && !hasSameMetadata(current, latest)) {
            throw conflict.apply("table '" + table + "' has got another schema or other metadata");
        }
        if ((change.getDrop() || change.getTruncate()) && isChangedInParent(view, parent)) {
            throw conflict.apply(
                    "table '" + table + "' has changed, and the branch has dropped it or replaced its schema");
        }
        TableChange.Builder result = change.clone().setStagedBlockCount(addedIds.size());
        insertions.declareInsertion(result);
        return result.build();
    }

    private boolean hasNewMetadata() {
        return latest != null && !hasSameMetadata(latest, forked);
    }

    private static @Nullable TableDefinition replaceMetadataByHash(@Nullable TableDefinition table) {
        return table == null || table.getMetadataVersion() != 0
                ? table
                : table.toBuilder()
                        .clearMetadata()
                        .setMetadataHash(Tables.hashMetadata(table.getMetadata()))
                        .build();
    }

    private static boolean hasSameMetadata(TableDefinition table, @Nullable TableDefinition other) {
        return other != null
                && table.getMetadataHash().equals(other.getMetadataHash())
                && table.getMetadataRequired() == other.getMetadataRequired();
    }

    private boolean isChangedInParent(IndexView view, Lineage parent) {
        TableHead head = Tables.findHead(view, Keys.decodeName(parentKey, 0), parent.getDatabase(), parentKey);
        return head == null || head.getChangedVersion() > forkVersion;
    }

    private boolean readInheritedBlocks(IndexView view, Lineage lineage) {
        Lineage forkLineage = requireNonNull(lineage.getInheritance()).getTableLineage(branchKey);
        return readBlocks(
                view, parentKey, requireNonNull(forked), forkLineage, ids -> addRemovals(view, forkLineage, ids));
    }

    private boolean readRemovals(IndexView view, Lineage lineage) {
        return readInheritedIds(
                view,
                Family.INHERITED_REMOVALS,
                lineage,
                ids -> addRemovals(
                        view,
                        requireNonNull(lineage.getInheritance()).getTableLineage(branchKey),
                        ids.stream()
                                .filter(id -> InheritedBlocks.isRemoved(view, Keys.append(branchKey, id), lineage))
                                .toList()));
    }

    private void addRemovals(IndexView view, Lineage forkLineage, List<Long> blockIds) {
        Blocks.prefetchBlocks(view, parentKey, forkLineage, blockIds);
        List<Long> vectorVersions = blockIds.stream()
                .map(id -> DeletionVectors.findEntry(view, Keys.append(parentKey, id), forkLineage)
                        .getVersion())
                .toList();
        change.addAllRemovedBlockIds(blockIds).addAllRemovedVectorVersions(vectorVersions);
    }

    private boolean readMarks(IndexView view, Lineage lineage) {
        Lineage forkLineage = requireNonNull(lineage.getInheritance()).getTableLineage(branchKey);
        return readInheritedIds(view, Family.DELETION_VECTORS, lineage, ids -> {
            Blocks.prefetchBlocks(view, branchKey, lineage, ids);
            List<RowMarks> marks = new ArrayList<>();
            for (long id : ids) {
                byte[] key = Keys.append(branchKey, id);
                // The entry may be one of a dropped predecessor, or of a block that the branch has removed since.
                if (id >= requireNonNull(forked).getFirstBlockId() && Blocks.findBlock(view, key, lineage) != null) {
                    Set<Integer> rows = new TreeSet<>(
                            DeletionVectors.findVector(view, key, lineage).getRowsList());
                    DeletionVectors.findVector(view, Keys.append(parentKey, id), forkLineage)
                            .getRowsList()
                            .forEach(rows::remove);
                    marks.add(RowMarks.newBuilder()
                            .setBlockId(id)
                            .addAllRows(rows)
                            .build());
                }
            }
            addMarks(marks);
        });
    }

    private boolean readAdditions(IndexView view, Lineage lineage) {
        return readBlocks(view, branchKey, requireNonNull(latest), lineage, ids -> {
            Blocks.prefetchBlocks(view, branchKey, lineage, ids);
            List<RowMarks> marks = new ArrayList<>();
            for (long id : ids) {
                marks.add(RowMarks.newBuilder()
                        .setAddedBlockIndex(addedIds.size() + marks.size())
                        .addAllRows(DeletionVectors.findVector(view, Keys.append(branchKey, id), lineage)
                                .getRowsList())
                        .build());
            }
            addMarks(marks);
            addedIds.addAll(ids);
        });
    }

    private void addMarks(List<RowMarks> marks) {
        marks.stream().filter(block -> block.getRowsCount() > 0).forEach(change::addMarks);
        markedRowCount += marks.stream().mapToInt(RowMarks::getRowsCount).sum();
    }

    /** Passes a page of the ids of the blocks that the database of {@code lineage} owns to {@code consumer}. */
    private boolean readBlocks(
            IndexView view,
            byte[] tableKey,
            TableDefinition definition,
            Lineage lineage,
            Consumer<List<Long>> consumer) {
        BlockCursor cursor =
                new BlockCursor(view, tableKey, Math.max(nextBlockId, definition.getFirstBlockId()), lineage);
        PageBudget budget = new PageBudget(PAGE_ENTRY_COUNT);
        List<Long> ids = new ArrayList<>();
        for (LocatedBlock block = cursor.nextBlock(budget);
                block != null && budget.tryAdd(block);
                block = cursor.nextBlock(budget)) {
            ids.add(block.getBlock().getId());
        }
        consumer.accept(ids);
        nextBlockId = ids.isEmpty() ? Blocks.decodeBlockId(cursor.getNextKey()) : ids.get(ids.size() - 1) + 1;
        return !budget.isExceeded();
    }

    /** Passes a page of the ids of the inherited blocks for which the branch has entries in {@code family} to {@code consumer}. */
    private boolean readInheritedIds(IndexView view, Family family, Lineage lineage, Consumer<List<Long>> consumer) {
        Cursor cursor = view.scan(
                family,
                Keys.append(branchKey, nextBlockId),
                Keys.append(branchKey, lineage.getDatabase().getFork().getFirstBlockId()));
        NavigableSet<Long> ids = new TreeSet<>();
        int entryCount = 0;
        for (; entryCount < PAGE_ENTRY_COUNT && cursor.next(); entryCount++) {
            ids.add(InheritedBlocks.decodeBlockId(cursor.getKey()));
        }
        consumer.accept(List.copyOf(ids));
        nextBlockId = ids.isEmpty() ? nextBlockId : ids.last() + 1;
        return entryCount < PAGE_ENTRY_COUNT;
    }
}
