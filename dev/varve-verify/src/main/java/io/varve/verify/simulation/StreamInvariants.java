package io.varve.verify.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.format.StreamFooter;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.stream.Redaction;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.testkit.Message;
import io.varve.testkit.Trace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Remembers every segment that ever took effect, and checks stream records, roots and deletions against that true log. */
final class StreamInvariants {
    private final Trace trace;
    private final Map<Long, TrueStream> streams = new HashMap<>();
    private final Map<Integer, RootFooter> roots = new HashMap<>();
    private final Map<ShardEpoch, Long> streamIdsByEpoch = new HashMap<>();
    private final Map<Integer, LogSection> lastSections = new HashMap<>();

    /** The predecessor of each epoch that was claimed before that one's end (S19). */
    private final Map<ShardEpoch, LogExtent> predecessorsByEpoch = new HashMap<>();

    private record ShardEpoch(int shard, long epoch) {}

    private static final class TrueStream {
        final Map<Long, SegmentFooter> segments = new HashMap<>();
        final Multiset<Long> sealedKeysBySlot = HashMultiset.create();
        StreamFooter record =
                StreamFooter.newBuilder().setTrimSlot(StreamLayout.FIRST_SLOT).build();
        long firstEmptySlot = StreamLayout.FIRST_SLOT;
        int flagSealCount;

        // Empty unless the stream is zonal. A zone counts only while it has the stream's marker.
        final Map<String, String> markerKeysByZone = new HashMap<>();
        final Map<ObjectStore, String> urisByZone = new HashMap<>();
        final SetMultimap<Long, String> copyZonesBySlot = HashMultimap.create();
        final SetMultimap<Long, ObjectStore> sealZonesBySlot = HashMultimap.create();
        final Set<Long> mainStoreSlots = new HashSet<>();

        void addMainStoreCopy(long slot) {
            mainStoreSlots.add(slot);
        }

        boolean isZonal() {
            return !markerKeysByZone.isEmpty();
        }

        boolean isInLog(long slot) {
            return isZonal()
                    ? copyZonesBySlot.get(slot).size() >= 2
                            || (slot < record.getEndSlot() && mainStoreSlots.contains(slot))
                    : mainStoreSlots.contains(slot);
        }

        boolean isSealed(long slot) {
            return isZonal()
                    ? sealZonesBySlot.get(slot).size() >= 2
                    : sealedKeysBySlot.count(slot)
                            >= (flagSealCount == StreamLayout.FLAG_KEY_COUNT
                                    ? StreamLayout.KEYS_PER_SLOT
                                    : StreamLayout.MAX_KEYS_PER_SLOT);
        }
    }

    StreamInvariants(Trace trace) {
        this.trace = trace;
    }

    static long getCheckpoint(RootFooter root) {
        return root.getExtentsCount() == 0 ? 0 : root.getExtents(0).getFirstPosition();
    }

    void checkWrite(String key, StoredObject object) {
        StreamLayout.parseRecordKey(key)
                .ifPresent(streamId -> checkRecord(
                        key, getStream(streamId), StreamRecord.parseFooter(StoreInvariants.decodeFooter(key, object))));
        StreamLayout.parseFlagKey(key).ifPresent(streamId -> {
            Footer footer = StoreInvariants.decodeFooter(
                    StreamLayout.getFlagKeys(streamId).get(0), object);
            getStream(streamId).flagSealCount += footer.type() == ObjectType.SEAL ? 1 : 0;
            trace.addCount("engine.overflow_flags", footer.type() == ObjectType.SEAL ? 0 : 1);
        });
        StreamLayout.parseZonesKey(key)
                .ifPresent(streamId -> StoreInvariants.decodeFooter(key, object)
                        .parse(ObjectType.STREAM_ZONES, ZonesFooter.parser())
                        .getZonesList()
                        .forEach(zone -> getStream(streamId)
                                .markerKeysByZone
                                .put(
                                        StoreLocation.removeQuery(zone.getUri()),
                                        StreamLayout.getMarkerKey(zone.getMarker()))));
        StreamLayout.parseSlotKey(key)
                .ifPresent(id -> checkSlot(
                        id,
                        TrueStream::addMainStoreCopy,
                        StoreInvariants.decodeFooter(StreamLayout.getSlotKey(id.streamId(), id.slot()), object)));
    }

    void checkZoneWrite(String uri, ObjectStore zone, String key, StoredObject object) {
        StreamLayout.parseSlotKey(key).ifPresent(id -> {
            TrueStream stream = getStream(id.streamId());
            stream.urisByZone.put(zone, uri);
            if (!hasMarker(stream, uri, zone)) {
                return;
            }
            Footer footer = StoreInvariants.decodeFooter(key, object);
            if (footer.type() == ObjectType.SEAL) {
                stream.sealZonesBySlot.put(id.slot(), zone);
            } else {
                trace.addCount("engine.zonal_copies", 1);
                checkSlot(id, (ignored, slot) -> stream.copyZonesBySlot.put(slot, uri), footer);
            }
        });
    }

    void checkDeletion(ObjectStore store, String key) {
        StreamLayout.parseSlotKey(key).ifPresent(id -> {
            TrueStream stream = getStream(id.streamId());
            StreamFooter record = stream.record;
            if (stream.isZonal()
                    && record.hasEndSlot()
                    && id.slot() == record.getEndSlot()
                    && isDeletableAtEnd(stream, store, key)) {
                return;
            }
            if (id.slot() >= record.getTrimSlot() && !(record.hasEndSlot() && id.slot() > record.getEndSlot())) {
                trace.addViolation(
                        "NEEDED_SLOT_DELETED",
                        "'" + key + "' was deleted under the record " + Message.formatProto(record) + " (S5, S7)");
            }
        });
    }

    /** A late deletion of a segment can hit a seal that has replaced it, which must not be one of the two that count. */
    private static boolean isDeletableAtEnd(TrueStream stream, ObjectStore store, String key) {
        if (store.get(key, ByteRange.all())
                .join()
                .filter(object -> object.objectSize() == ObjectFormat.TRAILER_BYTES)
                .isEmpty()) {
            return true;
        }
        String uri = stream.urisByZone.get(store);
        if (uri == null || !hasMarker(stream, uri, store)) {
            return true;
        }
        Set<ObjectStore> sealZones = stream.sealZonesBySlot.get(stream.record.getEndSlot());
        sealZones.remove(store);
        return sealZones.size() >= 2;
    }

    private static boolean hasMarker(TrueStream stream, String uri, ObjectStore zone) {
        return zone.get(Objects.requireNonNull(stream.markerKeysByZone.get(uri)), ByteRange.all())
                .join()
                .isPresent();
    }

    /** Returns whether a stream that is not trimmed to its end has lost its marker in the zone {@code uri}. */
    boolean hasDegradedStream(String uri, ObjectStore zone, boolean mustBeNamed) {
        Stream<TrueStream> candidates = mustBeNamed
                ? roots.values().stream()
                        .flatMap(
                                root -> Stream.concat(root.getExtentsList().stream(), findClaimedExtent(root).stream()))
                        .map(extent -> getStream(extent.getStreamId()))
                : streams.values().stream();
        return candidates
                .filter(stream -> stream.markerKeysByZone.containsKey(uri))
                .filter(stream ->
                        !stream.record.hasEndSlot() || stream.record.getTrimSlot() < stream.record.getEndSlot())
                .anyMatch(stream -> !hasMarker(stream, uri, zone));
    }

    void checkRoot(int shard, RootFooter root) {
        RootFooter previous = getRoot(shard);
        roots.put(shard, root);
        // A migration swaps the root of a shard that has never had a leader.
        if (root.getEpoch().getNumber() == 0) {
            return;
        }
        String description = "The root " + Message.formatProto(root) + " of shard " + shard;
        LogExtent extent = root.getExtents(root.getExtentsCount() - 1);
        if (addExtent(description, shard, extent) && previous.getExtentsCount() > 0) {
            LogExtent closed = findClaimedExtent(previous).orElse(previous.getExtents(previous.getExtentsCount() - 1));
            long endPosition = getLastSection(shard).getEndPosition();
            if (checkEnded(description, shard, closed) && extent.getFirstPosition() != endPosition) {
                trace.addViolation(
                        "FALSE_EPOCH", description + " does not continue from log position " + endPosition + " (S4)");
            }
        }
        findClaimedExtent(root)
                .filter(claimed -> addExtent(description, shard, claimed))
                .ifPresent(claimed -> {
                    trace.addCount("engine.early_claims", 1);
                    predecessorsByEpoch.put(new ShardEpoch(shard, claimed.getEpoch()), extent);
                });
    }

    private static Optional<LogExtent> findClaimedExtent(RootFooter root) {
        return Optional.of(root.getClaim())
                .filter(claim -> root.hasClaim())
                .map(claim -> LogExtent.newBuilder()
                        .setEpoch(claim.getEpoch().getNumber())
                        .setStreamId(claim.getStreamId())
                        .setFirstSlot(claim.getFirstSlot())
                        .build());
    }

    /** Returns whether no root has named the epoch of {@code extent} before. */
    private boolean addExtent(String description, int shard, LogExtent extent) {
        if (extent.getFirstSlot() > getStream(extent.getStreamId()).firstEmptySlot) {
            trace.addViolation("FALSE_EXTENT", description + " starts an extent after an empty slot (S2)");
        }
        return streamIdsByEpoch.putIfAbsent(new ShardEpoch(shard, extent.getEpoch()), extent.getStreamId()) == null;
    }

    private boolean checkEnded(String description, int shard, LogExtent closed) {
        LogSection last = getLastSection(shard);
        boolean isReleased = last.getIsRelease() && last.getEpoch() == closed.getEpoch();
        trace.addCount("engine.released_epochs", isReleased ? 1 : 0);
        boolean hasEnded = isReleased || getStream(closed.getStreamId()).record.hasEndSlot();
        if (!hasEnded) {
            trace.addViolation("FALSE_EPOCH", description + " follows an epoch that has not ended (S3)");
        }
        return hasEnded;
    }

    private LogSection getLastSection(int shard) {
        return lastSections.getOrDefault(shard, LogSection.getDefaultInstance());
    }

    private void checkSlot(StreamLayout.SlotId id, BiConsumer<TrueStream, Long> copyRecorder, Footer footer) {
        TrueStream stream = getStream(id.streamId());
        if (footer.type() == ObjectType.SEAL) {
            stream.sealedKeysBySlot.add(id.slot());
            trace.addCount("engine.partly_sealed_segments", stream.segments.containsKey(id.slot()) ? 1 : 0);
            return;
        }
        SegmentFooter segment = footer.parse(ObjectType.STREAM_SEGMENT, SegmentFooter.parser());
        trace.addCount(
                "engine.shared_segments",
                segment.getSectionsList().stream()
                                        .map(LogSection::getShard)
                                        .distinct()
                                        .count()
                                > 1
                        ? 1
                        : 0);
        for (LogSection section : segment.getSectionsList()) {
            if (!Objects.equals(
                    streamIdsByEpoch.get(new ShardEpoch(section.getShard(), section.getEpoch())), id.streamId())) {
                trace.addViolation(
                        "FALSE_SECTION",
                        "'" + footer.key() + "' has epoch " + section.getEpoch() + " of shard " + section.getShard()
                                + ", which no root named (S2)");
            }
            LogExtent predecessor = predecessorsByEpoch.remove(new ShardEpoch(section.getShard(), section.getEpoch()));
            // A paused claimant can start after a later epoch, and then writes only beyond its stream's end.
            if (predecessor != null && getLastSection(section.getShard()).getEpoch() <= section.getEpoch()) {
                checkEnded("'" + footer.key() + "'", section.getShard(), predecessor);
            }
            if (Redaction.isRedacted(section)
                    && section.getEndPosition() > getCheckpoint(getRoot(section.getShard()))) {
                trace.addViolation(
                        "NEEDED_SECTION_REDACTED",
                        "'" + footer.key() + "' lost a section of shard " + section.getShard()
                                + " that its root does not cover (R37)");
            }
        }
        stream.segments.putIfAbsent(id.slot(), segment);
        copyRecorder.accept(stream, id.slot());
        extendLog(stream);
    }

    private void extendLog(TrueStream stream) {
        for (; stream.isInLog(stream.firstEmptySlot); stream.firstEmptySlot++) {
            Objects.requireNonNull(stream.segments.get(stream.firstEmptySlot))
                    .getSectionsList()
                    .forEach(this::appendSection);
        }
    }

    private void appendSection(LogSection section) {
        LogSection last = lastSections.put(section.getShard(), section);
        if (last != null
                && (last.getEndPosition() != section.getFirstPosition() || last.getEpoch() > section.getEpoch())) {
            trace.addViolation(
                    "FALSE_EPOCH",
                    "Epoch %d of shard %d has a section from log position %d, but epoch %d ended at %d (S20)"
                            .formatted(
                                    section.getEpoch(),
                                    section.getShard(),
                                    section.getFirstPosition(),
                                    last.getEpoch(),
                                    last.getEndPosition()));
        }
    }

    private void checkRecord(String key, TrueStream stream, StreamFooter record) {
        StreamFooter previous = stream.record;
        stream.record = record;
        long confirmedSlot = stream.firstEmptySlot;
        extendLog(stream);
        trace.addCount("engine.slots_included_by_main_copy", stream.firstEmptySlot - confirmedSlot);
        String description =
                "'" + key + "' changed from " + Message.formatProto(previous) + " to " + Message.formatProto(record);
        trace.recordEvent(0, () -> "store: " + description);
        if (record.hasEndSlot()
                ? record.getEndSlot() != stream.firstEmptySlot || !stream.isSealed(record.getEndSlot())
                : previous.hasEndSlot()) {
            trace.addViolation("FALSE_END", description + ", but that is not the first sealed slot (S4)");
        }
        trace.addCount(
                "engine.collected_streams",
                record.hasEndSlot() && record.getTrimSlot() > previous.getTrimSlot() ? 1 : 0);
        for (long slot = previous.getTrimSlot(); slot < record.getTrimSlot(); slot++) {
            SegmentFooter segment = stream.segments.get(slot);
            if (segment == null
                    || segment.getSectionsList().stream()
                            .anyMatch(
                                    section -> section.getEndPosition() > getCheckpoint(getRoot(section.getShard())))) {
                trace.addViolation(
                        "NEEDED_SLOT_TRIMMED", description + ", but the roots do not cover slot " + slot + " (S5, S7)");
                return;
            }
        }
    }

    private RootFooter getRoot(int shard) {
        return roots.getOrDefault(shard, RootFooter.getDefaultInstance());
    }

    private TrueStream getStream(long streamId) {
        return streams.computeIfAbsent(streamId, ignored -> new TrueStream());
    }
}
