package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.TransactionOptions;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.PartitionedObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.TokenReader;
import io.varve.storage.WriteResult;
import io.varve.testkit.MessageFault;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another cluster has the bucket, the endpoint or the read fallback that a process was configured with. */
class ReplacedClusterTest implements Scenario {
    private final MultiStoreFixture fixture = new MultiStoreFixture();

    @Test
    void nodeOfFormerClusterDeletesNothingInItsBucket() {
        RunningNode other = fixture.startNode("b", "restored");
        fixture.commitToAll(fixture.createDatabases("b:7400"));
        fixture.runSeconds(5);
        fixture.stopNode(other);
        fixture.stopNode(startCluster("a", "production"));
        fixture.startNode("a", "production");
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        fixture.runSeconds(5);

        fixture.getStore("production")
                .getObjects()
                .delete(fixture.listKeys("production"))
                .join();
        fixture.copyStore("restored", "production");
        fixture.runSeconds(60);

        assertThat(fixture.listKeys("production")).containsAll(fixture.listKeys("restored"));
    }

    @Test
    void clientThatReadOnlyItsFallbackCommitsNothingToOtherCluster() {
        RunningNode stale = startCluster("b", "stale");
        VarveClient client = fixture.newClientBuilder("a:7400")
                .readFallback(newReader(stale))
                .build();
        fixture.environment.await(client.getDatabase("tenant0").getSnapshotAsync());
        startCluster("a", "production");

        Throwable failure = fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0"));

        assertThat(fixture.readVersions("a:7400")).containsOnly(0L);
        assertThat(failure).isInstanceOf(RejectedException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b:7400,a:7400", "a:7400,b:7400", "down:7400,a:7400,b:7400"})
    void newClientRefusesEndpointsOfTwoClustersBeforeAnyMutation(String endpoints) {
        startCluster("a", "production");
        startCluster("b", "staging");

        assertRefusesMutations(fixture.newClientBuilder(endpoints).build());
    }

    @Test
    void newClientRefusesFallbackOfAnotherClusterBeforeAnyMutation() {
        startCluster("a", "production");
        RunningNode other = startCluster("b", "staging");

        assertRefusesMutations(fixture.newClientBuilder("a:7400")
                .readFallback(newReader(other))
                .build());
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit", "job", "transaction"})
    void uncertainFirstCallOfANewClientNamesItsCluster(String kind) {
        RunningNode node = startCluster("a", "production");
        fixture.testbed
                .network()
                .getFaults()
                .addRule(
                        MessageFault.DROP,
                        message -> 0,
                        message -> message.isResponse() && !message.request().hasGetClusterStatus());
        Database database = fixture.newClientBuilder("a:7400").build().getDatabase("tenant0");

        Throwable error = fixture.awaitFailure(
                switch (kind) {
                    case "commit" -> database.newCommit().commitAsync();
                    case "job" ->
                        database.newJob(null, null).getDatabase().newCommit().commitAsync();
                    default -> database.beginTransactionAsync(TransactionOptions.DEFAULT);
                });

        assertThat(error).hasMessageContaining("@" + node.node().getStatus().getClusterId());
    }

    @Test
    void endpointThatHangsDelaysOnlyTheFirstMutation() {
        startCluster("a", "production");
        fixture.testbed.network().addListener(fixture.testbed.startProcess("b"), request -> new CompletableFuture<>());
        long startNanos = fixture.environment.nanoTime();

        fixture.commitToAll(fixture.newClientBuilder("a:7400,b:7400").build());

        assertThat(Duration.ofNanos(fixture.environment.nanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(4));
    }

    private void assertRefusesMutations(VarveClient client) {
        Database database = client.getDatabase("tenant0");
        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0")))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("different clusters");
        assertThat(fixture.awaitFailure(database.newCommit()
                        .addBlock("events", new byte[1])
                        .idempotencyKey("job")
                        .commitAsync()))
                .hasMessageContaining("different clusters");
        assertThat(fixture.awaitFailure(database.resolveAsync(RequestIdentity.ofIdempotencyKey("job"))))
                .hasMessageContaining("different clusters");
        assertThat(fixture.readVersions("a:7400")).containsOnly(0L);
        assertThat(fixture.readVersions("b:7400")).containsOnly(0L);
    }

    @Test
    void clientWithClusterIdIgnoresStaleFallback() {
        RunningNode stale = startCluster("b", "stale");
        RunningNode node = startCluster("a", "production");
        String clusterId = node.node().getStatus().getClusterId();
        fixture.stopNode(node);
        VarveClient client = fixture.newClientBuilder("a:7400")
                .clusterId(clusterId)
                .readFallback(newReader(stale))
                .build();

        assertThat(fixture.awaitFailure(client.getDatabase("tenant0").getSnapshotAsync()))
                .isNotNull();

        fixture.startNode("a", "production");
        fixture.commitToAll(client);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    @Test
    void clientWithClusterIdSkipsOtherClusterAtFirstEndpoint() {
        startCluster("b", "staging");
        String clusterId = startCluster("a", "production").node().getStatus().getClusterId();

        fixture.commitToAll(fixture.newClientBuilder("varve://" + clusterId + "@b:7400,a:7400")
                .build());

        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
        assertThat(fixture.readVersions("b:7400")).containsOnly(0L);
    }

    @Test
    void clientWithClusterIdReadsNothingFromOtherClusterThatIgnoresReceiver() {
        RunningNode staging = startCluster("b", "staging");
        fixture.testbed
                .network()
                .addListener(
                        fixture.testbed.startProcess("a"),
                        request -> staging.node()
                                .handle(request.toBuilder().clearReceiver().build()));
        VarveClient client =
                fixture.newClientBuilder("a:7400").clusterId("0123456789abcdef").build();

        assertThat(fixture.awaitFailure(client.getDatabase("tenant0").getSnapshotAsync()))
                .hasMessageContaining("another cluster");
    }

    @Test
    void serverWithDiskFromBeforeNodeStartConfirmsNoWrite() {
        ObjectStore server = fixture.getStore("production").getObjects();
        ObjectStore store = new PartitionedObjectStore(List.of(server));
        store.putIfAbsent("nodes/a", ByteBuffer.allocate(1)).join();
        server.delete(fixture.listKeys("production")).join();

        assertThat(store.putIfAbsent("log/0", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void errorPageInReplyToHeadConfirmsNoWrite() {
        ObjectStore objects = fixture.getStore("production").getObjects();
        class Gateway extends ForwardingObjectStore implements TokenReader {
            Gateway() {
                super(objects);
            }

            @Override
            public CompletableFuture<Optional<String>> readToken(String key) {
                return get(key, ByteRange.all())
                        .thenApply(stored ->
                                Optional.of(stored.map(StoredObject::token).orElse("page")));
            }
        }
        ObjectStore store = new PartitionedObjectStore(List.of(new Gateway()));
        store.putIfAbsent("nodes/a", ByteBuffer.allocate(1)).join();
        objects.delete(fixture.listKeys("production")).join();

        assertThat(store.putIfAbsent("log/0", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Like a store reader, the result names only its cluster. */
    static RequestHandler newReader(RunningNode node) {
        return request -> node.node()
                .handle(request)
                .thenApply(response -> response.toBuilder()
                        .setResponder(NodeIdentity.newBuilder()
                                .setClusterId(response.getResponder().getClusterId()))
                        .build());
    }

    private RunningNode startCluster(String host, String uri) {
        RunningNode node = fixture.startNode(host, uri);
        fixture.createDatabases(host + ":7400");
        return node;
    }
}
