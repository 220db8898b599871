package io.varve.engine.stream;

import com.google.common.collect.Maps;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.storage.ListPage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The keys of one stream that a listing found. */
public final class SlotListing {
    private final long streamId;
    private final Map<String, Long> slotsByKey = new LinkedHashMap<>();
    private final NavigableSet<Long> segmentSlots = new TreeSet<>();
    private final NavigableSet<Long> usedSlots = new TreeSet<>();
    private long byteCount;

    private SlotListing(long streamId) {
        this.streamId = streamId;
    }

    /** Returns one listing for each stream that has keys under {@code prefix}. */
    public static CompletableFuture<List<SlotListing>> listSlots(StoreClient store, String prefix) {
        Map<Long, SlotListing> listings = new TreeMap<>();
        return store.listPages(prefix, page -> {
                    for (ListPage.Entry entry : page.entries()) {
                        StreamLayout.parseSlotKey(entry.key())
                                .ifPresent(id -> listings.computeIfAbsent(id.streamId(), SlotListing::new)
                                        .addEntry(entry, id.slot()));
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(ignored -> List.copyOf(listings.values()));
    }

    static CompletableFuture<SlotListing> listStream(StoreClient store, long streamId) {
        return listSlots(store, StreamLayout.getSlotPrefix(streamId))
                .thenApply(listings -> listings.isEmpty() ? new SlotListing(streamId) : listings.get(0));
    }

    public long getStreamId() {
        return streamId;
    }

    public int getKeyCount() {
        return slotsByKey.size();
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the keys that {@code record} allows to be deleted. */
    public List<String> findGarbage(StreamRecord record) {
        return List.copyOf(Maps.filterValues(slotsByKey, record::isGarbage).keySet());
    }

    /** Returns -1 if no key holds a segment. */
    long getLastSegmentSlot() {
        return segmentSlots.isEmpty() ? -1 : segmentSlots.last();
    }

    long findFirstGap(long firstSlot) {
        long slot = firstSlot;
        while (segmentSlots.contains(slot)) {
            slot++;
        }
        return slot;
    }

    boolean hasSegmentUpTo(long slot) {
        return segmentSlots.floor(slot) != null;
    }

    /** Returns whether one sealed slot is all that remains. */
    boolean isCollected() {
        return segmentSlots.isEmpty() && usedSlots.size() == 1;
    }

    private void addEntry(ListPage.Entry entry, long slot) {
        slotsByKey.put(entry.key(), slot);
        usedSlots.add(slot);
        byteCount += entry.size();
        // A seal is only a trailer.
        if (entry.size() > ObjectFormat.TRAILER_BYTES) {
            segmentSlots.add(slot);
        }
    }
}
