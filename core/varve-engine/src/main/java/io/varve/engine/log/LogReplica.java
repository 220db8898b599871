package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.index.IndexView;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A prefix of a shard's chain: a root and the entries after its checkpoint. Confined to the shard's event loop. */
public final class LogReplica {
    private static final int MAX_EARLY_SEGMENTS = 256;
    private static final long STREAMING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A failover gives many standbys a gap at once. Reading them all then would delay the new leaders' writes. */
    private static final long GAP_REPAIR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the listings of a reader that catches up for every request. */
    private static final long HOLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardLog log;
    private final IndexCache indexCache;
    private final SharedBarrier catchUpBarrier;
    private final List<LogEntry> entries = new ArrayList<>();

    /** Replicated segments that do not connect to {@link #entries} yet, by sequence. */
    private final NavigableMap<Long, LogEntry.Segment> earlySegments = new TreeMap<>();

    private @Nullable Root root;

    // Records are applied only on demand, so a standby spends no CPU time on those that a checkpoint covers first.
    private @Nullable Index index;
    private int appliedEntryCount;
    private CompletableFuture<Void> firstRootRead = CompletableFuture.completedFuture(null);
    private boolean hasReadTail;
    private boolean isHoleCheckRecent;
    private boolean isGapRepairScheduled;
    private long takenIndexCount;
    private OptionalLong lastSegmentNanos = OptionalLong.empty();

    public LogReplica(ShardLog log, IndexCache indexCache) {
        this.log = log;
        this.indexCache = indexCache;
        this.catchUpBarrier = SharedBarrier.newSerialBarrier(log.store(), this::readChain);
    }

    /** Reads the store until the replica holds every segment that is durable now. */
    public CompletableFuture<Void> catchUp() {
        return catchUpBarrier.awaitCheck();
    }

    public Root getRoot() {
        return requireNonNull(root, "root");
    }

    /** Returns the first position that the replica does not hold. */
    public LogPosition getEnd() {
        return new Walk(getRoot().checkpoint(), entries).getEnd();
    }

    /** Returns the seals after the checkpoint. */
    public List<LogEntry.Seal> getSeals() {
        return entries.stream()
                .filter(LogEntry.Seal.class::isInstance)
                .map(LogEntry.Seal.class::cast)
                .toList();
    }

    /** Returns the state at {@link #getEnd}. */
    public Index getIndex() {
        if (index == null) {
            index = new Index(
                    log.store(),
                    indexCache,
                    ShardLayout.getShardPrefix(log.shard()),
                    getRoot().manifest());
            appliedEntryCount = 0;
        }
        Index current = index;
        for (; appliedEntryCount < entries.size(); appliedEntryCount++) {
            if (entries.get(appliedEntryCount) instanceof LogEntry.Segment segment) {
                try {
                    current.applyRecords(segment.records());
                } catch (IllegalArgumentException e) {
                    index = null;
                    throw new CorruptObjectException(
                            log.getSlotKey(segment.position()), "has malformed records: " + e.getMessage());
                }
            }
        }
        return current;
    }

    /** Reads a state that includes every segment that is durable now. */
    public <T> CompletableFuture<T> readLatest(Function<IndexView, T> reader) {
        long initialTakenCount = takenIndexCount;
        return awaitFirstRoot().thenCompose(ignored -> {
            // This result may be outdated and is discarded. The read loads index pages while the log is walked.
            CompletableFuture.runAsync(
                    () -> getIndex().read(reader), log.store().getEventLoop());
            return catchUp()
                    .thenRun(() -> checkIndexNotTaken(initialTakenCount))
                    .thenCompose(caughtUp -> readState(reader));
        });
    }

    /** Reads the state at {@link #getEnd}, or a later state if a checkpoint has replaced an index file. */
    public <T> CompletableFuture<T> readState(Function<IndexView, T> reader) {
        long revision = getRoot().revision();
        long initialTakenCount = takenIndexCount;
        return getIndex()
                .read(view -> {
                    checkIndexNotTaken(initialTakenCount);
                    return reader.apply(view);
                })
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                        ? catchUp()
                                .thenCompose(ignored -> getRoot().revision() > revision
                                        ? readState(reader)
                                        : CompletableFuture.failedFuture(error))
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns the state at {@link #getEnd} for a leader to modify. Reads in progress fail. */
    public Index takeIndex() {
        takenIndexCount++;
        Index taken = getIndex();
        index = null;
        return taken;
    }

    /** The taken index has records that are not durable (R3), and building another would delay the new leader. */
    private void checkIndexNotTaken(long initialTakenCount) {
        if (takenIndexCount != initialTakenCount) {
            throw new LeadershipLostException("The leader of shard " + log.shard() + " changed during the read");
        }
    }

    /** Returns the updates that make another replica equal to this one. Any thread may iterate over them. */
    public Iterator<ByteString> encodeUpdates() {
        return Iterators.concat(
                Iterators.singletonIterator(log.encodeUpdate(getRoot())),
                Iterators.transform(
                        List.copyOf(entries).iterator(),
                        entry -> entry instanceof LogEntry.Seal seal
                                ? ShardLog.encodeUpdate(seal)
                                : ShardLog.encodeUpdate((LogEntry.Segment) entry)));
    }

    /** Applies an update from {@link ShardLog#encodeUpdate}, and reads the store if earlier updates were lost. */
    public void applyUpdate(ReplicationUpdate update) {
        if (update.hasRoot()) {
            ByteString object = update.getRoot().getObject();
            adoptRoot(log.decodeRoot(new StoredObject(
                    ByteBuffer.wrap(object.toByteArray()), update.getRoot().getToken(), object.size())));
            return;
        }
        if (update.hasSeal()) {
            if (root != null) {
                appendIfNext(new LogEntry.Seal(
                        LogPosition.fromMessage(update.getSeal().getPosition()),
                        EpochId.fromMessage(update.getSeal().getNextEpoch())));
                connectEarlySegments();
            }
            return;
        }
        lastSegmentNanos = OptionalLong.of(log.store().getEnvironment().nanoTime());
        LogPosition position = LogPosition.fromMessage(update.getSegment().getPosition());
        appendSegment(LogEntry.Segment.decodeFooter(
                position, log.getSlotKey(position), update.getSegment().getFooter()));
        if (!earlySegments.isEmpty() && !isGapRepairScheduled) {
            isGapRepairScheduled = true;
            long delayNanos = log.store()
                    .getEnvironment()
                    .getRandom()
                    .nextLong(GAP_REPAIR_DELAY_NANOS, 2 * GAP_REPAIR_DELAY_NANOS);
            log.store().getEventLoop().schedule(delayNanos, this::repairGap);
        }
    }

    private void repairGap() {
        isGapRepairScheduled = false;
        if (!earlySegments.isEmpty() && catchUpBarrier.isIdle()) {
            catchUp();
        }
    }

    /** Adds a durable segment. */
    public void appendSegment(LogEntry.Segment segment) {
        earlySegments.put(segment.position().sequence(), segment);
        if (earlySegments.size() > MAX_EARLY_SEGMENTS) {
            earlySegments.pollFirstEntry();
        }
        connectEarlySegments();
    }

    /** Moves to the checkpoint of {@code newRoot}, unless the replica knows a later revision. */
    public void adoptRoot(Root newRoot) {
        if (root != null && root.revision() >= newRoot.revision()) {
            return;
        }
        boolean hasTrimmed = entries.removeIf(entry -> entry.position().isBefore(newRoot.checkpoint()));
        if (hasTrimmed || root == null || !root.manifest().equals(newRoot.manifest())) {
            index = null;
        }
        root = newRoot;
        connectEarlySegments();
    }

    /** Frees the entries after the checkpoint, unless a catch-up depends on them. Returns whether it did. */
    public boolean tryDiscardTail() {
        if (!catchUpBarrier.isIdle()) {
            return false;
        }
        entries.clear();
        earlySegments.clear();
        hasReadTail = false;
        index = null;
        lastSegmentNanos = OptionalLong.empty();
        return true;
    }

    /** Returns whether a leader has recently sent segments, and none is missing. */
    public boolean isStreaming() {
        return root != null
                && earlySegments.isEmpty()
                && lastSegmentNanos.isPresent()
                && log.store().getEnvironment().nanoTime() - lastSegmentNanos.getAsLong() < STREAMING_TIMEOUT_NANOS;
    }

    /** Adopts a root that was current after {@code walk}, and the walk if it is valid. Returns whether it is. */
    boolean acceptWalk(Walk walk, Root rootAfterWalk) {
        adoptRoot(rootAfterWalk);
        hasReadTail = walk.isValid(rootAfterWalk);
        if (!hasReadTail) {
            return false;
        }
        walk.entries().forEach(this::appendIfNext);
        connectEarlySegments();
        return true;
    }

    private CompletableFuture<Void> awaitFirstRoot() {
        if (root != null) {
            return CompletableFuture.completedFuture(null);
        }
        if (firstRootRead.isDone()) {
            firstRootRead = log.readRoot().thenAccept(this::adoptRoot);
        }
        return firstRootRead;
    }

    private CompletableFuture<Void> readChain() {
        return awaitFirstRoot().thenCompose(ignored -> readChain(null));
    }

    /** {@code writtenSlot} is a slot that was known to be written before this call. */
    private CompletableFuture<Void> readChain(@Nullable LogPosition writtenSlot) {
        return LogWalker.walkToGap(log, getEnd(), hasReadTail).thenCompose(walk -> {
            LogPosition gap = walk.getEnd();
            CompletableFuture<Boolean> isDeclaredDurable = isStreaming() || isHoleCheckRecent
                    ? CompletableFuture.completedFuture(false)
                    : HoleCheck.isDeclaredDurable(log, gap);
            return log.readRoot().thenCompose(rootAfterWalk -> {
                if (!acceptWalk(walk, rootAfterWalk)) {
                    return readChain(null);
                }
                if (gap.equals(writtenSlot)) {
                    throw new MissingObjectException(log.getSlotKey(gap));
                }
                // The slot may have been written after the walk read it, so only another walk can prove a loss.
                return isDeclaredDurable.thenCompose(isDurable -> isDurable
                                || rootAfterWalk.epoch().number() > gap.epoch().number()
                        ? readChain(gap)
                        : recordHoleCheck());
            });
        });
    }

    private CompletableFuture<Void> recordHoleCheck() {
        if (!isHoleCheckRecent) {
            isHoleCheckRecent = true;
            log.store().getEventLoop().schedule(HOLE_CHECK_INTERVAL_NANOS, () -> isHoleCheckRecent = false);
        }
        return CompletableFuture.completedFuture(null);
    }

    private void connectEarlySegments() {
        while (root != null && !earlySegments.isEmpty()) {
            LogEntry.Segment segment = earlySegments.firstEntry().getValue();
            if (getEnd().isBefore(segment.position())) {
                return;
            }
            earlySegments.pollFirstEntry();
            appendIfNext(segment);
        }
    }

    private void appendIfNext(LogEntry entry) {
        if (entry.position().equals(getEnd())) {
            entries.add(entry);
        }
    }
}
