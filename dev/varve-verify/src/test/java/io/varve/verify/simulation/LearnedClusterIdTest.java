package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import org.junit.jupiter.api.Test;

/** R17 for a client that takes its cluster id from its first answer. */
class LearnedClusterIdTest {
    private final MultiStoreFixture fixture = new MultiStoreFixture();

    @Test
    void clientReadsNothingFromFallbackOfAnotherCluster() {
        RunningNode other = fixture.startNode("b", "staging");
        fixture.createDatabases("b:7400");
        RunningNode node = fixture.startNode("a", "production");
        fixture.commitToAll(fixture.createDatabases("a:7400"));
        VarveClient client = fixture.newClientBuilder("a:7400")
                .readFallback(ReplacedClusterTest.newReader(other))
                .build();
        // Unlike a read, this gives the client no position, which would reveal the other cluster too (R44).
        fixture.environment.await(client.getClusterStatusAsync());
        Database database = client.getDatabase("tenant0");
        fixture.stopNode(node);

        assertThat(fixture.awaitFailure(database.getSnapshotAsync())).isNotNull();

        fixture.startNode("a", "production");
        assertThat(fixture.environment.await(database.getSnapshotAsync()).getVersion())
                .isOne();
    }
}
