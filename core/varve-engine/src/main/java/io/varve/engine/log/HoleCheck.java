package io.varve.engine.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.varve.engine.index.Family;
import io.varve.engine.index.WriteBatch;
import io.varve.protocol.runtime.Futures;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Distinguishes the end of a log from a lost segment. Each segment ends with a record of its leader's durable sequence,
 * so a segment beyond an empty slot can prove that the slot was written.
 */
final class HoleCheck {
    private static final byte[] DURABLE_SEQUENCE_KEY = {Byte.MAX_VALUE};

    private HoleCheck() {}

    /** Returns the last record of a segment that is cut while {@code durableSequence} segments are durable. */
    static ByteString encodeDurableSequence(long durableSequence) {
        WriteBatch batch = new WriteBatch();
        batch.put(Family.SHARD, DURABLE_SEQUENCE_KEY, Longs.toByteArray(durableSequence));
        return batch.toRecords();
    }

    /** Returns whether a later segment of the epoch declares the slot {@code gap} durable. */
    static CompletableFuture<Boolean> isDeclaredDurable(ShardLog log, LogPosition gap) {
        String prefix = ShardLayout.getShardPrefix(log.shard());
        Queue<ShardLayout.Slot> laterSlots = new PriorityQueue<>(Comparator.comparingLong(slot -> -slot.index()));
        return Futures.collectResults(Stream.of(gap, gap.advanceBy(ShardLayout.SLOTS_PER_DIRECTORY))
                        .map(position -> log.store()
                                .listPages(prefix + ShardLayout.getSlotDirectory(position), page -> {
                                    page.entries().stream()
                                            .flatMap(entry ->
                                                    ShardLayout.parseSlot(
                                                            entry.key().substring(prefix.length()))
                                                            .stream())
                                            .filter(slot -> slot.index() > gap.slot())
                                            .forEach(laterSlots::add);
                                    return CompletableFuture.completedFuture(null);
                                }))
                        .toList())
                .thenCompose(ignored -> checkLastSegment(log, gap, laterSlots));
    }

    private static CompletableFuture<Boolean> checkLastSegment(
            ShardLog log, LogPosition gap, Queue<ShardLayout.Slot> laterSlots) {
        ShardLayout.Slot slot = laterSlots.poll();
        if (slot == null) {
            return CompletableFuture.completedFuture(false);
        }
        return log.readKey(new LogPosition(gap.epoch(), slot.index(), 0), slot.keyIndex())
                .thenCompose(entry -> entry.orElse(null) instanceof LogEntry.Segment segment
                        ? CompletableFuture.completedFuture(decodeDurableSequence(segment.records()) > gap.sequence())
                        : checkLastSegment(log, gap, laterSlots));
    }

    /** Returns zero for a segment of release 0.1.0, which lacks the record. */
    private static long decodeDurableSequence(ByteString records) {
        if (records.size() < Long.BYTES) {
            return 0;
        }
        long sequence = records.substring(records.size() - Long.BYTES)
                .asReadOnlyByteBuffer()
                .getLong();
        return records.endsWith(encodeDurableSequence(sequence)) ? sequence : 0;
    }
}
