package io.varve.engine.shard;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.index.Index;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LogEntry;
import io.varve.engine.log.LogPosition;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.Takeover;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard as one process sees it: always a reader of the store, and at times its standby or its leader. Thread-safe;
 * all work runs on one event loop, where the returned futures complete.
 */
public final class Shard {
    private static final Logger LOGGER = LoggerFactory.getLogger(Shard.class);
    private static final ShardStatus NOT_LEADING = new ShardStatus(false, 0, 0, 0);

    private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TAKEOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Longer than the checkpoint interval of a quiet shard, so that a standby keeps its tail. */
    private static final long REPLICA_IDLE_NANOS = TimeUnit.SECONDS.toNanos(45);

    private final ShardContext context;
    private final ShardListener listener;
    private final EventLoop eventLoop;
    private final AdmissionQueue queue;
    private final ShardRole role = new Role();
    private final ShardLog log;
    private final LogReplica replica;

    private volatile @Nullable Leader leader;
    private @Nullable CompletableFuture<Leadership> takeover;
    private @Nullable CompletableFuture<Void> drain;
    private long replicaUseCount;
    private boolean isDiscardScheduled;

    public Shard(ShardContext context, int shard, ShardListener listener) {
        this.context = context;
        this.listener = listener;
        this.eventLoop = context.store().getEnvironment().newEventLoop();
        this.queue = new AdmissionQueue(context.store().getEnvironment(), eventLoop, 1);
        this.log = new ShardLog(context.store().newChild(eventLoop), shard);
        this.replica = new LogReplica(log, context.indexCache());
    }

    /** Answers a validated request whose blocks are compressed, or reports {@code NOT_LEADER}. */
    public CompletableFuture<Response> executeAsLeader(Request request) {
        // Every keyed commit waits for this answer (R10). A position is published before the replies that need it.
        if (request.hasGetLogPosition() && !request.getGetLogPosition().getForUpload()) {
            ShardStatus status = getStatus();
            if (status.isLeader()) {
                return CompletableFuture.completedFuture(Response.newBuilder()
                        .setLogStatus(LogStatus.newBuilder().setLogPosition(status.durablePosition()))
                        .build());
            }
        }
        return new LeaderJob(queue, role, request).submit();
    }

    /** Returns the response that would now shed {@code request}, or null. A caller asks before costly work on a request. */
    public @Nullable Response findShedResponse(Request request) {
        return new LeaderJob(queue, role, request).findShedResponse();
    }

    /** Answers a validated read from the store alone. The answer includes every commit acknowledged before the call. */
    public CompletableFuture<Response> readFromStore(Request request) {
        return new ReplicaJob(queue, role, request, eventLoop, /* trustsStandby= */ false).submit();
    }

    /** Like {@link #readFromStore}, but a current standby answers for a given version at once, as a leader does. */
    public CompletableFuture<Response> readAsStandby(Request request) {
        return new ReplicaJob(queue, role, request, eventLoop, /* trustsStandby= */ true).submit();
    }

    /** Reads which leader the root names. */
    public CompletableFuture<Leadership> readLeadership() {
        return log.readRoot().thenApply(Shard::describeLeadership);
    }

    /** Replaces the leader, unless its epoch number is above {@code suspectedEpoch}. Returns the leader afterwards. */
    public CompletableFuture<Leadership> takeOver(long suspectedEpoch) {
        return callOnLoop(() -> {
            if (drain != null) {
                return drain.thenCompose(ignored -> takeOver(suspectedEpoch));
            }
            if (leader != null) {
                return CompletableFuture.completedFuture(describeLeadership(replica.getRoot()));
            }
            return takeover == null ? startTakeover(suspectedEpoch) : takeover;
        });
    }

    /** Stops admitting requests, gives the writes in flight a bounded time to finish, and stops leading. */
    public CompletableFuture<Void> stepDown() {
        return callOnLoop(() -> {
            if (takeover != null) {
                return takeover.handle((leadership, error) -> stepDown()).thenCompose(Function.identity());
            }
            Leader current = leader;
            if (current == null) {
                return CompletableFuture.completedFuture(null);
            }
            return drain == null ? startDrain(current.getEpoch()) : drain;
        });
    }

    /** Stops leading if {@code epoch}, which some root has named, is above this process's own. */
    public void observeEpoch(long epoch) {
        eventLoop.execute(() -> {
            Leader current = leader;
            if (current != null && epoch > current.getEpoch().getStatus().epoch()) {
                current.getEpoch().end("epoch " + epoch + " exists");
            }
        });
    }

    /** Applies an update from the leader's {@link ShardListener}. Updates may be lost, repeated or reordered. */
    public void applyUpdate(ByteString bytes) {
        eventLoop.execute(() -> {
            ReplicationUpdate update =
                    ObjectFormat.parseMessage("update of shard " + log.shard(), bytes, ReplicationUpdate.parser());
            recordReplicaUse();
            replica.applyUpdate(update);
            if (update.hasRoot()) {
                replica.getIndex().warmCache();
            }
        });
    }

    /** Returns the updates that a new standby needs: the root and the log after it. None if this process does not lead. */
    public CompletableFuture<Iterator<ByteString>> encodeLogTail() {
        return callOnLoop(() -> CompletableFuture.completedFuture(
                leader == null ? Collections.emptyIterator() : replica.encodeUpdates()));
    }

    /** Catches up from the store and loads the index pages that a leader needs first. */
    public CompletableFuture<Void> warmUp() {
        return callOnLoop(() ->
                replica.catchUp().thenCompose(ignored -> replica.getIndex().warmCache()));
    }

    public ShardStatus getStatus() {
        Leader current = leader;
        return current == null ? NOT_LEADING : current.getEpoch().getStatus();
    }

    /** Reads the leader's statistics. The result is empty if this process does not lead. */
    public CompletableFuture<Optional<ShardStatistics>> readStatistics() {
        return CompletableFuture.completedFuture(Optional.ofNullable(leader))
                .thenComposeAsync(
                        current -> current.isEmpty()
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : ShardStatistics.readFrom(current.get().getEpoch())
                                        .thenApply(Optional::of),
                        eventLoop);
    }

    private CompletableFuture<Leadership> startTakeover(long suspectedEpoch) {
        CompletableFuture<Leadership> result = new CompletableFuture<>();
        takeover = result;
        ShardLog takeoverLog = log.newChild();
        Cancellable timeout = eventLoop.schedule(TAKEOVER_TIMEOUT_NANOS, takeoverLog.store()::close);
        CompletableFuture<Leadership> attempt = new Takeover(
                        takeoverLog, replica, suspectedEpoch, context.nodeId(), context.nodeAddress())
                .run()
                .thenCompose(isLeader -> isLeader ? startLeader() : CompletableFuture.completedFuture(null))
                .thenApply(ignored -> describeLeadership(replica.getRoot()))
                .whenComplete((leadership, error) -> {
                    timeout.cancel();
                    takeoverLog.store().close();
                    takeover = null;
                });
        Futures.propagateResult(attempt, result);
        return result;
    }

    private CompletableFuture<Void> startLeader() {
        Root root = replica.getRoot();
        LogPosition start = replica.getEnd();
        List<LogEntry.Seal> seals = replica.getSeals();
        Index index = replica.takeIndex();
        index.warmCache();
        return index.read(ShardCounter.CLOCK::get).thenAccept(timeMillis -> {
            Epoch epoch = new Epoch(log.newChild(), start, index, timeMillis, context.options(), new EpochListener());
            epoch.recordSeals(seals);
            leader = new Leader(epoch, root, context);
            LOGGER.info("Shard {} entered epoch {} at log position {}", log.shard(), root.epoch(), start.sequence());
            listener.onUpdate(log.encodeUpdate(root));
        });
    }

    private CompletableFuture<Void> startDrain(Epoch epoch) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        drain = result;
        eventLoop.schedule(DRAIN_TIMEOUT_NANOS, () -> epoch.end("the handover timed out"));
        epoch.getWriter().cutSegment();
        epoch.awaitDurable(Long.MAX_VALUE).thenRunAsync(() -> epoch.end("the shard is handed over"), eventLoop);
        return result;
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
            if (leader == null && (useCount != replicaUseCount || takeover != null || !replica.tryDiscardTail())) {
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
            return drain == null ? leader : null;
        }

        @Override
        public @Nullable CompletableFuture<?> findTakeover() {
            return takeover;
        }

        @Override
        public LogReplica useReplica() {
            recordReplicaUse();
            return replica;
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
        public void onSegmentDurable(LogEntry.Segment segment) {
            replica.appendSegment(segment);
            listener.onUpdate(ShardLog.encodeUpdate(segment));
        }

        @Override
        public void onRootSwapped(Root root) {
            replica.adoptRoot(root);
            listener.onUpdate(log.encodeUpdate(root));
        }

        @Override
        public void onEpochEnded(EpochId id) {
            Leader ended = leader;
            CompletableFuture<Void> finishedDrain = drain;
            leader = null;
            drain = null;
            recordReplicaUse();
            if (ended != null) {
                ended.close();
            }
            listener.onLeadershipLost(id.number());
            if (finishedDrain != null) {
                finishedDrain.complete(null);
            }
        }
    }
}
