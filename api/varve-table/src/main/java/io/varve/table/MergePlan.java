package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.StoredRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * The small blocks that one compaction merges. Their copies all have the same columns, so repeated compactions end with no change.
 *
 * @param addsAllColumns whether even a block whose {@link CopyLayout} omits columns gets them all
 * @param hasOtherGroup whether further blocks can merge, with other columns
 */
record MergePlan(List<BlockInfo> blocks, boolean addsAllColumns, boolean hasOtherGroup) {
    private static final int MIN_STORED_BYTES = 64 << 10;
    private static final int PARALLEL_BLOCK_COUNT = 32;

    /** Merges all of {@code smallBlocks} if that adds few nulls in total, and otherwise the largest group with equal layouts. */
    static MergePlan ofBlocks(TableSnapshot base, List<BlockInfo> smallBlocks) {
        if (smallBlocks.size() < 2) {
            return new MergePlan(List.of(), false, false);
        }
        Map<BlockInfo, CopyLayout> layouts = findLayouts(base, smallBlocks);
        List<BlockInfo> blocks = omitLargestBlocks(smallBlocks);
        double nullBytes = blocks.stream()
                .map(block -> requireNonNull(layouts.get(block)))
                .filter(layout -> layout.columnIndexes().size()
                        < base.getSchema().columns().size())
                .mapToDouble(CopyLayout::nullBytes)
                .sum();
        long allowedBytes = BlockBuilder.TARGET_BYTES
                + blocks.stream().mapToLong(BlockInfo::getUncompressedSize).sum();
        if (!blocks.isEmpty() && nullBytes <= allowedBytes) {
            return new MergePlan(blocks, true, false);
        }
        List<List<BlockInfo>> groups = smallBlocks.stream()
                .collect(Collectors.groupingBy(
                        block -> requireNonNull(layouts.get(block)).columnIndexes(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .map(MergePlan::omitLargestBlocks)
                .filter(group -> !group.isEmpty())
                .toList();
        return new MergePlan(
                groups.stream().max(Comparator.comparingInt(List::size)).orElse(List.of()), false, groups.size() > 1);
    }

    /** Fetches the fields of a block only if it has so many rows that its nulls could matter. */
    private static Map<BlockInfo, CopyLayout> findLayouts(TableSnapshot base, List<BlockInfo> blocks) {
        TableSchema schema = base.getSchema();
        double nullRowBytes = CopyLayout.estimateNullRowBytes(schema);
        List<Integer> allIndexes = CopyLayout.listAllIndexes(schema);
        Map<BlockInfo, CopyLayout> layouts = new HashMap<>();
        List<BlockInfo> unknown = new ArrayList<>();
        for (BlockInfo block : blocks) {
            double maxNullBytes = nullRowBytes * getRowCount(base, block);
            if (maxNullBytes <= Math.max(CopyLayout.FREE_NULL_BYTES, block.getUncompressedSize())) {
                layouts.put(block, new CopyLayout(allIndexes, maxNullBytes));
            } else {
                unknown.add(block);
            }
        }
        for (List<BlockInfo> group : Lists.partition(unknown, PARALLEL_BLOCK_COUNT)) {
            long fetchedBytes = group.stream()
                    .mapToLong(block ->
                            block.getHeadRange().map(StoredRange::getSize).orElse(block.getStoredSize()))
                    .sum();
            WorkMeter.reserveBytes(fetchedBytes);
            List<Supplier<List<Field>>> fields =
                    group.stream().map(base::fetchFields).toList();
            for (int index = 0; index < group.size(); index++) {
                layouts.put(
                        group.get(index),
                        computeLayout(base, group.get(index), fields.get(index).get()));
            }
            WorkMeter.releaseBytes(fetchedBytes);
        }
        return layouts;
    }

    private static CopyLayout computeLayout(TableSnapshot base, BlockInfo block, List<Field> fields) {
        Set<String> names = fields.stream().map(Field::getName).collect(Collectors.toSet());
        List<Column> columns = base.getSchema().columns();
        return CopyLayout.ofBlock(
                base.getSchema(),
                index -> base
                        .getStoredSchema()
                        .getStoredColumns(columns.get(index).name())
                        .stream()
                        .anyMatch(stored -> names.contains(stored.name())),
                getRowCount(base, block),
                block.getUncompressedSize());
    }

    private static int getRowCount(TableSnapshot base, BlockInfo block) {
        return BlockStatistics.ofBlock(base.getName(), block).rowCount();
    }

    /** A block of the usual size is rewritten only to grow by half, which bounds write amplification. */
    private static List<BlockInfo> omitLargestBlocks(List<BlockInfo> candidates) {
        List<BlockInfo> blocks = new ArrayList<>(candidates);
        long totalBytes = blocks.stream().mapToLong(BlockInfo::getStoredSize).sum();
        for (BlockInfo block : candidates.stream()
                .sorted(Comparator.comparingInt(BlockInfo::getStoredSize).reversed())
                .toList()) {
            if (block.getStoredSize() < MIN_STORED_BYTES || 3L * block.getStoredSize() <= 2 * totalBytes) {
                break;
            }
            blocks.remove(block);
            totalBytes -= block.getStoredSize();
        }
        return blocks.size() < 2 ? List.of() : blocks;
    }
}
