package io.varve.engine.log;

import com.google.protobuf.ByteString;
import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.StoredEpoch;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One walk of the log that a shard had in format version 1: a chain of segments, in which a seal names the next epoch.
 * The walk counts only if a root read after it still has its start as the checkpoint (R6).
 */
public final class LegacyWalk {
    private static final int MAX_READ_AHEAD_COUNT = 32;
    private static final int SUFFIX_BYTES = 64 << 10;

    /** Precedes the next slot's key count in a footer. No record starts with this byte. */
    private static final byte KEY_COUNT_MARKER = 0;

    /** A sealed slot with {@code keyCount} keys. */
    public record Seal(ShardLayout.Slot slot, int keyCount) {}

    private final ShardLog log;
    private final Predicate<LogSection> filter;
    private final List<LogSection> sections = new ArrayList<>();
    private final List<Seal> seals = new ArrayList<>();
    private LegacyPosition end;

    /** It grows within each epoch, because all shards are walked at once, and most of their logs are short. */
    private int readAheadCount = 1;

    /** The walk keeps only the sections that {@code filter} accepts. */
    LegacyWalk(ShardLog log, LegacyPosition start, Predicate<LogSection> filter) {
        this.log = log;
        this.filter = filter;
        this.end = start;
    }

    /** Continues to the first empty slot. */
    CompletableFuture<Void> walkToGap() {
        return Futures.repeatWhile(() -> visitSlots(this::readKey), log.store().getEventLoop());
    }

    /** Continues to the end of the log, and seals it there. That stops a running leader (R4). */
    CompletableFuture<Void> sealLog() {
        return walkToGap().thenCompose(ignored -> walkToSeal());
    }

    /** Continues to the next seal, and writes one into each empty key on the way. */
    private CompletableFuture<Void> walkToSeal() {
        StoreClient store = log.store();
        int sealCount = seals.size();
        ByteString nextEpoch = new EpochId(
                        end.getEpoch().getNumber() + 1,
                        store.getEnvironment().getRandom().nextLong())
                .toMessage()
                .toByteString();
        Function<String, CompletableFuture<Optional<Footer>>> sealer = key -> store.createObject(
                        key,
                        store.getFormat().encodeObject(key, ObjectType.SEAL, List.of(), nextEpoch),
                        Priority.FOREGROUND)
                .thenCompose(ignored -> readKey(key));
        readAheadCount = 1;
        return Futures.repeatWhile(
                () -> visitSlots(sealer).thenApply(hasMore -> hasMore && seals.size() == sealCount),
                store.getEventLoop());
    }

    List<LogSection> getSections() {
        return sections;
    }

    List<Seal> getSeals() {
        return seals;
    }

    LegacyPosition getEnd() {
        return end;
    }

    String getEndKey() {
        return getSlotKey(0);
    }

    /** Returns false at a gap. */
    private CompletableFuture<Boolean> visitSlots(Function<String, CompletableFuture<Optional<Footer>>> visitor) {
        int slotCount = readAheadCount;
        readAheadCount = Math.min(MAX_READ_AHEAD_COUNT, 4 * slotCount);
        return consumeSlots(IntStream.range(0, slotCount)
                .mapToObj(offset -> Futures.collectResults(IntStream.rangeClosed(0, end.getExtraKeyCount())
                        .mapToObj(keyIndex -> visitor.apply(StreamLayout.getCopyKey(getSlotKey(offset), keyIndex)))
                        .toList()))
                .toList()
                .iterator());
    }

    private CompletableFuture<Boolean> consumeSlots(Iterator<CompletableFuture<List<Optional<Footer>>>> visits) {
        return visits.next().thenCompose(keys -> {
            List<Footer> footers = keys.stream().flatMap(Optional::stream).toList();
            Optional<Footer> segment = footers.stream()
                    .filter(footer -> footer.type() != ObjectType.SEAL)
                    .findFirst();
            if (segment.isPresent()) {
                addSegment(segment.get());
                return visits.hasNext() && end.getExtraKeyCount() + 1 == keys.size()
                        ? consumeSlots(visits)
                        : CompletableFuture.completedFuture(true);
            }
            if (footers.size() == keys.size()) {
                addSeal(footers.get(0));
            }
            return CompletableFuture.completedFuture(footers.size() == keys.size());
        });
    }

    private CompletableFuture<Optional<Footer>> readKey(String key) {
        return log.store().readFooter(key, SUFFIX_BYTES, Priority.FOREGROUND);
    }

    private void addSegment(Footer footer) {
        ByteString bytes = footer.bytes();
        boolean hasKeyCount = bytes.size() >= 2 && bytes.byteAt(0) == KEY_COUNT_MARKER;
        int keyCount = hasKeyCount ? bytes.byteAt(1) : 1;
        if (footer.type() != (hasKeyCount ? ObjectType.MULTI_KEY_SEGMENT : ObjectType.SEGMENT)
                || keyCount < 1
                || keyCount > StreamLayout.KEYS_PER_SLOT) {
            throw new CorruptObjectException(
                    footer.key(), "is not a segment: it has type " + footer.type() + " and the key count " + keyCount);
        }
        LogSection section = LogSection.newBuilder()
                .setFirstPosition(end.getSequence())
                .setEndPosition(end.getSequence() + 1)
                .setRecords(bytes.substring(hasKeyCount ? 2 : 0))
                .build();
        if (filter.test(section)) {
            sections.add(section);
        }
        end = end.toBuilder()
                .setSlot(end.getSlot() + 1)
                .setSequence(end.getSequence() + 1)
                .setExtraKeyCount(keyCount - 1)
                .build();
    }

    private void addSeal(Footer footer) {
        StoredEpoch nextEpoch = footer.parse(ObjectType.SEAL, StoredEpoch.parser());
        if (nextEpoch.getNumber() != end.getEpoch().getNumber() + 1) {
            throw new CorruptObjectException(footer.key(), "names the non-consecutive epoch " + nextEpoch.getNumber());
        }
        readAheadCount = 1;
        seals.add(new Seal(getSlot(0), end.getExtraKeyCount() + 1));
        end = LegacyPosition.newBuilder()
                .setEpoch(nextEpoch)
                .setSequence(end.getSequence())
                .build();
    }

    private ShardLayout.Slot getSlot(int offset) {
        return new ShardLayout.Slot(EpochId.fromMessage(end.getEpoch()), end.getSlot() + offset, 0);
    }

    private String getSlotKey(int offset) {
        return ShardLayout.getShardPrefix(log.shard()) + getSlot(offset).getName();
    }
}
