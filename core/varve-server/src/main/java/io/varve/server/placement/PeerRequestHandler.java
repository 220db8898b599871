package io.varve.server.placement;

import io.varve.protocol.v1.ClaimShards;
import io.varve.protocol.v1.CompleteHandover;
import io.varve.protocol.v1.MoveShards;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StandbyUpdate;
import io.varve.protocol.v1.ViewEntries;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Passes the requests of other nodes to membership and placement. Thread-safe. */
record PeerRequestHandler(
        ControlLoop loop,
        ClusterView view,
        Membership membership,
        ShardControllers controllers,
        NodeReporter reporter,
        HandoverSender handoverSender,
        HandoverReceiver handoverReceiver,
        ShardTrial shardTrial,
        BooleanSupplier isRunning) {
    /** Answers another node. Throws {@link IllegalArgumentException} if {@code request} is malformed. */
    CompletableFuture<Response> handlePeerRequest(PeerRequest request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Consumer<PeerResponse.Builder> responder = result ->
                response.complete(Response.newBuilder().setPeer(result).build());
        dispatchPeerRequest(request, responder);
        return response;
    }

    private void dispatchPeerRequest(PeerRequest request, Consumer<PeerResponse.Builder> responder) {
        switch (request.getOperationCase()) {
            case PROBE -> loop.execute(() -> membership.answerProbe(request.getProbe(), responder));
            case INDIRECT_PROBE ->
                loop.execute(() -> membership.answerIndirectProbe(request.getIndirectProbe(), responder));
            case GOSSIP -> {
                loop.execute(() -> view.mergeEntries(request.getGossip()));
                responder.accept(PeerResponse.newBuilder().setAccepted(true));
            }
            case STANDBY_UPDATE -> {
                StandbyUpdate update = request.getStandbyUpdate();
                controllers.getController(update.getShard()).applyUpdate(update.getUpdate());
                responder.accept(PeerResponse.newBuilder().setAccepted(true));
            }
            case PREPARE_HANDOVER -> prepareHandover(request.getPrepareHandover(), responder);
            case CLAIM_SHARDS -> claimShards(request.getClaimShards(), responder);
            case COMPLETE_HANDOVER -> completeHandover(request.getCompleteHandover(), responder);
            case GET_REPORT ->
                loop.execute(() -> responder.accept(PeerResponse.newBuilder().setReport(reporter.createReport())));
            case MOVE_SHARDS -> moveShards(request.getMoveShards(), responder);
            case TRY_SHARDS ->
                loop.execute(() -> shardTrial.tryShards(request.getTryShards()).thenAccept(responder));
            case OPERATION_NOT_SET -> throw new IllegalArgumentException("Peer request has no operation");
        }
    }

    private void moveShards(MoveShards request, Consumer<PeerResponse.Builder> responder) {
        List<ShardController> shards =
                request.getShardsList().stream().map(controllers::getController).toList();
        loop.execute(() -> handoverSender
                .moveShards(isRunning.getAsBoolean() ? shards : List.of(), request.getTarget())
                .thenRun(() -> {
                    ViewEntries.Builder entries = ViewEntries.newBuilder();
                    shards.forEach(controller -> entries.addLeaders(view.getLeader(controller.getIndex())));
                    responder.accept(PeerResponse.newBuilder()
                            .setEntries(entries)
                            .setAccepted(shards.stream().noneMatch(ShardController::isLeading)));
                }));
    }

    private void prepareHandover(PrepareHandover request, Consumer<PeerResponse.Builder> responder) {
        List<ShardController> shards =
                request.getShardsList().stream().map(controllers::getController).toList();
        loop.execute(() -> handoverReceiver.prepareHandover(request, shards).thenAccept(responder));
    }

    private void claimShards(ClaimShards request, Consumer<PeerResponse.Builder> responder) {
        List<ShardController> shards = request.getShardsList().stream()
                .map(led -> controllers.getController(led.getShard()))
                .toList();
        loop.execute(() -> handoverReceiver.claimShards(request, shards).thenAccept(responder));
    }

    private void completeHandover(CompleteHandover request, Consumer<PeerResponse.Builder> responder) {
        List<ShardController> shards = request.getShardsList().stream()
                .map(released -> controllers.getController(released.getShard()))
                .toList();
        loop.execute(() -> handoverReceiver.completeHandover(request, shards).thenAccept(responder));
    }
}
