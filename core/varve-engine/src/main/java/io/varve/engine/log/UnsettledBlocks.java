package io.varve.engine.log;

import com.google.common.collect.Lists;
import io.varve.engine.format.LogSection;
import io.varve.protocol.v1.BlockLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * The inline blocks of the {@code sections} after the checkpoint of {@code root}. The index already names their packs,
 * but only their segments are certain to exist (S5).
 */
public record UnsettledBlocks(Root root, List<LogSection> sections) {
    /** The sections with the blocks of one pack. It is {@code isClosed} if the log has its registration. */
    public record Pack(long position, List<LogSection> sections, boolean isClosed) {}

    /** Returns a copy that later changes of the replica do not affect. */
    public UnsettledBlocks copy() {
        return new UnsettledBlocks(
                root,
                sections.stream()
                        .map(section -> section.toBuilder().clearRecords().build())
                        .toList());
    }

    /** Returns the location of a block in its segment, or {@code location} itself if the block is settled. */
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

    /** Returns the packs in log order. Only the last can be open. */
    public List<Pack> listPacks() {
        List<Pack> packs = new ArrayList<>();
        List<LogSection> open = new ArrayList<>();
        for (LogSection section : sections) {
            if (section.getBlockSizesCount() > 0) {
                open.add(section);
            }
            if (section.getClosesPack() && !open.isEmpty()) {
                packs.add(new Pack(open.get(0).getPackPosition(), List.copyOf(open), true));
                open.clear();
            }
        }
        if (!open.isEmpty()) {
            packs.add(new Pack(open.get(0).getPackPosition(), open, false));
        }
        return packs;
    }
}
