package io.varve.client.internal.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** R17: tests whether a store reader has a node's store, and not a copy, by a record that the node has just written. */
public final class StoreVerifier {
    private StoreVerifier() {}

    /** Returns {@code statusRequest} with the demand that the node first write its record. */
    public static Request requireRecordWrite(Request statusRequest) {
        Request.Builder request = statusRequest.toBuilder();
        request.getGetClusterStatusBuilder().setWriteRecord(true);
        return request.build();
    }

    /** Returns the status of {@code reader}, or {@code WRONG_CLUSTER} if it lacks the record that {@code cluster} reports. */
    public static CompletableFuture<Response> verifyStore(RequestHandler reader, ClusterDescriptor cluster) {
        Request request = Requests.newProbe(List.of()).toBuilder()
                .setReceiver(NodeIdentity.newBuilder()
                        .setClusterId(cluster.getClusterId())
                        .setNodeId(cluster.getResponderId()))
                .build();
        return reader.handle(request)
                .thenApply(response -> response.hasCluster()
                                && response.getCluster().getRecordSequence() < Math.max(1, cluster.getRecordSequence())
                        ? Failures.newResponse(
                                FailureCode.WRONG_CLUSTER,
                                "The store lacks the latest record of node " + cluster.getResponderId())
                        : response);
    }
}
