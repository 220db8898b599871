package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;

import com.google.common.math.LongMath;
import io.varve.client.BlockInfo;
import io.varve.table.KeyDistribution.Extent;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Chooses the blocks that a compaction may combine without widening their bounds in one column. It combines only blocks of one
 * <em>level</em>, which is the logarithm to base 4 of their {@linkplain KeyDistribution width}. So today's appends merge with
 * each other, and scattered corrections merge with each other, but a correction never widens the block of an append.
 * See journal/clustering.md.
 */
final class BlockGroups {
    /** Each group of overlapping blocks divides their width by at least this, which bounds write amplification. */
    private static final int MIN_OVERLAP_COUNT = 4;

    private static final int MAX_OVERLAP_COUNT = 8;
    /** From this many isolated tiny blocks on, their requests cost queries more than one wide block does. */
    private static final int MIN_ISOLATED_COUNT = 16;

    private static final int MAX_ISOLATED_BYTES = BlockBuilder.TARGET_BYTES / 32;

    private final Map<Integer, List<Entry>> entriesByLevel = new TreeMap<>();
    private final List<BlockInfo> blocksWithoutKeys = new ArrayList<>();

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared for equality.
    private record Entry(BlockInfo block, byte[] lowerKey, byte[] upperKey, Extent extent) {}

    /** {@code blocks} are in the order of their ids. */
    BlockGroups(String table, Collection<BlockInfo> blocks, KeyDistribution distribution) {
        for (BlockInfo block : blocks) {
            RowBounds bounds =
                    new RowBounds(BlockStatistics.ofBlock(table, block).bounds());
            Optional<List<byte[]>> keys = distribution.findKeys(bounds);
            if (keys.isEmpty()) {
                blocksWithoutKeys.add(block);
                continue;
            }
            Extent extent = distribution.findExtent(bounds).orElseThrow();
            long blockWidth = Math.max(1, extent.getWidth() / BlockBuilder.TARGET_BYTES);
            entriesByLevel
                    .computeIfAbsent(LongMath.log2(blockWidth, RoundingMode.DOWN) / 2, level -> new ArrayList<>())
                    .add(new Entry(block, keys.get().get(0), keys.get().get(1), extent));
        }
    }

    /** Divides the blocks wherever other data lies between them. Each group is in the order in which to copy it. */
    List<List<BlockInfo>> groupAdjacentBlocks() {
        List<List<BlockInfo>> groups = new ArrayList<>();
        entriesByLevel.forEach((level, entries) -> {
            long levelWidth = (long) BlockBuilder.TARGET_BYTES << (2 * level);
            entries.sort(Comparator.comparingLong(entry -> entry.extent().start()));
            int firstIndex = 0;
            long end = 0;
            for (int index = 0; index < entries.size(); index++) {
                end = Math.max(end, entries.get(index).extent().end());
                if (index + 1 == entries.size()
                        || entries.get(index + 1).extent().start() - end >= levelWidth / 2) {
                    // Blocks that start close together keep their order.
                    groups.add(entries.subList(firstIndex, index + 1).stream()
                            .sorted(Comparator.<Entry>comparingLong(
                                            entry -> entry.extent().start() / levelWidth)
                                    .thenComparingLong(entry -> entry.block().getId()))
                            .map(Entry::block)
                            .toList());
                    firstIndex = index + 1;
                }
            }
        });
        List<List<BlockInfo>> isolated = groups.stream()
                .filter(group -> group.size() == 1 && group.get(0).getUncompressedSize() <= MAX_ISOLATED_BYTES)
                .toList();
        if (isolated.size() >= MIN_ISOLATED_COUNT) {
            groups.removeAll(isolated);
            groups.add(isolated.stream().map(group -> group.get(0)).toList());
        }
        groups.add(blocksWithoutKeys);
        return groups;
    }

    /**
     * Returns disjoint groups of blocks that share a range of keys, the widest first. Sorting a group leaves one block in that
     * range, so repeated compactions end with no change.
     */
    List<List<BlockInfo>> groupOverlappingBlocks() {
        List<List<BlockInfo>> groups = new ArrayList<>();
        for (List<Entry> entries : entriesByLevel.values()) {
            Queue<Entry> overlapping = new PriorityQueue<>(Comparator.comparing(Entry::upperKey, KEY_ORDER));
            List<List<BlockInfo>> levelGroups = new ArrayList<>();
            entries.sort(Comparator.comparing(Entry::lowerKey, KEY_ORDER));
            for (Entry entry : entries) {
                // A sort cannot narrow a block that has one key.
                if (KEY_ORDER.compare(entry.lowerKey(), entry.upperKey()) == 0) {
                    continue;
                }
                while (!overlapping.isEmpty()
                        && (overlapping.size() == MAX_OVERLAP_COUNT
                                || KEY_ORDER.compare(overlapping.element().upperKey(), entry.lowerKey()) <= 0)) {
                    if (!drainGroup(overlapping, levelGroups)) {
                        overlapping.remove();
                    }
                }
                overlapping.add(entry);
            }
            drainGroup(overlapping, levelGroups);
            groups.addAll(0, levelGroups);
        }
        return groups;
    }

    /** Moves {@code overlapping} to a new one of {@code groups} if it has enough blocks, and returns whether it did. */
    private static boolean drainGroup(Queue<Entry> overlapping, List<List<BlockInfo>> groups) {
        if (overlapping.size() < MIN_OVERLAP_COUNT) {
            return false;
        }
        groups.add(overlapping.stream()
                .map(Entry::block)
                .sorted(Comparator.comparingLong(BlockInfo::getId))
                .toList());
        overlapping.clear();
        return true;
    }
}
