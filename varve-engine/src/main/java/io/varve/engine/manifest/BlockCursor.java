package io.varve.engine.manifest;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import org.jspecify.annotations.Nullable;

/** Merges a table's live and removed blocks, from one index state, into the blocks of one version in id order. */
final class BlockCursor {
    private final IndexView view;
    private final byte[] fromKey;
    private final byte[] toKey;
    private final long version;
    private @Nullable Cursor liveCursor;
    private @Nullable Cursor removedCursor;
    private @Nullable LocatedBlock liveBlock;
    private @Nullable LocatedBlock removedBlock;

    BlockCursor(IndexView view, byte[] tableKey, long firstBlockId, long version) {
        this.view = view;
        this.fromKey = Keys.append(tableKey, firstBlockId);
        this.toKey = Keys.getPrefixEnd(tableKey);
        this.version = version;
    }

    /** Returns the next block, or null after the last one. */
    @Nullable
    LocatedBlock nextBlock() {
        if (liveCursor == null) {
            view.prefetch(this::advanceLive, this::advanceRemoved);
        }
        boolean isLiveNext = removedBlock == null
                || (liveBlock != null
                        && liveBlock.getBlock().getId()
                                < removedBlock.getBlock().getId());
        LocatedBlock block = isLiveNext ? liveBlock : removedBlock;
        // Block ids increase with versions, so the first block of a later version ends the scan.
        if (block == null || block.getBlock().getAddedVersion() > version) {
            return null;
        }
        if (isLiveNext) {
            advanceLive();
        } else {
            advanceRemoved();
        }
        return block;
    }

    private void advanceLive() {
        if (liveCursor == null) {
            liveCursor = view.scan(Family.BLOCKS, fromKey, toKey);
        }
        liveBlock = liveCursor.next() ? Blocks.LIVE_BLOCKS.parseValue(liveCursor.getValue()) : null;
    }

    private void advanceRemoved() {
        if (removedCursor == null) {
            removedCursor = view.scanAbove(Family.REMOVED_BLOCKS, fromKey, toKey, version);
        }
        removedBlock = removedCursor.next() ? Blocks.decodeRemovedBlock(removedCursor.getValue()) : null;
    }
}
