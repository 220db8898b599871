package io.varve.server.placement;

import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.ClaimShards;
import io.varve.protocol.v1.CompleteHandover;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.protocol.v1.PrepareHandover.Reason;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands shards over in batches, one at a time for each target. Confined to the control loop. */
final class HandoverSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandoverSender.class);

    private static final long INITIAL_BACKOFF_MILLIS = 200;
    private static final long MAX_BACKOFF_MILLIS = 8000;
    private static final long PREPARE_TIMEOUT_MILLIS = 8000;
    private static final long CLAIM_TIMEOUT_MILLIS = 500;
    private static final long TAKEOVER_TIMEOUT_MILLIS = 2000;

    /** Batches are compared by identity. */
    private static final class Batch {
        final NodeDescriptor target;
        final List<ShardController> controllers = new ArrayList<>();
        final Reason reason;
        final CompletableFuture<Void> end = new CompletableFuture<>();
        boolean isPrepared;

        Batch(NodeDescriptor target, Reason reason) {
            this.reason = reason;
            this.target = target;
        }
    }

    private final ControlLoop loop;
    private final ClusterView view;
    private final Membership membership;

    private final Map<String, Batch> batchesByTarget = new TreeMap<>();
    private final Map<String, Backoff> backoffsByTarget = new TreeMap<>();
    private boolean isDraining;

    HandoverSender(ControlLoop loop, ClusterView view, Membership membership) {
        this.loop = loop;
        this.view = view;
        this.membership = membership;
    }

    /** Hands {@code shards} over to {@code target}, as far as that is possible now. The future completes when that has ended. */
    CompletableFuture<Void> moveShards(List<ShardController> shards, NodeDescriptor target) {
        Batch batch = new Batch(target, Reason.REBALANCING);
        shards.stream()
                .filter(controller -> controller.canStartHandover() && controller.isEpochEstablished())
                .forEach(batch.controllers::add);
        if (batch.controllers.isEmpty()
                || !isAvailable(target)
                || batchesByTarget.putIfAbsent(target.getId(), batch) != null) {
            return CompletableFuture.completedFuture(null);
        }
        feedTarget(batch);
        return batch.end;
    }

    /** Offers each of {@code ledShards} to its first candidate that has not declined recently. */
    void drainShards(List<ShardController> ledShards) {
        isDraining = true;
        List.copyOf(batchesByTarget.values()).stream()
                .filter(batch -> !batch.isPrepared && (batch.reason != Reason.SHUTDOWN || !isAvailable(batch.target)))
                .forEach(this::finishBatch);
        Map<String, Batch> newBatches = new TreeMap<>();
        for (ShardController controller : ledShards) {
            if (controller.canStartHandover()) {
                controller.getCandidates().nodes().stream()
                        .filter(this::isAvailable)
                        .findFirst()
                        .filter(target -> !batchesByTarget.containsKey(target.getId()))
                        .ifPresent(target -> newBatches
                                .computeIfAbsent(target.getId(), id -> new Batch(target, Reason.SHUTDOWN))
                                .controllers
                                .add(controller));
            }
        }
        batchesByTarget.putAll(newBatches);
        newBatches.values().forEach(this::feedTarget);
    }

    private boolean isAvailable(NodeDescriptor target) {
        backoffsByTarget.keySet().removeIf(id -> !view.isLive(id));
        Backoff backoff = backoffsByTarget.get(target.getId());
        return (backoff == null || backoff.hasElapsed()) && !membership.isInactive(target.getId());
    }

    private void feedTarget(Batch batch) {
        loop.awaitResult(
                "send the log to node " + batch.target.getId(),
                Futures.collectResults(batch.controllers.stream()
                        .map(controller -> controller.feedTarget(batch.target))
                        .toList()),
                ignored -> {
                    if (isCurrent(batch)) {
                        prepareTarget(batch);
                    }
                });
    }

    private void prepareTarget(Batch batch) {
        PrepareHandover.Builder request = PrepareHandover.newBuilder().setReason(batch.reason);
        batch.controllers.forEach(controller -> request.addShards(controller.getIndex()));
        loop.callPeer(
                batch.target,
                PeerRequest.newBuilder().setPrepareHandover(request),
                PREPARE_TIMEOUT_MILLIS,
                response -> {
                    if (!isCurrent(batch)) {
                        return;
                    }
                    Set<Integer> readyShards = Set.copyOf(response.getPeer().getReadyShardsList());
                    if (readyShards.size() < batch.controllers.size()) {
                        recordFailure(batch);
                    }
                    requestClaims(
                            batch,
                            batch.controllers.stream()
                                    .filter(controller ->
                                            controller.isLeading() && readyShards.contains(controller.getIndex()))
                                    .toList());
                });
    }

    /** The target writes the roots and the revision records while this node still serves. A claim cannot be undone (S19). */
    private void requestClaims(Batch batch, List<ShardController> readyControllers) {
        if (readyControllers.isEmpty()) {
            finishBatch(batch);
            return;
        }
        batch.isPrepared = true;
        ClaimShards.Builder request = ClaimShards.newBuilder();
        readyControllers.forEach(controller -> request.addShardsBuilder()
                .setShard(controller.getIndex())
                .setEpoch(controller.getLeader().getEpoch()));
        loop.callPeer(
                batch.target,
                PeerRequest.newBuilder().setClaimShards(request),
                CLAIM_TIMEOUT_MILLIS,
                response -> releaseShards(
                        batch,
                        readyControllers.stream()
                                .filter(ShardController::isLeading)
                                .toList()));
    }

    private void releaseShards(Batch batch, List<ShardController> readyControllers) {
        CompleteHandover.Builder request = CompleteHandover.newBuilder();
        List<CompletableFuture<Void>> releases = new ArrayList<>();
        for (ShardController controller : readyControllers) {
            CompleteHandover.ReleasedShard.Builder released = CompleteHandover.ReleasedShard.newBuilder()
                    .setShard(controller.getIndex())
                    .setEpoch(controller.getLeader().getEpoch());
            releases.add(controller
                    .startRelease()
                    .thenAcceptAsync(
                            endSlot -> endSlot.ifPresent(slot -> request.addShards(released.setEndSlot(slot))), loop));
        }
        loop.awaitResult(
                "step down from " + releases.size() + " shards",
                Futures.collectResults(releases),
                ignored -> requestTakeovers(batch, request));
    }

    private void requestTakeovers(Batch batch, CompleteHandover.Builder request) {
        loop.callPeer(
                batch.target,
                PeerRequest.newBuilder().setCompleteHandover(request),
                TAKEOVER_TIMEOUT_MILLIS,
                response -> {
                    view.mergeEntries(response.getPeer().getEntries());
                    long unconfirmedCount = request.getShardsList().stream()
                            .filter(released ->
                                    view.getLeader(released.getShard()).getEpoch() == released.getEpoch())
                            .count();
                    if (unconfirmedCount > 0) {
                        LOGGER.warn(
                                "Node {} did not confirm the takeover of {} shards",
                                batch.target.getId(),
                                unconfirmedCount);
                        recordFailure(batch);
                    }
                    finishBatch(batch);
                });
    }

    private boolean isCurrent(Batch batch) {
        return batch.equals(batchesByTarget.get(batch.target.getId()));
    }

    private void recordFailure(Batch batch) {
        backoffsByTarget
                .computeIfAbsent(
                        batch.target.getId(), id -> new Backoff(loop, INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS))
                .recordFailure();
    }

    private void finishBatch(Batch batch) {
        batchesByTarget.remove(batch.target.getId());
        batch.controllers.forEach(ShardController::finishHandover);
        if (isDraining) {
            batch.controllers.forEach(ShardController::retakeZonalShard);
        }
        batch.end.complete(null);
    }
}
