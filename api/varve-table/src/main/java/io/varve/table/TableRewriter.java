package io.varve.table;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.RowMove;
import io.varve.table.CompactionPlan.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a transaction marks and the blocks that it removes, and copies the rows of those that it keeps.
 *
 * <p>Each attempt ends with this invariant for the version that it read: every row of a removed block is deleted, or is an unmarked row of a copy.
 * After a conflict it keeps its work up to the first {@link Segment} of which a block is gone, so that a long rewrite can finish beside the
 * compaction of new blocks. Beside upserts, its copies <em>inherit</em> their marks. For example, a compaction merges blocks of 10 and 20 rows,
 * and loses to an upsert that marks row 3 of the second. Its next attempt reads no block, and commits the same copy with row 13 marked.
 * That attempt also declares its {@link RowMoves}, so it cannot lose to a further upsert.
 */
final class TableRewriter {
    /** For one table and attempt. Each segment costs a savepoint. */
    private static final int MAX_SEGMENT_COUNT = 16;

    /** Consecutive blocks of one table, whose copies have no rows of other blocks. */
    private static final class Segment {
        final TableEdit edit;
        final List<Group> groups;

        /** For the id of each copied block, the number of rows that the segment copied before it. */
        final Map<Long, Long> firstRows = new LinkedHashMap<>();

        /** By the index of each copy among those of the table. */
        final Map<Integer, BitSet> inheritedMarks = new TreeMap<>();

        int firstCopyIndex;

        /** Empty until all rows are copied. A failed scan loses the rows that it has not encoded yet. */
        Optional<CopyPositions> positions = Optional.empty();

        Segment(TableEdit edit, List<Group> groups) {
            this.edit = edit;
            this.groups = groups;
        }
    }

    private final Database database;
    private final PendingBlocks blocks;
    private final Map<TableEdit, RowSelector> selectors = new HashMap<>();
    private final Map<TableEdit, CompactionPlan> plans = new HashMap<>();
    private final Map<TableEdit, Set<Long>> scatteredIds = new HashMap<>();
    private final Map<TableEdit, RewriteProgress> progressByEdit = new HashMap<>();

    /** In the order of their copies. */
    private final List<Segment> segments = new ArrayList<>();

    private int maxMergedBlockCount = Table.MAX_MERGED_BLOCKS;
    private long maxMergedBytes = Long.MAX_VALUE;
    private BlockWindow mergeWindow = BlockWindow.ofWholeTable();
    private @Nullable Set<Long> markedBlockIds;
    private boolean sparesSharedBlocks;
    private boolean hasRemainingBlocks;
    private boolean hasReadBlocks;
    private int attemptCount;
    private RowMoves moves = new RowMoves();

    TableRewriter(Database database, PendingBlocks blocks) {
        this.database = database;
        this.blocks = blocks;
    }

    /** {@code byteCount} limits the uncompressed size of the blocks that are merged in each table. */
    void limitCompaction(int blockCount, long byteCount) {
        maxMergedBlockCount = blockCount;
        maxMergedBytes = byteCount;
    }

    void setMergeWindow(BlockWindow window) {
        mergeWindow = window;
    }

    /** Makes a compaction omit the blocks that a branch shares, also if it is created meanwhile. */
    void spareSharedBlocks() {
        sparesSharedBlocks = true;
    }

    /** Makes a removal of marked rows rewrite those of {@code blockIds} that the table still has and no branch shares, and no others. */
    void restrictMarkedBlocks(Set<Long> blockIds) {
        markedBlockIds = blockIds;
        spareSharedBlocks();
    }

    /** Returns whether a compaction left blocks that another one may merge. */
    boolean hasRemainingBlocks() {
        return hasRemainingBlocks;
    }

    /** Returns whether a compaction sorted rows into full blocks, which may now overlap others of their level. */
    boolean hasUnsortedBlocks() {
        return plans.values().stream()
                .flatMap(plan -> plan.groups().stream())
                .anyMatch(group ->
                        !group.orderColumns().isEmpty() && group.countBytes() >= BlockBuilder.TARGET_BYTES / 2);
    }

    /** Returns whether the last attempt read any block in order to copy it. */
    boolean hasReadBlocks() {
        return hasReadBlocks;
    }

    /** Returns whether a compaction rewrote a block with marked rows. */
    boolean hasAppliedMarks() {
        return plans.values().stream()
                .flatMap(plan -> plan.listBlocks().stream())
                .anyMatch(block -> block.getMarkedRowCount() > 0);
    }

    long getDeletedRowCount() {
        return progressByEdit.values().stream()
                .mapToLong(progress -> progress.countOmittedRows() + progress.countMarkedRows())
                .sum();
    }

    long countRemovedBlocks() {
        return progressByEdit.values().stream()
                .mapToLong(progress -> progress.getRemovedBlockIds().size())
                .sum();
    }

    /** Adds the removals and the marks of {@code edit} to {@code commit}. Returns whether it removes a block. */
    boolean addChanges(TableEdit edit, CommitBuilder commit) {
        RewriteProgress progress = progressByEdit.get(edit);
        if (progress == null) {
            return false;
        }
        progress.addChanges(edit.getName(), commit);
        getInheritedMarks(edit)
                .forEach((index, rows) -> commit.markAddedRows(edit.getName(), edit.countNewBlocks() + index, rows));
        boolean removesBlocks = !progress.getRemovedBlockIds().isEmpty();
        findMinMergedId(edit, progress).ifPresent(id -> commit.expectUnsharedBlocks(edit.getName(), id));
        // Most rewrites meet no upsert, and need not pay for the moves.
        if (removesBlocks && attemptCount > 1) {
            commit.declareMoves(
                    edit.getName(), listMoves(edit), blocks.listCopyRowCounts(edit.getName(), Integer.MAX_VALUE));
        }
        if (removesBlocks && edit.isCompacted()) {
            commit.declareRowsUnchanged(edit.getName());
        } else if (progressByEdit.values().stream()
                        .mapToLong(RewriteProgress::countDeclaredRows)
                        .sum()
                <= Limits.MAX_DECLARED_ROWS_PER_COMMIT) {
            progress.declareDeletedRows(edit.getName(), commit);
        }
        return removesBlocks;
    }

    /** Returns the lowest id of a block that {@code edit} removes although its caller has not asked for that. */
    private Optional<Long> findMinMergedId(TableEdit edit, RewriteProgress progress) {
        return progress.getRemovedBlockIds().stream()
                .filter(id -> sparesSharedBlocks
                        || scatteredIds.getOrDefault(edit, Set.of()).contains(id))
                .min(Long::compare);
    }

    /** Discards the copies of the last attempt if a new branch shares a block that it has merged. */
    private void discardSharedMerge(TableEdit edit) {
        RewriteProgress progress = progressByEdit.get(edit);
        if (progress != null
                && findMinMergedId(edit, progress)
                        .filter(requireNonNull(edit.getBase())::isShared)
                        .isPresent()) {
            progressByEdit.remove(edit);
            scatteredIds.remove(edit);
        }
    }

    /** Applies {@code edits} to their bases. With {@code keepsNewRows}, only rows of the first call's bases are deleted. */
    void rewriteTables(Collection<TableEdit> edits, boolean keepsNewRows) {
        hasReadBlocks = false;
        attemptCount++;
        moves = new RowMoves();
        progressByEdit
                .entrySet()
                .removeIf(entry -> !Arrays.equals(
                        entry.getValue().metadata,
                        requireNonNull(entry.getKey().getBase()).getMetadata()));
        edits.forEach(this::discardSharedMerge);
        Map<TableEdit, List<BlockInfo>> candidates = attemptCount == 1
                ? listCandidates(edits, keepsNewRows)
                // A later listing replaces the first, whose reservation stands for it.
                : WorkMeter.runScoped(() -> listCandidates(edits, keepsNewRows));
        Map<TableEdit, KeyLookup.Result> lookups = new HashMap<>();
        candidates.forEach((edit, listed) -> {
            RewriteProgress progress = getProgress(edit);
            progress.beginAttempt(listed);
            if (progress.lookup != null) {
                lookups.put(edit, progress.lookup.findRows(requireNonNull(edit.getBase()), listed));
            }
        });
        writeOrderedRows(edits, lookups);
        MarkBudget budget = new MarkBudget();
        int firstStaleIndex = Iterables.indexOf(segments, segment -> !tryKeepSegment(segment, budget));
        if (firstStaleIndex >= 0) {
            discardSegments(firstStaleIndex);
        }
        // The newest blocks of each table are the likeliest to be compacted, so they come last.
        List<Segment> lastSegments = new ArrayList<>();
        for (TableEdit edit : candidates.keySet()) {
            getProgress(edit)
                    .planMarks(
                            edit.getName(),
                            lookups.getOrDefault(edit, KeyLookup.Result.EMPTY).replacedRows(),
                            budget);
            List<Segment> planned = planSegments(edit);
            planned.subList(0, planned.size() - 1).forEach(this::rewriteSegment);
            lastSegments.add(Iterables.getLast(planned));
        }
        lastSegments.forEach(this::rewriteSegment);
        candidates.keySet().forEach(this::verifyChanges);
    }

    private Map<TableEdit, List<BlockInfo>> listCandidates(Collection<TableEdit> edits, boolean keepsNewRows) {
        Map<TableEdit, List<BlockInfo>> candidates = new LinkedHashMap<>();
        int mergedBlockCount = 0;
        int mergedTableCount = 0;
        for (TableEdit edit : edits) {
            TableSnapshot base = edit.getBase();
            if (base != null && edit.isCompacted()) {
                int maxCount = mergedTableCount < Limits.MAX_TABLES_PER_COMMIT
                        ? Math.max(0, maxMergedBlockCount - mergedBlockCount)
                        : 0;
                List<BlockInfo> merged =
                        relistPlannedBlocks(edit, base).orElseGet(() -> planCompaction(edit, base, maxCount));
                mergedBlockCount += merged.size();
                mergedTableCount += merged.isEmpty() ? 0 : 1;
                candidates.put(edit, merged);
            } else if (base != null && edit.selectsRows()) {
                List<BlockInfo> listed =
                        edit.getFilters().isEmpty() ? listUpsertCandidates(edit, base) : edit.listCandidates(base);
                if (keepsNewRows) {
                    selectors
                            .computeIfAbsent(edit, key -> new RowSelector(database, edit))
                            .beginAttempt(base, listed);
                }
                candidates.put(edit, listed);
            }
        }
        return candidates;
    }

    /** The result also has the {@link ScatteredBlocks} that the first attempt selected, whose copy a later one may keep. */
    private List<BlockInfo> listUpsertCandidates(TableEdit edit, TableSnapshot base) {
        ScatteredBlocks scattered = new ScatteredBlocks(base);
        Set<Long> earlierIds = scatteredIds.getOrDefault(edit, Set.of());
        Map<Long, BlockInfo> listed = new TreeMap<>();
        edit.listCandidates(base, (block, statistics) -> {
                    if (attemptCount == 1) {
                        scattered.addBlock(block, statistics);
                    } else if (earlierIds.contains(block.getId())) {
                        listed.put(block.getId(), block);
                    }
                })
                .forEach(block -> listed.put(block.getId(), block));
        for (BlockInfo block : scattered.selectBlocks()) {
            scatteredIds.computeIfAbsent(edit, key -> new HashSet<>()).add(block.getId());
            listed.put(block.getId(), block);
        }
        return List.copyOf(listed.values());
    }

    /**
     * Returns the blocks of the previous attempt's plan with their present marks, if all remain. A new plan would add the blocks of the
     * upsert that won, and their copying would give the next upsert time to win too.
     */
    private Optional<List<BlockInfo>> relistPlannedBlocks(TableEdit edit, TableSnapshot base) {
        CompactionPlan plan = plans.get(edit);
        if (plan == null || !progressByEdit.containsKey(edit)) {
            return Optional.empty();
        }
        Set<Long> blockIds = plan.listBlocks().stream().map(BlockInfo::getId).collect(Collectors.toSet());
        return Optional.of(Streams.stream(base.findBlocks(blockIds)).toList())
                .filter(listed -> listed.size() == blockIds.size());
    }

    private List<BlockInfo> planCompaction(TableEdit edit, TableSnapshot base, int maxCount) {
        CompactionPlan plan = switch (requireNonNull(edit.getCompaction())) {
            case SMALL_BLOCKS -> CompactionPlan.planMerges(base, mergeWindow, maxCount, maxMergedBytes);
            case DROPPED_COLUMNS -> CompactionPlan.ofBlocks(DroppedColumns.selectBlocks(base, maxCount));
            case MARKED_ROWS ->
                CompactionPlan.ofBlocks(
                        markedBlockIds == null
                                ? MarkedRows.selectBlocks(base, maxCount)
                                : ImmutableList.copyOf(base.findBlocks(markedBlockIds)));
            case SORT ->
                CompactionPlan.planSort(
                        base, edit.getOrderColumns(), /* separatesSmallBlocks= */ plans.containsKey(edit));
        };
        plans.put(edit, plan);
        hasRemainingBlocks |= plan.hasRemainingBlocks();
        return plan.listBlocks().stream()
                .filter(block -> !(sparesSharedBlocks && base.isShared(block.getId())))
                .toList();
    }

    private RewriteProgress getProgress(TableEdit edit) {
        return progressByEdit.computeIfAbsent(
                edit, key -> new RewriteProgress(requireNonNull(edit.getBase()).getMetadata(), edit.getKeys()));
    }

    /** Adds the rows of the upserts with an order column. They precede all copies, so a change of them discards all work on blocks. */
    private void writeOrderedRows(Collection<TableEdit> edits, Map<TableEdit, KeyLookup.Result> lookups) {
        Map<TableEdit, Set<OrderedRows.NewRow>> outdatedRows = new LinkedHashMap<>();
        edits.stream()
                .filter(edit -> edit.getOrderedRows() != null)
                .forEach(edit -> outdatedRows.put(
                        edit, lookups.getOrDefault(edit, KeyLookup.Result.EMPTY).outdatedRows()));
        if (outdatedRows.entrySet().stream()
                .allMatch(
                        entry -> requireNonNull(entry.getKey().getOrderedRows()).isWrittenWithout(entry.getValue()))) {
            return;
        }
        segments.clear();
        progressByEdit
                .values()
                .forEach(progress -> List.copyOf(progress.getRemovedBlockIds()).forEach(progress::forgetBlock));
        blocks.discardCopies(0);
        blocks.markCopyIndex();
        outdatedRows.forEach((edit, rows) -> requireNonNull(edit.getOrderedRows())
                .writeBlocks(rows, block -> blocks.addDiscardableBlock(edit.getName(), block)));
    }

    /** Returns whether the copies of {@code segment} are still valid, with the marks that it then inherits. */
    private boolean tryKeepSegment(Segment segment, MarkBudget budget) {
        RewriteProgress progress = getProgress(segment.edit);
        if (segment.positions.isEmpty() || !progress.getRemovedBlockIds().containsAll(segment.firstRows.keySet())) {
            return false;
        }
        LongStream.Builder positions = LongStream.builder();
        for (Map.Entry<Long, Long> source : segment.firstRows.entrySet()) {
            for (int row : progress.findLateMarks(source.getKey()).stream().toArray()) {
                OptionalLong position = segment.positions.get().findPosition(source.getValue() + row);
                if (position.isEmpty()) {
                    return false;
                }
                positions.add(position.getAsLong());
            }
        }
        segment.inheritedMarks.clear();
        blocks.locateRows(
                        segment.edit.getName(),
                        segment.firstCopyIndex,
                        positions.build().sorted().toArray())
                .forEach(copied -> segment.inheritedMarks
                        .computeIfAbsent(copied.copyIndex(), index -> new BitSet())
                        .set(copied.row()));
        return segment.inheritedMarks.values().stream().allMatch(rows -> budget.tryAddVector(rows.cardinality()));
    }

    /** A transaction can discard only its last blocks. */
    private void discardSegments(int firstIndex) {
        List<Segment> discarded = segments.subList(firstIndex, segments.size());
        blocks.discardCopies(discarded.get(0).firstCopyIndex);
        discarded.forEach(segment -> segment.firstRows.keySet().forEach(getProgress(segment.edit)::forgetBlock));
        discarded.clear();
    }

    private Map<Integer, BitSet> getInheritedMarks(TableEdit edit) {
        Map<Integer, BitSet> marks = new TreeMap<>();
        segments.stream()
                .filter(segment -> segment.edit.equals(edit))
                .forEach(segment -> marks.putAll(segment.inheritedMarks));
        return marks;
    }

    private List<RowMove> listMoves(TableEdit edit) {
        RewriteProgress progress = getProgress(edit);
        List<RowMove> described = new ArrayList<>();
        for (Segment segment : Iterables.filter(segments, segment -> segment.edit.equals(edit))) {
            long firstPosition = blocks.listCopyRowCounts(edit.getName(), segment.firstCopyIndex).stream()
                    .mapToLong(count -> count)
                    .sum();
            segment.firstRows.forEach((blockId, firstRow) -> moves.describeMove(
                            progress.getRemoval(blockId),
                            progress.getCandidate(blockId),
                            segment.positions.orElseThrow(),
                            firstRow,
                            firstPosition)
                    .ifPresent(described::add));
        }
        described.sort(Comparator.comparingLong(RowMove::getBlockId));
        return described;
    }

    /** Returns at least one segment, with the candidates that must still be read. */
    private List<Segment> planSegments(TableEdit edit) {
        RewriteProgress progress = getProgress(edit);
        RowSelector selector = selectors.get(edit);
        boolean readsAllBlocks = edit.isCompacted() || !edit.getFilters().isEmpty();
        boolean mergesBlocks = attemptCount == 1
                && scatteredIds.containsKey(edit)
                && ScatteredBlocks.isUncontended(
                        database, requireNonNull(edit.getBase()).getVersion());
        Set<Long> mergedIds = mergesBlocks ? requireNonNull(scatteredIds.get(edit)) : Set.of();
        List<BlockInfo> merged = new ArrayList<>();
        List<BlockInfo> needed = new ArrayList<>();
        for (BlockInfo block : progress.getCandidates()) {
            if (progress.isSeen(block.getId())) {
                continue;
            }
            BitSet replacedRows = progress.getReplacedRows(block.getId());
            if (mergedIds.contains(block.getId())) {
                merged.add(block);
            } else if (selector != null
                    ? !selector.maySelectRows(block.getId())
                    : !readsAllBlocks && !progress.needsRewrite(block.getId())) {
                progress.keepBlock(block);
            } else if (!readsAllBlocks
                    && replacedRows.cardinality()
                            == BlockStatistics.ofBlock(edit.getName(), block).rowCount()) {
                progress.removeBlock(block, replacedRows);
            } else {
                needed.add(block);
            }
        }
        CompactionPlan plan = plans.get(edit);
        List<Group> groups =
                new ArrayList<>(plan == null ? CompactionPlan.ofBlocks(needed).groups() : plan.retainBlocks(needed));
        if (!merged.isEmpty()) {
            groups.add(new Group(merged, /* addsAllColumns= */ false, List.of()));
        }
        return splitBeforeSmallBlocks(groups).stream()
                .map(sources -> new Segment(edit, sources))
                .toList();
    }

    /** A compaction removes only small blocks, so the copies of the large ones before them stay valid. */
    private static List<List<Group>> splitBeforeSmallBlocks(List<Group> groups) {
        long minBytes = Math.max(
                2L * BlockBuilder.TARGET_BYTES,
                groups.stream().mapToLong(Group::countBytes).sum() / MAX_SEGMENT_COUNT);
        List<List<Group>> parts = new ArrayList<>();
        int start = 0;
        long byteCount = 0;
        for (int index = 0; index < groups.size(); index++) {
            if (byteCount >= minBytes
                    && groups.get(index).isSmall()
                    && !groups.get(index - 1).isSmall()) {
                parts.add(groups.subList(start, index));
                start = index;
                byteCount = 0;
            }
            byteCount += groups.get(index).countBytes();
        }
        parts.add(groups.subList(start, groups.size()));
        return parts;
    }

    private void rewriteSegment(Segment segment) {
        TableSnapshot base = requireNonNull(segment.edit.getBase());
        segment.firstCopyIndex = blocks.markCopyIndex();
        segments.add(segment);
        List<BlockInfo> sources = segment.groups.stream()
                .flatMap(group -> group.blocks().stream())
                .toList();
        hasReadBlocks |= !sources.isEmpty();
        Map<Long, Group> groupsByBlockId = new HashMap<>();
        segment.groups.forEach(group -> group.blocks().forEach(block -> groupsByBlockId.put(block.getId(), group)));
        try (RowCopier copier = new RowCopier(base, block -> blocks.addCopy(base.getName(), block))) {
            for (RowBlock block : base.readBlocks(sources)) {
                rewriteBlock(
                        segment,
                        requireNonNull(groupsByBlockId.get(block.getInfo().getId())),
                        block,
                        copier);
            }
            copier.flushBlocks();
            segment.positions = Optional.of(copier.getPositions());
        }
    }

    private void rewriteBlock(Segment segment, Group group, RowBlock block, RowCopier copier) {
        TableEdit edit = segment.edit;
        RewriteProgress progress = getProgress(edit);
        RowSelector selector = selectors.get(edit);
        BlockInfo info = block.getInfo();
        BitSet filtered = selector == null ? edit.matchFilters(block) : selector.selectRows(block);
        if (filtered.isEmpty()
                && !edit.isCompacted()
                && group.blocks().size() == 1
                && !progress.needsRewrite(info.getId())) {
            progress.keepBlock(info);
            return;
        }
        BitSet markedRows = info.getMarkedRows();
        BitSet deletedRows = RowIndexes.toStored(filtered, markedRows);
        progress.exemptRows(info.getId(), deletedRows);
        deletedRows.or(progress.getReplacedRows(info.getId()));
        progress.removeBlock(info, deletedRows);
        segment.firstRows.put(info.getId(), copier.getRowCount());
        copier.copyRowsExcept(block, group, RowIndexes.toVisible(deletedRows, markedRows));
    }

    /** Proves from the metadata of the removed and the added blocks that each removed row was copied or selected. */
    private void verifyChanges(TableEdit edit) {
        RewriteProgress progress = getProgress(edit);
        for (BlockInfo block : progress.getCandidates()) {
            verify(
                    progress.isSeen(block.getId()),
                    "The rewrite of table '%s' did not scan block %s",
                    edit.getName(),
                    block.getId());
        }
        long removedRowCount = progress.countRemovedRows(edit.getName());
        long deletedRowCount = progress.countOmittedRows();
        long copiedRowCount = blocks.getCopiedRowCount(edit.getName())
                - getInheritedMarks(edit).values().stream()
                        .mapToLong(BitSet::cardinality)
                        .sum();
        verify(
                removedRowCount == copiedRowCount + deletedRowCount && (edit.selectsRows() || deletedRowCount == 0),
                "The rewrite of table '%s' removes %s rows, but copied %s and deleted %s",
                edit.getName(),
                removedRowCount,
                copiedRowCount,
                deletedRowCount);
        progress.checkOmittedColumns(requireNonNull(edit.getBase()));
    }
}
