package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.VirtualServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Commits of 64 KiB to a store of which one server is short of bandwidth, so that its load decides its latency. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class SlowServerTest {
    private static final int SERVER_COUNT = 4;
    private static final int NODE_COUNT = 3;
    private static final int RATE = 40;
    private static final int BLOCK_BYTES = 64 << 10;
    private static final long HEALTHY_BYTES_PER_SECOND = 1 << 30;
    private static final int MEASUREMENT_SECONDS = 20;
    private static final int FAULT_SECONDS = 60;

    static Stream<Arguments> listCases() {
        return IntStream.rangeClosed(1, Integer.getInteger("varve.seeds", 2))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void serverWithTwiceItsDemandDrainsItsBacklog(int seed, boolean hidesServers) {
        VirtualCluster cluster = new VirtualCluster(seed, NODE_COUNT);
        List<VirtualServer> servers = Stream.generate(
                        () -> new VirtualServer(cluster.environment, HEALTHY_BYTES_PER_SECOND))
                .limit(SERVER_COUNT)
                .toList();
        cluster.testbed.store().setServers(servers, hidesServers);
        StreamObserver streams = new StreamObserver(cluster);
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(8);
        FleetLoad load = new FleetLoad(cluster, 30);
        load.blockBytes = BLOCK_BYTES;
        load.runFor(RATE, MEASUREMENT_SECONDS);
        long demand =
                servers.stream().mapToLong(VirtualServer::getServedBytes).sum() / SERVER_COUNT / MEASUREMENT_SECONDS;
        streams.sealedProcesses.clear();
        VirtualServer server = servers.get(seed % SERVER_COUNT);
        long initialServedBytes = server.getServedBytes();
        long initialDistinctBytes = server.getDistinctBytes();

        server.setBytesPerSecond(demand / 8);
        List<CompletableFuture<Long>> commitMillis =
                new ArrayList<>(load.runFor(RATE, FAULT_SECONDS).commitMillis());
        server.setBytesPerSecond(2 * demand);
        long backlogBytes = server.getBacklogBytes();
        // The backlog is at most the demand of the fault, and half of the bandwidth is free for it.
        commitMillis.addAll(load.runFor(RATE, (int) Math.min(FAULT_SECONDS, backlogBytes / demand) + 30)
                .commitMillis());
        long servedBytes = server.getServedBytes() - initialServedBytes;
        long distinctBytes = server.getDistinctBytes() - initialDistinctBytes;

        assertThat(servedBytes).isLessThanOrEqualTo(distinctBytes * 12 / 10);
        assertThat(server.getBacklogBytes()).isLessThan(5 * demand);
        assertThat(load.awaitPercentile(commitMillis, 100)).isLessThan(Integer.MAX_VALUE);
        assertThat(streams.sealedProcesses).isEmpty();
    }
}
