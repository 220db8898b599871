package io.varve.engine.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.ShardRetirement;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares a copy of a store with its original, so that the adoption of an outdated or incomplete copy discards no commit. It only
 * reads, and ignores what the retirement of the original changes: seals, the ends of streams and the revisions of roots.
 * Each check fails with {@link IllegalStateException} at the first difference.
 */
record CopyCheck(StoreClient copy, StoreClient original, String originalUri, int shardCount) {
    /** Each holds 8 bytes for every key of its shard. */
    private static final int PARALLEL_SHARD_COUNT = 16;

    /** Compares the roots and the log, which every commit changes. */
    CompletableFuture<Void> checkLog() {
        return forEachShard(shard -> readRoot(original, shard)
                        .thenAcceptBoth(readRoot(copy, shard), (expected, copied) -> {
                            if (!expected.getLatestEpoch().equals(copied.getLatestEpoch())
                                    || !expected.extents().equals(copied.extents())
                                    || !expected.manifest().equals(copied.manifest())
                                    || !Objects.equals(expected.legacyCheckpoint(), copied.legacyCheckpoint())) {
                                throw newDifference(ShardLayout.getRootKey(shard));
                            }
                        }))
                .thenCompose(ignored -> checkStreamRecords())
                .thenCompose(ignored -> checkKeys(StreamLayout.SLOT_PREFIX))
                .thenCompose(ignored -> checkKeys(ZoneOpener.SUBSTITUTE_PREFIX + StreamLayout.SLOT_PREFIX));
    }

    /** Lists both stores completely. */
    CompletableFuture<Void> checkShardObjects() {
        return forEachShard(shard -> checkKeys(ShardLayout.getShardPrefix(shard)));
    }

    /** Requires the copy to have come as far in each current stream of the original. That also holds after nodes have run on it. */
    CompletableFuture<Void> checkStreamRecords() {
        Set<Long> streamIds = ConcurrentHashMap.newKeySet();
        return forEachShard(
                        shard -> readRoot(original, shard).thenAccept(root -> streamIds.addAll(root.listStreamIds())))
                .thenCompose(ignored -> CompletableFuture.allOf(
                        streamIds.stream().sorted().map(this::checkStreamRecord).toArray(CompletableFuture<?>[]::new)));
    }

    private CompletableFuture<Void> checkStreamRecord(long streamId) {
        return StreamRecord.readRecord(original, streamId)
                .thenCompose(expected -> StreamRecord.readRecord(copy, streamId)
                        .thenApply(copied -> copied.durableSlot() >= expected.durableSlot()
                                && copied.trimSlot() >= expected.trimSlot()))
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                        ? completedFuture(false)
                        : CompletableFuture.failedFuture(error))
                .thenAccept(isCurrent -> {
                    if (!isCurrent) {
                        throw newDifference(StreamLayout.getRecordKey(streamId));
                    }
                });
    }

    /** A partitioned store lists in no order, so the copy's keys and sizes are held as hashes. */
    private CompletableFuture<Void> checkKeys(String prefix) {
        LongStream.Builder hashes = LongStream.builder();
        return copy.listPages(prefix, page -> {
                    page.entries().forEach(entry -> hashes.add(hashEntry(entry)));
                    return completedFuture(null);
                })
                .thenApply(ignored -> hashes.build().sorted().toArray())
                .thenCompose(copiedHashes -> original.listPages(prefix, page -> {
                    for (ListPage.Entry entry : page.entries()) {
                        if (isRequired(entry) && Arrays.binarySearch(copiedHashes, hashEntry(entry)) < 0) {
                            throw newDifference(entry.key());
                        }
                    }
                    return completedFuture(null);
                }));
    }

    /** A seal can also copy a zonal segment into the main store (S9). */
    private static boolean isRequired(ListPage.Entry entry) {
        return entry.size() > ObjectFormat.TRAILER_BYTES
                && StreamLayout.parseSlotKey(entry.key())
                        .filter(slot -> StreamLayout.isZonal(slot.streamId()))
                        .isEmpty();
    }

    /** The size reveals an interrupted copy of an object. That of a root changes with its revision, and {@link #checkLog} reads it. */
    private static long hashEntry(ListPage.Entry entry) {
        long size = entry.key().endsWith("/root") ? 0 : entry.size();
        return Hashing.xxh3_64()
                .hashStream()
                .putString(entry.key())
                .putLong(size)
                .getAsLong();
    }

    private static CompletableFuture<Root> readRoot(StoreClient store, int shard) {
        return new ShardRetirement(new ShardLog(store, shard)).readRoot();
    }

    private CompletableFuture<Void> forEachShard(IntFunction<CompletableFuture<Void>> check) {
        List<Integer> shards = IntStream.range(0, shardCount).boxed().toList();
        return Futures.runConcurrently(shards, PARALLEL_SHARD_COUNT, check::apply, copy.getEventLoop());
    }

    private IllegalStateException newDifference(String key) {
        return new IllegalStateException(
                "The store lacks the current '%s' of '%s', so it is an outdated or incomplete copy. Copy it again, or pass --roll-back to discard the later commits"
                        .formatted(key, originalUri));
    }
}
