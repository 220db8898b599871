package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.engine.format.BlockedErasureEntry;
import io.varve.engine.format.BlockedErasureEntry.Resolution;
import io.varve.engine.format.ReleaseEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Keeps an erasure incomplete while a retained block holds a marked row that only the erasure's expired versions show (R62). Only an
 * expiry, a tag deletion or a drop changes that, and each of them starts a release, whose scan judges every marked block.
 *
 * <p>A scan that finds such rows blocks the erasures from its own position on, except those whose horizon is below the oldest of the
 * marks. A later scan that finds only newer marks, or none, has released the blocks of the older ones. That <em>resolution</em> counts
 * until its release is erased. For example, an expiry at position 10 leaves a row that version 5 has marked, a compaction replaces its
 * block, and an expiry at position 30 releases the block, and leaves a mark of version 9. The erasures with the horizons 5 to 8 stay
 * pending until position 30 is erased, and the later ones are still blocked.
 */
final class BlockedErasures {
    private static final StateFamily<BlockedErasureEntry> ENTRIES =
            new StateFamily<>(Family.BLOCKED_ERASURES, BlockedErasureEntry.parser());

    private static final int MAX_TABLE_COUNT = 100;
    private static final int MAX_RESOLUTION_COUNT = 32;
    private static final int PREVIEW_ENTRY_COUNT = 4096;

    /** In place of a mark's version, if there is no mark. */
    static final long NO_MARK = Long.MAX_VALUE;

    private BlockedErasures() {}

    /** Returns {@code release} with the findings of the next {@code page} of its scan. After the last page, it records them instead. */
    static ReleaseEntry recordPage(Decision decision, String name, ReleaseEntry release, GarbageScan.Page page) {
        List<String> tables = Stream.concat(
                        release.getBlockingTablesList().stream(), page.blockingTables().keySet().stream())
                .distinct()
                .limit(MAX_TABLE_COUNT)
                .toList();
        long markVersion = page.blockingTables().values().stream()
                .reduce(release.getBlockingTablesCount() > 0 ? release.getMinMarkVersion() : NO_MARK, Math::min);
        long releasedMarkVersion = Math.min(
                release.getHasReleasedVectors() ? release.getMinReleasedMarkVersion() : NO_MARK,
                page.minReleasedMarkVersion());
        ReleaseEntry.Builder updated = release.toBuilder()
                .clearBlockingTables()
                .clearMinMarkVersion()
                .clearHasReleasedVectors()
                .clearMinReleasedMarkVersion();
        if (!page.continuation().isEmpty()) {
            if (markVersion != NO_MARK) {
                updated.addAllBlockingTables(tables).setMinMarkVersion(markVersion);
            }
            if (releasedMarkVersion != NO_MARK) {
                updated.setHasReleasedVectors(true).setMinReleasedMarkVersion(releasedMarkVersion);
            }
            return updated.build();
        }
        // An expiry during the scan can make garbage of a vector whose block the scan had kept, and only its repetition
        // releases.
        long minMarkVersion = release.getRepeat() ? Math.min(markVersion, releasedMarkVersion) : markVersion;
        finishScan(decision, name, release.getFirstPosition(), minMarkVersion, tables);
        return updated.build();
    }

    private static void finishScan(
            Decision decision, String name, long position, long minMarkVersion, List<String> tables) {
        byte[] key = Keys.encode(name);
        BlockedErasureEntry previous = ENTRIES.get(decision.getView(), key);
        List<Resolution> resolutions = new ArrayList<>();
        long firstPosition = position;
        if (previous != null) {
            resolutions.addAll(listResolutions(previous, ErasureQueue.findQueuedPosition(decision.getView(), name)));
            if (isBlocked(previous) || !resolutions.isEmpty()) {
                firstPosition = previous.getFirstPosition();
            }
            if (isBlocked(previous) && previous.getMinMarkVersion() < minMarkVersion) {
                long markVersion = previous.getMinMarkVersion();
                // Only the newest one is extended, so the list drains however often releases follow.
                if (resolutions.size() >= MAX_RESOLUTION_COUNT) {
                    markVersion = Math.min(
                            markVersion,
                            resolutions.remove(resolutions.size() - 1).getMinMarkVersion());
                }
                resolutions.add(newResolution(markVersion, position));
            }
        }
        BlockedErasureEntry.Builder entry = BlockedErasureEntry.newBuilder().setFirstPosition(firstPosition);
        if (minMarkVersion != NO_MARK) {
            entry.setMinMarkVersion(minMarkVersion).addAllTables(tables);
        } else if (!resolutions.isEmpty()) {
            Resolution last = resolutions.remove(resolutions.size() - 1);
            entry.setMinMarkVersion(last.getMinMarkVersion()).setResolvingPosition(last.getPosition());
        } else {
            if (previous != null) {
                decision.getBatch().delete(Family.BLOCKED_ERASURES, key);
            }
            return;
        }
        ENTRIES.put(
                decision.getBatch(),
                key,
                entry.addAllEarlierResolutions(resolutions).build());
    }

    /** Returns the lowest position that is pending for an erasure with {@code horizon}. */
    static OptionalLong findPendingPosition(IndexView view, String name, long horizon) {
        OptionalLong queuedPosition = ErasureQueue.findQueuedPosition(view, name);
        BlockedErasureEntry entry = ENTRIES.get(view, Keys.encode(name));
        boolean isPending = entry != null
                && ((isBlocked(entry) && entry.getMinMarkVersion() <= horizon)
                        || listResolutions(entry, queuedPosition).stream()
                                .anyMatch(resolution -> resolution.getMinMarkVersion() <= horizon));
        return isPending
                ? OptionalLong.of(
                        Math.min(requireNonNull(entry).getFirstPosition(), queuedPosition.orElse(Long.MAX_VALUE)))
                : queuedPosition;
    }

    /** Returns the position of the last release that must be erased before the erasures up to {@code position} are complete. */
    static long findLastPosition(IndexView view, String name, long position) {
        BlockedErasureEntry entry = ENTRIES.get(view, Keys.encode(name));
        if (entry == null || entry.getFirstPosition() > position) {
            return position;
        }
        return listResolutions(entry, ErasureQueue.findQueuedPosition(view, name)).stream()
                .mapToLong(Resolution::getPosition)
                .reduce(position, Math::max);
    }

    /** Returns the tables that block the erasure {@code scope}. Until a queued release has judged all blocks, it examines only the first ones. */
    static List<String> listTables(IndexView view, String name, ErasureScope scope) {
        BlockedErasureEntry entry = ENTRIES.get(view, Keys.encode(name));
        boolean isBlocked = entry != null
                && isBlocked(entry)
                && entry.getFirstPosition() <= scope.logPosition()
                && entry.getMinMarkVersion() <= scope.horizon();
        ReleaseEntry release = ReleaseQueue.RELEASES.get(view, Keys.encode(name));
        if (release == null) {
            return isBlocked ? requireNonNull(entry).getTablesList() : List.of();
        }
        if (!isBlocked && release.getFirstPosition() > scope.logPosition()) {
            return List.of();
        }
        return new GarbageScan(view, name, requireNonNull(Databases.findEntry(view, name)))
                        .readPage(List.of(DatabaseFamily.DELETION_VECTORS), ByteString.EMPTY, PREVIEW_ENTRY_COUNT)
                        .blockingTables()
                        .entrySet()
                        .stream()
                        .filter(table -> table.getValue() <= scope.horizon())
                        .map(Map.Entry::getKey)
                        .limit(MAX_TABLE_COUNT)
                        .toList();
    }

    private static boolean isBlocked(BlockedErasureEntry entry) {
        return !entry.hasResolvingPosition();
    }

    /** Returns the resolutions whose release is not erased yet, given that {@code queuedPosition} is the earliest such release. */
    private static List<Resolution> listResolutions(BlockedErasureEntry entry, OptionalLong queuedPosition) {
        return Stream.concat(
                        entry.getEarlierResolutionsList().stream(),
                        isBlocked(entry)
                                ? Stream.empty()
                                : Stream.of(newResolution(entry.getMinMarkVersion(), entry.getResolvingPosition())))
                .filter(resolution -> queuedPosition.orElse(Long.MAX_VALUE) <= resolution.getPosition())
                .toList();
    }

    private static Resolution newResolution(long minMarkVersion, long position) {
        return Resolution.newBuilder()
                .setMinMarkVersion(minMarkVersion)
                .setPosition(position)
                .build();
    }
}
