package io.varve.client.internal.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.NodeIdentities;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** R17: binds a client to the cluster and the store of its first answer, for its lifetime. Thread-safe. */
final class ClusterBinding {
    /** Null before the first answer. Nodes of release 0.3.0 report no store id, and the cluster id only in their status. */
    private volatile @Nullable NodeIdentity identity;

    boolean isBound() {
        return identity != null;
    }

    /** Returns {@code request} with only the cluster id as its receiver. */
    Request addClusterId(Request request) {
        return request.toBuilder()
                .setReceiver(request.getReceiver().toBuilder()
                        .setClusterId(getIdentity().getClusterId()))
                .build();
    }

    /** Returns {@code request} with the receiver that {@code node} must match. */
    Request addReceiver(Request request, NodeState node) {
        NodeIdentity bound = getIdentity();
        NodeIdentity reported = node.getIdentity();
        if (bound.getStoreId().isEmpty() || node.isLegacy()) {
            // A node of release 0.3.0 includes unknown fields in the digest of a mutation.
            return Requests.getKind(request) == Requests.Kind.MUTATION ? request : addClusterId(request);
        }
        NodeIdentity.Builder receiver = bound.toBuilder().mergeFrom(reported);
        // Only an endpoint is trusted after a restart that no other node has reported. Two stores can have one URI.
        if (!node.isEndpoint() && !reported.getNodeId().isEmpty()) {
            receiver.clearStoreId();
        }
        return request.toBuilder().setReceiver(receiver).build();
    }

    /** Returns the {@code response} to {@code request}, or a connection failure if it is not from this client's cluster. */
    Response verifyResponse(String address, Request request, Response response) {
        if (Failures.hasCode(response, FailureCode.WRONG_CLUSTER)) {
            return describeMismatch(address);
        }
        if (!request.getReceiver().getStoreId().isEmpty()
                || !request.getReceiver().getNodeId().isEmpty()) {
            return NodeIdentities.requireResponder(address, response);
        }
        if (!NodeIdentities.reportsClusterState(response)) {
            return response;
        }
        // The response to a mutation has no identity here, so a mismatch hides no effect.
        NodeIdentity responder = response.hasResponder()
                ? response.getResponder()
                : NodeIdentity.newBuilder()
                        .setClusterId(response.getCluster().getClusterId())
                        .build();
        return tryBind(responder) ? response : describeMismatch(address);
    }

    private synchronized boolean tryBind(NodeIdentity responder) {
        NodeIdentity bound = getIdentity();
        if (areDifferent(bound.getClusterId(), responder.getClusterId())
                || areDifferent(bound.getStoreId(), responder.getStoreId())) {
            return false;
        }
        identity = bound.toBuilder().mergeFrom(responder).clearNodeId().build();
        return true;
    }

    private static boolean areDifferent(String boundId, String reportedId) {
        return !boundId.isEmpty() && !reportedId.isEmpty() && !boundId.equals(reportedId);
    }

    private NodeIdentity getIdentity() {
        return Objects.requireNonNullElse(identity, NodeIdentity.getDefaultInstance());
    }

    private Response describeMismatch(String address) {
        return Failures.newResponse(
                FailureCode.UNREACHABLE,
                "Cannot reach cluster " + getIdentity().getClusterId() + " at " + address
                        + ": another cluster or store answers there. After a restore or a move of the store, create a new client");
    }
}
