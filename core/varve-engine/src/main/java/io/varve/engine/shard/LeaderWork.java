package io.varve.engine.shard;

import io.varve.engine.catalog.Publisher;
import io.varve.engine.catalog.RemovalPreloader;
import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.index.IndexView;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request for a shard's leader. After {@link #submit}, it is confined to the event loop. */
final class LeaderWork extends RequestWork {

    private static final long MIN_REPORTED_DELAY_MILLIS = 5;

    final boolean isMutation;
    final CommitTimer timer = new CommitTimer(getArrivalNanos());

    /** The view of the previous step of a large commit, whose pages the next step keeps. Null before the first step. */
    @Nullable
    IndexView previousStepView;

    final @Nullable RemovalPreloader preloader;
    final @Nullable Publisher publisher;

    boolean isDecided;

    /** Where a listing continues in its next turn. */
    byte @Nullable [] resumeKey;

    /** The leader that started the request. No other may continue it. */
    private @Nullable Leader leader;

    private long queueMillis;

    LeaderWork(AdmissionQueue queue, ShardRole role, Request request, MemoryPool memoryPool) {
        super(queue, role, request);

        isMutation = Requests.getKind(request) == Requests.Kind.MUTATION;
        preloader = RemovalPreloader.createIfNeeded(request);
        publisher = request.hasPublishBranch() ? new Publisher(request, memoryPool) : null;
        if (publisher != null) {
            reply.thenRun(publisher::releaseMemory);
        }
    }

    @Override
    void start() {
        leader = role.findActiveLeader();
        if (leader == null) {
            reply.complete(role.newNotLeaderResponse());
        } else {
            long nowNanos = leader.getEpoch().getEnvironment().nanoTime();
            queueMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - getQueueEntryNanos());
            timer.recordStart(nowNanos);
            executeIfWitnessed(leader);
        }
    }

    /** R44: only a leader without a successor can tell that a position is lost, and not just later than its own log. */
    private void executeIfWitnessed(Leader current) {
        Epoch epoch = current.getEpoch();
        // A reader may have seen a segment whose confirmation has not arrived yet.
        EpochPosition missing = epoch.getHistory()
                .findMissingPosition(request, epoch.getWriter().getAppendedPosition());
        if (missing == null) {
            current.executeRequest(this);
        } else {
            epoch.confirmLeadership()
                    .whenComplete((ignored, error) -> reply.complete(
                            error == null
                                    ? role.getHistoryLossReporter().reportLoss(request, missing)
                                    : role.newNotLeaderResponse()));
        }
    }

    /** Adds the durable position of {@code epoch} (R44) and the queue delay to {@code response}, whose records are durable. */
    Response completeResponse(Response response, Epoch epoch) {
        Response.Builder completed = epoch.getHistory()
                .addPosition(response.toBuilder(), epoch.getWriter().getDurablePosition());
        if (isMutation && queueMillis >= MIN_REPORTED_DELAY_MILLIS) {
            completed.setQueueDelayMs((int) queueMillis);
        }
        if (isDecided && request.getIncludeTiming()) {
            completed.setTiming(timer.describeStages(
                    request,
                    epoch.getWriter().getLastSegmentTimes(),
                    epoch.getEnvironment().nanoTime()));
        }
        return completed.build();
    }

    @Override
    protected void recordTurn(long elapsedNanos) {
        if (leader != null) {
            leader.getActivityCounter().recordCpuTime(request.getDatabase(), elapsedNanos);
        }
    }

    boolean isStarted() {
        return leader != null;
    }

    @Override
    protected Lane getLane() {
        if (previousStepView != null) {
            return Lane.BULK;
        }
        if (Requests.hasReservedCapacity(request) || request.hasGetLogPosition()) {
            return Lane.PRIORITY;
        }
        return isMutation ? Lane.MUTATION : Lane.READ;
    }

    @Override
    protected @Nullable CompletableFuture<?> findBlocker() {
        Leader current = leader == null ? role.findActiveLeader() : leader;
        return current == null ? role.findTakeover() : current.findBlocker(this);
    }

    @Override
    protected boolean isAwaitingLeader() {
        Leader current = leader == null ? role.findActiveLeader() : leader;
        return current == null || current.needsRevisionRecord(this);
    }

    /** Undoing the steps of a large commit would cost as much as finishing it. */
    @Override
    protected boolean isExpired(long nowNanos) {
        return previousStepView == null && super.isExpired(nowNanos);
    }
}
