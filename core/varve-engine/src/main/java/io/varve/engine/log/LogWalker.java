package io.varve.engine.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads the chain up to its first gap. One round of sparse probes bounds the tail, and the next reads the slots between
 * them. An empty probe is a gap like any other, so the walk ends even while a leader keeps writing.
 */
final class LogWalker {
    /** For a reader that is probably up to date. */
    private static final int[] SHORT_PROBE_OFFSETS = {0, 1};

    private static final int[] LONG_PROBE_OFFSETS = {
        0, 1, 2, 3, 4, 5, 6, 7, 16, 32, 64, 128, 192, 256, 320, 384, 448, 512
    };

    private static final int MAX_READ_AHEAD = 256;

    /** Starting again from a checkpoint that is further ahead costs less than reading the segments before it. */
    private static final int MAX_CHECKPOINT_DISTANCE = 128;

    private final ShardLog log;
    private final Walk walk;
    private final CompletableFuture<Walk> result = new CompletableFuture<>();

    private LogWalker(ShardLog log, LogPosition start) {
        this.log = log;
        this.walk = new Walk(start, new ArrayList<>());
    }

    /**
     * Reads from {@code start} to the first empty slot. Segments with blocks are never trimmed, so an old start could
     * mean reading all history. The walk therefore also ends if the checkpoint is far ahead of it, and is then invalid (R6).
     */
    static CompletableFuture<Walk> walkToGap(ShardLog log, LogPosition start, boolean expectsShortTail) {
        LogWalker walker = new LogWalker(log, start);
        if (expectsShortTail) {
            walker.new Span(SHORT_PROBE_OFFSETS).sendProbes();
        } else {
            walker.startLongSpan();
        }
        return walker.result;
    }

    private void startLongSpan() {
        Span span = new Span(LONG_PROBE_OFFSETS);
        span.sendProbes();
        handleReply(log.readCheckpointPosition(), span::handleCheckpoint);
    }

    private <T> void handleReply(CompletableFuture<T> reply, Consumer<T> handler) {
        reply.thenAccept(handler).exceptionally(error -> {
            result.completeExceptionally(error);
            return null;
        });
    }

    /** The slots from the end of the walk to the last probe. */
    private final class Span {
        private final LogPosition first = walk.getEnd();
        private final int[] probeOffsets;
        private final Map<Integer, CompletableFuture<Optional<LogEntry>>> readsByOffset = new HashMap<>();
        private int consumedCount;

        /** The slots below this offset are worth reading, because the probe before them found an entry. */
        private int readLimit;

        private int lastEntryOffset;
        private boolean isCheckpointNear;
        private boolean hasEnded;

        Span(int[] probeOffsets) {
            this.probeOffsets = probeOffsets;
        }

        void sendProbes() {
            for (int index = 0; index < probeOffsets.length; index++) {
                int nextOffset = probeOffsets[Math.min(index + 1, probeOffsets.length - 1)];
                int offset = probeOffsets[index];
                readSlot(offset).thenAccept(entry -> {
                    if (entry.isPresent()) {
                        lastEntryOffset = Math.max(lastEntryOffset, offset);
                        readLimit = Math.max(readLimit, nextOffset);
                        readAhead();
                    }
                });
            }
            awaitNextEntry();
        }

        void handleCheckpoint(LogPosition checkpoint) {
            if (checkpoint.sequence() - walk.getEnd().sequence() > MAX_CHECKPOINT_DISTANCE) {
                result.complete(walk);
            }
            isCheckpointNear = true;
            readAhead();
        }

        private void readAhead() {
            if (isCheckpointNear && !hasEnded && !result.isDone()) {
                IntStream.range(consumedCount, Math.min(readLimit, consumedCount + MAX_READ_AHEAD))
                        .forEach(this::readSlot);
            }
        }

        private CompletableFuture<Optional<LogEntry>> readSlot(int offset) {
            return readsByOffset.computeIfAbsent(
                    offset,
                    ignored -> offset < lastEntryOffset
                            ? log.readExpectedSegment(first.advanceBy(offset))
                            : log.readEntry(first.advanceBy(offset)));
        }

        private void awaitNextEntry() {
            // The event loop keeps hundreds of completed reads from becoming as many nested calls.
            handleReply(
                    readSlot(consumedCount)
                            .thenApplyAsync(entry -> entry, log.store().getEventLoop()),
                    this::consumeEntry);
        }

        private void consumeEntry(Optional<LogEntry> entry) {
            if (entry.isEmpty() || result.isDone()) {
                result.complete(walk);
                return;
            }
            walk.entries().add(entry.get());
            consumedCount++;
            hasEnded = consumedCount > probeOffsets[probeOffsets.length - 1]
                    || !walk.getEnd().equals(first.advanceBy(consumedCount));
            if (hasEnded) {
                startLongSpan();
            } else {
                readAhead();
                awaitNextEntry();
            }
        }
    }
}
