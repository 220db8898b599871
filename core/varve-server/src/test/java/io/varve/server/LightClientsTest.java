package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.UnavailableException;
import io.varve.client.VarveClient;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Hundreds of clients, each too light for its window to limit anything, commit blocks to one shard. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class LightClientsTest {
    private static final int NODE_COUNT = 12;
    private static final int CLIENT_COUNT = 600;
    private static final int ENDPOINT_COUNT = 3;
    private static final int DATABASE_COUNT = 50;
    private static final int BLOCK_BYTES = 16 << 10;

    /** Carries about 290 uploaded blocks a second. */
    private static final int LINK_BYTES_PER_SECOND = 5_000_000;

    private final VirtualCluster cluster = new VirtualCluster(Integer.getInteger("varve.seed", 1), 1);
    private final List<VarveClient> clients = new ArrayList<>();
    private final SetMultimap<String, String> nodesByClient = HashMultimap.create();
    private final List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    private final VirtualProcess leader;
    private int sentBlockCount;
    private int probeCount;
    private int acknowledgedCount;
    private long maxLatencyMillis;

    LightClientsTest() {
        cluster.placementOptions = new PlacementOptions(1, 15_000);
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(8);
        List<String> addresses = new ArrayList<>(cluster.processes.keySet());
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(new VirtualProcess(cluster, "worker" + index)
                    .newClientBuilder(addresses.subList(0, ENDPOINT_COUNT))
                    .clusterId(cluster.getProcess(0).node.getStatus().getClusterId())
                    .timeout(Duration.ofSeconds(30))
                    .build());
            Collections.rotate(addresses, 1);
        }
        for (int index = 0; index < DATABASE_COUNT; index++) {
            cluster.environment.await(clients.get(0).createDatabaseAsync("tenant" + index));
        }
        String leaderId = VirtualCluster.getLeaderIds(cluster.getProcess(0)).get(0);
        leader = cluster.processes.values().stream()
                .filter(process -> process.node.getId().equals(leaderId))
                .findFirst()
                .orElseThrow();
        cluster.testbed.network().getFaults().addObserver(message -> {
            if (!message.isResponse() && !cluster.processes.containsKey(message.source())) {
                countRequest(message.source(), message.destination(), message.request());
            }
        });
    }

    @Test
    void overloadKeepsTheBlocksInTheClients() {
        LinkModel.limitLinks(cluster, LINK_BYTES_PER_SECOND);
        offerCommits(100, 4);
        offerCommits(600, 15);
        int initialSentCount = sentBlockCount;
        int initialAcknowledgedCount = acknowledgedCount;

        offerCommits(600, 15);

        int goodput = acknowledgedCount - initialAcknowledgedCount;
        assertThat(goodput).isGreaterThan(15 * 230);
        assertThat(sentBlockCount - initialSentCount).isLessThan(goodput * 11 / 10);
        assertThat(awaitErrors()).allMatch(UnavailableException.class::isInstance);
    }

    @Test
    void slowLeaderGetsFewProbesAndCopiesOfBlocks() {
        offerCommits(400, 4);
        int initialProbeCount = probeCount;

        cluster.processes.values().forEach(process -> process.storeSlowdown = 100);
        offerCommits(400, 6);
        int slowProbeCount = probeCount - initialProbeCount;
        cluster.processes.values().forEach(process -> process.storeSlowdown = 1);
        offerCommits(400, 4);

        assertThat(awaitErrors()).isEmpty();
        assertThat(sentBlockCount).isLessThan(commits.size() * 3 / 2);
        assertThat(slowProbeCount).isLessThan(6 * 2200);
        assertFewConnections();
    }

    @Test
    void usualLatencyCausesNoProbes() {
        cluster.processes.values().forEach(process -> process.storeSlowdown = 5);
        offerCommits(400, 10);
        int initialProbeCount = probeCount;

        offerCommits(400, 5);

        assertThat(probeCount - initialProbeCount).isLessThan(5 * 400 / 10);
    }

    @Test
    void pausedLeaderMakesNoClientConnectToAllNodes() {
        offerCommits(400, 4);

        leader.pause();
        offerCommits(400, 6);

        assertThat(awaitErrors()).isEmpty();
        assertThat(maxLatencyMillis).isLessThan(1500);
        assertFewConnections();
    }

    /** Each client may use its endpoints, the leader and a successor. */
    private void assertFewConnections() {
        assertThat(nodesByClient.asMap().values()).allMatch(nodes -> nodes.size() <= ENDPOINT_COUNT + 2);
    }

    private void countRequest(String client, String node, Request request) {
        nodesByClient.put(client, node);
        sentBlockCount += Requests.countBlockBytes(request) > 0 ? 1 : 0;
        probeCount += request.hasGetClusterStatus() && node.equals(leader.address) ? 1 : 0;
    }

    private void offerCommits(int rate, int seconds) {
        for (int count = 0; count < rate * seconds; count++) {
            byte[] block = new byte[BLOCK_BYTES];
            cluster.environment.getRandom().nextBytes(block);
            Database database = clients.get(cluster.environment.getRandom().nextInt(CLIENT_COUNT))
                    .getDatabase("tenant" + count % DATABASE_COUNT);
            CommitBuilder builder = database.newCommit().addBlock("events", block);
            long startNanos = cluster.environment.nanoTime();
            CompletableFuture<CommitResult> commit =
                    (count % 4 == 0 ? builder.idempotencyKey("job" + commits.size()) : builder).commitAsync();
            commit.thenRun(() -> {
                acknowledgedCount++;
                maxLatencyMillis = Math.max(
                        maxLatencyMillis, TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos));
            });
            commits.add(commit);
            cluster.environment.runFor(Duration.ofSeconds(1).dividedBy(rate));
        }
    }

    private List<Throwable> awaitErrors() {
        List<Throwable> errors = new ArrayList<>();
        cluster.environment.await(Futures.collectResults(commits.stream()
                .map(commit ->
                        commit.handle((result, error) -> error != null && errors.add(Futures.unwrapCause(error))))
                .toList()));
        return errors;
    }
}
