package io.varve.table;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.CompactionPlan.Group;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the blocks that a transaction removes, and copies the rows that it keeps. After a conflict it keeps its work up to the
 * first {@link Segment} of which a block is gone, so that a long rewrite can finish beside the compaction of new blocks.
 */
final class TableRewriter {
    private static final int PARALLEL_BLOCK_COUNT = 8;

    /** Above this size of the candidate blocks, an upsert first fetches their key columns alone. */
    private static final long MAX_SPECULATIVE_BYTES = 8 << 20;
    /** For one table and attempt. Each segment costs a savepoint. */
    private static final int MAX_SEGMENT_COUNT = 16;

    /** The work on one table so far. */
    private static final class Progress {
        final byte[] metadata;
        final Set<Long> seenBlockIds = new HashSet<>();
        /** The number of deleted rows, by the id of each removed block. */
        final Map<Long, Integer> removedBlocks = new LinkedHashMap<>();

        Progress(byte[] metadata) {
            this.metadata = metadata;
        }

        long countDeletedRows() {
            return removedBlocks.values().stream().mapToLong(Integer::longValue).sum();
        }

        void forgetBlock(long blockId) {
            seenBlockIds.remove(blockId);
            removedBlocks.remove(blockId);
        }
    }

    /** Consecutive blocks of one table, whose copies have no rows of other blocks. */
    private static final class Segment {
        final TableEdit edit;
        final List<Group> groups;
        final List<BlockInfo> sources;
        /** The rows that an upsert replaces, by block id, as far as they are known. */
        final Map<Long, BitSet> keyMatches;

        final List<Long> copiedBlockIds = new ArrayList<>();
        int firstCopyIndex;
        /** A failed scan loses the rows that it has not encoded yet. */
        boolean isComplete;

        Segment(TableEdit edit, List<Group> groups, Map<Long, BitSet> keyMatches) {
            this.edit = edit;
            this.groups = groups;
            sources = groups.stream().flatMap(group -> group.blocks().stream()).toList();
            this.keyMatches = keyMatches;
        }
    }

    private final Database database;
    private final PendingBlocks blocks;
    private final Map<TableEdit, RowSelector> selectors = new HashMap<>();
    private final Map<TableEdit, CompactionPlan> plans = new HashMap<>();

    private final Map<TableEdit, Progress> progressByEdit = new HashMap<>();
    /** In the order of their copies. */
    private final List<Segment> segments = new ArrayList<>();

    private int maxMergedBlockCount = Table.MAX_MERGED_BLOCKS;
    private long maxMergedBytes = Long.MAX_VALUE;
    private boolean hasRemainingBlocks;

    TableRewriter(Database database, PendingBlocks blocks) {
        this.database = database;
        this.blocks = blocks;
    }

    /** {@code byteCount} limits the uncompressed size of the blocks that are merged in each table. */
    void limitCompaction(int blockCount, long byteCount) {
        maxMergedBlockCount = blockCount;
        maxMergedBytes = byteCount;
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

    long getDeletedRowCount() {
        return progressByEdit.values().stream()
                .mapToLong(Progress::countDeletedRows)
                .sum();
    }

    List<Long> getRemovedBlockIds(TableEdit edit) {
        Progress progress = progressByEdit.get(edit);
        return progress == null ? List.of() : List.copyOf(progress.removedBlocks.keySet());
    }

    /** Applies {@code edits} to their bases. With {@code keepsNewRows}, only rows of the first call's bases are deleted. */
    void rewriteTables(Collection<TableEdit> edits, boolean keepsNewRows) {
        Map<TableEdit, List<BlockInfo>> candidates = new LinkedHashMap<>();
        int mergedBlockCount = 0;
        int mergedTableCount = 0;
        for (TableEdit edit : edits) {
            TableSnapshot base = edit.getBase();
            if (base != null && edit.isCompacted()) {
                int maxCount =
                        mergedTableCount < Limits.MAX_TABLES_PER_COMMIT ? maxMergedBlockCount - mergedBlockCount : 0;
                CompactionPlan plan = planCompaction(edit, base, maxCount);
                plans.put(edit, plan);
                hasRemainingBlocks |= plan.hasRemainingBlocks();
                List<BlockInfo> merged = plan.listBlocks();
                mergedBlockCount += merged.size();
                mergedTableCount += merged.isEmpty() ? 0 : 1;
                candidates.put(edit, merged);
            } else if (base != null && edit.selectsRows()) {
                List<BlockInfo> listed = edit.listCandidates(base);
                if (keepsNewRows) {
                    selectors
                            .computeIfAbsent(edit, key -> new RowSelector(database, edit))
                            .beginAttempt(base, listed);
                }
                candidates.put(edit, listed);
            }
        }
        discardStaleWork(candidates);
        // The newest blocks of each table are the likeliest to be compacted, so they come last.
        List<Segment> lastSegments = new ArrayList<>();
        candidates.forEach((edit, editCandidates) -> {
            List<Segment> planned = planSegments(edit, editCandidates);
            planned.subList(0, planned.size() - 1).forEach(this::rewriteSegment);
            lastSegments.add(Iterables.getLast(planned));
        });
        lastSegments.forEach(this::rewriteSegment);
        candidates.forEach((edit, editCandidates) -> verifyRowCounts(edit, editCandidates, getProgress(edit)));
    }

    private Progress getProgress(TableEdit edit) {
        return progressByEdit.computeIfAbsent(
                edit, key -> new Progress(requireNonNull(edit.getBase()).getMetadata()));
    }

    /** Proves from the metadata of the removed and the added blocks that each removed row was copied or selected. */
    private void verifyRowCounts(TableEdit edit, List<BlockInfo> candidates, Progress progress) {
        Set<Long> removedIds = progress.removedBlocks.keySet();
        long removedRowCount = 0;
        for (BlockInfo block : candidates) {
            verify(
                    progress.seenBlockIds.contains(block.getId()),
                    "The rewrite of table '%s' did not scan block %s",
                    edit.getName(),
                    block.getId());
            if (removedIds.contains(block.getId())) {
                removedRowCount +=
                        BlockStatistics.ofBlock(edit.getName(), block).rowCount();
            }
        }
        long deletedRowCount = progress.countDeletedRows();
        long copiedRowCount = blocks.getCopiedRowCount(edit.getName());
        verify(
                removedRowCount == copiedRowCount + deletedRowCount && (edit.selectsRows() || deletedRowCount == 0),
                "The rewrite of table '%s' removes %s rows, but copied %s and deleted %s",
                edit.getName(),
                removedRowCount,
                copiedRowCount,
                deletedRowCount);
    }

    /** Forgets the work on blocks that are no longer {@code candidates}, and on tables whose schema has changed. */
    private void discardStaleWork(Map<TableEdit, List<BlockInfo>> candidates) {
        progressByEdit
                .entrySet()
                .removeIf(entry -> !Arrays.equals(
                        entry.getValue().metadata,
                        requireNonNull(entry.getKey().getBase()).getMetadata()));
        candidates.forEach((edit, editCandidates) -> {
            Set<Long> blockIds = editCandidates.stream().map(BlockInfo::getId).collect(Collectors.toSet());
            getProgress(edit).seenBlockIds.retainAll(blockIds);
            getProgress(edit).removedBlocks.keySet().retainAll(blockIds);
        });
        int firstStaleIndex = Iterables.indexOf(
                segments,
                segment -> !segment.isComplete
                        || !getProgress(segment.edit).removedBlocks.keySet().containsAll(segment.copiedBlockIds));
        if (firstStaleIndex >= 0) {
            // A transaction can discard only its last blocks.
            List<Segment> discarded = segments.subList(firstStaleIndex, segments.size());
            blocks.discardCopies(discarded.get(0).firstCopyIndex);
            discarded.forEach(segment -> segment.copiedBlockIds.forEach(getProgress(segment.edit)::forgetBlock));
            discarded.clear();
        }
    }

    /** Returns at least one segment, with the {@code candidates} that must still be read. */
    private List<Segment> planSegments(TableEdit edit, List<BlockInfo> candidates) {
        Progress progress = getProgress(edit);
        TableSnapshot base = requireNonNull(edit.getBase());
        TableSchema schema = base.getSchema();
        RowSelector selector = selectors.get(edit);
        UpsertKeys keys = edit.getKeys();
        if (selector != null) {
            candidates.stream()
                    .filter(block -> !selector.maySelectRows(block.getId()))
                    .forEach(block -> progress.seenBlockIds.add(block.getId()));
        }
        List<BlockInfo> unseen = candidates.stream()
                .filter(block -> !progress.seenBlockIds.contains(block.getId()))
                .toList();
        Map<Long, BitSet> keyMatches = matchKeyColumns(edit, base, unseen);
        boolean writesAllColumns = keys != null && keys.hasAllColumns(schema);
        List<BlockInfo> needed = new ArrayList<>();
        for (BlockInfo block : unseen) {
            BitSet matches = keyMatches.get(block.getId());
            if (matches != null
                    && writesAllColumns
                    && matches.cardinality()
                            == BlockStatistics.ofBlock(base.getName(), block).rowCount()) {
                progress.removedBlocks.put(block.getId(), matches.cardinality());
            } else if (matches == null || !matches.isEmpty()) {
                needed.add(block);
                continue;
            }
            progress.seenBlockIds.add(block.getId());
        }
        CompactionPlan plan = plans.get(edit);
        List<Group> groups = plan == null ? CompactionPlan.ofBlocks(needed).groups() : plan.retainBlocks(needed);
        return splitBeforeSmallBlocks(groups).stream()
                .map(sources -> new Segment(edit, sources, keyMatches))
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
        TableEdit edit = segment.edit;
        TableSnapshot base = requireNonNull(edit.getBase());
        Progress progress = getProgress(edit);
        RowSelector selector = selectors.get(edit);
        UpsertKeys keys = edit.getKeys();
        segment.firstCopyIndex = blocks.markCopyIndex();
        segments.add(segment);
        // The fetched blocks, and about as many bytes of staged copies.
        long storedBytes =
                2 * segment.sources.stream().mapToLong(BlockInfo::getStoredSize).sum();
        WorkMeter.reserveBytes(storedBytes);
        Map<Long, Group> groupsByBlockId = new HashMap<>();
        segment.groups.forEach(group -> group.blocks().forEach(block -> groupsByBlockId.put(block.getId(), group)));
        try (RowCopier copier = new RowCopier(base, block -> blocks.addCopy(base.getName(), block))) {
            for (RowBlock block : base.readBlocks(segment.sources)) {
                BitSet deleted = selector == null ? edit.matchFilters(block) : selector.selectRows(block);
                BitSet replaced = keys == null
                        ? new BitSet()
                        : segment.keyMatches.computeIfAbsent(block.getInfo().getId(), id -> keys.matchRows(block));
                replaced.andNot(deleted);
                deleted.or(replaced);
                progress.seenBlockIds.add(block.getInfo().getId());
                if (deleted.isEmpty() && !edit.isCompacted()) {
                    continue;
                }
                progress.removedBlocks.put(block.getInfo().getId(), deleted.cardinality());
                segment.copiedBlockIds.add(block.getInfo().getId());
                copier.copyRowsExcept(
                        block,
                        requireNonNull(groupsByBlockId.get(block.getInfo().getId())),
                        deleted,
                        rows -> {
                            if (keys != null) {
                                keys.checkOmittedColumns(rows, replaced);
                            }
                        });
            }
            copier.flushBlocks();
            segment.isComplete = true;
        } finally {
            WorkMeter.releaseBytes(storedBytes);
        }
    }

    /** Returns the replaced rows by block id, or nothing if fetching the whole blocks is cheaper or needed anyway. */
    private static Map<Long, BitSet> matchKeyColumns(TableEdit edit, TableSnapshot base, List<BlockInfo> candidates) {
        UpsertKeys keys = edit.getKeys();
        Map<Long, BitSet> matches = new ConcurrentHashMap<>();
        if (keys == null
                || !edit.getFilters().isEmpty()
                || candidates.stream().mapToLong(BlockInfo::getStoredSize).sum() <= MAX_SPECULATIVE_BYTES) {
            return matches;
        }
        for (List<RowBlock> group :
                Iterables.partition(base.readBlocks(candidates, keys.getSchema().columns()), PARALLEL_BLOCK_COUNT)) {
            group.parallelStream().forEach(block -> matches.put(block.getInfo().getId(), keys.matchRows(block)));
        }
        return matches;
    }

    private CompactionPlan planCompaction(TableEdit edit, TableSnapshot base, int maxCount) {
        if (edit.removesDroppedColumns()) {
            return CompactionPlan.ofBlocks(DroppedColumns.selectBlocks(base, maxCount));
        }
        return edit.getOrderColumns().isEmpty()
                ? CompactionPlan.planMerges(base, maxCount, maxMergedBytes)
                : CompactionPlan.planSort(
                        base, edit.getOrderColumns(), /* separatesSmallBlocks= */ plans.containsKey(edit));
    }
}
