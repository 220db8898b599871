package io.varve.verify.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.format.StreamFooter;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectType;
import io.varve.engine.stream.StreamLayout;
import io.varve.storage.StoredObject;
import io.varve.testkit.Message;
import io.varve.testkit.Trace;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Remembers every segment that ever took effect, and checks stream records, roots and deletions against that true log. */
final class StreamInvariants {
    private final Trace trace;
    private final Map<Long, TrueStream> streams = new HashMap<>();
    private final Map<Integer, RootFooter> roots = new HashMap<>();
    private final Map<ShardEpoch, Long> streamIdsByEpoch = new HashMap<>();
    private final Map<Integer, LogSection> lastSections = new HashMap<>();

    private record ShardEpoch(int shard, long epoch) {}

    private static final class TrueStream {
        final Map<Long, SegmentFooter> segments = new HashMap<>();
        final Multiset<Long> sealedKeysBySlot = HashMultiset.create();
        StreamFooter record = StreamFooter.getDefaultInstance();
        long firstEmptySlot;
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
                        key,
                        getStream(streamId),
                        StoreInvariants.decodeFooter(key, object).parse(ObjectType.STREAM, StreamFooter.parser())));
        StreamLayout.parseSlotKey(key)
                .ifPresent(id -> checkSlot(
                        id, StoreInvariants.decodeFooter(StreamLayout.getSlotKey(id.streamId(), id.slot()), object)));
    }

    void checkDeletion(String key) {
        StreamLayout.parseSlotKey(key).ifPresent(id -> {
            StreamFooter record = getStream(id.streamId()).record;
            if (id.slot() >= record.getTrimSlot() && !(record.hasEndSlot() && id.slot() > record.getEndSlot())) {
                trace.addViolation(
                        "NEEDED_SLOT_DELETED",
                        "'" + key + "' was deleted under the record " + Message.formatProto(record) + " (S5, S7)");
            }
        });
    }

    void checkRoot(int shard, RootFooter root) {
        RootFooter previous = getRoot(shard);
        roots.put(shard, root);
        LogExtent extent = root.getExtents(root.getExtentsCount() - 1);
        String description = "The root " + Message.formatProto(root) + " of shard " + shard;
        if (extent.getFirstSlot() > getStream(extent.getStreamId()).firstEmptySlot) {
            trace.addViolation("FALSE_EXTENT", description + " starts an extent after an empty slot (S2)");
        }
        if (streamIdsByEpoch.putIfAbsent(new ShardEpoch(shard, extent.getEpoch()), extent.getStreamId()) != null
                || previous.getExtentsCount() == 0) {
            return;
        }
        LogExtent closed = previous.getExtents(previous.getExtentsCount() - 1);
        LogSection last = lastSections.getOrDefault(shard, LogSection.getDefaultInstance());
        boolean isReleased = last.getIsRelease() && last.getEpoch() == closed.getEpoch();
        trace.addCount("engine.released_epochs", isReleased ? 1 : 0);
        if (!isReleased && !getStream(closed.getStreamId()).record.hasEndSlot()) {
            trace.addViolation("FALSE_EPOCH", description + " follows an epoch that has not ended (S3)");
        } else if (extent.getFirstPosition() != last.getEndPosition()) {
            trace.addViolation(
                    "FALSE_EPOCH",
                    description + " does not continue from log position " + last.getEndPosition() + " (S4)");
        }
    }

    private void checkSlot(StreamLayout.SlotId id, Footer footer) {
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
        }
        stream.segments.putIfAbsent(id.slot(), segment);
        for (SegmentFooter next; (next = stream.segments.get(stream.firstEmptySlot)) != null; stream.firstEmptySlot++) {
            next.getSectionsList().forEach(section -> lastSections.put(section.getShard(), section));
        }
    }

    private void checkRecord(String key, TrueStream stream, StreamFooter record) {
        StreamFooter previous = stream.record;
        stream.record = record;
        String description =
                "'" + key + "' changed from " + Message.formatProto(previous) + " to " + Message.formatProto(record);
        trace.recordEvent(0, () -> "store: " + description);
        if (record.hasEndSlot()
                ? record.getEndSlot() != stream.firstEmptySlot
                        || stream.sealedKeysBySlot.count(record.getEndSlot()) < StreamLayout.KEYS_PER_SLOT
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
