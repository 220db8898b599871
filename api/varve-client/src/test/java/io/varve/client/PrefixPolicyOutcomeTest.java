package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrefixPolicyOutcomeTest {
    @Test
    void requestsOfAllShardsHavePositionsFromBeforeTheFirstChange() {
        ClusterDescriptor.Builder cluster = ClusterDescriptor.newBuilder().setClusterId("cluster");
        IntStream.range(0, 2).forEach(index -> cluster.addShardsBuilder());
        List<Request> changes = new CopyOnWriteArrayList<>();
        RequestHandler handler = request -> {
            Response.Builder response = Response.newBuilder().setCluster(cluster);
            if (request.getGetLogPosition().getConfirmed()) {
                response.getLogStatusBuilder().setLogPosition(7 + changes.size());
            } else if (request.hasSetPolicy()) {
                changes.add(request);
                response.getReceiptBuilder().setRequestId(request.getRequestId());
            }
            return CompletableFuture.completedFuture(response.build());
        };
        try (VarveClient client = VarveClient.connect(handler)) {
            client.getPolicies().removePrefixPolicy("acme");
        }
        assertThat(changes).extracting(Request::getLogPosition).containsExactly(7L, 7L);
    }

    @Test
    void changeCarriesLogPosition() {
        ClusterDescriptor.Builder cluster = ClusterDescriptor.newBuilder().setClusterId("cluster");
        cluster.addShardsBuilder();
        Set<Long> sentPositions = ConcurrentHashMap.newKeySet();
        RequestHandler handler = request -> {
            Response.Builder response = Response.newBuilder().setCluster(cluster);
            if (request.hasGetLogPosition()) {
                response.getLogStatusBuilder().setLogPosition(7);
            } else if (request.hasSetPolicy()) {
                sentPositions.add(request.getLogPosition());
                response.getReceiptBuilder().setRequestId(request.getRequestId());
            }
            return CompletableFuture.completedFuture(response.build());
        };
        try (VarveClient client = VarveClient.connect(handler)) {
            client.getPolicies().removePrefixPolicy("acme");
        }
        assertThat(sentPositions).containsExactly(7L);
    }

    /** A resolve of the reported id must not say "no effect" while another shard's request can have one. */
    @Test
    void uncertainOutcomeNamesEveryRequestThatWasSent() {
        ClusterDescriptor.Builder cluster = ClusterDescriptor.newBuilder().setClusterId("cluster");
        IntStream.range(0, 4).forEach(index -> cluster.addShardsBuilder());
        Set<String> sentIds = ConcurrentHashMap.newKeySet();
        RequestHandler handler = request -> {
            if (!request.hasSetPolicy()) {
                return CompletableFuture.completedFuture(
                        Response.newBuilder().setCluster(cluster).build());
            }
            sentIds.add(request.getRequestId());
            return CompletableFuture.completedFuture(ScriptedCluster.newFailure(FailureCode.LEDGER_EXPIRED));
        };
        try (VarveClient client = VarveClient.connect(handler)) {
            assertThatThrownBy(() -> client.getPolicies().removePrefixPolicy("acme"))
                    .isInstanceOfSatisfying(
                            UncertainOutcomeException.class,
                            error -> assertThat(sentIds)
                                    .containsExactly(error.request().requestId().toString()));
        }
    }
}
