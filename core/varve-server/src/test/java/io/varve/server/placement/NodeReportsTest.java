package io.varve.server.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Transport;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.NodeReport;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ControlLoop;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One of four nodes needs several times as long for a commit as the others. In virtual time. */
class NodeReportsTest {
    private static final int NODE_COUNT = 4;
    private static final int TICK_MILLIS = 50;
    private static final String OUTLIER_ID = "node0";
    private static final NodeReport CALM_REPORT =
            NodeReport.newBuilder().setStoreWriteMs(40).setWriting(true).build();

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final ControlLoop loop = new ControlLoop(environment, environment, new ReportTransport());
    private final NodeReports reports = new NodeReports(loop, new UnreadableKeyMonitor(new MemoryObjectStore(), loop));
    private final Placement placement = createPlacement();
    private NodeReport outlierReport = CALM_REPORT;

    /** While its queues fill, the node's wait rises, and its rate of confirmations falls for a moment. */
    @Test
    void onsetOfSaturationIsNoDegradation() {
        assertThat(List.of(
                        measureDegradedMillis(10, false, 600),
                        measureDegradedMillis(20, true, 600),
                        measureDegradedMillis(45, false, 600)))
                .allMatch(millis -> millis < Evictor.MIN_OUTLIER_MILLIS);
    }

    @Test
    void dipInWaitOfSaturatedNodeIsNoDegradation() {
        measureDegradedMillis(25, false, 600);

        assertThat(measureDegradedMillis(12, false, 1200)).isZero();
    }

    @Test
    void saturatedNodeThatStaysSlowedIsDegraded() {
        assertThat(measureDegradedMillis(25, true, 1050)).isGreaterThanOrEqualTo(Evictor.MIN_OUTLIER_MILLIS);
    }

    /** The first report of a starved node arrives late. */
    @Test
    void suddenStarvationDoesNotRestartTheDegradation() {
        measureDegradedMillis(1, false, 600);

        assertThat(measureDegradedMillis(200, true, 450)).isGreaterThanOrEqualTo(Evictor.MIN_OUTLIER_MILLIS);
    }

    @Test
    void outlierWithoutSaturationIsDegraded() {
        assertThat(measureDegradedMillis(10, false, 1050)).isGreaterThanOrEqualTo(Evictor.MIN_OUTLIER_MILLIS);
    }

    /** Its rate falls when the load ends, while its link still carries the last packs. */
    @Test
    void slowedNodeWithFullLinkIsNotDegraded() {
        outlierReport = CALM_REPORT.toBuilder()
                .setLinkSaturated(true)
                .setWrittenBytesPerSecond(10_000_000)
                .setSlowed(true)
                .build();

        assertThat(measureDegradedMillis(2000)).isZero();
    }

    /** Returns the maximum within the next {@code durationMillis}, in which the outlier sends the given report. */
    private long measureDegradedMillis(int waitMillis, boolean isSlowed, int durationMillis) {
        outlierReport = CALM_REPORT.toBuilder()
                .setStoreWriteMs(400)
                .setThreadWaitUs(1000 * waitMillis)
                .setSlowed(isSlowed)
                .build();
        return measureDegradedMillis(durationMillis);
    }

    private long measureDegradedMillis(int durationMillis) {
        long maxMillis = 0;
        for (int tick = 0; tick < durationMillis / TICK_MILLIS; tick++) {
            reports.updateReports(placement, true);
            environment.runFor(Duration.ofMillis(TICK_MILLIS));
            maxMillis = Math.max(maxMillis, requireNonNull(reports.findEntry(OUTLIER_ID)).degradedMillis);
        }
        return maxMillis;
    }

    private static Placement createPlacement() {
        List<Member> members = IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> Member.newBuilder()
                        .setNode(NodeDescriptor.newBuilder().setId("node" + index))
                        .setCapacity(NodeCapacity.newBuilder().setTargetLoad(15_000))
                        .build())
                .toList();
        List<ShardLeader> leaders = IntStream.range(0, NODE_COUNT)
                .mapToObj(shard -> ShardLeader.newBuilder()
                        .setShard(shard)
                        .setEpoch(1)
                        .setLoad(1000)
                        .setNode(members.get(shard).getNode())
                        .build())
                .toList();
        return new Placement(members, leaders, NODE_COUNT);
    }

    private final class ReportTransport implements Transport {
        @Override
        public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
            NodeReport report = request.getPeer().getReceiverId().equals(OUTLIER_ID) ? outlierReport : CALM_REPORT;
            return CompletableFuture.completedFuture(Response.newBuilder()
                    .setPeer(PeerResponse.newBuilder().setReport(report))
                    .build());
        }

        @Override
        public void close() {}
    }
}
