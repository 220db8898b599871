package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.testkit.MessageFault;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R17: another cluster, or a node on a copy of the store, shares the network and takes over addresses. */
class IdentityScenarioTest implements Scenario {
    private final MultiStoreFixture fixture = new MultiStoreFixture();

    @Test
    void nodeOnCopyDoesNotJoinOriginal() {
        fixture.reportedUri = uri -> "same";
        RunningNode original = fixture.startNode("a", "production");
        VarveClient client = fixture.createDatabases("a:7400");
        fixture.copyStore("production", "staging");
        // A disk image has the cluster's id too.
        fixture.fingerprintUri = uri -> "production";
        fixture.startNode("b", "staging");

        fixture.commitToAll(fixture.newClientBuilder("b:7400").build());
        fixture.runSeconds(5);
        fixture.commitToAll(client);
        fixture.commitToAll(client);

        assertThat(original.node().getStatus().getNodesCount()).isOne();
        assertThat(fixture.readVersions("a:7400")).containsOnly(2L);
        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
    }

    @Test
    void nodeForwardsNothingToOtherClusterAtFormerLeaderAddress() {
        RunningNode former = fixture.startNode("a", "production");
        fixture.createDatabases("a:7400");
        fixture.stopNode(former);
        fixture.startNode("a", "staging");
        fixture.createDatabases("a:7400");
        delayPeerRequests();
        fixture.startNode("b", "production");

        fixture.commitToAll(fixture.newClientBuilder("b:7400").build());

        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
        assertThat(fixture.readVersions("a:7400")).containsOnly(0L);
    }

    @Test
    void otherClusterRefusesRequestsThatAreForwardedToLiveMember() {
        RunningNode staging = fixture.startNode("c", "staging");
        fixture.createDatabases("c:7400");
        RunningNode first = fixture.startNode("a", "production");
        RunningNode second = fixture.startNode("b", "production");
        fixture.createDatabases("a:7400");
        VarveClient client =
                fixture.newClientBuilder("a:7400").handler(first.node()).build();
        delayPeerRequests();
        second.process().kill();
        fixture.testbed.network().addListener(fixture.testbed.startProcess("b"), staging.node());

        fixture.commitToAll(client);

        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
        assertThat(fixture.readVersions("c:7400")).containsOnly(0L);
    }

    @Test
    void clientCommitsNothingToOtherClusterAtLearnedAddress() {
        verifyReusedAddress("a:7400", /* isCopy= */ false);
    }

    @Test
    void clientCommitsNothingToCopyAtEndpoint() {
        verifyReusedAddress("b:7400,a:7400", /* isCopy= */ true);
    }

    @Test
    void clientCommitsNothingToOtherClusterWithEqualUriAtEndpoint() {
        fixture.reportedUri = uri -> "same";
        verifyReusedAddress("b:7400,a:7400", /* isCopy= */ false);
    }

    @Test
    void clientCommitsNothingToCopyWithEqualUriAtLearnedAddress() {
        fixture.reportedUri = uri -> "same";
        verifyReusedAddress("a:7400", /* isCopy= */ true);
    }

    @Test
    void clientLeavesAddressThatRefusesItsToken() {
        verifyForeignListener(Failures.newResponse(FailureCode.UNAUTHENTICATED, "The token is unknown"));
    }

    @Test
    void clientLeavesAddressThatDeniesPermission() {
        verifyForeignListener(Failures.newResponse(FailureCode.PERMISSION_DENIED, "The token can only read"));
    }

    @Test
    void clientUsesRestartedLearnedNodeAfterItsEndpointHasStopped() {
        RunningNode first = fixture.startNode("a", "production");
        RunningNode second = fixture.startNode("b", "production");
        VarveClient client = fixture.createDatabases("a:7400");
        fixture.stopNode(second);
        fixture.startNode("b", "production");
        fixture.stopNode(first);

        fixture.commitToAll(client);

        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
    }

    @Test
    void receiptOfNodeThatIgnoresReceiverSettlesNothing() {
        verifyForeignListener(Response.newBuilder()
                .setReceipt(CommitReceipt.newBuilder().setVersion(7))
                .build());
    }

    @Test
    void clientSurvivesRestartOfAllNodesAndUriAlias() {
        fixture.addAlias("production", "proxy");
        RunningNode first = fixture.startNode("a", "production");
        RunningNode second = fixture.startNode("b", "proxy");
        VarveClient client = fixture.createDatabases("a:7400,b:7400");
        first.process().kill();
        second.process().kill();
        fixture.startNode("b", "proxy");

        fixture.commitToAll(client);

        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
    }

    @Test
    void newClusterAtEndpointSettlesNoEarlierCall() {
        RunningNode original = fixture.startNode("a", "prod");
        VarveClient client = fixture.createDatabases("a:7400");
        fixture.testbed
                .network()
                .getFaults()
                .addRule(
                        MessageFault.DROP,
                        message -> 0,
                        message -> original.process().isAlive() && message.isResponse());
        RequestId id = client.generateRequestId();
        CompletableFuture<CommitResult> commit = MultiStoreFixture.startCommit(client, "tenant0");
        fixture.runSeconds(1);
        original.process().kill();
        RunningNode mistyped = fixture.startNode("a", "prd");

        assertThat(fixture.awaitFailure(commit)).isInstanceOf(UncertainOutcomeException.class);
        Request resolve = Request.newBuilder()
                .setDatabase("tenant0")
                .setRequestId(id.toString())
                .setResolve(Resolve.getDefaultInstance())
                .build();
        for (Request request : List.of(
                resolve,
                resolve.toBuilder().setCommit(Commit.getDefaultInstance()).build())) {
            assertThat(fixture.environment
                            .await(mistyped.node().handle(request))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.LEDGER_EXPIRED);
        }
    }

    private void verifyReusedAddress(String endpoints, boolean isCopy) {
        fixture.startNode("a", "production");
        RunningNode second = fixture.startNode("b", "production");
        VarveClient client = fixture.createDatabases(endpoints);
        fixture.stopNode(second);
        if (isCopy) {
            fixture.copyStore("production", "staging");
            fixture.forkStore("staging");
            fixture.startNode("b", "staging");
            fixture.runSeconds(10);
        } else {
            fixture.startNode("b", "staging");
            fixture.createDatabases("b:7400");
        }

        fixture.commitToAll(client);

        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
        assertThat(fixture.readVersions("b:7400")).containsOnly(0L);
    }

    private void verifyForeignListener(Response response) {
        fixture.startNode("a", "production");
        RunningNode second = fixture.startNode("b", "production");
        VarveClient client = fixture.createDatabases("a:7400");
        fixture.stopNode(second);
        fixture.testbed
                .network()
                .addListener(fixture.testbed.startProcess("b"), request -> CompletableFuture.completedFuture(response));

        fixture.commitToAll(client);

        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    /** Keeps the failure detector from noticing the reused address before a request is forwarded there. */
    private void delayPeerRequests() {
        fixture.testbed
                .network()
                .getFaults()
                .addRule(
                        MessageFault.DELAY,
                        message -> 1_000_000_000,
                        message -> message.request().hasPeer());
    }
}
