package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A tenant commits at half of its rate quota during a fault, in virtual time. */
class RateQuotaFaultTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
    private final VirtualProcess node = cluster.getProcess(0);
    private final Database database = new VirtualProcess(cluster, "worker")
            .newClientBuilder(cluster.processes.keySet())
            .build()
            .getDatabase(cluster.createDatabaseOn(0));
    private final List<CompletableFuture<CommitResult>> commits = new ArrayList<>();

    RateQuotaFaultTest() {
        Request read = Request.newBuilder()
                .setDatabase(database.getName())
                .setGetLogPosition(GetLogPosition.getDefaultInstance())
                .build();
        Request change = cluster.newMutation(database.getName())
                .setLogPosition(cluster.callNode(0, read).getLogStatus().getLogPosition())
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setMaxCommitRate(20)))
                .build();
        assertThat(cluster.callNode(0, change).getFailure().getMessage()).isEmpty();
    }

    @Test
    void storeOutageRefusesNoCommit() {
        runThroughFault(() -> node.isStoreReachable = false, () -> node.isStoreReachable = true);
    }

    @Test
    void pauseOfTheLeaderRefusesNoCommit() {
        runThroughFault(node::pause, node::resume);
    }

    private void runThroughFault(Runnable startFault, Runnable endFault) {
        sendCommits(2);
        startFault.run();
        sendCommits(8);
        endFault.run();
        sendCommits(2);
        cluster.runSeconds(30);
        assertThat(commits).allMatch(commit -> commit.isDone() && !commit.isCompletedExceptionally());
    }

    private void sendCommits(int seconds) {
        for (int index = 0; index < 10 * seconds; index++) {
            commits.add(database.newCommit().addBlock("events", new byte[1]).commitAsync());
            cluster.environment.runFor(Duration.ofMillis(100));
        }
    }
}
