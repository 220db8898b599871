package io.varve.engine.block;

import static io.varve.engine.block.BlockRegistry.OBJECTS;

import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.UploadShare;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Registers objects that hold the blocks of several commits. A block counts as released until its commit registers it, so
 * repacking removes the blocks of commits that were refused or never arrived. See journal/shared-uploads.md.
 */
public final class SharedUploads {
    private SharedUploads() {}

    /** Marks the blocks of {@code share} as referenced, and returns their locations. */
    static List<BlockLocation> registerShare(Decision decision, String database, UploadShare share) {
        byte[] key = Keys.encode(share.getObject().getObject());
        ObjectEntry.Builder entry =
                BlockRegistry.createEntry(decision, share.getObject()).addOwners(BlockOwners.computeOwner(database));
        ObjectEntry previous = OBJECTS.get(decision.getView(), key);
        IntStream releasedIndexes = previous == null
                ? IntStream.range(0, entry.getBlockSizesCount())
                : previous.getReleasedIndexesList().stream().mapToInt(Integer::intValue);
        releasedIndexes
                .filter(index -> index < share.getStartIndex() || index >= share.getEndIndex())
                .forEach(entry::addReleasedIndexes);
        OBJECTS.put(decision.getBatch(), key, entry.build());
        if (entry.getReleasedIndexesCount() == 0) {
            decision.getBatch().delete(Family.REPACKS, key);
        } else if (previous == null) {
            decision.getBatch().put(Family.REPACKS, key, new byte[0]);
        }
        return BlockRegistry.locateBlocks(List.of(share.getObject()))
                .subList(share.getStartIndex(), share.getEndIndex());
    }

    /** Returns whether a further commit can register blocks of the object {@code name}, which must not be repacked until then. */
    public static boolean isOpen(IndexView view, String name) {
        return ShardLayout.parseGeneration(name)
                .filter(generation -> name.startsWith(ShardLayout.getSharedUploadPrefix(generation)))
                .filter(generation -> generation >= ShardCounter.UPLOAD_HORIZON.get(view))
                .isPresent();
    }

    /** Returns the generation below which no registered upload holds a released block, and no other can be registered (R16). */
    public static long findRepackedHorizon(IndexView view) {
        long horizon = ShardCounter.UPLOAD_HORIZON.get(view);
        byte[] endKey = Keys.encode("data0");
        Cursor cursor = view.scan(Family.REPACKS, Keys.encode("data/"), endKey);
        while (cursor.next()) {
            long generation = ShardLayout.parseGeneration(Keys.decodeName(cursor.getKey(), 0))
                    .orElseThrow();
            horizon = Math.min(horizon, generation);
            // A tilde sorts after every name in the directory.
            cursor = view.scan(Family.REPACKS, Keys.encode(ShardLayout.getDataDirectory(generation) + "~"), endKey);
        }
        return horizon;
    }
}
