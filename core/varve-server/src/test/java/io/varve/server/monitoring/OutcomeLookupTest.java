package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.RequestId;
import io.varve.server.NodeServer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutcomeLookupTest {
    private static final byte[] CONTENT = {1};

    @Test
    void deniesNoCommittedJob(@TempDir Path directory) throws Exception {
        try (MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
            try (VarveClient client = cluster.connectClient(node)) {
                client.createDatabase("acme");
                Database database = client.getDatabase("acme");
                database.createBranch("fix");
                RequestId requestId = client.generateRequestId();
                database.getBranch("fix")
                        .newCommit()
                        .addBlock("events", CONTENT)
                        .addBlock("users", CONTENT)
                        .idempotencyKey("job")
                        .requestId(requestId)
                        .commit();
                String id = requestId.toString();

                for (String identity : List.of("job", id)) {
                    assertThat(fetchAnswer(cluster, node, identity))
                            .contains("Committed on a branch", "fix", "Version 1,");
                }
                assertThat(fetchAnswer(cluster, node, "unused")).contains("Not found");
                String keyedId = client.generateRequestId().toKeyedId().toString();
                assertThat(fetchAnswer(cluster, node, keyedId + "&field=request_id"))
                        .contains("with that key")
                        .doesNotContain("Not found");
                for (String damagedId :
                        List.of(id.substring(1), id.substring(0, id.length() - 1), id + ".", id.replace("@", ""))) {
                    assertThat(fetchAnswer(cluster, node, damagedId)).contains("Not a request id");
                }

                database.newPublication("fix").commit();
                assertThat(fetchAnswer(cluster, node, id)).contains("\"Committed\"");
                database.newCommit().dropTable("users").commit();
                assertThat(fetchAnswer(cluster, node, "job")).contains("to at least one table");
            }
        }
    }

    private static String fetchAnswer(MonitoredCluster cluster, NodeServer node, String identity) throws Exception {
        return cluster.sendGet(
                        node, "/status/outcome?database=acme&identity=" + identity, MonitoredCluster.OPERATOR_TOKEN)
                .body();
    }
}
