package io.varve.engine.fsck;

import com.google.common.collect.Maps;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.SlotListing;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks the record of every stream and the seal of every ended one, and counts the slots. The shards' walks check the segments. */
final class StreamCheck {
    private static final int PARALLEL_STREAM_COUNT = 16;

    private final StoreClient store;
    private final ReportBuilder report;

    StreamCheck(StoreClient store, ReportBuilder report) {
        this.store = store;
        this.report = report;
    }

    CompletableFuture<Void> checkStreams() {
        Set<Long> streamIds = new TreeSet<>();
        return store.listPages(StreamLayout.RECORD_PREFIX, page -> {
                    for (ListPage.Entry entry : page.entries()) {
                        report.objectCount++;
                        report.objectBytes += entry.size();
                        StreamLayout.parseRecordKey(entry.key()).ifPresent(streamIds::add);
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(ignored -> SlotListing.listSlots(store, StreamLayout.SLOT_PREFIX))
                .thenCompose(listings -> {
                    Map<Long, SlotListing> listingsByStream = Maps.uniqueIndex(listings, SlotListing::getStreamId);
                    streamIds.addAll(listingsByStream.keySet());
                    return Futures.runConcurrently(
                            List.copyOf(streamIds),
                            PARALLEL_STREAM_COUNT,
                            streamId -> report.catchDamage(checkStream(streamId, listingsByStream.get(streamId))),
                            store.getEventLoop());
                });
    }

    private CompletableFuture<Void> checkStream(long streamId, @Nullable SlotListing listing) {
        return StreamRecord.readRecord(store, streamId).thenCompose(record -> {
            if (listing != null) {
                report.objectCount += listing.getKeyCount();
                report.objectBytes += listing.getByteCount();
                report.garbageObjectCount += listing.countGarbage(record);
            }
            // The zones of an ended stream may have been retired.
            return record.hasEnded() && !StreamLayout.isZonal(streamId)
                    ? checkSeal(StreamLayout.getCopyKeys(streamId, record.endSlot()))
                    : CompletableFuture.completedFuture(null);
        });
    }

    private CompletableFuture<Void> checkSeal(List<String> keys) {
        return Futures.runConcurrently(
                keys,
                keys.size(),
                key -> store.readCopyFooter(key, keys.get(0), ObjectFormat.TRAILER_BYTES, Priority.BACKGROUND)
                        .thenAccept(footer -> {
                            if (footer.isEmpty()) {
                                throw new MissingObjectException(key);
                            }
                        }),
                store.getEventLoop());
    }
}
