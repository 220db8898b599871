package io.varve.engine.block;

import com.google.protobuf.ByteString;
import io.varve.engine.store.CorruptObjectException;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Joins concurrent reads of nearby blocks in one object into one store request (journal/block-scans.md). Thread-safe. */
final class RangeCoalescer {
    /** Reads start at once up to this many in progress, so that only scans wait for the timer. */
    private static final int MAX_IMMEDIATE_READS = 8;

    private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MAX_RANGE_BYTES = 1 << 20;
    private static final int MAX_GAP_BYTES = 16 << 10;

    /** Returns the verified bytes of each of {@code locations}, which are ordered by offset, from the object {@code key}. */
    interface RangeReader {
        CompletableFuture<List<ByteString>> readRange(String key, List<BlockLocation> locations);
    }

    private record Read(BlockLocation location, CompletableFuture<ByteString> result) {}

    private final EventLoop eventLoop;
    private final RangeReader reader;
    private final AtomicInteger pendingCount = new AtomicInteger();
    // Guarded by this.
    private Map<String, List<Read>> readsByKey = new LinkedHashMap<>();

    RangeCoalescer(EventLoop eventLoop, RangeReader reader) {
        this.eventLoop = eventLoop;
        this.reader = reader;
    }

    CompletableFuture<ByteString> readBlock(String key, BlockLocation location) {
        Read read = new Read(location, new CompletableFuture<>());
        if (pendingCount.incrementAndGet() <= MAX_IMMEDIATE_READS || location.getSize() > MAX_RANGE_BYTES / 2) {
            startRange(key, List.of(read));
        } else {
            enqueueRead(key, read);
        }
        return read.result().whenComplete((bytes, error) -> pendingCount.decrementAndGet());
    }

    private synchronized void enqueueRead(String key, Read read) {
        if (readsByKey.isEmpty()) {
            eventLoop.schedule(DELAY_NANOS, () -> takeReads().forEach(this::startRanges));
        }
        readsByKey.computeIfAbsent(key, ignored -> new ArrayList<>()).add(read);
    }

    private synchronized Map<String, List<Read>> takeReads() {
        Map<String, List<Read>> reads = readsByKey;
        readsByKey = new LinkedHashMap<>();
        return reads;
    }

    private void startRanges(String key, List<Read> reads) {
        reads.sort(Comparator.comparingLong(read -> read.location().getOffset()));
        int firstIndex = 0;
        for (int index = 1; index < reads.size(); index++) {
            BlockLocation location = reads.get(index).location();
            if (location.getOffset() - getEndOffset(reads.get(index - 1).location()) > MAX_GAP_BYTES
                    || getEndOffset(location) - reads.get(firstIndex).location().getOffset() > MAX_RANGE_BYTES) {
                startRange(key, reads.subList(firstIndex, index));
                firstIndex = index;
            }
        }
        startRange(key, reads.subList(firstIndex, reads.size()));
    }

    private void startRange(String key, List<Read> reads) {
        reader.readRange(key, reads.stream().map(Read::location).toList()).whenComplete((blocks, error) -> {
            for (int index = 0; index < reads.size(); index++) {
                Read read = reads.get(index);
                if (error == null) {
                    read.result().complete(blocks.get(index));
                } else if (reads.size() > 1 && Futures.unwrapCause(error) instanceof CorruptObjectException) {
                    // A damaged block must not make the intact blocks of its range unreadable.
                    startRange(key, List.of(read));
                } else {
                    read.result().completeExceptionally(error);
                }
            }
        });
    }

    static long getEndOffset(BlockLocation location) {
        return location.getOffset() + location.getSize();
    }
}
