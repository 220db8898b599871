package io.varve.engine.block;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Distributes the referenced blocks of a repacking step over new objects, sorted by database. Each copied byte is either
 * paid for by a released one, or moves to an object of its own database, which no release of another database rewrites.
 */
public final class RepackLayout {
    /** With at least this many bytes, a database gets an object of its own in every step. */
    private static final int MIN_OWN_OBJECT_BYTES = 1 << 20;

    /** Bounds what the release of one block rewrites. */
    private static final int MAX_OBJECT_BYTES = 8 << 20;

    /** Bounds the store writes of a step. If it has more databases, a later step separates those that still share an object. */
    private static final int MAX_GROUP_COUNT = 64;

    /** A block that {@code relocationKey} identifies in {@link io.varve.engine.index.Family#RELOCATIONS}. */
    public record Block(ByteString relocationKey, int owner, ByteString data) {}

    /** An object that is repacked, and the bytes of its referenced blocks. */
    public record Source(BlockObject object, List<ByteString> blocks) {}

    private RepackLayout() {}

    /** Returns the blocks of each new object. Those of one database keep their order. */
    public static List<List<Block>> groupBlocks(List<Source> sources) {
        Map<Integer, List<Block>> blocksByOwner = new TreeMap<>();
        long sourceBytes = 0;
        for (Source source : sources) {
            sourceBytes += source.object().computeBodySize();
            source.object()
                    .describeBlocks(source.blocks())
                    .forEach(block -> blocksByOwner
                            .computeIfAbsent(block.owner(), owner -> new ArrayList<>())
                            .add(block));
        }
        long copiedBytes = blocksByOwner.values().stream()
                .mapToLong(RepackLayout::countBytes)
                .sum();
        List<List<Block>> groups = new ArrayList<>();
        List<List<Block>> smallGroups = new ArrayList<>();
        blocksByOwner
                .values()
                .forEach(blocks -> (countBytes(blocks) >= MIN_OWN_OBJECT_BYTES ? groups : smallGroups).add(blocks));
        int sharedGroupCount = 2 * copiedBytes <= sourceBytes ? 1 : MAX_GROUP_COUNT;
        int ownersPerGroup = Math.max(1, IntMath.divide(smallGroups.size(), sharedGroupCount, RoundingMode.CEILING));
        Lists.partition(smallGroups, ownersPerGroup)
                .forEach(owners ->
                        groups.add(owners.stream().flatMap(List::stream).toList()));
        return groups.stream()
                .flatMap(group ->
                        BlockStore.splitBlocks(group, block -> block.data().size(), MAX_OBJECT_BYTES).stream())
                .toList();
    }

    private static long countBytes(List<Block> blocks) {
        return blocks.stream().mapToLong(block -> block.data().size()).sum();
    }
}
