package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.RestoreEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import org.jspecify.annotations.Nullable;

/** Merges a table's live and removed blocks, from one index state, into the blocks of one version in id order. */
final class BlockCursor {
    private static final long NO_BLOCK_ID = Long.MAX_VALUE;

    private final IndexView view;
    private final byte[] tableKey;
    private final Lineage lineage;
    private final Source live = new Source(Family.BLOCKS);
    private final Source removed = new Source(Family.REMOVED_BLOCKS);
    private Lineage.Span span;

    /** All lower ids are done. */
    private long minBlockId;

    /** Also loads the first pages. */
    BlockCursor(IndexView view, byte[] tableKey, long firstBlockId, Lineage lineage) {
        this.view = view;
        this.tableKey = tableKey;
        this.lineage = lineage;
        minBlockId = firstBlockId;
        span = lineage.findSpanOfBlock(firstBlockId);
        view.prefetch(live::seekSpan, removed::seekSpan);
    }

    /** Returns the next block, or null after the last one or at the end of {@code budget}. */
    @Nullable
    LocatedBlock nextBlock(PageBudget budget) {
        while (budget.tryContinue()) {
            Source source = live.blockId < removed.blockId ? live : removed;
            RestoreEntry next = span.next();
            long blockId = source.blockId;
            boolean isInSpan = blockId < (next == null ? NO_BLOCK_ID : next.getFirstBlockId());
            LocatedBlock block = isInSpan ? source.readBlock(budget) : null;
            // Block ids increase with versions, so the first block of a later version ends the span.
            if (isInSpan && (block == null || block.getBlock().getAddedVersion() <= span.lastVersion())) {
                minBlockId = blockId;
                source.advance();
                if (block != null && lineage.containsBlock(block)) {
                    return block;
                }
            } else if (next == null) {
                return null;
            } else {
                budget.recordSeek();
                minBlockId = Math.max(minBlockId, next.getFirstBlockId());
                span = lineage.findSpan(next.getVersion());
                view.prefetch(live::seekSpan, removed::seekSpan);
            }
        }
        return null;
    }

    /** Returns the key from which another cursor returns all blocks that this one has not. */
    byte[] getNextKey() {
        return Keys.append(tableKey, minBlockId);
    }

    private final class Source {
        private final Family family;
        private @Nullable Cursor cursor;
        long blockId;

        Source(Family family) {
            this.family = family;
        }

        void seekSpan() {
            byte[] endKey = Keys.getPrefixEnd(tableKey);
            cursor = family == Family.BLOCKS
                    ? view.scan(family, getNextKey(), endKey)
                    : view.scanAbove(family, getNextKey(), endKey, span.lastVersion());
            advance();
        }

        void advance() {
            Cursor entries = requireNonNull(cursor);
            blockId = entries.nextIncludingHidden() ? Blocks.decodeBlockId(entries.getKey()) : NO_BLOCK_ID;
        }

        @Nullable
        LocatedBlock readBlock(PageBudget budget) {
            Cursor entries = requireNonNull(cursor);
            budget.recordEntry(entries);
            return entries.isHidden() ? null : Blocks.decodeBlock(family, entries.getValue());
        }
    }
}
