package io.varve.server.placement;

import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.ClaimShards;
import io.varve.protocol.v1.CompleteHandover;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.protocol.v1.ViewEntries;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Answers the requests of other nodes' {@link HandoverSender}s. Confined to the control loop. */
record HandoverReceiver(ClusterView view, ControlLoop loop, BooleanSupplier isEligible) {
    /** Reports those of {@code shards} that this node is ready to take. It checks its own pressure, because the planner's report is older. */
    CompletableFuture<PeerResponse.Builder> prepareHandover(PrepareHandover request, List<ShardController> shards) {
        boolean isShutdown = request.getReason() == PrepareHandover.Reason.SHUTDOWN;
        PeerResponse.Builder response = PeerResponse.newBuilder();
        if (!isEligible.getAsBoolean()
                || (!isShutdown && loop.getThreadPressure().getLevel() >= 1)) {
            return CompletableFuture.completedFuture(response);
        }
        return Futures.collectResults(shards.stream()
                        .map(controller -> controller
                                .warmUp(/* checksRoot= */ !isShutdown)
                                .thenAccept(hasLog -> {
                                    if (hasLog || isShutdown) {
                                        response.addReadyShards(controller.getIndex());
                                    }
                                }))
                        .toList())
                .thenApply(ignored -> isEligible.getAsBoolean() ? response : response.clear());
    }

    /** Claims {@code shards}, which correspond to those of {@code request}. */
    CompletableFuture<PeerResponse.Builder> claimShards(ClaimShards request, List<ShardController> shards) {
        return Futures.collectResults(IntStream.range(0, isEligible.getAsBoolean() ? shards.size() : 0)
                        .mapToObj(index -> shards.get(index)
                                .claimShard(request.getShards(index).getEpoch()))
                        .toList())
                .thenApply(ignored -> PeerResponse.newBuilder());
    }

    /** Takes {@code shards} over, which correspond to those of {@code request}, and reports their leaders. */
    CompletableFuture<PeerResponse.Builder> completeHandover(CompleteHandover request, List<ShardController> shards) {
        List<CompletableFuture<Void>> takeovers = IntStream.range(0, shards.size())
                .filter(index -> isEligible.getAsBoolean() || shards.get(index).isAwaitingRelease())
                .mapToObj(index -> shards.get(index)
                        .takeOverReleased(
                                request.getShards(index).getEpoch(),
                                request.getShards(index).getEndSlot()))
                .toList();
        return Futures.collectResults(takeovers).thenApply(ignored -> {
            ViewEntries.Builder entries = ViewEntries.newBuilder();
            shards.forEach(controller -> entries.addLeaders(view.getLeader(controller.getIndex())));
            return PeerResponse.newBuilder().setEntries(entries);
        });
    }
}
