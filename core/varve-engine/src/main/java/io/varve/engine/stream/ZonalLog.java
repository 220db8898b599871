package io.varve.engine.stream;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.store.ZoneOwnership;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The zonal streams that a main store names, with the steps of an adoption that concern them. Every step can be repeated. */
public final class ZonalLog {
    private static final int PARALLEL_REQUEST_COUNT = 16;
    private static final long ZONE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final String UNKNOWN_WRITER_PREFIX = "unknown-";

    /** What other copies of the main store have left in the zones. */
    private record Survey(Map<Long, Set<String>> urisByStream, Set<String> usedUris, List<String> failedUris) {}

    private final StoreClient store;
    private final List<ZonesFooter> footers;

    private ZonalLog(StoreClient store, List<ZonesFooter> footers) {
        this.store = store;
        this.footers = footers;
    }

    /** Omits the foreign streams (R18), and those whose list of zones is lost. */
    public static CompletableFuture<ZonalLog> readStreams(StoreClient store) {
        List<ZonesFooter> footers = new ArrayList<>();
        return store.listPages(
                        StreamLayout.RECORD_PREFIX,
                        page -> Futures.runConcurrently(
                                page.entries().stream()
                                        .flatMap(entry -> StreamLayout.parseRecordKey(entry.key()).stream())
                                        .filter(StreamLayout::isZonal)
                                        .toList(),
                                PARALLEL_REQUEST_COUNT,
                                streamId -> StreamZones.findFooter(store, streamId)
                                        .thenAcceptAsync(
                                                footer -> footer.filter(zones -> !store.getZoneOwnership()
                                                                .isForeign(zones))
                                                        .ifPresent(footers::add),
                                                store.getEventLoop()),
                                store.getEventLoop()))
                .thenApply(ignored -> new ZonalLog(store, footers));
    }

    public List<ZonesFooter> getFooters() {
        return footers;
    }

    /**
     * Finds the streams that another copy of the main store has left in the zones, and records each as an ended stream. Erasures
     * then wait for its segments, and nodes delete them after {@link #releaseStreams}.
     *
     * @param allowsOtherCopy whether to continue if that copy has written to the zones, or has adopted them
     * @return the URIs of the zones that failed
     */
    public CompletableFuture<List<String>> registerUnknownStreams(boolean allowsOtherCopy) {
        // An earlier adoption must not have released this writer id.
        String writerId = UNKNOWN_WRITER_PREFIX
                + HexFormat.of().toHexDigits(store.getEnvironment().getRandom().nextLong());
        return surveyZones().thenCompose(survey -> {
            if (!allowsOtherCopy) {
                checkUnused(survey.usedUris);
            }
            return Futures.collectResults(survey.urisByStream.entrySet().stream()
                            .map(stream -> registerStream(stream.getKey(), newFooter(writerId, stream.getValue())))
                            .toList())
                    .thenApply(ignored -> survey.failedUris);
        });
    }

    /** Fails if another copy of the main store has used the zones, even if an upgrade has registered its streams. It only reads. */
    public CompletableFuture<Void> checkNoOtherCopy() {
        return Futures.runConcurrently(
                        footers.stream()
                                .filter(footer -> footer.getWriterNodeId().startsWith(UNKNOWN_WRITER_PREFIX))
                                .toList(),
                        PARALLEL_REQUEST_COUNT,
                        footer -> ZoneOwnership.hasStopRecord(store, footer.getWriterNodeId())
                                .thenAccept(isReleased -> checkUnused(
                                        isReleased
                                                ? List.of()
                                                : footer.getZonesList().stream()
                                                        .map(ZonesFooter.Zone::getUri)
                                                        .toList())),
                        store.getEventLoop())
                .thenCompose(ignored -> surveyZones())
                .thenAccept(survey -> checkUnused(survey.usedUris));
    }

    private static void checkUnused(Collection<String> usedUris) {
        checkState(
                usedUris.isEmpty(),
                "Another copy of this store has used the log stores %s, and may have later commits. Adopt that copy, or pass --roll-back to discard them",
                usedUris);
    }

    private CompletableFuture<Survey> surveyZones() {
        Map<Long, Set<String>> urisByStream = new TreeMap<>();
        Set<String> usedUris = new TreeSet<>();
        return runOnZones(uri -> {
                    StoreClient zone = store.newZoneChild(uri);
                    return ZoneOwner.readOwner(zone).thenCompose(owner -> {
                        // A former zone may have gone to another cluster.
                        if (owner.isPresent() && owner.get().clusterId() != store.getClusterId()) {
                            return CompletableFuture.completedFuture(null);
                        }
                        return findUnknownStreams(zone)
                                .thenAcceptAsync(
                                        streamIds -> {
                                            streamIds.forEach(streamId -> urisByStream
                                                    .computeIfAbsent(streamId, ignored -> new TreeSet<>())
                                                    .add(uri));
                                            if (!streamIds.isEmpty()
                                                    || owner.filter(stored -> !stored.isAdoptedBy(store))
                                                            .isPresent()) {
                                                usedUris.add(uri);
                                            }
                                        },
                                        store.getEventLoop());
                    });
                })
                .thenApply(failedUris -> new Survey(urisByStream, usedUris, failedUris));
    }

    /** Where possible, the footer names no cluster, so that the stream stays undecided if the adoption is interrupted. */
    private ZonesFooter newFooter(String writerId, Set<String> uris) {
        ZonesFooter.Builder footer = ZonesFooter.newBuilder().setWriterNodeId(writerId);
        if (store.getZoneOwnership().getIdentity().getLegacyOwnership() == LegacyOwnership.FOREIGN) {
            footer.setClusterId(store.getClusterId());
        }
        uris.forEach(uri -> footer.addZonesBuilder().setUri(uri));
        return footer.build();
    }

    private CompletableFuture<List<Long>> findUnknownStreams(StoreClient zone) {
        Map<Long, String> segmentKeysByStream = new TreeMap<>();
        return zone.listPages(StreamLayout.SLOT_PREFIX, page -> {
                    page.entries().stream()
                            .filter(SlotListing::isSegment)
                            .forEach(entry -> StreamLayout.parseSlotKey(entry.key())
                                    .ifPresent(id -> segmentKeysByStream.put(id.streamId(), entry.key())));
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(ignored -> Futures.collectResults(segmentKeysByStream.entrySet().stream()
                        .map(stream -> isUnknownStream(zone, stream.getKey(), stream.getValue())
                                .thenApply(isUnknown ->
                                        Optional.of(stream.getKey()).filter(id -> isUnknown)))
                        .toList()))
                .thenApply(streamIds ->
                        streamIds.stream().flatMap(Optional::stream).toList());
    }

    /** A writer on this main store stores its list of zones before its first segment. The trailer excludes an unrelated cluster's stream. */
    private CompletableFuture<Boolean> isUnknownStream(StoreClient zone, long streamId, String segmentKey) {
        return StreamZones.findFooter(store, streamId)
                .thenCompose(footer -> footer.isPresent()
                        ? CompletableFuture.completedFuture(false)
                        : zone.readObject(
                                        segmentKey,
                                        new ByteRange.Suffix(ObjectFormat.TRAILER_BYTES),
                                        Priority.BACKGROUND,
                                        trailer -> ObjectFormat.detectFormat(segmentKey, trailer))
                                .thenApply(Optional.of(store.getFormat())::equals));
    }

    /** A stream with another record is this store's own, and has lost its list of zones. It stays for {@code fsck}. */
    private CompletableFuture<?> registerStream(long streamId, ZonesFooter footer) {
        return StreamRecord.createDiscardedRecord(store, streamId)
                .thenCompose(isDiscarded -> isDiscarded
                        ? StreamZones.createFooter(store, streamId, footer)
                        : CompletableFuture.completedFuture(null));
    }

    /**
     * Gives the zones to the last adoption.
     *
     * @return the URIs of the zones that failed
     */
    public CompletableFuture<List<String>> adoptZones() {
        return runOnZones(uri -> ZoneOwner.adoptZone(store, store.newZoneChild(uri)));
    }

    /** Lets nodes on any host delete the streams of all writers except {@code runningNodeIds}. */
    public CompletableFuture<Void> releaseStreams(Set<String> runningNodeIds) {
        return Futures.runConcurrently(
                footers.stream()
                        .map(ZonesFooter::getWriterNodeId)
                        .distinct()
                        .filter(writerId -> !runningNodeIds.contains(writerId))
                        .toList(),
                PARALLEL_REQUEST_COUNT,
                writerId -> ZoneOwnership.writeStopRecord(store, writerId).thenAccept(ignored -> {}),
                store.getEventLoop());
    }

    /** The bucket of a replaced zone may be gone for good, so a failure is only reported. */
    private CompletableFuture<List<String>> runOnZones(Function<String, CompletableFuture<Void>> step) {
        return Futures.collectResults(footers.stream()
                        .flatMap(footer -> footer.getZonesList().stream())
                        .map(ZonesFooter.Zone::getUri)
                        .filter(uri -> !uri.equals(ZoneOpener.SUBSTITUTE_URI))
                        .distinct()
                        .map(uri -> {
                            CompletableFuture<Optional<String>> failedUri = CompletableFuture.completedFuture(uri)
                                    .thenCompose(step)
                                    .handle((ignored, error) -> error == null ? Optional.empty() : Optional.of(uri));
                            store.getEventLoop()
                                    .schedule(ZONE_TIMEOUT_NANOS, () -> failedUri.complete(Optional.of(uri)));
                            return failedUri;
                        })
                        .toList())
                .thenApplyAsync(uris -> uris.stream().flatMap(Optional::stream).toList(), store.getEventLoop());
    }
}
