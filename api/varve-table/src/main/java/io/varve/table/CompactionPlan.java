package io.varve.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.client.BlockInfo;
import io.varve.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The blocks of one table that one compaction rewrites.
 *
 * @param hasRemainingBlocks whether another compaction may find further blocks
 */
record CompactionPlan(List<Group> groups, boolean hasRemainingBlocks) {
    /** One commit removes them, and adds about as many. */
    static final int MAX_SORTED_BLOCKS = 2 * Limits.MAX_BLOCKS_PER_COMMIT / 5;

    /**
     * Blocks whose rows may share new blocks.
     *
     * @param addsAllColumns whether even a block whose {@link CopyLayout} omits columns gets them all
     * @param orderColumns the columns by which the rows are sorted. Without any, they keep the order of {@code blocks}
     */
    record Group(List<BlockInfo> blocks, boolean addsAllColumns, List<Column> orderColumns) {
        /** The copy of a single block has bounds within its own. */
        static Group ofBlock(BlockInfo block) {
            return new Group(List.of(block), false, List.of());
        }

        /** Returns the uncompressed size. */
        long countBytes() {
            return blocks.stream().mapToLong(BlockInfo::getUncompressedSize).sum();
        }

        boolean isSmall() {
            return blocks.stream().allMatch(CompactionPlan::isSmall);
        }
    }

    List<BlockInfo> listBlocks() {
        return groups.stream().flatMap(group -> group.blocks().stream()).toList();
    }

    /** Returns the groups without the blocks that {@code retained} lacks, and with the marks that it has. */
    List<Group> retainBlocks(List<BlockInfo> retained) {
        Map<Long, BlockInfo> blocksById = Maps.uniqueIndex(retained, BlockInfo::getId);
        return groups.stream()
                .map(group -> new Group(
                        group.blocks().stream()
                                .flatMap(block -> Stream.ofNullable(blocksById.get(block.getId())))
                                .toList(),
                        group.addsAllColumns(),
                        group.orderColumns()))
                .filter(group -> !group.blocks().isEmpty())
                .toList();
    }

    private static boolean isSmall(BlockInfo block) {
        return block.getUncompressedSize() < BlockBuilder.TARGET_BYTES / 2;
    }

    /** Rewrites each of {@code blocks} by itself. */
    static CompactionPlan ofBlocks(List<BlockInfo> blocks) {
        return new CompactionPlan(blocks.stream().map(Group::ofBlock).toList(), false);
    }

    /**
     * Sorts all rows of {@code base} by {@code columnNames}. With {@code separatesSmallBlocks}, their rows are sorted apart,
     * so that a concurrent compaction of them does not invalidate the copies of the others.
     */
    static CompactionPlan planSort(TableSnapshot base, List<String> columnNames, boolean separatesSmallBlocks) {
        List<Column> columns = base.getStoredSchema().resolveSortKey(columnNames);
        List<BlockInfo> blocks = new ArrayList<>();
        List<BlockInfo> separatedBlocks = new ArrayList<>();
        for (BlockInfo block : Iterables.limit(base.listBlocks(List.of()), MAX_SORTED_BLOCKS + 1)) {
            (separatesSmallBlocks && isSmall(block) ? separatedBlocks : blocks).add(block);
        }
        if (blocks.size() + separatedBlocks.size() > MAX_SORTED_BLOCKS) {
            throw new TableException(
                    "Table '%s' has more than %s blocks, which one version cannot replace; give it a sort key and compact it"
                            .formatted(base.getName(), MAX_SORTED_BLOCKS));
        }
        return new CompactionPlan(
                List.of(new Group(blocks, true, columns), new Group(separatedBlocks, true, columns)), false);
    }

    /**
     * Merges small blocks that are adjacent in the table's clustered column. If the table has a sort key, that is its first
     * column, and full blocks that overlap in it are sorted together. It also applies the marks of the other small blocks, and of
     * heavily marked full ones. {@code maxBytes} limits the uncompressed size.
     */
    static CompactionPlan planMerges(TableSnapshot base, BlockWindow window, int maxCount, long maxBytes) {
        List<Column> sortKey = base.getStoredSchema().getSortKey();
        KeyDistribution.Sampler sampler = new KeyDistribution.Sampler();
        List<BlockInfo> smallBlocks = new ArrayList<>();
        List<BlockInfo> largeBlocks = new ArrayList<>();
        List<BlockInfo> markedBlocks = new ArrayList<>();
        long largeBlockCount = 0;
        Builder plan = new Builder(maxCount, maxBytes);
        for (BlockInfo block : window.listBlocks(base)) {
            // Isolated small blocks stay, and must not hide later ones. Large blocks lie between them.
            if (smallBlocks.size() >= maxCount + 2 * largeBlockCount) {
                plan.hasRemainingBlocks = true;
                break;
            }
            sampler.addBlock(BlockStatistics.ofBlock(base.getName(), block), block.getUncompressedSize());
            if (isSmall(block) ? block.getMarkedRowCount() > 0 : MarkedRows.isHeavilyMarked(base.getName(), block)) {
                markedBlocks.add(block);
            }
            if (isSmall(block)) {
                smallBlocks.add(block);
            } else {
                largeBlockCount++;
                if (!sortKey.isEmpty()) {
                    largeBlocks.add(block);
                }
            }
        }
        Optional<KeyDistribution> distribution = sortKey.isEmpty()
                ? sampler.findClusteredColumn(base.getStoredSchema().listStoredColumns())
                : Optional.of(sampler.computeDistribution(base.mapToStoredColumns(TableSchema.of(sortKey.get(0)))
                        .get(0)
                        .name()));
        for (List<BlockInfo> adjacent : distribution
                .map(column -> new BlockGroups(base.getName(), smallBlocks, column).groupAdjacentBlocks())
                .orElse(List.of(smallBlocks))) {
            MergePlan merge = MergePlan.ofBlocks(base, plan.limitBlocks(adjacent));
            plan.hasRemainingBlocks |= merge.hasOtherGroup();
            plan.addGroup(new Group(merge.blocks(), merge.addsAllColumns(), sortKey));
        }
        if (!sortKey.isEmpty()) {
            for (List<BlockInfo> overlapping :
                    new BlockGroups(base.getName(), largeBlocks, distribution.orElseThrow()).groupOverlappingBlocks()) {
                if (plan.limitBlocks(overlapping).size() == overlapping.size() || plan.groups.isEmpty()) {
                    plan.addGroup(new Group(overlapping, true, sortKey));
                }
            }
        }
        Set<Long> plannedIds = plan.groups.stream()
                .flatMap(group -> group.blocks().stream())
                .map(BlockInfo::getId)
                .collect(Collectors.toSet());
        markedBlocks.removeIf(block -> plannedIds.contains(block.getId()));
        plan.limitBlocks(markedBlocks).forEach(block -> plan.addGroup(Group.ofBlock(block)));
        return maxCount == 0
                ? new CompactionPlan(List.of(), true)
                : new CompactionPlan(plan.groups, plan.hasRemainingBlocks);
    }

    private static final class Builder {
        final List<Group> groups = new ArrayList<>();
        long remainingCount;
        long remainingBytes;
        boolean hasRemainingBlocks;

        Builder(int maxCount, long maxBytes) {
            remainingCount = maxCount;
            remainingBytes = maxBytes;
        }

        /** Returns the first {@code blocks} that the limits allow. */
        List<BlockInfo> limitBlocks(List<BlockInfo> blocks) {
            int count = 0;
            for (long byteCount = 0; count < Math.min(blocks.size(), remainingCount) && byteCount < remainingBytes; ) {
                byteCount += blocks.get(count++).getUncompressedSize();
            }
            hasRemainingBlocks |= count < blocks.size();
            return blocks.subList(0, count);
        }

        void addGroup(Group group) {
            if (!group.blocks().isEmpty()) {
                groups.add(group);
                remainingCount -= group.blocks().size();
                remainingBytes -= group.countBytes();
            }
        }
    }
}
