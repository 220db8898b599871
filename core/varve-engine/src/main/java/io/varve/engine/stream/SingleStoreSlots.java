package io.varve.engine.stream;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.KeySource;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectBody;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Slots with several keys in one store. A slot holds a segment if any key does, and is sealed only if all keys are. Its
 * overflow keys count only once the stream's overflow flag is set (S13). Confined to the event loop of its store client.
 */
final class SingleStoreSlots implements Slots {
    /** If trimming falls further behind, a listing finds the keys. */
    private static final int MAX_WRITTEN_SLOT_COUNT = 1 << 16;

    private final StoreClient store;
    private final long streamId;
    private final SuffixEstimator suffixEstimator = new SuffixEstimator();
    private final Queue<WrittenSlot> writtenSlots = EvictingQueue.create(MAX_WRITTEN_SLOT_COUNT);
    private final SharedBarrier flagBarrier;
    private boolean isFlagSet;
    private @Nullable CompletableFuture<Void> flagWrite;

    SingleStoreSlots(StoreClient store, long streamId) {
        this.store = store;
        this.streamId = streamId;
        this.flagBarrier = SharedBarrier.newPipelinedBarrier(
                store, () -> probeKeys(getFlagKeys(), getFlagKeys().get(0)).thenAccept(this::adoptFlag));
    }

    @Override
    public CompletableFuture<Boolean> writeSegment(
            long slot, ObjectBody blocks, SegmentFooter footer, Priority priority) {
        WrittenSlot written = new WrittenSlot(slot);
        writtenSlots.add(written);
        ObjectBody object = store.getFormat()
                .encodeBody(getSlotKey(slot), ObjectType.STREAM_SEGMENT, blocks, footer.toByteString());
        return store.createAnyObject(written, object, priority).thenApply(Optional::isPresent);
    }

    @Override
    public CompletableFuture<Void> deleteWrittenSlots(long endSlot) {
        List<String> keys = new ArrayList<>();
        while (!writtenSlots.isEmpty() && writtenSlots.element().slot < endSlot) {
            WrittenSlot written = writtenSlots.remove();
            keys.addAll(StreamLayout.getCopyKeys(getSlotKey(written.slot), 0, written.usedKeyCount));
        }
        return store.deleteObjects(keys);
    }

    @Override
    public CompletableFuture<Optional<SegmentFooter>> probeSlot(long slot) {
        CompletableFuture<Void> flagRead = readFlag();
        return probeKeys(StreamLayout.getCopyKeys(streamId, slot), getSlotKey(slot))
                .thenCompose(segment -> segment.isPresent()
                        ? CompletableFuture.completedFuture(segment)
                        : flagRead.thenCompose(ignored -> probeKeys(getOverflowKeys(slot), getSlotKey(slot))));
    }

    @Override
    public CompletableFuture<Optional<SegmentFooter>> readSegment(long slot) {
        List<String> keys = StreamLayout.getCopyKeys(streamId, slot);
        return readAnyCopy(keys, keys.get(0))
                .thenCompose(segment -> segment.isPresent()
                        ? CompletableFuture.completedFuture(segment)
                        : readFlag().thenCompose(ignored -> probeKeys(getOverflowKeys(slot), keys.get(0))));
    }

    @Override
    public CompletableFuture<Long> sealSlots(
            long firstSlot, Walker walker, CompletableFuture<TailListing> listing, StoreClient untimedStore) {

        CompletableFuture<Void> flagSeal =
                sealKeys(getFlagKeys(), getFlagKeys().get(0)).thenAccept(this::adoptFlag);
        return walker.walkSlots(slot -> sealKeys(StreamLayout.getCopyKeys(streamId, slot), getSlotKey(slot))
                .thenCompose(segment -> segment.isPresent()
                        ? CompletableFuture.completedFuture(segment)
                        : flagSeal.thenCompose(ignored -> sealKeys(getOverflowKeys(slot), getSlotKey(slot)))));
    }

    /** Completes when the flag is set, or is sealed so that it never will be. */
    private CompletableFuture<Void> writeFlag() {
        if (flagWrite == null) {
            ObjectBody flag = store.getFormat()
                    .encodeBody(getFlagKeys().get(0), ObjectType.STREAM_SEGMENT, List.of(), ByteString.EMPTY);
            flagWrite = store.createAnyObject(this::getFlagKeys, flag, Priority.CRITICAL_DENSE)
                    .thenAccept(this::adoptFlag);
        }
        return flagWrite;
    }

    private CompletableFuture<Void> readFlag() {
        return isFlagSet ? CompletableFuture.completedFuture(null) : flagBarrier.awaitCheck();
    }

    private void adoptFlag(Optional<?> flag) {
        isFlagSet |= flag.isPresent();
    }

    private List<String> getFlagKeys() {
        return StreamLayout.getFlagKeys(streamId);
    }

    private List<String> getOverflowKeys(long slot) {
        return isFlagSet ? StreamLayout.getOverflowKeys(getSlotKey(slot)) : List.of();
    }

    private String getSlotKey(long slot) {
        return StreamLayout.getSlotKey(streamId, slot);
    }

    /** Returns the segment that one of {@code keys} holds, or empty once each holds a seal. */
    private CompletableFuture<Optional<SegmentFooter>> sealKeys(List<String> keys, String slotKey) {
        // All candidates write equal bytes, so they do not compete. A takeover waits for the slowest key, hence the
        // copies.
        ByteBuffer seal = store.getFormat().encodeObject(slotKey, ObjectType.SEAL, List.of(), ByteString.EMPTY);
        CompletableFuture<Optional<SegmentFooter>> result = new CompletableFuture<>();
        Futures.propagateResult(
                findSegment(keys, key -> {
                    CompletableFuture<Optional<String>> write = store.createObject(key, seal, Priority.CRITICAL_SEAL);
                    // One copy decides the slot, so the others are not read (I4).
                    result.thenRun(() -> write.cancel(false));
                    return write.thenCompose(token -> token.isPresent()
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : readWinner(store, key, slotKey, suffixEstimator));
                }),
                result);
        if (keys.contains(slotKey)) {
            // A failed seal shows its slot's segment only after three round trips.
            readKey(store, slotKey, slotKey, suffixEstimator).thenAccept(segment -> {
                if (segment.isPresent()) {
                    result.complete(segment);
                }
            });
        }
        return result;
    }

    /** Like {@link #probeKeys}, for {@code keys} of which the first usually holds the segment, so that one read suffices (I4). */
    CompletableFuture<Optional<SegmentFooter>> readAnyCopy(List<String> keys, String slotKey) {
        return probeKeys(keys.subList(0, 1), slotKey)
                .thenCompose(segment -> segment.isPresent()
                        ? CompletableFuture.completedFuture(segment)
                        : probeKeys(keys.subList(1, keys.size()), slotKey));
    }

    private CompletableFuture<Optional<SegmentFooter>> probeKeys(List<String> keys, String slotKey) {
        return findSegment(keys, key -> readKey(store, key, slotKey, suffixEstimator));
    }

    /** Visits {@code keys} in parallel. A failed visit fails the result unless another finds the segment. */
    private static CompletableFuture<Optional<SegmentFooter>> findSegment(
            List<String> keys, Function<String, CompletableFuture<Optional<SegmentFooter>>> visitor) {
        CompletableFuture<Optional<SegmentFooter>> result = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> visits = keys.stream()
                .map(key -> visitor.apply(key).thenApply(segment -> segment.isPresent() && result.complete(segment)))
                .toList();
        Futures.propagateResult(Futures.collectResults(visits).thenApply(ignored -> Optional.empty()), result);
        return result;
    }

    /** Returns the segment in {@code key}, a copy of {@code slotKey}, or empty if it is absent or holds a seal. */
    static CompletableFuture<Optional<SegmentFooter>> readKey(
            StoreClient store, String key, String slotKey, SuffixEstimator suffixEstimator) {
        return readKey(store, key, slotKey, suffixEstimator, Optional.empty());
    }

    /** Like {@link #readKey}, for a key that has just refused a seal. */
    static CompletableFuture<Optional<SegmentFooter>> readWinner(
            StoreClient store, String key, String slotKey, SuffixEstimator suffixEstimator) {
        return readKey(store, key, slotKey, suffixEstimator, Optional.of(DELETED_SEGMENT));
    }

    private static CompletableFuture<Optional<SegmentFooter>> readKey(
            StoreClient store,
            String key,
            String slotKey,
            SuffixEstimator suffixEstimator,
            Optional<SegmentFooter> resultIfAbsent) {
        return store.readCopyFooter(key, slotKey, suffixEstimator.getSuffixBytes(), Priority.FOREGROUND)
                .thenApply(stored -> stored.isEmpty()
                        ? resultIfAbsent
                        : stored.filter(footer -> footer.type() != ObjectType.SEAL)
                                .map(footer -> {
                                    suffixEstimator.recordFooter(footer);
                                    return footer.parse(ObjectType.STREAM_SEGMENT, SegmentFooter.parser());
                                }));
    }

    private final class WrittenSlot implements KeySource {
        final long slot;
        int usedKeyCount;

        WrittenSlot(long slot) {
            this.slot = slot;
        }

        @Override
        public List<String> getKeys() {
            return StreamLayout.getCopyKeys(streamId, slot);
        }

        @Override
        public CompletableFuture<List<String>> acquireOverflowKeys() {
            return writeFlag().thenApply(ignored -> getOverflowKeys(slot));
        }

        @Override
        public void recordUse() {
            usedKeyCount++;
        }
    }
}
