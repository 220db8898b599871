package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the attempts of a transaction have found out about the blocks of one table, under one schema. All row indexes are stored ones. */
final class RewriteProgress {
    /** @param source the block as it was read. Its copy lacks the rows that were marked then, and {@code deletedRows} */
    record Removal(BlockInfo source, BitSet deletedRows) {
        BitSet getOmittedRows() {
            BitSet omittedRows = source.getMarkedRows();
            omittedRows.or(deletedRows);
            return omittedRows;
        }
    }

    final byte[] metadata;
    final @Nullable KeyLookup lookup;

    /** The blocks that need no further read, each as it was read. */
    private final Map<Long, BlockInfo> seenBlocks = new HashMap<>();

    private final Map<Long, Removal> removals = new LinkedHashMap<>();

    // These describe the version of the current attempt.
    private Map<Long, BlockInfo> candidates = Map.of();
    private Map<Long, BitSet> replacedRows = Map.of();
    private final Set<Long> markedBlockIds = new TreeSet<>();

    RewriteProgress(byte[] metadata, @Nullable UpsertKeys keys) {
        this.metadata = metadata;
        lookup = keys == null ? null : new KeyLookup(keys);
    }

    /** Forgets the blocks that are no longer among {@code listed}, or that a restore has given rows back. */
    void beginAttempt(List<BlockInfo> listed) {
        candidates = Maps.uniqueIndex(listed, BlockInfo::getId);
        seenBlocks
                .values()
                .removeIf(seen -> !candidates.containsKey(seen.getId())
                        || !RowIndexes.keepsMarks(seen, getCandidate(seen.getId())));
        removals.keySet().retainAll(seenBlocks.keySet());
    }

    List<BlockInfo> getCandidates() {
        return List.copyOf(candidates.values());
    }

    /**
     * Decides which of the rows that an upsert replaces are marked. The others' blocks are read again, unless they are removed already.
     * Small vectors come first, because a rewrite of their blocks would remove the fewest marks.
     */
    void planMarks(String table, Map<Long, BitSet> rowsByBlockId, MarkBudget budget) {
        replacedRows = rowsByBlockId;
        markedBlockIds.clear();
        List<BlockInfo> blocks = rowsByBlockId.keySet().stream()
                .filter(blockId -> !removals.containsKey(blockId))
                .map(this::getCandidate)
                .sorted(Comparator.comparingInt(BlockInfo::getMarkedRowCount))
                .toList();
        for (BlockInfo block : blocks) {
            BitSet rows = getReplacedRows(block.getId());
            if (rows.cardinality() < BlockStatistics.ofBlock(table, block).rowCount()
                    && budget.tryAddVector(block.getMarkedRowCount() + rows.cardinality())) {
                markedBlockIds.add(block.getId());
            } else {
                seenBlocks.remove(block.getId());
            }
        }
    }

    BitSet getReplacedRows(long blockId) {
        return replacedRows.getOrDefault(blockId, new BitSet());
    }

    /** Returns whether the upsert replaces rows of a block without marking them. */
    boolean needsRewrite(long blockId) {
        return replacedRows.containsKey(blockId) && !markedBlockIds.contains(blockId);
    }

    /** Records that a filter deletes {@code rows}, so the upsert need not have all of their columns. */
    void exemptRows(long blockId, BitSet rows) {
        if (lookup != null) {
            lookup.exemptRows(getCandidate(blockId), rows);
        }
    }

    /** See {@link KeyLookup#checkOmittedColumns}. */
    void checkOmittedColumns(TableSnapshot base) {
        if (lookup != null) {
            lookup.checkOmittedColumns(base, getCandidates(), replacedRows);
        }
    }

    boolean isSeen(long blockId) {
        return seenBlocks.containsKey(blockId);
    }

    void keepBlock(BlockInfo block) {
        seenBlocks.put(block.getId(), block);
    }

    void removeBlock(BlockInfo block, BitSet deletedRows) {
        seenBlocks.put(block.getId(), block);
        removals.put(block.getId(), new Removal(block, deletedRows));
        markedBlockIds.remove(block.getId());
    }

    void forgetBlock(long blockId) {
        seenBlocks.remove(blockId);
        removals.remove(blockId);
    }

    Set<Long> getRemovedBlockIds() {
        return removals.keySet();
    }

    /** Returns the rows of a removed block that others have marked since its read, counted among the rows of its copy. */
    BitSet findLateMarks(long blockId) {
        return RowIndexes.toVisible(
                getCandidate(blockId).getMarkedRows(), getRemoval(blockId).getOmittedRows());
    }

    Removal getRemoval(long blockId) {
        return requireNonNull(removals.get(blockId));
    }

    /** Counts the rows that the removed blocks have now. */
    long countRemovedRows(String table) {
        return removals.keySet().stream()
                .mapToLong(blockId ->
                        BlockStatistics.ofBlock(table, getCandidate(blockId)).rowCount())
                .sum();
    }

    /** Counts the rows of removed blocks that are not copied, except for those that others have marked since. */
    long countOmittedRows() {
        return removals.values().stream()
                .mapToLong(removal -> RowIndexes.subtract(
                                removal.deletedRows(),
                                getCandidate(removal.source().getId()).getMarkedRows())
                        .cardinality())
                .sum();
    }

    long countMarkedRows() {
        return markedBlockIds.stream()
                .map(this::getReplacedRows)
                .mapToLong(BitSet::cardinality)
                .sum();
    }

    void addChanges(String table, CommitBuilder commit) {
        removals.keySet().forEach(blockId -> commit.removeBlock(table, getCandidate(blockId)));
        markedBlockIds.forEach(blockId -> commit.markRows(table, blockId, getReplacedRows(blockId)));
    }

    /** Counts the rows that {@link #declareDeletedRows} lists. */
    long countDeclaredRows() {
        return removals.values().stream()
                .mapToLong(removal -> removal.deletedRows().cardinality())
                .sum();
    }

    void declareDeletedRows(String table, CommitBuilder commit) {
        Maps.filterValues(removals, removal -> !removal.deletedRows().isEmpty())
                .forEach((blockId, removal) -> commit.declareDeletedRows(table, blockId, removal.deletedRows()));
    }

    BlockInfo getCandidate(long blockId) {
        return requireNonNull(candidates.get(blockId));
    }
}
