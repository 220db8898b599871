package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.RejectedException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.StoreImage;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** R44: an old image replaces the store, and a running client is the only witness. */
class RolledBackStoreTest implements Scenario {
    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private RunningNode node = fixture.startNode("a", "production");
    private final VarveClient client = fixture.createDatabases("a:7400");
    private final StoreImage image =
            StoreImage.capture(fixture.getStore("production").getObjects());

    @Test
    void clientThatSawALostCommitGetsNoOlderAndNoReusedVersion() {
        fixture.commitToAll(client);
        replaceStore(image);
        VarveClient newClient = fixture.newClientBuilder("a:7400").build();
        fixture.commitToAll(newClient);
        fixture.commitToAll(newClient);

        assertHistoryIsLost(client.getDatabase("tenant0").getSnapshotAsync(), RejectedException.class);
        assertHistoryIsLost(MultiStoreFixture.startCommit(client, "tenant1"), UncertainOutcomeException.class);
        assertThat(node.node().getShards()).anyMatch(shard -> shard.hasLostHistory());
        assertThat(fixture.readVersions("a:7400")).containsOnly(2L);
    }

    @Test
    void clientThatOnlyReadIsAWitnessToo() {
        VarveClient reader = fixture.newClientBuilder("a:7400").build();
        fixture.commitToAll(client);
        fixture.environment.await(reader.getDatabase("tenant0").getSnapshotAsync());
        replaceStore(image);

        assertHistoryIsLost(reader.getDatabase("tenant0").getSnapshotAsync(), RejectedException.class);
    }

    @Test
    void lossIsPermanentForTheClientEvenIfTheStoreReturns() {
        fixture.commitToAll(client);
        StoreImage latest = StoreImage.capture(image.store());
        replaceStore(image);
        assertHistoryIsLost(client.getDatabase("tenant0").getSnapshotAsync(), RejectedException.class);

        replaceStore(latest);

        assertHistoryIsLost(client.getDatabase("tenant0").getSnapshotAsync(), RejectedException.class);
    }

    @Test
    void clientThatSawNothingLostContinues() {
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        replaceStore(image);

        fixture.commitToAll(client);

        assertThat(node.node().getShards()).noneMatch(shard -> shard.hasLostHistory());
    }

    @Test
    void deposedLeaderReportsNoLoss() {
        fixture.startNode("b", "production");
        fixture.runSeconds(5);
        node.process().getEnvironment().pause();
        fixture.runSeconds(5);
        VarveClient other = fixture.newClientBuilder("b:7400").build();
        fixture.commitToAll(other);
        List<Request> reads = MultiStoreFixture.DATABASES.stream()
                .map(this::readPositionFromSuccessor)
                .toList();

        // The requests are already queued when the deposed leader resumes.
        List<CompletableFuture<Response>> answers =
                reads.stream().map(node.node()::handle).toList();
        node.process().getEnvironment().resume();

        assertThat(answers)
                .allSatisfy(answer -> assertThat(
                                fixture.environment.await(answer).getSnapshot().getVersion())
                        .isEqualTo(1));
    }

    /** Returns a read of {@code database} that carries the position of its current leader. */
    private Request readPositionFromSuccessor(String database) {
        Request read = Request.newBuilder()
                .setDatabase(database)
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build();
        Response answer = fixture.environment.await(fixture.testbed
                .network()
                .connect(fixture.testbed.startProcess("worker"))
                .send("b:7400", read, TimeUnit.SECONDS.toNanos(10)));
        return read.toBuilder().addWitnessedPositions(answer.getEpochPosition()).build();
    }

    @Test
    void readFallbackOnAnOldCopyStopsNoLaterCall() {
        VarveClient reader = fixture.newClientBuilder("a:7400")
                .readFallback(request -> request.hasGetClusterStatus()
                        ? node.node().handle(request)
                        : CompletableFuture.completedFuture(Failures.newResponse(FailureCode.HISTORY_LOST, "old")))
                .build();
        fixture.commitToAll(reader);
        node.process().kill();
        assertThat(fixture.awaitFailure(reader.getDatabase("tenant0").getSnapshotAsync()))
                .isNotNull();

        node = fixture.startNode("a", "production");

        fixture.commitToAll(reader);
        assertThat(fixture.readVersions("a:7400")).containsOnly(2L);
    }

    private void replaceStore(StoreImage replacement) {
        node.process().kill();
        fixture.runSeconds(1);
        replacement.restoreObjects();
        node = fixture.startNode("a", "production");
    }

    private void assertHistoryIsLost(CompletableFuture<?> call, Class<? extends VarveException> type) {
        assertThat(Futures.unwrapCause(fixture.awaitFailure(call)))
                .isInstanceOfSatisfying(
                        type, error -> assertThat(error.getCode()).isEqualTo(FailureCode.HISTORY_LOST));
    }
}
