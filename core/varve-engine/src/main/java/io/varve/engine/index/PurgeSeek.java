package io.varve.engine.index;

import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the sections that a {@link Purge} need not read. A value is replaced only by an entry with the same key in another run, so
 * a section without tombstones is clean if no other run has a key in its range.
 *
 * <p>Block ids and versions ascend, so most sections of a large database are clean. Their key ranges do not show that: the section
 * of a newer run that holds the last key of one table and the first of the next spans all older keys in between. So this reads
 * each run's next key.
 */
final class PurgeSeek {
    private PurgeSeek() {}

    /** Returns the end of the clean sections that follow {@code startKey}, at most {@code endKey}, or {@code startKey} if there are none. */
    static CompletableFuture<byte[]> skipCleanSections(
            ExtentLoader loader, List<SortedRun> currentRuns, byte[] startKey, byte[] endKey) {
        // A flush can add a run meanwhile. The purge does not cover its entries.
        List<SortedRun> runs = List.copyOf(currentRuns);
        if (runs.stream().noneMatch(run -> ByteArrays.isLess(startKey, findCleanEnd(run, startKey, endKey)))) {
            return CompletableFuture.completedFuture(startKey);
        }
        return Futures.collectResults(runs.stream()
                        .map(run -> findNextKey(loader, run, startKey, endKey))
                        .toList())
                .thenApply(nextKeys -> {
                    byte[] result = startKey;
                    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
                        List<byte[]> otherKeys = new ArrayList<>(nextKeys);
                        otherKeys.remove(runIndex);
                        byte[] limitKey = otherKeys.stream().reduce(endKey, ByteArrays::min);
                        result = ByteArrays.max(result, findCleanEnd(runs.get(runIndex), startKey, limitKey));
                    }
                    return result;
                });
    }

    /** Returns the end of the consecutive sections from {@code startKey} on that have no tombstone and end by {@code limitKey}. */
    private static byte[] findCleanEnd(SortedRun run, byte[] startKey, byte[] limitKey) {
        return run.sections.stream()
                .skip(run.findSectionIndex(startKey))
                .takeWhile(
                        section -> !section.layout.getHasTombstones() && !ByteArrays.isLess(limitKey, section.endKey))
                .map(section -> section.endKey)
                .reduce(startKey, ByteArrays::max);
    }

    /** Returns a key from {@code startKey} on that does not exceed the next one of {@code run}. */
    private static CompletableFuture<byte[]> findNextKey(
            ExtentLoader loader, SortedRun run, byte[] startKey, byte[] endKey) {
        if (!run.overlapsRange(startKey, endKey)) {
            return CompletableFuture.completedFuture(endKey);
        }
        Section section = run.sections.get(run.findSectionIndex(startKey));
        if (!ByteArrays.isLess(section.startKey, startKey)) {
            return CompletableFuture.completedFuture(section.startKey);
        }
        return loader.loadFooter(section, Priority.BACKGROUND)
                .thenCompose(footer -> loader.readExtents(
                        List.of(section.getPageExtent(footer, footer.findPage(startKey))), Priority.BACKGROUND))
                .thenApply(pages -> {
                    PageCursor cursor = new PageCursor();
                    return cursor.seekKey(pages.get(0), startKey) ? cursor.copyKey() : startKey;
                });
    }
}
