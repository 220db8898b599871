package io.varve.engine.shard;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.format.SuccessorClaim;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LegacyWalk;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.OwnClaim;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.Takeover;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard as one process sees it: always a reader of the store, and at times its standby or its leader. Thread-safe.
 * Its state belongs to one event loop.
 *
 * <p>Its {@link LeadershipState} is following, taking over, leading or releasing. A takeover ends in leading or
 * following, and the end of an epoch always returns to following. Requests for the leader wait during a takeover.
 *
 * <p>Invariant: at most one {@link Leader} exists at a time, and only the state leading admits mutations. The leader
 * changes its own index, while the {@link LogReplica} receives only durable sections. So the end of an epoch needs no
 * undo: the leader's index is dropped.
 *
 * <p>For example, a leader has applied the decisions up to position 102, of which those up to 100 are durable, when it
 * finds its stream sealed. The shard follows again, with a replica that ends at 100. If it takes over later, it reads
 * from the store whether 101 and 102 are in the log.
 */
public final class Shard {
    private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);
    private static final ShardStatus NOT_LEADING = new ShardStatus(false, 0, 0, 0);

    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(20);

    /** Longer than the checkpoint interval of a quiet shard, so that a standby keeps its tail. */
    private static final long REPLICA_IDLE_NANOS = TimeUnit.SECONDS.toNanos(45);

    private final ShardContext context;
    private final ShardListener listener;
    private final ShardLoop eventLoop;
    private final UpdateBatcher updateBatcher;
    private final AdmissionQueue queue;
    private final ShardRole role = new Role();
    private final ShardLog log;
    private final LogReplica replica;
    private final ReadLease standbyLease;
    private final HistoryLossReporter historyLossReporter;

    private volatile LeadershipState state = new LeadershipState.Following();
    private volatile boolean isLastLeader;

    /** A time before the swap of each of the replica's own claims. */
    private ReadLease.Timestamp claimTime;

    private long replicaUseCount;
    private boolean isDiscardScheduled;
    private boolean isWarmUpQueued;

    public Shard(ShardContext context, int shard, ShardListener listener) {
        this.context = context;
        this.listener = listener;
        this.eventLoop = new ShardLoop(context.store().getEnvironment().newEventLoop(), this::handleTaskError);
        this.updateBatcher = new UpdateBatcher(eventLoop, context.store().getEnvironment()::nanoTime, listener);
        this.queue = new AdmissionQueue(context.store().getEnvironment(), eventLoop, 1);
        this.log = new ShardLog(context.store().newChild(eventLoop), shard);
        this.standbyLease = new ReadLease(context.store().getEnvironment(), ReadLease.STANDBY_DURATION_NANOS);
        this.claimTime = standbyLease.readClocks();
        this.historyLossReporter =
                new HistoryLossReporter(shard, context.store().getEnvironment());
        this.replica = new LogReplica(log, context.streams(), context.indexCache(), context.memoryPool());
        context.memoryPool()
                .getQueue(MemoryPool.Stage.REPLICAS)
                .addEvictor(() -> eventLoop.execute(this::evictReplica));
    }

    /** Answers a validated request whose blocks are compressed, or reports {@code NOT_LEADER}. */
    public CompletableFuture<Response> executeAsLeader(Request request) {
        // Every keyed commit waits for this answer (R10). A position is published before the replies that need it.
        GetLogPosition read = request.getGetLogPosition();
        if (request.hasGetLogPosition()
                && !read.getForUpload()
                && !read.getConfirmed()
                && request.getInternal().getCpuTimeNsCount() == 0) {
            Leader leader = state.leader();
            if (leader != null) {
                return CompletableFuture.completedFuture(Response.newBuilder()
                        .setLogStatus(leader.getEpoch().describeLog())
                        .build());
            }
        }
        return new LeaderWork(queue, role, request, context.memoryPool()).submit();
    }

    /** Returns the response that would now shed {@code request}, or null. A caller asks before costly work on a request. */
    public @Nullable Response findShedResponse(Request request) {
        return new LeaderWork(queue, role, request, context.memoryPool()).findShedResponse();
    }

    /** Answers a validated read from the store alone. The answer includes every commit acknowledged before the call. */
    public CompletableFuture<Response> readFromStore(Request request) {
        return readFromReplica(request, /* trustsStandby= */ false);
    }

    /** Like {@link #readFromStore}, but a standby with a {@link ReadLease} answers for a given version at once. */
    public CompletableFuture<Response> readAsStandby(Request request) {
        return readFromReplica(request, /* trustsStandby= */ true);
    }

    /** Constant reads would keep a replica from its eviction, and so the other shards from their takeovers. */
    private CompletableFuture<Response> readFromReplica(Request request, boolean trustsStandby) {
        return replica.getMemory().isBlockingReplays()
                ? CompletableFuture.completedFuture(Failures.newOverloadResponse(
                        "Other shards wait for the memory that the log of shard " + log.shard() + " occupies"))
                : new ReplicaWork(queue, role, request, eventLoop, standbyLease, trustsStandby).submit();
    }

    private void evictReplica() {
        if (state instanceof LeadershipState.Following && replica.getMemory().getTailBytes() > 0) {
            replica.tryDiscardTail();
        }
    }

    /** Reads which leader the root names. For about a second after a handover, that can still be the previous one (S19). */
    public CompletableFuture<Leadership> readLeadership() {
        return log.readRoot().thenCompose(this::readLeadership);
    }

    private CompletableFuture<Leadership> readLeadership(Root root) {
        SuccessorClaim claim = root.claim();
        if (claim == null) {
            return CompletableFuture.completedFuture(describeLeadership(root));
        }
        return StreamRecord.readRecord(
                        log.store(),
                        root.extents().get(root.extents().size() - 1).getStreamId())
                .thenApply(record -> record.hasEnded()
                        ? new Leadership(claim.getEpoch().getNumber(), claim.getLeaderId(), claim.getLeaderAddress())
                        : describeLeadership(root));
    }

    /** Replaces the leader, unless its epoch number is above {@code suspectedEpoch}. Returns the leader afterwards. */
    public CompletableFuture<Leadership> takeOver(long suspectedEpoch) {
        return takeOver(suspectedEpoch, Takeover::run);
    }

    /** Like {@link #takeOver}, but only if {@code epoch} has a release before {@code endSlot}, which {@link #stepDown} returned. */
    public CompletableFuture<Leadership> takeOverReleased(long epoch, long endSlot) {
        return takeOver(epoch, takeover -> takeover.runAfterRelease(endSlot));
    }

    /** Names this process as the successor of {@code epoch}, so that {@link #takeOverReleased} needs no store request (S19). */
    public CompletableFuture<?> claimShard(long epoch) {
        return callOnLoop(() -> {
            if (!(state instanceof LeadershipState.Following)) {
                return CompletableFuture.allOf();
            }
            ShardLog claimLog = log.newChild();
            CompletableFuture<Void> attempt =
                    CompletableFuture.allOf(newTakeover(claimLog, epoch).runClaim());
            log.store().limitWriteDuration(attempt, ShardLayout.getRootKey(log.shard()), TAKEOVER_TIMEOUT);
            return attempt.whenComplete((ignored, error) -> {
                claimLog.store().close();
                if (state instanceof LeadershipState.Following) {
                    replica.getMemory().setLeading(false);
                }
            });
        });
    }

    private Takeover newTakeover(ShardLog takeoverLog, long epoch) {
        if (!replica.hasOwnClaim()) {
            claimTime = standbyLease.readClocks();
        }
        return new Takeover(takeoverLog, replica, context.streams(), epoch, context.nodeId(), context.nodeAddress());
    }

    private CompletableFuture<Leadership> takeOver(
            long epoch, Function<Takeover, CompletableFuture<Optional<OwnClaim>>> runner) {
        return callOnLoop(() -> {
            if (state instanceof LeadershipState.Releasing releasing) {
                return releasing.result().thenCompose(ignored -> takeOver(epoch, runner));
            }
            if (state instanceof LeadershipState.Leading) {
                return CompletableFuture.completedFuture(describeLeadership(replica.getRoot()));
            }
            return state instanceof LeadershipState.TakingOver takingOver
                    ? takingOver.result()
                    : startTakeover(epoch, runner);
        });
    }

    /**
     * Stops admitting requests, and stops leading when its release is durable. Returns the slot after that release, or
     * empty if the epoch ended without one.
     */
    public CompletableFuture<OptionalLong> stepDown() {
        return releaseEpoch().thenApplyAsync(ignored -> replica.findReleasedEnd(), eventLoop);
    }

    /** Like {@link #stepDown}, for a process that stops without a successor. It leaves nothing of the shard in zonal stores. */
    public CompletableFuture<OptionalLong> stepDownWithoutSuccessor() {
        isLastLeader = true;
        return stepDown();
    }

    private CompletableFuture<Void> releaseEpoch() {
        return callOnLoop(() -> {
            if (state instanceof LeadershipState.TakingOver takingOver) {
                return takingOver
                        .result()
                        .handle((leadership, error) -> releaseEpoch())
                        .thenCompose(Function.identity());
            }
            if (state instanceof LeadershipState.Leading leading) {
                return startRelease(leading.leader());
            }
            return state instanceof LeadershipState.Releasing releasing
                    ? releasing.result()
                    : CompletableFuture.completedFuture(null);
        });
    }

    /** Stops leading if {@code epoch}, which some root has named, is above this process's own. */
    public void observeEpoch(long epoch) {
        eventLoop.execute(() -> {
            Leader current = state.leader();
            if (current != null && epoch > current.getEpoch().getStatus().epoch()) {
                current.getEpoch().endLeadership("epoch " + epoch + " exists");
            }
        });
    }

    /** Applies an update from the leader's {@link ShardListener}. Updates may be lost, repeated or reordered. */
    public void applyUpdate(ByteString bytes) {
        MemoryPool.Reservation reservation =
                context.memoryPool().newReservation(MemoryPool.Stage.PRIORITY_REQUESTS, "");
        if (!reservation.tryResize(bytes.size())) {
            return;
        }
        eventLoop.execute(() -> {
            reservation.release();
            ReplicationUpdate update =
                    ObjectFormat.parseMessage("update of shard " + log.shard(), bytes, ReplicationUpdate.parser());
            recordReplicaUse();
            replica.applyUpdate(update);
            if (update.hasRoot() && !isWarmUpQueued) {
                isWarmUpQueued = true;
                context.standbyWarmUps().submit(() -> callOnLoop(this::warmUpStandby));
            }
        });
    }

    /** It only shortens a takeover, so a process without spare CPU time leaves it to the next checkpoint. */
    private CompletableFuture<Void> warmUpStandby() {
        isWarmUpQueued = false;
        return state instanceof LeadershipState.Following
                        && context.store().getEnvironment().getThreadPressure().getLevel() == 0
                ? replica.getIndex().warmCacheSlowly()
                : CompletableFuture.completedFuture(null);
    }

    /** Returns the updates that a new standby needs: the root and the log after it. None if this process does not lead. */
    public CompletableFuture<Iterator<ByteString>> encodeLogTail() {
        return callOnLoop(() -> {
            Leader leader = state.leader();
            return CompletableFuture.completedFuture(
                    leader == null
                            ? Collections.emptyIterator()
                            : replica.encodeUpdates(
                                    leader.getEpoch().getWriter().describeProgress()));
        });
    }

    /**
     * Prepares a takeover: opens this process's stream, and loads the index pages that a leader needs first. It reads no
     * log, and returns false if the leader's updates have left the replica incomplete.
     */
    public CompletableFuture<Boolean> warmUp() {
        context.streams().openWriter();
        return callOnLoop(() -> {
            return replica.isComplete()
                    ? replica.getIndex().warmCache().thenApply(ignored -> true)
                    : CompletableFuture.completedFuture(false);
        });
    }

    public ShardStatus getStatus() {
        Leader current = state.leader();
        return current == null ? NOT_LEADING : current.getEpoch().getStatus();
    }

    /** Returns whether this process has seen a zone fail, and the cluster has not recovered yet. */
    public boolean isLogRedundancyReduced() {
        return context.streams().isRedundancyReduced();
    }

    /** Returns whether a client has recently shown this process a position that the shard's log lacks (R44). */
    public boolean hasLostHistory() {
        return historyLossReporter.hasRecentReport();
    }

    /** Reads the leader's statistics. The result is empty if this process does not lead. */
    public CompletableFuture<Optional<ShardStatistics>> readStatistics() {
        return CompletableFuture.completedFuture(Optional.ofNullable(state.leader()))
                .thenComposeAsync(
                        current -> current.isEmpty()
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : ShardStatistics.readFrom(current.get().getEpoch())
                                        .thenApply(Optional::of),
                        eventLoop);
    }

    private CompletableFuture<Leadership> startTakeover(
            long suspectedEpoch, Function<Takeover, CompletableFuture<Optional<OwnClaim>>> runner) {
        ShardLog takeoverLog = log.newChild();
        CompletableFuture<Optional<OwnClaim>> attempt =
                runner.apply(newTakeover(takeoverLog, suspectedEpoch)).copy();
        log.store().limitWriteDuration(attempt, ShardLayout.getRootKey(log.shard()), TAKEOVER_TIMEOUT);
        CompletableFuture<Leadership> result = new CompletableFuture<>();
        state = new LeadershipState.TakingOver(result);
        Futures.propagateResult(
                attempt.thenCompose(claim ->
                                claim.map(this::startLeader).orElseGet(() -> CompletableFuture.completedFuture(null)))
                        .thenApply(ignored -> describeLeadership(replica.getRoot()))
                        .whenComplete((leadership, error) -> {
                            takeoverLog.store().close();
                            if (state instanceof LeadershipState.TakingOver) {
                                state = new LeadershipState.Following();
                            }
                            replica.getMemory().setLeading(state.leader() != null);
                        }),
                result);
        return result;
    }

    private CompletableFuture<Void> startLeader(OwnClaim claim) {
        replica.consumeOwnClaim();
        Root root = replica.getRoot();
        List<LegacyWalk.Seal> seals = replica.getLegacySeals();
        EpochStart start = new EpochStart(
                root,
                replica.getEndPosition(),
                replica.takeIndex(),
                replica.getUnflushedBlocks().copy(),
                claim,
                claimTime);
        start.index().warmCache();
        if (log.shard() == 0) {
            context.streams().scheduleFullCollection();
        }
        return start.index()
                .read(SavedCounters::readCounters)
                .whenComplete((saved, error) -> {
                    // Without a release, each attempt on a shard with a damaged index would seal the stream of all
                    // others.
                    if (error != null) {
                        claim.getWriter()
                                .releaseUnusedEpoch(log.shard(), root.epoch().number(), start.position());
                    }
                })
                .thenAccept(saved -> {
                    Epoch epoch = new Epoch(log, eventLoop, start, saved, context.options(), new EpochListener());
                    epoch.recordSeals(seals);
                    state = new LeadershipState.Leading(new Leader(epoch, start, context));
                    LOGGER.info(
                            "Shard {} entered epoch {} at log position {}",
                            log.shard(),
                            root.epoch(),
                            start.position());
                    listener.onUpdate(log.encodeUpdate(root));
                });
    }

    private CompletableFuture<Void> startRelease(Leader leader) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        state = new LeadershipState.Releasing(leader, result);
        Epoch epoch = leader.getEpoch();
        leader.getActivityCounter().saveBeforeHandover();
        epoch.appendRelease()
                .thenCompose(ignored -> leaveZones(leader))
                .thenRunAsync(() -> epoch.endLeadership("the shard is handed over"), eventLoop);
        return result;
    }

    private CompletableFuture<Void> leaveZones(Leader leader) {
        if (!isLastLeader
                || replica.getRoot().extents().stream()
                        .noneMatch(extent -> StreamLayout.isZonal(extent.getStreamId()))) {
            return CompletableFuture.completedFuture(null);
        }
        context.streams().requestEndAtShutdown();
        return leader.writeFinalCheckpoint().exceptionally(error -> {
            LOGGER.warn(
                    "Shard {} still needs its zonal log: {}",
                    log.shard(),
                    Futures.unwrapCause(error).toString());
            return null;
        });
    }

    private void handleTaskError(RuntimeException error) {
        Leader leader = state.leader();
        if (leader == null) {
            LOGGER.error("A task of shard {} failed unexpectedly", log.shard(), error);
        } else {
            leader.getEpoch().endAfterError("a task", error);
        }
    }

    private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            recordReplicaUse();
                            return call.get();
                        },
                        eventLoop)
                .thenCompose(Function.identity());
    }

    /** A past reader, standby or leader would otherwise hold the log tail and a memory table of the shard forever. */
    private void recordReplicaUse() {
        long useCount = ++replicaUseCount;
        if (isDiscardScheduled) {
            return;
        }
        isDiscardScheduled = true;
        eventLoop.schedule(REPLICA_IDLE_NANOS, () -> {
            isDiscardScheduled = false;
            if (state.leader() == null
                    && (useCount != replicaUseCount
                            || state instanceof LeadershipState.TakingOver
                            || !replica.tryDiscardTail())) {
                recordReplicaUse();
            }
        });
    }

    private static Leadership describeLeadership(Root root) {
        return new Leadership(root.epoch().number(), root.leaderId(), root.leaderAddress());
    }

    private final class Role implements ShardRole {
        @Override
        public @Nullable Leader findActiveLeader() {
            return state instanceof LeadershipState.Leading leading ? leading.leader() : null;
        }

        @Override
        public @Nullable CompletableFuture<?> findTakeover() {
            return state instanceof LeadershipState.TakingOver takingOver ? takingOver.result() : null;
        }

        @Override
        public LogReplica useReplica() {
            recordReplicaUse();
            return replica;
        }

        @Override
        public HistoryLossReporter getHistoryLossReporter() {
            return historyLossReporter;
        }

        @Override
        public OptionalLong findAdoptionToSweep() {
            return log.store().getZoneOwnership().findAdoptionToSweep();
        }

        @Override
        public Response newNotLeaderResponse() {
            return Failures.newResponse(
                    FailureCode.NOT_LEADER, "Node " + context.nodeId() + " does not lead shard " + log.shard());
        }
    }

    /** Keeps the local replica and the standby current, so that either can lead next without replaying the store. */
    private final class EpochListener implements Epoch.Listener {
        @Override
        public void onSectionDurable(LogSection section) {
            replica.appendSection(section);
            updateBatcher.addSection(section);
        }

        @Override
        public void onProgress(LogSection progress) {
            updateBatcher.addProgress(progress);
        }

        @Override
        public void onRootSwapped(Root root) {
            replica.adoptRoot(root);
            listener.onUpdate(log.encodeUpdate(root));
        }

        @Override
        public long getTailBytes() {
            return replica.getMemory().getTailBytes();
        }

        @Override
        public void onStreamRetired() {
            releaseEpoch();
        }

        @Override
        public void onEpochEnded(EpochId id) {
            LeadershipState ended = state;
            state = new LeadershipState.Following();
            recordReplicaUse();
            replica.getMemory().setLeading(false);
            Optional.ofNullable(ended.leader()).ifPresent(Leader::close);
            listener.onLeadershipLost(id.number());
            if (ended instanceof LeadershipState.Releasing releasing) {
                releasing.result().complete(null);
            }
        }
    }
}
