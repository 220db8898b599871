package io.varve.engine.catalog;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import org.jspecify.annotations.Nullable;

/** Returns the blocks of one version in id order. In a branch, the inherited ones that it has not removed precede its own. */
final class BranchBlockCursor {
    private final IndexView view;
    private final byte[] tableKey;
    private final Lineage lineage;
    private BlockCursor cursor;

    /** Null once {@code cursor} reads the database's own blocks. */
    private @Nullable Cursor removals;

    /** The block id of the current entry of {@code removals}, or zero before the first. */
    private long removalBlockId;

    BranchBlockCursor(IndexView view, byte[] tableKey, long firstBlockId, Lineage lineage) {
        this.view = view;
        this.tableKey = tableKey;
        this.lineage = lineage;
        Inheritance inheritance = Inheritance.findOwner(lineage, firstBlockId);
        if (inheritance == null) {
            cursor = new BlockCursor(view, tableKey, firstBlockId, lineage);
        } else {
            cursor = new BlockCursor(
                    view, inheritance.mapKey(tableKey), firstBlockId, inheritance.getTableLineage(tableKey));
            removals = view.scan(
                    Family.INHERITED_REMOVALS, Keys.append(tableKey, firstBlockId), Keys.getPrefixEnd(tableKey));
        }
    }

    /** See {@link BlockCursor#nextBlock}. */
    @Nullable
    LocatedBlock nextBlock(PageBudget budget) {
        while (removals != null) {
            LocatedBlock block = cursor.nextBlock(budget);
            if (block == null && !budget.isExceeded()) {
                removals = null;
                cursor = new BlockCursor(
                        view, tableKey, lineage.getDatabase().getFork().getFirstBlockId(), lineage);
            } else if (block == null || !isRemoved(removals, block.getBlock().getId())) {
                return block;
            }
        }
        return cursor.nextBlock(budget);
    }

    /** See {@link BlockCursor#getNextKey}. */
    byte[] getNextKey() {
        return Keys.append(tableKey, Blocks.decodeBlockId(cursor.getNextKey()));
    }

    private boolean isRemoved(Cursor entries, long blockId) {
        boolean isRemoved = false;
        while (removalBlockId <= blockId) {
            isRemoved |= removalBlockId == blockId
                    && InheritedBlocks.isOwnVersion(lineage, Versions.decodeVersion(entries.getKey()));
            removalBlockId = entries.next() ? InheritedBlocks.decodeBlockId(entries.getKey()) : Long.MAX_VALUE;
        }
        return isRemoved;
    }
}
