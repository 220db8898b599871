package io.varve.engine.log;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.index.IndexView;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.stream.SharedBarrier;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of a shard's log, and the state that it produces: a root, the sections after its checkpoint, and an index
 * that is built from both on demand. A reader fills it from the store, a standby from the leader's updates, and a
 * leader from its own writes. Confined to the shard's event loop.
 *
 * <p>A replica is empty until it has a root. It is complete while it knows of no missing section, and also streaming if
 * the leader has sent one in the last second. A lost update or a lack of memory leaves a gap, until a checkpoint covers
 * it or a walk fills it.
 *
 * <p>Invariant: it holds only durable decisions (R3), and its index has those up to {@link #getEndPosition}, with none
 * omitted. Being complete does not prove that it is current: only {@link #catchUp} does.
 *
 * <p>For example, a standby holds the log up to position 100, and the update with positions 101 to 105 is lost. The
 * next update shows the gap, and the end position stays 100. If the leader then dies, the takeover reads the missing
 * sections from the store.
 */
public final class LogReplica {
    private static final long STREAMING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long NEAR_END_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int SECTIONS_PER_UPDATE = 16;

    /** With a larger section in the tail, an update of several could exceed the size limit of a message. */
    private static final int MAX_BATCHED_SECTION_BYTES = 1 << 20;

    final LogTail tail = new LogTail(this::recordTailSize);
    final LogWalker walker;

    /** The running takeovers, including abandoned ones. */
    int takeoverCount;

    /** The catch-up of a takeover, until one has used it. */
    @Nullable
    CompletableFuture<Void> unusedWalk;

    /** The epochs that this process has tried to name in the root, and has not started. A swap can outlast its attempt (R1). */
    final Map<EpochId, OwnClaim> ownClaims = new HashMap<>();

    final ShardLog log;
    private final IndexCache indexCache;
    private final MemoryPool memoryPool;
    private final ReplicaMemory memory;
    private final SharedBarrier catchUpBarrier;
    private final SharedBarrier pollBarrier;

    // Records are applied only on demand, so a standby spends no CPU time on those that a checkpoint covers first.
    private @Nullable Index index;
    private Root indexRoot = Root.INITIAL;
    private int appliedSectionCount;

    private long takenIndexCount;
    private long quietPosition = -1;
    private long quietSinceNanos;
    private OptionalLong lastUpdateNanos = OptionalLong.empty();

    /** Creates a replica without a memory limit, for a process that opens few shards at a time. */
    public LogReplica(ShardLog log, Streams streams, IndexCache indexCache) {
        this(log, streams, indexCache, new MemoryPool(Long.MAX_VALUE));
    }

    public LogReplica(ShardLog log, Streams streams, IndexCache indexCache, MemoryPool memoryPool) {
        this.memoryPool = memoryPool;
        this.memory = new ReplicaMemory(memoryPool);
        this.log = log;
        this.indexCache = indexCache;
        this.walker = new LogWalker(log, streams, tail, memory);
        this.catchUpBarrier = SharedBarrier.newSerialBarrier(log.store(), () -> walker.walkToEnd(isStreaming()));
        this.pollBarrier = SharedBarrier.newSerialBarrier(log.store(), walker::pollToEnd);
    }

    /** Reads the store until the replica holds every section that is durable now. */
    public CompletableFuture<Void> catchUp() {
        return catchUpBarrier.awaitCheck();
    }

    /** Returns whether a {@link Takeover} may yet start an epoch that an earlier one has claimed. */
    public boolean hasOwnClaim() {
        return !ownClaims.isEmpty();
    }

    /** Records that the root's epoch starts in this process. It must never start again (S20). */
    public void consumeOwnClaim() {
        ownClaims.clear();
    }

    void forgetWalk(CompletableFuture<Void> walk) {
        if (walk == unusedWalk) {
            unusedWalk = null;
        }
    }

    /** Returns the time since a call first found the current {@link #getEndPosition}. */
    public long getQuietNanos() {
        long nowNanos = log.store().getEnvironment().nanoTime();
        if (quietPosition != getEndPosition()) {
            quietPosition = getEndPosition();
            quietSinceNanos = nowNanos;
        }
        return nowNanos - quietSinceNanos;
    }

    public Root getRoot() {
        return tail.getRoot();
    }

    /** Returns the log position up to which the replica holds every decision. */
    public long getEndPosition() {
        return tail.getEndPosition();
    }

    /** Returns the highest position that the replica has held, which a discarded tail does not lower. */
    public long getKnownPosition() {
        return Math.max(getEndPosition(), tail.getDiscardedPosition());
    }

    /** Returns the seals after the checkpoint, if that is still in the log of format version 1. */
    public List<LegacyWalk.Seal> getLegacySeals() {
        return walker.getLegacySeals();
    }

    /** Returns a view of the inline blocks after the checkpoint, which is valid until the replica changes. */
    public UnflushedBlocks getUnflushedBlocks() {
        return new UnflushedBlocks(getRoot(), tail.getSections());
    }

    /** Returns the state at {@link #getEndPosition}. */
    public Index getIndex() {
        Root root = getRoot();
        if (index == null
                || root.getCheckpoint() != indexRoot.getCheckpoint()
                || !root.manifest().equals(indexRoot.manifest())
                || !root.descendsFrom(indexRoot.getRootRevision())) {
            index = new Index(
                    log.store(), indexCache, memoryPool, ShardLayout.getShardPrefix(log.shard()), root.manifest());
            appliedSectionCount = 0;
        }
        indexRoot = root;
        Index current = index;
        for (; appliedSectionCount < tail.getSections().size(); appliedSectionCount++) {
            LogSection section = tail.getSections().get(appliedSectionCount);
            try {
                current.applyRecords(section.getRecords());
            } catch (IllegalArgumentException e) {
                discardIndex();
                throw new CorruptObjectException(
                        section.getEpoch() == 0
                                ? ShardLayout.getShardPrefix(log.shard()) + "log/"
                                : root.getSegmentKey(section),
                        "has malformed records: " + e.getMessage());
            }
        }
        memory.setTableBytes(current.getMemoryTableBytes());
        return current;
    }

    public ReplicaMemory getMemory() {
        return memory;
    }

    private void recordTailSize(long byteCount) {
        if (index != null && getRoot().getCheckpoint() != indexRoot.getCheckpoint()) {
            discardIndex();
        }
        memory.setTailBytes(byteCount);
    }

    private void discardIndex() {
        index = null;
        memory.setTableBytes(0);
    }

    /** Reads a state that includes every section that is durable now. */
    public <T> CompletableFuture<T> readLatest(Function<IndexView, T> reader) {
        return readAfterWalk(catchUpBarrier, reader);
    }

    /** Like {@link #readLatest}, but cheaper. If the store has lost a segment, the state can be up to a minute old (S15). */
    public <T> CompletableFuture<T> pollLatest(Function<IndexView, T> reader) {
        return readAfterWalk(pollBarrier, reader);
    }

    private <T> CompletableFuture<T> readAfterWalk(SharedBarrier walk, Function<IndexView, T> reader) {
        long initialTakenCount = takenIndexCount;
        return walker.awaitFirstRoot().thenCompose(ignored -> {
            // This result may be outdated and is discarded. The read loads index pages while the log is walked.
            CompletableFuture.runAsync(
                    () -> getIndex().read(reader), log.store().getEventLoop());
            return walk.awaitCheck()
                    .thenRun(() -> checkIndexNotTaken(initialTakenCount))
                    .thenCompose(caughtUp -> readIndex(reader));
        });
    }

    /**
     * Reads the state at {@link #getEndPosition}, or a later state if a checkpoint has replaced an index file. It is never
     * older than the state of an earlier read, even after {@link #tryDiscardTail}.
     */
    public <T> CompletableFuture<T> readState(Function<IndexView, T> reader) {
        if (getEndPosition() < tail.getDiscardedPosition()) {
            return readLatest(reader);
        }
        return readIndex(reader);
    }

    private <T> CompletableFuture<T> readIndex(Function<IndexView, T> reader) {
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

    /** Returns the state at {@link #getEndPosition} for a leader to modify. Reads in progress fail. */
    public Index takeIndex() {
        takenIndexCount++;
        Index taken = getIndex();
        discardIndex();
        return taken;
    }

    /** Returns the state at {@link #getEndPosition} in an index that this replica neither changes nor reads. */
    public Index copyIndex() {
        index = null;
        Index copy = getIndex();
        discardIndex();
        return copy;
    }

    /** The taken index has records that are not durable (R3), and building another would delay the new leader. */
    private void checkIndexNotTaken(long initialTakenCount) {
        if (takenIndexCount != initialTakenCount) {
            throw new LeadershipLostException("The leader of shard " + log.shard() + " changed during the read");
        }
    }

    /** Returns the updates that make another replica equal to this one, and then {@code progress}. Any thread may iterate over them. */
    public Iterator<ByteString> encodeUpdates(LogSection progress) {
        return Iterators.concat(
                Iterators.singletonIterator(log.encodeUpdate(getRoot())),
                Iterators.transform(
                        Lists.partition(
                                        Stream.concat(tail.getSections().stream(), Stream.of(progress))
                                                .toList(),
                                        tail.getSections().stream()
                                                        .allMatch(section -> section.getRecords()
                                                                        .size()
                                                                <= MAX_BATCHED_SECTION_BYTES)
                                                ? SECTIONS_PER_UPDATE
                                                : 1)
                                .iterator(),
                        LogReplica::encodeUpdate));
    }

    /** Returns the slot after the release of the root's epoch, if the replica has reached one (S3). */
    public OptionalLong findReleasedEnd() {
        return tail.findReleasedEnd();
    }

    /** Returns whether the replica has a root, and knows of no missing section. */
    public boolean isComplete() {
        return tail.hasRoot() && !tail.hasGap();
    }

    /** Returns the update that tells a standby about durable {@code sections}. */
    public static ByteString encodeUpdate(List<LogSection> sections) {
        return ReplicationUpdate.newBuilder().addAllSections(sections).build().toByteString();
    }

    /** Applies an update from the leader. The next checkpoint covers lost ones, so a standby never reads the stream for them. */
    public void applyUpdate(ReplicationUpdate update) {
        if (update.hasRoot()) {
            ByteString object = update.getRoot().getObject();
            adoptRoot(log.decodeRoot(new StoredObject(
                    ByteBuffer.wrap(object.toByteArray()), update.getRoot().getToken(), object.size())));
        }
        if (update.getSectionsCount() > 0) {
            lastUpdateNanos = OptionalLong.of(log.store().getEnvironment().nanoTime());
            update.getSectionsList().forEach(this::addReplicatedSection);
        }
    }

    /** Without memory, it keeps only the end position of {@code section}, which makes the replica incomplete. */
    private void addReplicatedSection(LogSection section) {
        if (memory.hasRoomForUpdate(section) || (section.getRecords().isEmpty() && !tail.hasGap())) {
            tail.addSection(section);
        } else if (!tail.hasGap()) {
            tail.addSection(LogSection.newBuilder()
                    .setEpoch(section.getEpoch())
                    .setSlot(section.getSlot())
                    .setFirstPosition(section.getEndPosition())
                    .setEndPosition(section.getEndPosition())
                    .build());
        }
    }

    /** Adds a durable section. */
    public void appendSection(LogSection section) {
        tail.addSection(section);
    }

    /** Moves to the checkpoint of {@code root}, unless the replica knows a later revision. */
    public void adoptRoot(Root root) {
        tail.adoptRoot(root);
    }

    /** Frees the sections after the checkpoint, unless a catch-up or a takeover depends on them. Returns whether it did. */
    public boolean tryDiscardTail() {
        if (!catchUpBarrier.isIdle() || !pollBarrier.isIdle() || takeoverCount > 0) {
            return false;
        }
        tail.clear();
        unusedWalk = null;
        discardIndex();
        lastUpdateNanos = OptionalLong.empty();
        return true;
    }

    /** Returns whether a leader has recently sent sections, and none is missing. */
    public boolean isStreaming() {
        return hasUpdateWithin(STREAMING_TIMEOUT_NANOS);
    }

    /** Like {@link #isStreaming}, with the time that the eviction of a stalled leader takes. */
    boolean isNearEnd() {
        return hasUpdateWithin(NEAR_END_TIMEOUT_NANOS);
    }

    private boolean hasUpdateWithin(long nanos) {
        return isComplete()
                && lastUpdateNanos.isPresent()
                && log.store().getEnvironment().nanoTime() - lastUpdateNanos.getAsLong() < nanos;
    }
}
