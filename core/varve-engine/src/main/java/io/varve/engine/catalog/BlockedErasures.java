package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import io.varve.engine.format.BlockedErasureEntry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ReleaseEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Keeps an erasure incomplete while a retained block holds a marked row that only expired versions show (R62). Only an expiry, a
 * tag deletion or a drop changes that, and each of them starts a release, whose scan judges every marked block.
 *
 * <p>A database has no entry, a <em>blocked</em> one, or a <em>resolved</em> one. A scan that finds such a row blocks every erasure from
 * its own position on. The next scan that finds none has released those blocks, and resolves the entry: it then counts only until the
 * erasure of that later release is complete. For example, an expiry at position 10 leaves a marked row in block 3, a compaction
 * replaces that block, and an expiry at position 30 releases it. Position 10 stays pending until position 30 is erased.
 */
final class BlockedErasures {
    private static final StateFamily<BlockedErasureEntry> ENTRIES =
            new StateFamily<>(Family.BLOCKED_ERASURES, BlockedErasureEntry.parser());

    private static final int MAX_TABLE_COUNT = 100;
    private static final int PREVIEW_ENTRY_COUNT = 4096;

    private BlockedErasures() {}

    /** Returns {@code release} with the findings of the next {@code page} of its scan. After the last page, it records them instead. */
    static ReleaseEntry recordPage(Decision decision, String name, ReleaseEntry release, GarbageScan.Page page) {
        List<String> tables = Stream.concat(release.getBlockingTablesList().stream(), page.blockingTables().stream())
                .distinct()
                .limit(MAX_TABLE_COUNT)
                .toList();
        boolean hasReleasedVectors = release.getHasReleasedVectors()
                || page.entries().stream().anyMatch(entry -> entry.descriptor() == DatabaseFamily.DELETION_VECTORS);
        ReleaseEntry.Builder updated = release.toBuilder().clearBlockingTables().clearHasReleasedVectors();
        if (!page.continuation().isEmpty()) {
            return updated.addAllBlockingTables(tables)
                    .setHasReleasedVectors(hasReleasedVectors)
                    .build();
        }
        // An expiry during the scan can make garbage of a vector whose block the scan had kept, and only its repetition
        // releases.
        boolean isBlocked = !tables.isEmpty() || (release.getRepeat() && hasReleasedVectors);
        finishScan(decision, name, release.getFirstPosition(), isBlocked, tables);
        return updated.build();
    }

    private static void finishScan(
            Decision decision, String name, long position, boolean isBlocked, List<String> tables) {
        byte[] key = Keys.encode(name);
        BlockedErasureEntry previous = ENTRIES.get(decision.getView(), key);
        boolean isPending =
                previous != null && isPending(previous, ErasureQueue.findQueuedPosition(decision.getView(), name));
        BlockedErasureEntry.Builder entry = BlockedErasureEntry.newBuilder()
                .setFirstPosition(previous != null && isPending ? previous.getFirstPosition() : position);
        if (isBlocked) {
            ENTRIES.put(decision.getBatch(), key, entry.addAllTables(tables).build());
        } else if (previous != null && !previous.hasResolvingPosition()) {
            ENTRIES.put(
                    decision.getBatch(),
                    key,
                    entry.setResolvingPosition(position).build());
        } else if (previous != null && !isPending) {
            decision.getBatch().delete(Family.BLOCKED_ERASURES, key);
        }
    }

    /** Returns the lowest position that is pending, given that {@code queuedPosition} is the lowest apart from marked rows. */
    static OptionalLong findPendingPosition(IndexView view, String name, OptionalLong queuedPosition) {
        BlockedErasureEntry entry = ENTRIES.get(view, Keys.encode(name));
        return entry != null && isPending(entry, queuedPosition)
                ? OptionalLong.of(Math.min(entry.getFirstPosition(), queuedPosition.orElse(Long.MAX_VALUE)))
                : queuedPosition;
    }

    /** Returns the tables that block the erasure. Until a queued release has judged all blocks, it examines only the first ones. */
    static List<String> listTables(IndexView view, String name, DatabaseEntry database) {
        if (ReleaseQueue.RELEASES.get(view, Keys.encode(name)) != null) {
            return new GarbageScan(view, name, database)
                            .readPage(List.of(DatabaseFamily.DELETION_VECTORS), ByteString.EMPTY, PREVIEW_ENTRY_COUNT)
                            .blockingTables()
                            .stream()
                            .limit(MAX_TABLE_COUNT)
                            .toList();
        }
        BlockedErasureEntry entry = ENTRIES.get(view, Keys.encode(name));
        return entry == null ? List.of() : entry.getTablesList();
    }

    private static boolean isPending(BlockedErasureEntry entry, OptionalLong queuedPosition) {
        return !entry.hasResolvingPosition() || queuedPosition.orElse(Long.MAX_VALUE) <= entry.getResolvingPosition();
    }
}
