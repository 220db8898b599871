package io.varve.engine.catalog;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Merges a table's live and removed blocks, from one index state, into the blocks of one version in id order. */
final class BlockCursor {
    private final IndexView view;
    private final byte[] tableKey;
    private final long firstBlockId;
    private final Lineage lineage;
    private final Queue<Lineage.Span> spans;
    private @Nullable Cursor liveCursor;
    private @Nullable Cursor removedCursor;
    private @Nullable LocatedBlock liveBlock;
    private @Nullable LocatedBlock removedBlock;

    BlockCursor(IndexView view, byte[] tableKey, long firstBlockId, Lineage lineage) {
        this.view = view;
        this.tableKey = tableKey;
        this.firstBlockId = firstBlockId;
        this.lineage = lineage;
        this.spans = lineage.getSpansFrom(firstBlockId);
    }

    /** Returns the next block, or null after the last one. */
    @Nullable
    LocatedBlock nextBlock() {
        while (!spans.isEmpty()) {
            LocatedBlock block = nextBlockOfSpan(spans.element());
            if (block == null) {
                spans.remove();
                liveCursor = null;
                removedCursor = null;
            } else if (lineage.containsBlock(block)) {
                return block;
            }
        }
        return null;
    }

    private @Nullable LocatedBlock nextBlockOfSpan(Lineage.Span span) {
        if (liveCursor == null) {
            view.prefetch(() -> advanceLive(span), () -> advanceRemoved(span));
        }
        boolean isLiveNext = removedBlock == null
                || (liveBlock != null
                        && liveBlock.getBlock().getId()
                                < removedBlock.getBlock().getId());
        LocatedBlock block = isLiveNext ? liveBlock : removedBlock;
        // Block ids increase with versions, so the first block of a later version ends the span.
        if (block == null || block.getBlock().getAddedVersion() > span.lastVersion()) {
            return null;
        }
        if (isLiveNext) {
            advanceLive(span);
        } else {
            advanceRemoved(span);
        }
        return block;
    }

    private void advanceLive(Lineage.Span span) {
        if (liveCursor == null) {
            liveCursor = view.scan(Family.BLOCKS, encodeFirstKey(span), Keys.getPrefixEnd(tableKey));
        }
        liveBlock = liveCursor.next() ? Blocks.LIVE_BLOCKS.parseValue(liveCursor.getValue()) : null;
    }

    private void advanceRemoved(Lineage.Span span) {
        if (removedCursor == null) {
            removedCursor = view.scanAbove(
                    Family.REMOVED_BLOCKS, encodeFirstKey(span), Keys.getPrefixEnd(tableKey), span.lastVersion());
        }
        removedBlock = removedCursor.next() ? Blocks.decodeRemovedBlock(removedCursor.getValue()) : null;
    }

    private byte[] encodeFirstKey(Lineage.Span span) {
        return Keys.append(tableKey, Math.max(firstBlockId, span.firstBlockId()));
    }
}
