package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.FailureCode;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R8, R17: a caller names its cluster, and so do its request ids. */
class ClusterIdTest {
    @Test
    void nodeBeyondLoopbackRequiresTheCallersClusterIdWithEachMutation() throws Exception {
        try (NodeServer node = startNode("0.0.0.0:0");
                VarveClient plain = VarveClient.connect(node.getAddress())) {
            String clusterId = plain.getClusterStatus().clusterId();

            assertThatThrownBy(() -> plain.createDatabase("acme"))
                    .isInstanceOfSatisfying(
                            RejectedException.class,
                            error -> assertThat(error.getCode()).isEqualTo(FailureCode.CLUSTER_ID_REQUIRED));
            assertThat(CommandResult.runCommand(List.of("db", "create", "acme", "--endpoints", node.getAddress()))
                            .assertExitCode(1)
                            .stderr())
                    .contains("varve://CLUSTER_ID@");
            assertThat(createOverHttp(node, "")).contains("CLUSTER_ID_REQUIRED");
            assertThat(createOverHttp(node, "0123456789abcdef")).contains("WRONG_CLUSTER");
            assertThat(plain.listDatabases()).isEmpty();

            CommandResult.runCommand(List.of("db", "create", "acme", "--endpoints", getConnectionString(node)))
                    .assertExitCode(0);
            assertThat(createOverHttp(node, clusterId)).contains("receipt");
            assertThat(plain.listDatabases()).hasSize(2);
        }
    }

    @Test
    void commandRefusesEndpointsOfTwoClusters() {
        try (NodeServer first = startNode("127.0.0.1:0");
                NodeServer second = startNode("127.0.0.1:0")) {
            String endpoints = first.getAddress() + "," + second.getAddress();

            assertThat(CommandResult.runCommand(List.of("db", "create", "acme", "--endpoints", endpoints))
                            .assertExitCode(1)
                            .stderr())
                    .contains("different clusters");

            for (NodeServer node : List.of(first, second)) {
                try (VarveClient client = VarveClient.connect(node.getAddress())) {
                    assertThat(client.listDatabases()).isEmpty();
                }
            }
        }
    }

    @Test
    void otherClusterNeitherRunsNorDeniesARequestId() {
        try (NodeServer first = startNode("127.0.0.1:0");
                NodeServer second = startNode("127.0.0.1:0");
                VarveClient original = VarveClient.connect(first.getAddress());
                VarveClient other = VarveClient.connect(second.getAddress())) {
            // The client made the first id before it knew its cluster.
            RequestId firstId = RequestId.parse(original.createDatabase("acme").requestId());
            RequestId printedId = RequestId.parse(
                    CommandResult.runCommand(List.of("request-id", "--endpoints", getConnectionString(first)))
                            .stdout()
                            .toStringUtf8()
                            .strip());
            other.createDatabase("acme");

            for (RequestId id : List.of(firstId, printedId, original.generateRequestId())) {
                assertThat(id.clusterId()).isEqualTo(original.getClusterStatus().clusterId());
                assertThatThrownBy(() -> other.getDatabase("acme").resolve(RequestIdentity.ofRequestId(id)))
                        .isInstanceOf(UncertainOutcomeException.class);
                assertThatThrownBy(() -> other.dropDatabase("acme", id)).isInstanceOf(UncertainOutcomeException.class);
            }
            assertThat(other.listDatabases()).hasSize(1);
            assertThat(original.createDatabase("acme", new RequestId(firstId.uuid()))
                            .replayed())
                    .isTrue();
        }
    }

    private static String getConnectionString(NodeServer node) {
        return CommandResult.runCommand(List.of("status", "--output=json", "--endpoints", node.getAddress()))
                .parseJson(0)
                .get("connection_string")
                .asText();
    }

    private static String createOverHttp(NodeServer node, String clusterId) throws IOException, InterruptedException {
        String body = "{\"database\": \"http\", \"request_id\": \"%s\", \"receiver\": {\"cluster_id\": \"%s\"}}"
                .formatted(RequestId.generate(), clusterId);
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + "/v1/create_database"))
                                .header("Content-Type", "application/json")
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static NodeServer startNode(String httpListen) {
        return NodeServer.start(
                new MemoryObjectStore(),
                NodeAddresses.resolve("127.0.0.1:0", httpListen, null),
                new SecurityConfig(null, null, null, Credentials.NONE, /* isInsecure= */ true),
                NodeOptions.builder().shardCount(1).build());
    }
}
