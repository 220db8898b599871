package io.varve.table;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.InvalidRequestException;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.protocol.v1.StoredRange;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** A client's read of one block, or of some of its columns. It adds the stored bytes that it requests to {@code fetchedBytes}. */
record BlockFetch(Snapshot snapshot, String table, BlockInfo block, LongAdder fetchedBytes) implements BlockAccess {
    BlockFetch {
        // The reader that waits for the result may occupy the last thread of the client's callback executor.
        snapshot = snapshot.withCallbackExecutor(Runnable::run);
    }

    CompletableFuture<FetchedContent> fetchBlock() {
        fetchedBytes.add(block.getStoredSize());
        return snapshot.fetchBlockAsync(table, block)
                .thenApply(stored -> FetchedContent.ofWholeBlock(block.getUncompressedSize(), content -> {
                    try {
                        stored.decompressInto(content);
                    } catch (RejectedException e) {
                        // The node has verified the stored bytes, so the block was already invalid when it was
                        // committed.
                        throw new IllegalArgumentException(e.getMessage(), e);
                    }
                }));
    }

    /** Reads the whole block if a range does not match its checksum, because only that tells whether the object is corrupt. */
    CompletableFuture<FetchedContent> fetchColumns(Set<String> storedNames, KeyMatcher filter) {
        return block.getHeadRange()
                .map(head -> ColumnFetch.fetchColumns(this, head, storedNames, filter)
                        .exceptionallyCompose(error -> error.getCause() instanceof InvalidRequestException
                                ? fetchBlock()
                                : CompletableFuture.failedFuture(error)))
                .orElseGet(this::fetchBlock);
    }

    @Override
    public CompletableFuture<ByteString> fetchRanges(List<StoredRange> ranges) {
        ranges.forEach(range -> fetchedBytes.add(range.getSize()));
        return snapshot.fetchRangesAsync(table, block, ranges);
    }

    @Override
    public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
        return CompletableFuture.supplyAsync(computation, ForkJoinPool.commonPool());
    }
}
