package io.varve.engine.shard;

import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.index.IndexView;
import io.varve.engine.log.EpochHistory;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.log.LogReplica;
import io.varve.engine.state.Query;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One read from this process's copy of a shard's log. After {@link #submit}, it is confined to the event loop. */
final class ReplicaWork extends RequestWork {
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A watch of a quiet shard polls less often, up to once in its waiting time. */
    private static final int QUIET_TIME_PER_POLL = 8;

    /** {@code missingPosition} is one that the caller has seen and the state lacks, which may only be behind. */
    private record Answer(
            Query query, Response response, @Nullable EpochPosition missingPosition) {}

    private final EventLoop eventLoop;
    private final ReadLease lease;
    private final boolean trustsStandby;

    /** With {@code trustsStandby}, a standby answers for a given version without reading the log's end, during {@code lease}. */
    ReplicaWork(
            AdmissionQueue queue,
            ShardRole role,
            Request request,
            EventLoop eventLoop,
            ReadLease lease,
            boolean trustsStandby) {
        super(queue, role, request);
        this.eventLoop = eventLoop;
        this.lease = lease;
        this.trustsStandby = trustsStandby;
    }

    @Override
    protected Lane getLane() {
        return Lane.REPLICA_READ;
    }

    @Override
    void start() {
        if (!trustsStandby && Requests.getWaitNanos(request) > 0) {
            pollStore();
            return;
        }
        if (!trustsStandby || lease.hasExpired() || !role.useReplica().isStreaming()) {
            readFromStore();
            return;
        }
        role.useReplica().readState(view -> answerQuery(view, null)).whenComplete((answer, error) -> {
            if (error == null
                    && answer.missingPosition() == null
                    && !answer.query().requiresLatest()
                    && !answer.response().hasFailure()) {
                continueOrReply(answer, null);
            } else if (error != null && Futures.unwrapCause(error) instanceof LeadershipLostException) {
                reply.complete(Operations.describeError(error));
            } else {
                readFromStore();
            }
        });
    }

    /** A waiting watch is repeated for ever. It returns consecutive versions, and so does not depend on finding the latest. */
    private void pollStore() {
        role.useReplica().pollLatest(view -> answerQuery(view, null)).whenComplete((answer, error) -> {
            if (error == null
                    && answer.missingPosition() == null
                    && !answer.response().hasFailure()) {
                continueOrReply(answer, null);
            } else {
                readFromStore();
            }
        });
    }

    private void readFromStore() {
        ReadLease.Timestamp proofStart = lease.readClocks();
        role.useReplica().readLatest(view -> answerQuery(view, null)).whenComplete((answer, error) -> {
            if (error == null) {
                lease.recordProof(proofStart);
            }
            if (error == null && answer.missingPosition() != null) {
                // R44: the state has every decision that was durable when the request arrived.
                reply.complete(role.getHistoryLossReporter().reportLoss(request, answer.missingPosition()));
            } else {
                continueOrReply(answer, error);
            }
        });
    }

    private Answer answerQuery(IndexView view, byte @Nullable [] resumeKey) {
        view.runInTurnOf(this);
        Query query = new Query(view, 0, null, resumeKey, role.findAdoptionToSweep());
        LogReplica replica = role.useReplica();
        EpochHistory history = replica.getRoot().history();
        long position = replica.getKnownPosition();
        EpochPosition missing = resumeKey == null ? history.findMissingPosition(request, position) : null;

        Response response = Operations.answerQuery(query, request);
        return new Answer(
                query, history.addPosition(response.toBuilder(), position).build(), missing);
    }

    private void continueOrReply(Answer answer, @Nullable Throwable error) {
        if (error != null) {
            reply.complete(Operations.describeError(error));
        } else if (answer.query().getNextKey() != null) {
            CompletableFuture.completedFuture(answer.query().getNextKey())
                    .thenComposeAsync(key -> role.useReplica().readState(view -> answerQuery(view, key)), this)
                    .whenComplete(this::continueOrReply);
        } else if (isUnchanged(answer.response())) {
            // Without a leader a watcher polls the store, at a rate that this bounds.
            long intervalNanos =
                    Math.max(MIN_POLL_INTERVAL_NANOS, role.useReplica().getQuietNanos() / QUIET_TIME_PER_POLL);
            long delayNanos =
                    Math.min(Requests.getWaitNanos(request), trustsStandby ? MIN_POLL_INTERVAL_NANOS : intervalNanos);
            eventLoop.schedule(delayNanos, () -> reply.complete(answer.response()));
        } else {
            reply.complete(answer.response());
        }
    }

    private boolean isUnchanged(Response response) {
        return request.hasWatch()
                && !response.hasFailure()
                && response.getHistoryPage().getManifestsCount() == 0;
    }
}
