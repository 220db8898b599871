package io.varve.engine.log;

import com.google.common.collect.Lists;
import io.varve.engine.format.LogSection;
import io.varve.engine.stream.StreamChannel;
import io.varve.protocol.v1.BlockLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The inline blocks of the {@code sections} after the checkpoint of {@code root}. The index already names their packs,
 * but only their segments are certain to exist (S5).
 */
public record UnflushedBlocks(Root root, List<LogSection> sections) {
    /** The sections with the blocks of one pack. It is {@code isClosed} if the log has its registration. */
    public record Pack(long position, List<LogSection> sections, boolean isClosed) {}

    /** Returns a copy that later changes of the replica do not affect. */
    public UnflushedBlocks copy() {
        return new UnflushedBlocks(
                root,
                sections.stream()
                        .map(section -> section.toBuilder().clearRecords().build())
                        .toList());
    }

    /** Returns the location of a block in its segment, or {@code location} itself if the block is flushed. */
    public BlockLocation locateBlock(BlockLocation location) {
        long packPosition = ShardLayout.parsePackPosition(location.getObject()).orElse(0L);
        if (packPosition <= root.getCheckpoint()) {
            return location;
        }
        for (LogSection section : Lists.reverse(sections)) {
            if (section.getPackPosition() == packPosition && section.getPackOffset() <= location.getOffset()) {
                return location.toBuilder()
                        .setObject("/" + root.getSegmentKey(section))
                        .setOffset(section.getBodyOffset() + location.getOffset() - section.getPackOffset())
                        .build();
            }
        }
        return location;
    }

    /** Returns the packs in the order of their positions. */
    public List<Pack> listPacks() {
        Map<Long, List<LogSection>> sectionsByPack = new TreeMap<>();
        Set<Long> openPositions = new HashSet<>();
        for (LogSection section : sections) {
            if (section.getBlockSizesCount() > 0) {
                sectionsByPack
                        .computeIfAbsent(section.getPackPosition(), position -> new ArrayList<>())
                        .add(section);
                openPositions.add(section.getPackPosition());
            }
            if (section.getClosesPack() && section.getClosedPackPosition() == StreamChannel.ALL_PACKS) {
                openPositions.clear();
            } else if (section.getClosesPack()) {
                openPositions.remove(section.getClosedPackPosition());
            }
        }
        return sectionsByPack.entrySet().stream()
                .map(entry -> new Pack(entry.getKey(), entry.getValue(), !openPositions.contains(entry.getKey())))
                .toList();
    }
}
