package io.varve.engine.store;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bounds a process's background reads of ranges, and merges the waiting ones of each object into one request. After a
 * failover, many shards read their ranges of the same segments (journal/bugs/bug-pack-rebuilds-stall-commits.md). Thread-safe.
 */
public final class RangeReadQueue {
    private static final int MAX_MERGED_BYTES = HeapLimits.scaleToHeap(512 << 10);

    /** The waiting reads of one object, which one request serves. */
    private static final class MergedRead {
        final CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
        ByteRange.Slice range;

        MergedRead(ByteRange.Slice range) {
            this.range = range;
        }

        boolean tryAddRange(ByteRange.Slice other) {
            long offset = Math.min(range.offset(), other.offset());
            long length = Math.max(range.offset() + range.length(), other.offset() + other.length()) - offset;
            if (length > MAX_MERGED_BYTES) {
                return false;
            }
            range = new ByteRange.Slice(offset, (int) length);
            return true;
        }
    }

    private final ConcurrencyLimiter limiter;

    // Guarded by this, as are the ranges of its values.
    private final ListMultimap<String, MergedRead> waitingReadsByKey =
            MultimapBuilder.hashKeys().arrayListValues().build();

    RangeReadQueue(int maxRequestCount, EventLoop eventLoop) {
        limiter = new ConcurrencyLimiter(maxRequestCount, eventLoop);
    }

    /**
     * Reads {@code range} of {@code key}, with {@code reader} or that of another waiting caller, whose failure it then shares.
     * The future completes on any thread.
     */
    public CompletableFuture<ByteString> readRange(
            String key, ByteRange.Slice range, Function<ByteRange.Slice, CompletableFuture<ByteBuffer>> reader) {
        MergedRead read = new MergedRead(range);
        synchronized (this) {
            for (MergedRead waiting : waitingReadsByKey.get(key)) {
                if (waiting.tryAddRange(range)) {
                    return extractRange(waiting, range);
                }
            }
            waitingReadsByKey.put(key, read);
        }
        Futures.propagateResult(limiter.submit(() -> reader.apply(dequeueRead(key, read))), read.result);
        return extractRange(read, range);
    }

    private synchronized ByteRange.Slice dequeueRead(String key, MergedRead read) {
        waitingReadsByKey.remove(key, read);
        return read.range;
    }

    private static CompletableFuture<ByteString> extractRange(MergedRead read, ByteRange.Slice range) {
        return read.result.thenApply(bytes -> ByteString.copyFrom(
                bytes.slice(bytes.position() + (int) (range.offset() - read.range.offset()), range.length())));
    }
}
