package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import io.varve.engine.format.SharedBlockEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a publication give a branch's block to the parent without a copy. Two entries then hold one location, and only the later of their
 * releases may free it (R96).
 *
 * <p>A link names both entries. It is no reference count: a release asks whether the other entry is committed and still has that location.
 * So the link of a publication that was refused or undone needs no repair, and goes with the branch's entry. A table is published
 * once, so no block has a third entry.
 */
public final class SharedBlocks {
    private static final StateFamily<SharedBlockEntry> LINKS =
            new StateFamily<>(Family.SHARED_BLOCKS, SharedBlockEntry.parser());

    private SharedBlocks() {}

    static void putLink(WriteBatch batch, BlockLocation location, byte[] branchKey, byte[] parentKey) {
        LINKS.put(
                batch,
                encodeKey(location),
                SharedBlockEntry.newBuilder()
                        .addBlockKeys(ByteString.copyFrom(branchKey))
                        .addBlockKeys(ByteString.copyFrom(parentKey))
                        .build());
    }

    /** Returns those of the {@code locations} that no other entry holds. {@code decision} deletes one committed entry for each. */
    static List<BlockLocation> selectUnshared(Decision decision, List<BlockLocation> locations) {
        IndexView view = decision.getView();
        view.prefetch(locations.stream()
                .<Runnable>map(location -> () -> isShared(view, location))
                .toList());
        List<BlockLocation> unshared = new ArrayList<>();
        for (BlockLocation location : locations) {
            if (!isShared(view, location)) {
                unshared.add(location);
            }
            if (LINKS.get(view, encodeKey(location)) != null) {
                decision.getBatch().delete(Family.SHARED_BLOCKS, encodeKey(location));
            }
        }
        return unshared;
    }

    /** Returns whether two committed entries hold the original {@code location}. */
    public static boolean isShared(IndexView view, BlockLocation location) {
        SharedBlockEntry link = LINKS.get(view, encodeKey(location));
        return link != null
                && link.getBlockKeysList().stream().map(ByteString::toByteArray).allMatch(key -> {
                    LocatedBlock block = Blocks.findBlock(view, key);
                    return block != null
                            && block.getLocation().equals(location)
                            && !PreparedCommits.isUncommitted(view, key);
                });
    }

    /** Returns whether the link {@code key} stands for a second reference to its block. */
    public static boolean isShared(IndexView view, byte[] key) {
        SharedBlockEntry link = LINKS.get(view, key);
        LocatedBlock block = link == null
                ? null
                : Blocks.findBlock(view, link.getBlockKeys(0).toByteArray());
        return block != null && isShared(view, block.getLocation());
    }

    private static byte[] encodeKey(BlockLocation location) {
        return Keys.append(Keys.encode(location.getObject()), location.getOffset());
    }
}
