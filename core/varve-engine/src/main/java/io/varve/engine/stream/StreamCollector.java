package io.varve.engine.stream;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the streams that have lost their writer (S7), and tells an erasure when the segments of its shard are gone.
 * Any number of processes may run one. Confined to one event loop.
 *
 * <p>A pass finds each watched stream in one of four states. An open stream that has changed recently, or that this
 * process writes, is skipped. Of a stream that a root names, only garbage is deleted. An inactive open stream that no
 * root names is sealed. An ended stream that no root names is trimmed to its end, and its segments are deleted.
 *
 * <p>Invariant: it trims a stream only if it has read the published end, and then found no root that names the stream.
 * Timeouts decide only when to seal, so a wrong guess stops a live writer but loses nothing.
 *
 * <p>For example, a leader crashes, and its successors end its stream at slot 90. Their roots name that stream until
 * their first checkpoints. The first pass after those raises the trim position to 90. Further passes follow at doubling
 * intervals, because a delayed write can still create a segment (R1).
 */
final class StreamCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamCollector.class);

    /** A live writer trims the slots that no root needs well within this many intervals. */
    private static final int ABANDONED_INTERVAL_COUNT = 4;

    /** At the default interval, the last pass is more than ten days after the last takeover. */
    private static final long MAX_IDLE_ROUND_COUNT = 1 << 16;

    /** If every shard writes its checkpoints, a segment is deleted well within this time. */
    private static final long REDACTION_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

    private static final long URGENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One pass starts a redaction or a deletion, and a later one finds its result. */
    private static final int MAX_URGENT_ROUND_COUNT = 4;

    /** A listing of all streams of a large cluster has about as many pages. */
    private static final int MAX_SINGLY_LISTED_STREAM_COUNT = 256;

    /** Waits until no stream has content of {@code shard} at or below its slot in {@code lastSlotsByStream}. */
    private record DeletionWait(
            int shard, Map<Long, Long> lastSlotsByStream, long startNanos, CompletableFuture<Void> result) {
        long getLastSlot(SlotListing listing) {
            return lastSlotsByStream.getOrDefault(listing.getStreamId(), -1L);
        }
    }

    /** A wait that starts with the next listing, as if {@code elapsedTime} had passed by then. */
    private record DeletionRequest(Duration elapsedTime, CompletableFuture<Void> result) {
        DeletionRequest addLaterRequest(DeletionRequest later) {
            Futures.propagateResult(result, later.result);
            return new DeletionRequest(Comparators.max(elapsedTime, later.elapsedTime), result);
        }
    }

    /** Since {@code sinceNanos}, every pass has found the same trim position and last segment. */
    private record Activity(long trimSlot, long lastSlot, long sinceNanos) {}

    private final StoreClient store;
    private final Roots roots;
    private final LongFunction<StreamReader> readers;
    private final LongPredicate isOwnOpenStream;
    private final Duration interval;
    private final List<String> logStores;
    private final int maxListedSlotCount;
    private final List<DeletionWait> deletionWaits = new ArrayList<>();
    private final Map<Long, Activity> activityByStream = new HashMap<>();
    private final Map<Integer, DeletionRequest> nextDeletionsByShard = new LinkedHashMap<>();
    private final SegmentRedactor redactor;
    private final UnknownStreams unknownStreams;
    private CompletableFuture<Void> redaction = CompletableFuture.completedFuture(null);
    private final Set<Long> watchedStreamIds = new HashSet<>();
    private boolean watchesAllStreams;
    private long idleRoundCount;
    private boolean isRunning;
    private int urgentRoundCount;

    /** Null while a pass runs. */
    private @Nullable Cancellable roundTimer;

    StreamCollector(
            StoreClient store,
            Roots roots,
            LongFunction<StreamReader> readers,
            LongPredicate isOwnOpenStream,
            StreamOptions options) {
        this.isOwnOpenStream = isOwnOpenStream;
        this.store = store;
        this.roots = roots;
        this.readers = readers;
        this.interval = options.collectionInterval();
        this.logStores = options.logStores();
        this.maxListedSlotCount = options.maxListedSlotCount();
        this.redactor = new SegmentRedactor(store, roots);
        this.unknownStreams = new UnknownStreams(logStores);
    }

    void watchStream(long streamId) {
        watchedStreamIds.add(streamId);
        startPasses();
    }

    void watchAllStreams() {
        watchesAllStreams = true;
        startPasses();
    }

    /** Runs passes at doubling ages from now, because a paused writer's segments can arrive at any time (R1). */
    private void startPasses() {
        idleRoundCount = 0;
        if (!isRunning) {
            scheduleRound();
        }
    }

    /** Returns a future that completes when the segments that the next pass lists are deleted, or have no content of {@code shard}. */
    CompletableFuture<Void> awaitDeletion(int shard, Duration elapsedTime) {
        DeletionRequest request = new DeletionRequest(elapsedTime, new CompletableFuture<>());
        if (elapsedTime.toNanos() >= REDACTION_DELAY_NANOS) {
            // The shard's earlier leaders have not lasted for the passes of one wait.
            urgentRoundCount = MAX_URGENT_ROUND_COUNT;
            if (roundTimer != null) {
                roundTimer.cancel();
                scheduleRound();
            }
        }
        startPasses();
        nextDeletionsByShard.merge(shard, request, DeletionRequest::addLaterRequest);
        return request.result();
    }

    /** Keeps the future of {@code request}, because the completion of a chain with a link for each pass would overflow the stack. */
    private void deferRequest(int shard, DeletionRequest request) {
        startPasses();
        nextDeletionsByShard.merge(shard, request, (later, earlier) -> earlier.addLaterRequest(later));
    }

    private void scheduleRound() {
        isRunning = !store.isClosed() && idleRoundCount < MAX_IDLE_ROUND_COUNT;
        if (isRunning) {
            long delayNanos =
                    Math.min(interval.toNanos(), urgentRoundCount > 0 ? URGENT_INTERVAL_NANOS : Long.MAX_VALUE);
            roundTimer = store.getEventLoop().schedule(delayNanos, this::runRound);
        }
    }

    private void runRound() {
        roundTimer = null;
        urgentRoundCount = Math.max(0, urgentRoundCount - 1);
        idleRoundCount = nextDeletionsByShard.isEmpty() && deletionWaits.isEmpty() ? idleRoundCount + 1 : 0;
        if (Long.bitCount(idleRoundCount) > 1) {
            scheduleRound();
            return;
        }
        Map<Integer, DeletionRequest> deletions = new LinkedHashMap<>(nextDeletionsByShard);
        nextDeletionsByShard.clear();
        // A listing that overlaps a redaction has outdated sizes.
        boolean mayRedact = redaction.isDone();
        listStreams(!deletions.isEmpty() || !deletionWaits.isEmpty())
                .whenComplete((listings, error) -> {
                    // A zone that was not listed can hold later segments than the others.
                    if (error == null
                            && listings.stream().noneMatch(listing -> listing.omitsAnyZone(logStores))
                            && !unknownStreams.detectStreams(listings)) {
                        updateDeletionWaits(listings, deletions, mayRedact);
                    } else {
                        deletions.forEach(this::deferRequest);
                    }
                })
                .thenCompose(listings ->
                        collectStreams(listings.stream().filter(this::isWatched).toList()))
                .whenComplete((ignored, error) -> {
                    if (error != null && !store.isClosed()) {
                        LOGGER.warn(
                                "Deletion of ended log streams will be retried: {}",
                                Futures.unwrapCause(error).toString());
                        idleRoundCount = 0;
                    }
                    scheduleRound();
                });
    }

    /** Every leader watches a few streams. If each listed all streams, the listings would grow with the square of their number. */
    private CompletableFuture<List<SlotListing>> listStreams(boolean awaitsDeletion) {
        boolean needsAllStreams = awaitsDeletion
                || watchesAllStreams
                || watchedStreamIds.size() > MAX_SINGLY_LISTED_STREAM_COUNT
                || !logStores.isEmpty()
                || watchedStreamIds.stream().anyMatch(StreamLayout::isZonal);
        return needsAllStreams
                ? SlotListing.listSlots(store, StreamLayout.SLOT_PREFIX, maxListedSlotCount)
                : Futures.collectResults(watchedStreamIds.stream()
                                .map(id -> SlotListing.listSlots(
                                        store, StreamLayout.getSlotPrefix(id), maxListedSlotCount))
                                .toList())
                        .thenApply(listings ->
                                listings.stream().flatMap(List::stream).toList());
    }

    private boolean isWatched(SlotListing listing) {
        return !listing.isCollected()
                && listing.findZonesDamage().isEmpty()
                && (watchesAllStreams || !deletionWaits.isEmpty() || watchedStreamIds.contains(listing.getStreamId()));
    }

    private void updateDeletionWaits(
            List<SlotListing> listings, Map<Integer, DeletionRequest> newDeletions, boolean mayRedact) {
        long nowNanos = store.getEnvironment().nanoTime();
        Map<Long, Long> lastSlots =
                listings.stream().collect(Collectors.toMap(SlotListing::getStreamId, SlotListing::getLastSegmentSlot));
        newDeletions.forEach((shard, request) -> deletionWaits.add(new DeletionWait(
                shard, lastSlots, nowNanos - request.elapsedTime().toNanos(), request.result())));
        if (mayRedact) {
            redactor.retainListedKeys(listings);
        }
        if (deletionWaits.isEmpty()) {
            return;
        }
        List<DeletionWait> finishedWaits = new ArrayList<>(deletionWaits);
        for (SlotListing listing : listings) {
            IntToLongFunction firstSlots = redactor.findFirstSlots(listing);
            Predicate<DeletionWait> isBlocked =
                    wait -> firstSlots.applyAsLong(wait.shard()) <= wait.getLastSlot(listing);
            finishedWaits.removeIf(isBlocked);
            List<DeletionWait> overdueWaits = deletionWaits.stream()
                    .filter(isBlocked.and(wait -> nowNanos - wait.startNanos() >= REDACTION_DELAY_NANOS))
                    .toList();
            if (mayRedact && !overdueWaits.isEmpty()) {
                redaction = redaction.thenCompose(ignored -> redactStream(listing, overdueWaits));
            }
        }
        finishedWaits.forEach(wait -> wait.result().complete(null));
        deletionWaits.removeIf(wait -> wait.result().isDone());
    }

    private CompletableFuture<Void> redactStream(SlotListing listing, List<DeletionWait> waits) {
        // Some stores apply a late swap to a key that was deleted meanwhile.
        watchedStreamIds.add(listing.getStreamId());
        BitSet shards = new BitSet();
        waits.forEach(wait -> shards.set(wait.shard()));
        long lastSlot = waits.stream()
                .mapToLong(wait -> wait.getLastSlot(listing))
                .max()
                .orElseThrow();
        return redactor.redactStream(listing, lastSlot, shards).exceptionally(error -> {
            if (!store.isClosed()) {
                LOGGER.warn(
                        "Redaction of '{}' will be retried: {}",
                        StreamLayout.getSlotPrefix(listing.getStreamId()),
                        Futures.unwrapCause(error).toString());
            }
            return null;
        });
    }

    private CompletableFuture<?> collectStreams(List<SlotListing> listings) {
        activityByStream
                .keySet()
                .retainAll(listings.stream().map(SlotListing::getStreamId).collect(Collectors.toSet()));
        // S7: the roots are read only after the ends. An epoch that names an ended stream later has no section in it.
        Supplier<CompletableFuture<Set<Long>>> namedStreams = Suppliers.memoize(() -> roots.readNamedStreams(store));
        return Futures.collectResults(listings.stream()
                        .map(listing -> StreamRecord.readRecord(store, listing.getStreamId()))
                        .toList())
                .thenCompose(records -> {
                    return Futures.collectResults(IntStream.range(0, records.size())
                            .mapToObj(index -> checkEnd(listings.get(index), records.get(index))
                                    .thenCompose(ignored ->
                                            collectStream(listings.get(index), records.get(index), namedStreams)))
                            .toList());
                });
    }

    /** A segment that disproves the published end is the only evidence of a loss, so its stream is kept for fsck. */
    private CompletableFuture<Void> checkEnd(SlotListing listing, StreamRecord record) {
        return record.hasEnded()
                ? DeclarationCheck.checkDeclaredSlots(store, listing, record)
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> collectStream(
            SlotListing listing, StreamRecord record, Supplier<CompletableFuture<Set<Long>>> namedStreams) {
        // The next takeover uses the open stream of this process, whose writer trims it.
        if (!record.hasEnded() && (isOwnOpenStream.test(record.streamId()) || !isInactive(listing, record))) {
            return CompletableFuture.completedFuture(null);
        }
        if (record.trimSlot() == record.endSlot()) {
            return listing.deleteGarbage(record);
        }
        return namedStreams.get().thenCompose(named -> {
            if (named.contains(record.streamId())) {
                return listing.deleteGarbage(record);
            }
            idleRoundCount = 0;
            if (!record.hasEnded()) {
                StreamReader reader = readers.apply(record.streamId());
                return reader.findTail(0, false)
                        .thenCompose(slot -> reader.sealStream(slot, false))
                        .thenAccept(endSlot -> {});
            }
            return record.publishTrim(store, record.endSlot())
                    .thenCompose(swapped -> listing.deleteGarbage(swapped.orElse(record)));
        });
    }

    private boolean isInactive(SlotListing listing, StreamRecord record) {
        long nowNanos = store.getEnvironment().nanoTime();
        Activity activity = activityByStream.merge(
                record.streamId(),
                new Activity(record.trimSlot(), listing.getLastSegmentSlot(), nowNanos),
                (earlier, latest) -> earlier.trimSlot() == latest.trimSlot() && earlier.lastSlot() == latest.lastSlot()
                        ? earlier
                        : latest);
        return nowNanos - activity.sinceNanos() >= ABANDONED_INTERVAL_COUNT * interval.toNanos();
    }
}
