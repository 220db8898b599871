package io.varve.engine.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Maps;
import io.varve.engine.log.RevisionRecord;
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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares a copy of a store with its original, so that the adoption of an outdated or incomplete copy discards no commit. It only
 * reads, and ignores what the retirement of the original changes: seals, the ends of streams and the revisions of roots.
 * Each check fails with {@link IllegalStateException} at the first difference.
 *
 * @param isCopyUsed whether nodes have run on the copy, as they may on a store of an earlier release. Its roots then differ in any case
 */
record CopyCheck(StoreClient copy, StoreClient original, String originalUri, int shardCount, boolean isCopyUsed) {
    /** Each holds 8 bytes for every key of its shard. */
    private static final int PARALLEL_SHARD_COUNT = 16;

    /** Lists both stores completely. */
    CompletableFuture<Void> compareStores() {
        return (isCopyUsed ? checkContinuedLog() : checkLog())
                .thenCompose(ignored -> checkKeys(RevisionRecord.KEY_PREFIX))
                .thenCompose(ignored -> forEachShard(shard -> checkKeys(ShardLayout.getShardPrefix(shard))));
    }

    /** Compares the roots and the log, which every commit changes. */
    private CompletableFuture<Void> checkLog() {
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

    /** A stream record can lag behind the segments, so the copy must not have ended a stream before any of the original's. */
    private CompletableFuture<Void> checkContinuedLog() {
        return checkStreamRecords()
                .thenCompose(records -> checkKeys(
                        StreamLayout.SLOT_PREFIX,
                        key -> StreamLayout.parseSlotKey(key)
                                .filter(slot -> records.containsKey(slot.streamId())
                                        && !isConsumed(records.get(slot.streamId()), slot.slot()))
                                .isPresent()));
    }

    /** Returns whether the copy's nodes have read {@code slot}, and so may have deleted it. */
    private static boolean isConsumed(StreamRecord copied, long slot) {
        return slot < Math.min(copied.trimSlot(), copied.endSlot());
    }

    /** Requires the copy to have come as far in each current stream of the original, and returns its records by stream id. */
    private CompletableFuture<Map<Long, StreamRecord>> checkStreamRecords() {
        Set<Long> streamIds = ConcurrentHashMap.newKeySet();
        return forEachShard(
                        shard -> readRoot(original, shard).thenAccept(root -> streamIds.addAll(root.listStreamIds())))
                .thenCompose(ignored -> Futures.collectResults(
                        streamIds.stream().sorted().map(this::checkStreamRecord).toList()))
                .thenApply(records -> Maps.uniqueIndex(records, StreamRecord::streamId));
    }

    private CompletableFuture<StreamRecord> checkStreamRecord(long streamId) {
        String key = StreamLayout.getRecordKey(streamId);
        return StreamRecord.readRecord(original, streamId)
                .thenCombine(requireCopied(key, StreamRecord.readRecord(copy, streamId)), (expected, copied) -> {
                    if (copied.durableSlot() < expected.durableSlot() || copied.trimSlot() < expected.trimSlot()) {
                        throw newDifference(key);
                    }
                    return copied;
                });
    }

    private <T> CompletableFuture<T> requireCopied(String key, CompletableFuture<T> read) {
        return read.exceptionallyCompose(error -> CompletableFuture.failedFuture(
                Futures.unwrapCause(error) instanceof MissingObjectException ? newDifference(key) : error));
    }

    private CompletableFuture<Void> checkKeys(String prefix) {
        return checkKeys(prefix, key -> true);
    }

    /** A partitioned store lists in no order, so the copy's keys and sizes are held as hashes. */
    private CompletableFuture<Void> checkKeys(String prefix, Predicate<String> isSelected) {
        LongStream.Builder hashes = LongStream.builder();
        return copy.listPages(prefix, page -> {
                    page.entries().forEach(entry -> hashes.add(hashEntry(entry)));
                    return completedFuture(null);
                })
                .thenApply(ignored -> hashes.build().sorted().toArray())
                .thenCompose(copiedHashes -> original.listPages(prefix, page -> {
                    for (ListPage.Entry entry : page.entries()) {
                        if (isRequired(entry)
                                && isSelected.test(entry.key())
                                && Arrays.binarySearch(copiedHashes, hashEntry(entry)) < 0) {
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

    /** The size reveals an interrupted copy of an object. That of a root or of its record changes with the revision. */
    private static long hashEntry(ListPage.Entry entry) {
        long size =
                entry.key().endsWith("/root") || entry.key().startsWith(RevisionRecord.KEY_PREFIX) ? 0 : entry.size();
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
                "The store lacks the current '%s' of '%s', so it is an outdated or incomplete copy%s. Copy it again, or pass --roll-back to discard the later commits"
                        .formatted(
                                key, originalUri, isCopyUsed ? ", unless its own nodes have deleted that object" : ""));
    }
}
