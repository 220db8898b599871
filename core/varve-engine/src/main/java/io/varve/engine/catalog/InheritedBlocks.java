package io.varve.engine.catalog;

import io.varve.engine.format.PreparedTable;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a branch reads from its {@link Inheritance}. A removal is an empty entry, keyed by branch, table, block id and inverted
 * version. It stays as long as the branch, because the block would otherwise return.
 */
final class InheritedBlocks {
    private static final int MAX_UNDO_ENTRY_COUNT = 4096;

    private InheritedBlocks() {}

    /** Returns the block {@code key} of {@code inheritance}, or null if the version of {@code lineage} lacks it. */
    static @Nullable LocatedBlock findBlock(IndexView view, byte[] key, Lineage lineage, Inheritance inheritance) {
        LocatedBlock block = Blocks.findBlock(view, inheritance.mapKey(key));
        return block != null && inheritance.getTableLineage(key).containsBlock(block) && !isRemoved(view, key, lineage)
                ? block
                : null;
    }

    static void putRemoval(WriteBatch batch, byte[] key, long version) {
        batch.put(Family.INHERITED_REMOVALS, VersionedEntries.encodeKey(key, version), new byte[0]);
    }

    static boolean isRemoved(IndexView view, byte[] key, Lineage lineage) {
        Cursor removals = view.scan(Family.INHERITED_REMOVALS, key, VersionedEntries.encodeKey(key, -1));
        while (removals.next()) {
            if (isOwnVersion(lineage, Versions.decodeVersion(removals.getKey()))) {
                return true;
            }
        }
        return false;
    }

    /** The unfinished commit of a dropped branch can have left removals with the first version of its successor. */
    static boolean isOwnVersion(Lineage lineage, long version) {
        return version > lineage.getDatabase().getFirstVersion() && lineage.containsVersion(version);
    }

    static long decodeBlockId(byte[] removalKey) {
        return Blocks.decodeBlockId(DeletionVectors.decodeBlockKey(removalKey));
    }

    /** Deletes one step's worth of the removals of an unfinished commit, and returns whether that was all. */
    static boolean undoRemovals(Decision decision, byte[] tableKey, PreparedTable.Builder table, long headVersion) {
        Cursor removals = decision.getView()
                .scan(
                        Family.INHERITED_REMOVALS,
                        Keys.append(tableKey, table.getNextUndoBlockId()),
                        Keys.getPrefixEnd(tableKey));
        for (int count = 0; removals.next(); count++) {
            long blockId = decodeBlockId(removals.getKey());
            if (count >= MAX_UNDO_ENTRY_COUNT && blockId >= table.getNextUndoBlockId()) {
                return false;
            }
            if (Versions.decodeVersion(removals.getKey()) > headVersion) {
                decision.getBatch().delete(Family.INHERITED_REMOVALS, removals.getKey());
            }
            table.setNextUndoBlockId(blockId + 1);
        }
        return true;
    }
}
