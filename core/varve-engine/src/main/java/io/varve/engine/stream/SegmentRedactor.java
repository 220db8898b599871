package io.varve.engine.stream;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.SlotListing.SegmentCopy;
import io.varve.engine.stream.SlotListing.SlotKey;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Removes the sections that checkpoints cover from segments that cannot be deleted yet, so that one shard without a
 * checkpoint does not stop the erasures of the others (R37). Confined to the event loop of its store client.
 */
final class SegmentRedactor {
    private static final int PARALLEL_KEY_COUNT = 32;
    private static final int MAX_SEGMENT_BYTES_IN_FLIGHT = 8 << 20;
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);

    private record StoredSegment(StoredObject object, SegmentFooter footer) {}

    private final StoreClient store;
    private final Roots roots;
    private final ConcurrencyLimiter byteLimiter;

    /** The shards with content in each key that was read. A key that is written again with its original size has no entry. */
    private final Map<SlotKey, BitSet> shardsByKey = new HashMap<>();

    SegmentRedactor(StoreClient store, Roots roots) {
        this.store = store;
        this.roots = roots;
        this.byteLimiter = new ConcurrencyLimiter(MAX_SEGMENT_BYTES_IN_FLIGHT, store.getEventLoop());
    }

    /** Discards the entries of the keys that {@code listings} no longer have. */
    void retainListedKeys(List<SlotListing> listings) {
        if (!shardsByKey.isEmpty()) {
            Set<SlotKey> keys = listings.stream()
                    .flatMap(listing -> listing.listSegmentCopies().stream())
                    .map(SegmentCopy::slotKey)
                    .collect(Collectors.toSet());
            shardsByKey.keySet().retainAll(keys);
        }
    }

    /** Returns for each shard the first slot of {@code listing} that can hold its content, or {@link Long#MAX_VALUE}. */
    IntToLongFunction findFirstSlots(SlotListing listing) {
        Map<Integer, Long> firstSlotsByShard = new HashMap<>();
        long firstUnreadSlot = listing.getFirstOmittedSlot();
        for (SegmentCopy copy : listing.listSegmentCopies()) {
            long slot = copy.slotKey().slot();
            BitSet shards = shardsByKey.get(copy.slotKey());
            if (shards == null) {
                firstUnreadSlot = Math.min(firstUnreadSlot, slot);
            } else {
                shards.stream().forEach(shard -> firstSlotsByShard.merge(shard, slot, Math::min));
            }
        }
        long maxSlot = firstUnreadSlot;
        return shard -> Math.min(maxSlot, firstSlotsByShard.getOrDefault(shard, maxSlot));
    }

    /** Redacts the keys of {@code listing} up to {@code lastSlot} that have content of {@code erasingShards}. The next call repeats what fails. */
    CompletableFuture<Void> redactStream(SlotListing listing, long lastSlot, BitSet erasingShards) {
        return StreamRecord.readRecord(store, listing.getStreamId())
                .thenCompose(record -> findDurableSlot(listing, record, lastSlot)
                        .thenApply(durableSlot -> new Pass(listing, record, durableSlot, erasingShards)))
                .thenCompose(pass -> listing.listWritableCopies()
                        .thenCompose(copies -> pass.visitCopies(copies.stream()
                                .filter(copy -> copy.slotKey().slot() <= lastSlot && pass.needsRead(copy.slotKey()))
                                .toList())));
    }

    /** The record of a stream of release 0.3.0 has no durable slot, so the last segment's declaration counts too (S14). */
    private static CompletableFuture<Long> findDurableSlot(SlotListing listing, StreamRecord record, long lastSlot) {
        long recordedSlot = record.hasEnded() ? record.endSlot() : record.durableSlot();
        if (record.hasEnded() || recordedSlot > lastSlot) {
            return CompletableFuture.completedFuture(recordedSlot);
        }
        long slot = listing.getLastSegmentSlot();
        String slotKey = StreamLayout.getSlotKey(record.streamId(), slot);
        return Futures.collectResults(listing.listSegmentCopies().stream()
                        .filter(copy -> copy.slotKey().slot() == slot)
                        .map(copy -> SingleStoreSlots.readKey(
                                        copy.store(), copy.slotKey().key(), slotKey, new SuffixEstimator())
                                .exceptionally(error -> Optional.empty()))
                        .toList())
                .thenApply(segments -> segments.stream()
                        .flatMap(Optional::stream)
                        .map(SegmentFooter::getDurableSlot)
                        .reduce(recordedSlot, Math::max));
    }

    private static BitSet collectShards(SegmentFooter segment, Predicate<LogSection> filter) {
        BitSet shards = new BitSet();
        segment.getSectionsList().stream()
                .filter(section -> !Redaction.isRedacted(section) && filter.test(section))
                .forEach(section -> shards.set(section.getShard()));
        return shards;
    }

    /** One pass over a stream, which reads each root at most once. */
    private final class Pass {
        private final ListMultimap<Long, SegmentCopy> copiesBySlot;
        private final StreamRecord record;
        private final long durableSlot;
        private final BitSet erasingShards;
        private final Map<Integer, CompletableFuture<Long>> checkpointsByShard = new HashMap<>();

        Pass(SlotListing listing, StreamRecord record, long durableSlot, BitSet erasingShards) {
            this.copiesBySlot = Multimaps.index(
                    listing.listSegmentCopies(), copy -> copy.slotKey().slot());
            this.record = record;
            this.durableSlot = durableSlot;
            this.erasingShards = erasingShards;
        }

        boolean needsRead(SlotKey key) {
            return !record.isGarbage(key.slot())
                    && shardsByKey.getOrDefault(key, erasingShards).intersects(erasingShards);
        }

        /** Fails only at the end, because a key that fails in every pass must not exclude the later ones. */
        CompletableFuture<Void> visitCopies(List<SegmentCopy> copies) {
            AtomicReference<Throwable> firstError = new AtomicReference<>();
            Function<SegmentCopy, CompletableFuture<Void>> visitor = copy -> byteLimiter
                    .submit(Math.toIntExact(copy.slotKey().size()), () -> visitCopy(copy))
                    .exceptionally(error -> {
                        firstError.compareAndSet(null, error);
                        return null;
                    });
            return Futures.runConcurrently(copies, PARALLEL_KEY_COUNT, visitor, store.getEventLoop())
                    .thenCompose(ignored -> firstError.get() == null
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(firstError.get()));
        }

        private CompletableFuture<Void> visitCopy(SegmentCopy copy) {
            return readSegment(copy)
                    .exceptionallyCompose(error -> recoverShards(copy, error))
                    .thenCompose(stored -> {
                        if (stored.isEmpty()) {
                            return CompletableFuture.completedFuture(null);
                        }
                        SegmentFooter footer = stored.get().footer();
                        BitSet shards = collectShards(footer, section -> true);
                        shardsByKey.put(
                                copy.slotKey().withSize(stored.get().object().objectSize()), shards);
                        // A writer compares an unconfirmed slot with its own bytes (R1).
                        if (copy.slotKey().slot() >= durableSlot) {
                            return CompletableFuture.completedFuture(null);
                        }
                        return Futures.collectResults(shards.stream()
                                        .mapToObj(this::loadCheckpoint)
                                        .toList())
                                .thenCompose(ignored ->
                                        collectShards(footer, this::isCovered).intersects(erasingShards)
                                                ? redactCopy(copy, stored.get())
                                                : CompletableFuture.completedFuture(null));
                    });
        }

        /** Records the shards that a damaged {@code copy} can hold. Fails with {@code error} unless none of them is erasing. */
        private CompletableFuture<Optional<StoredSegment>> recoverShards(SegmentCopy copy, Throwable error) {
            if (!(Futures.unwrapCause(error) instanceof CorruptObjectException)) {
                return CompletableFuture.failedFuture(error);
            }
            CompletableFuture<Optional<StoredSegment>> search = CompletableFuture.completedFuture(Optional.empty());
            for (SegmentCopy other : copiesBySlot.get(copy.slotKey().slot())) {
                search = search.thenCompose(
                        found -> found.isPresent() || other.slotKey().equals(copy.slotKey())
                                ? CompletableFuture.completedFuture(found)
                                : readSegment(other).exceptionally(otherError -> Optional.empty()));
            }
            return search.thenCompose(intact -> {
                // The damaged copy may still have the sections that are redacted in the intact one.
                intact.ifPresent(segment -> {
                    BitSet shards = new BitSet();
                    segment.footer().getSectionsList().forEach(section -> shards.set(section.getShard()));
                    shardsByKey.put(copy.slotKey(), shards);
                });
                return needsRead(copy.slotKey())
                        ? CompletableFuture.failedFuture(error)
                        : CompletableFuture.completedFuture(Optional.empty());
            });
        }

        /** Reads the segment again, because the footer's checksum does not cover the blocks that it keeps. */
        private CompletableFuture<Void> redactCopy(SegmentCopy copy, StoredSegment segment) {
            return copy.store()
                    .readObject(copy.slotKey().key(), ByteRange.all(), Priority.BACKGROUND, segment.object()::equals)
                    .thenCompose(isEqual -> isEqual.orElse(false)
                            ? swapSegment(copy, segment)
                            : CompletableFuture.completedFuture(null));
        }

        /** Sends one attempt. It is safe whenever it lands, and the next pass reads its outcome. */
        private CompletableFuture<Void> swapSegment(SegmentCopy copy, StoredSegment segment) {
            ByteBuffer object = Redaction.encodeSegment(
                    store.getFormat(), getFirstKey(copy), segment.object().bytes(), segment.footer(), this::isCovered);
            SlotKey redactedKey = copy.slotKey().withSize(object.remaining());
            BitSet remainingShards = collectShards(segment.footer(), section -> !isCovered(section));
            CompletableFuture<WriteResult> write = copy.store()
                    .getStore()
                    .compareAndSwap(redactedKey.key(), segment.object().token(), object);
            copy.store().limitWriteDuration(write, redactedKey.key(), WRITE_TIMEOUT);
            return write.whenCompleteAsync((result, error) -> {}, store.getEventLoop())
                    .thenAccept(result -> {
                        if (result instanceof WriteResult.Applied) {
                            shardsByKey.put(redactedKey, remainingShards);
                        } else if (result instanceof WriteResult.Unknown unknown) {
                            throw unknown.toException();
                        }
                    });
        }

        private CompletableFuture<Optional<StoredSegment>> readSegment(SegmentCopy copy) {
            String key = copy.slotKey().key();
            return copy.store().readObject(key, ByteRange.all(), Priority.BACKGROUND, object -> {
                if (object.bytes().remaining() != object.objectSize()) {
                    throw new CorruptObjectException(
                            key,
                            "is truncated: read " + object.bytes().remaining() + " bytes of " + object.objectSize());
                }
                return new StoredSegment(
                        object,
                        store.getFormat()
                                .decodeFooter(getFirstKey(copy), object)
                                .parse(ObjectType.STREAM_SEGMENT, SegmentFooter.parser()));
            });
        }

        /** A root that cannot be read covers nothing. */
        private CompletableFuture<Long> loadCheckpoint(int shard) {
            return checkpointsByShard.computeIfAbsent(
                    shard, ignored -> roots.readCheckpoint(store, shard).exceptionally(error -> 0L));
        }

        /** The checkpoint of the shard of {@code section} must be loaded. */
        private boolean isCovered(LogSection section) {
            return section.getEndPosition()
                    <= loadCheckpoint(section.getShard()).getNow(0L);
        }

        private String getFirstKey(SegmentCopy copy) {
            return StreamLayout.getSlotKey(record.streamId(), copy.slotKey().slot());
        }
    }
}
