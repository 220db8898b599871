package io.varve.engine.log;

import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.SuccessorClaim;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.Priority;
import io.varve.engine.stream.StreamWriter;
import io.varve.engine.stream.Streams;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to become a shard's leader. It has two halves, which overlap if the replica is current (journal/early-claim.md):
 *
 * <ul>
 *   <li>The <b>claim</b> names the next epoch in the root, and then in the revision record (S19, S16).
 *   <li>The <b>end</b> of the current epoch is its leader's release, or a seal and the published end of its stream (S3, S4).
 * </ul>
 *
 * <p>Invariant: an epoch starts only in the process that has claimed it, at most once, and only after the replica holds the whole of
 * the ended epoch (S20).
 *
 * <p>For example, a standby claims epoch 8, but its listing hangs and the attempt times out. Another candidate ends epoch 7, finds
 * the claim, and reports the standby as the leader. The standby's next attempt finds its own claim, and starts epoch 8.
 */
public final class Takeover {
    private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Longer than the backoff between attempts. An older walk could miss a release, which would cost a needless seal. */
    private static final long WALK_REUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardLog log;
    private final LogReplica replica;
    private final LogTail tail;
    private final LogWalker walker;
    private final Streams streams;
    private final String nodeId;
    private final String nodeAddress;
    private long suspectedEpoch;
    private @Nullable RevisionRecord revisionRecord;

    /** Prepares to replace the leader of epoch number {@code suspectedEpoch}, but no later one. */
    public Takeover(
            ShardLog log, LogReplica replica, Streams streams, long suspectedEpoch, String nodeId, String nodeAddress) {
        this.log = log;
        this.replica = replica;
        this.tail = replica.tail;
        this.walker = replica.walker;
        this.streams = streams;
        this.suspectedEpoch = suspectedEpoch;
        this.nodeId = nodeId;
        this.nodeAddress = nodeAddress;
    }

    /** Returns the claim of the new epoch if this node now leads, from the end of the replica and under its root. */
    public CompletableFuture<Optional<OwnClaim>> run() {
        replica.takeoverCount++;
        return start().whenComplete((claim, error) -> replica.takeoverCount--);
    }

    /** Like {@link #run}, if the epoch's release is before the durable {@code endSlot}. It never seals (S12). */
    public CompletableFuture<Optional<OwnClaim>> runAfterRelease(long endSlot) {
        replica.takeoverCount++;
        streams.openWriter().thenCompose(StreamWriter::confirmOpen);
        return (isReleased()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : walker.readEpoch(suspectedEpoch, endSlot))
                .thenCompose(ignored -> isReleased() ? endEpoch() : startOwnEpoch())
                .whenComplete((claim, error) -> replica.takeoverCount--);
    }

    /** Runs only the claim, if the replica is current. The leader is about to release the epoch, and keeps serving until then. */
    public CompletableFuture<?> runClaim() {
        if (!replica.isComplete()
                || tail.getRoot().epoch().number() != suspectedEpoch
                || tail.getRoot().findOpenExtent() == null) {
            return CompletableFuture.allOf();
        }
        replica.takeoverCount++;
        return claimEarly(tail.getRoot().epoch())
                .thenCompose(ignored -> findOwnClaim(tail.getRoot().getLatestEpoch())
                        .map(OwnClaim::recordRevision)
                        .orElseGet(() -> CompletableFuture.completedFuture(false)))
                .whenComplete((isRecorded, error) -> replica.takeoverCount--);
    }

    /**
     * S16: a standby has not read the root, and its swap would succeed on an old copy of the one that it knows. The slowest of a hundred
     * such reads decides a failover's stall, hence the copies.
     */
    private CompletableFuture<Void> checkRoot() {
        return RevisionRecord.readRecord(log, Priority.CRITICAL_SPARSE).thenCompose(record -> {
            revisionRecord = record;
            return !record.isAbsent() && record.isAncestorOf(tail.getRoot())
                    ? CompletableFuture.completedFuture(null)
                    : walker.refreshRoot();
        });
    }

    private EpochId getRecordedEpoch() {
        return Optional.ofNullable(revisionRecord).map(RevisionRecord::epoch).orElse(EpochId.INITIAL);
    }

    private Optional<OwnClaim> findOwnClaim(EpochId epoch) {
        return Optional.ofNullable(replica.ownClaims.get(epoch));
    }

    private boolean isReleased() {
        return tail.hasRoot()
                && tail.findRelease() != null
                && tail.getRoot().epoch().number() >= suspectedEpoch;
    }

    private boolean isReleaseCheckpointed() {
        LogSection release = tail.findRelease();
        return release != null && release.getEndPosition() <= tail.getRoot().getCheckpoint();
    }

    private CompletableFuture<Optional<OwnClaim>> start() {
        // While the old epoch ends, a new stream is created, or an idle writer learns of its seal.
        streams.openWriter().thenCompose(StreamWriter::confirmOpen);
        // A seal ends all epochs of its stream. Only the stream of the suspected leader itself is sealed without a
        // read.
        return replica.isNearEnd()
                        && (tail.findRelease() != null || tail.getRoot().epoch().number() == suspectedEpoch)
                ? endEpoch()
                : restart();
    }

    /** If slow listings make each walk outlast its attempt, only the next attempt can use it. */
    private CompletableFuture<Optional<OwnClaim>> restart() {
        CompletableFuture<Void> earlierWalk = replica.unusedWalk;
        CompletableFuture<Void> walk = earlierWalk == null || earlierWalk.isCompletedExceptionally()
                ? replica.catchUp()
                : earlierWalk.thenCompose(ignored -> walker.refreshRoot());
        replica.unusedWalk = walk;
        return walk.thenCompose(ignored -> {
            if (log.store().isClosed()) {
                log.store().getEventLoop().schedule(WALK_REUSE_NANOS, () -> replica.forgetWalk(walk));
            } else {
                replica.forgetWalk(walk);
            }
            return endEpoch();
        });
    }

    private CompletableFuture<Optional<OwnClaim>> endEpoch() {
        Root root = tail.getRoot();
        if (root.epoch().number() > suspectedEpoch
                || findOwnClaim(root.epoch()).isPresent()
                || log.store().isClosed()) {
            return startOwnEpoch();
        }
        LogExtent extent = root.findOpenExtent();
        LegacyPosition legacyStart = root.legacyCheckpoint();
        if (extent == null) {
            return legacyStart == null ? followEpoch(root.epoch(), 0) : sealLegacyLog(root.epoch(), legacyStart);
        }
        streams.scheduleCollection(extent.getStreamId());
        OptionalLong releasedEnd = tail.findReleasedEnd();
        boolean isClaimed = root.claim() != null;
        CompletableFuture<Void> releaseCheck =
                releasedEnd.isEmpty() || isClaimed ? CompletableFuture.allOf() : checkRoot();
        return walker.readClosedExtents(root)
                .thenCompose(ignored -> releasedEnd.isEmpty()
                        ? sealExtent(root.epoch(), extent)
                        : releaseCheck.thenApply(checked -> releasedEnd.getAsLong()))
                .thenCompose(endSlot -> followEpoch(root.epoch(), endSlot))
                .thenCompose(
                        claim -> claim.isEmpty() && isClaimed && root.epoch().number() < suspectedEpoch
                                ? restart()
                                : CompletableFuture.completedFuture(claim));
    }

    /** A claim binds the shard to this node, so a replica that may need a long replay claims only afterwards. */
    private CompletableFuture<Long> sealExtent(EpochId epoch, LogExtent extent) {
        long nextSlot = tail.getNextSlot(extent);
        boolean isNearEnd = replica.isNearEnd();
        CompletableFuture<Long> sealing = walker.callReader(extent, reader -> reader.sealStream(nextSlot, isNearEnd));
        CompletableFuture<Void> claim = isNearEnd ? claimEarly(epoch) : checkRoot();
        return sealing.thenCompose(
                endSlot -> walker.readExtent(extent, endSlot).thenCombine(claim, (read, claimed) -> endSlot));
    }

    private CompletableFuture<Optional<OwnClaim>> sealLegacyLog(EpochId endedEpoch, LegacyPosition start) {
        return walker.walkLegacyLog(start, LegacyWalk::sealLog)
                .thenCompose(walk -> walk.isPresent() ? followEpoch(endedEpoch, 0) : restart());
    }

    /** The records are applied in a later task, and so while the first requests are in flight. */
    private CompletableFuture<Void> claimEarly(EpochId openEpoch) {
        CompletableFuture<Void> rootCheck = checkRoot();
        return CompletableFuture.allOf()
                .thenComposeAsync(ignored -> readClock(), log.store().getEventLoop())
                .thenCompose(ignored -> rootCheck)
                .thenCompose(ignored ->
                        !log.store().isClosed() && replica.getMemory().tryReserveLeader()
                                ? swapRoot(openEpoch, OptionalLong.empty())
                                : CompletableFuture.allOf());
    }

    /** Claims the next epoch unless some process has, and starts it if this one has. The tail holds all of {@code endedEpoch}. */
    private CompletableFuture<Optional<OwnClaim>> followEpoch(EpochId endedEpoch, long endSlot) {
        CompletableFuture<Void> claim = tail.getRoot().getLatestEpoch().equals(endedEpoch)
                ? reserveMemory()
                        .thenCompose(ignored -> readClock())
                        .thenCompose(ignored -> swapRoot(endedEpoch, OptionalLong.of(endSlot)))
                : CompletableFuture.allOf();
        return claim.thenCompose(ignored -> {
            tail.endEpoch(endedEpoch, endSlot);
            return startOwnEpoch();
        });
    }

    /** Returns the claim of the root's epoch, if it is this process's. A migration or a discarded tail leaves something to read. */
    private CompletableFuture<Optional<OwnClaim>> startOwnEpoch() {
        if (log.store().isClosed() || findOwnClaim(tail.getRoot().epoch()).isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        EpochId epoch = tail.getRoot().epoch();
        // Another candidate has sealed this node's stream since the claim, so that epoch is over before its start.
        if (findOwnClaim(epoch).orElseThrow().getWriter().hasStopped()) {
            replica.ownClaims.remove(epoch);
            suspectedEpoch = epoch.number();
            return endEpoch();
        }
        return reserveMemory()
                .thenCompose(ignored -> walker.readClosedExtents(tail.getRoot()))
                .thenApply(ignored -> findOwnClaim(epoch)
                        .filter(claim -> tail.getRoot().getLatestEpoch().equals(epoch)));
    }

    /** The checkpoints of this node's other shards make room. The wait ends with the attempt's timeout. */
    private CompletableFuture<Void> reserveMemory() {
        return log.store().isClosed() || replica.getMemory().tryReserveLeader()
                ? CompletableFuture.allOf()
                : CompletableFuture.allOf()
                        .thenComposeAsync(
                                ignored -> reserveMemory(),
                                task -> log.store().getEventLoop().schedule(MEMORY_POLL_NANOS, task));
    }

    /** A leader cannot start without its clock. Its epoch would never get a checkpoint, so its stream would never be trimmed. */
    private CompletableFuture<Long> readClock() {
        return replica.readState(ShardCounter.CLOCK::get);
    }

    /** Completes when the root names a successor of {@code predecessor}. The new root keeps the checkpoint of the one that it replaces. */
    private CompletableFuture<Void> swapRoot(EpochId predecessor, OptionalLong endSlot) {
        return streams.openWriter()
                .whenCompleteAsync((writer, error) -> {}, log.store().getEventLoop())
                .thenCompose(writer -> {
                    Root root = tail.getRoot();
                    // R7: another candidate has won.
                    if (!root.getLatestEpoch().equals(predecessor)) {
                        return CompletableFuture.allOf();
                    }
                    // S19: no walker finds a release that the checkpoint covers, so the root must store that end.
                    if (endSlot.isEmpty() && isReleaseCheckpointed()) {
                        return CompletableFuture.allOf();
                    }
                    Root claimed = root.withClaim(newClaim(predecessor, writer), getRecordedEpoch());
                    Root next = endSlot.isEmpty()
                            ? claimed
                            : claimed.withEndedEpoch(endSlot.getAsLong(), tail.getEndPosition());
                    OwnClaim claim = new OwnClaim(replica.log, next, writer, revisionRecord);
                    replica.ownClaims.keySet().removeIf(epoch -> epoch.number() <= predecessor.number());
                    replica.ownClaims.put(next.getLatestEpoch(), claim);
                    return log.swapRoot(next, replica.isNearEnd() ? Priority.CRITICAL : Priority.FOREGROUND)
                            .thenCompose(swapped -> swapped.isPresent()
                                    ? CompletableFuture.completedFuture(swapped.get())
                                            .thenAccept(this::adoptStoredRoot)
                                    : log.readCurrentRoot()
                                            .thenAccept(this::adoptStoredRoot)
                                            .thenCompose(ignored -> swapRoot(predecessor, endSlot)));
                });
    }

    /** The revision record is raised at once, beside the end of the previous epoch. */
    private void adoptStoredRoot(Root stored) {
        tail.adoptRoot(stored);
        findOwnClaim(stored.getLatestEpoch()).ifPresent(OwnClaim::recordRevision);
    }

    private SuccessorClaim newClaim(EpochId predecessor, StreamWriter writer) {
        EpochId epoch = new EpochId(
                predecessor.number() + 1,
                log.store().getEnvironment().getRandom().nextLong());
        return SuccessorClaim.newBuilder()
                .setEpoch(epoch.toMessage())
                .setLeaderId(nodeId)
                .setLeaderAddress(nodeAddress)
                .setStreamId(writer.getStreamId())
                .setFirstSlot(writer.getDurableSlot())
                .build();
    }
}
