package io.varve.engine.log;

import io.varve.protocol.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Derives the content of a slot from the contents of its keys (R3, R4). A segment in any key decides. Otherwise seals in
 * all keys seal the slot, and the first key's seal names the next epoch. Anything else is a gap.
 */
final class SlotResolver {
    private SlotResolver() {}

    /** Visits all keys of the slot in parallel. A failed visit fails the result unless another finds the segment. */
    static CompletableFuture<Optional<LogEntry>> resolveSlot(
            LogPosition position, IntFunction<CompletableFuture<Optional<LogEntry>>> keyVisitor) {
        List<CompletableFuture<Optional<LogEntry>>> visits =
                IntStream.range(0, position.keyCount()).mapToObj(keyVisitor).toList();
        CompletableFuture<Optional<LogEntry>> result = new CompletableFuture<>();
        CompletableFuture<?>[] segmentChecks = visits.stream()
                .map(visit -> visit.thenAccept(entry -> {
                    if (isSegment(entry)) {
                        result.complete(entry);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        Futures.propagateResult(
                CompletableFuture.allOf(segmentChecks)
                        .thenApply(ignored ->
                                visits.stream().allMatch(visit -> visit.join().isPresent())
                                        ? visits.get(0).join()
                                        : Optional.<LogEntry>empty()),
                result);
        return result;
    }

    static boolean isSegment(Optional<LogEntry> entry) {
        return entry.orElse(null) instanceof LogEntry.Segment;
    }
}
