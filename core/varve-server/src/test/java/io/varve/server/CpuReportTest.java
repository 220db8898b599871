package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The CPU time that any node spends for a database reaches its leader. */
class CpuReportTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 3);
    private final String database = cluster.createDatabaseOn(0);

    @Test
    void timeOfAllNodesCountsOnceAndSurvivesTheLeadersCrash() {
        for (int index = 0; index < 3; index++) {
            recordMillis(index, database, 100);
            recordMillis(index, "\ntoken\nworker", 100);
        }
        cluster.runSeconds(16);

        cluster.getProcess(0).kill();
        cluster.runSeconds(30);

        assertThat(readCpuMillis()).isEqualTo(300);
    }

    @Test
    void stoppingNodesLoseNoTime() {
        recordMillis(0, database, 100);
        cluster.environment.await(cluster.terminateNode(0));
        recordMillis(2, database, 100);
        cluster.environment.await(cluster.terminateNode(2));
        cluster.runSeconds(5);

        assertThat(readCpuMillis()).isEqualTo(200);
    }

    private void recordMillis(int nodeIndex, String owner, long millis) {
        cluster.getProcess(nodeIndex)
                .flowControl
                .workerQueue()
                .getCpuMeter()
                .recordTime(owner, TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private long readCpuMillis() {
        Request request = Request.newBuilder()
                .setDatabase(database)
                .setGetUsage(GetUsage.newBuilder().setActivityStartTimeMs(0))
                .build();
        Response response = cluster.environment.await(cluster.getProcess(1).node.handle(request));
        return TimeUnit.MICROSECONDS.toMillis(response.getDatabasePage()
                .getDatabases(0)
                .getUsage()
                .getActivity()
                .getCpuTimeUs());
    }
}
