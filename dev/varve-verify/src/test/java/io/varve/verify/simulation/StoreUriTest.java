package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without a running node, only its URI tells a store from a copy. */
class StoreUriTest {
    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final RunningNode node = fixture.startNode("a", "production");
    private final VarveClient client = fixture.createDatabases("a:7400");

    @Test
    @ExpectedToFail("A copy with the same URI at an endpoint looks like a restart")
    void clientRefusesCopyWithEqualUriAtEndpoint() {
        fixture.stopNode(node);
        fixture.copyStore("production", "staging");
        fixture.reportedUri = uri -> "production";
        fixture.startNode("a", "staging");

        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0")))
                .isNotNull();
    }

    @Test
    @ExpectedToFail("A restart of all nodes with another URI looks like a copy")
    void clientSurvivesRestartWithAnotherUri() {
        fixture.stopNode(node);
        fixture.addAlias("production", "proxy");
        fixture.startNode("a", "proxy");

        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0")))
                .isNull();
    }
}
