package io.varve.engine.fsck;

import com.google.common.collect.Maps;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.DeclarationCheck;
import io.varve.engine.stream.SlotListing;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks the record of every stream and the seal of every ended one, and counts the slots. The shards' walks check the segments. */
final class StreamCheck {
    private static final int PARALLEL_STREAM_COUNT = 16;

    private final StoreClient store;
    private final ReportBuilder report;

    /** The streams with a key of the overflow flag. Release 0.2.0 sealed none. */
    private final Set<Long> flaggedStreamIds = new HashSet<>();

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
                        StreamLayout.parseFlagKey(entry.key()).ifPresent(flaggedStreamIds::add);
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
            CompletableFuture<Void> slotCheck = CompletableFuture.completedFuture(null);
            if (listing != null) {
                slotCheck = DeclarationCheck.checkDeclaredSlots(store, listing, record);
                listing.findZonesDamage().ifPresent(report::addDamage);
                report.objectCount += listing.getKeyCount();
                report.objectBytes += listing.getByteCount();
                report.garbageObjectCount += listing.countGarbage(record);
            }
            // The zones of an ended stream may have been retired.
            return record.hasEnded() && !StreamLayout.isZonal(streamId)
                    ? slotCheck.thenCompose(ignored -> checkSeal(record))
                    : slotCheck;
        });
    }

    private CompletableFuture<Void> checkSeal(StreamRecord record) {
        List<String> flagKeys =
                flaggedStreamIds.contains(record.streamId()) ? StreamLayout.getFlagKeys(record.streamId()) : List.of();
        List<String> slotKeys = new ArrayList<>(StreamLayout.getCopyKeys(record.streamId(), record.endSlot()));
        return readFooters(flagKeys).thenCompose(flag -> {
            if (flag.stream().flatMap(Optional::stream).anyMatch(footer -> footer.type() != ObjectType.SEAL)) {
                slotKeys.addAll(StreamLayout.getOverflowKeys(slotKeys.get(0)));
            } else {
                checkPresent(flagKeys, flag);
            }
            return readFooters(slotKeys).thenAccept(seals -> checkPresent(slotKeys, seals));
        });
    }

    private CompletableFuture<List<Optional<Footer>>> readFooters(List<String> keys) {
        return Futures.collectResults(keys.stream()
                .map(key -> store.readCopyFooter(key, keys.get(0), ObjectFormat.TRAILER_BYTES, Priority.BACKGROUND))
                .toList());
    }

    private static void checkPresent(List<String> keys, List<Optional<Footer>> footers) {
        int missingIndex = footers.indexOf(Optional.<Footer>empty());
        if (missingIndex >= 0) {
            throw new MissingObjectException(keys.get(missingIndex));
        }
    }
}
