package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.VersionConflictException;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.ServerProcess;
import io.varve.tools.demo.CommitLoad;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class FailoverTest extends ClusterFixture {
    @Test
    void lostReplyThenFailoverReturnsOriginalResult() {
        startCluster(createConfig());
        JavaProcess worker = startLostReplyWorker("");
        String original = worker.readLine();
        assertThat(original).startsWith("version=1 ");

        findLeader().getProcess().kill();
        newCommit("after-failover").commit();
        worker.writeLine("release");

        assertThat(worker.readLine()).isEqualTo(LostReplyWorker.toReplayLine(original));
        assertThat(database.getSnapshot().getVersion()).isEqualTo(2);
    }

    @Tag("slow")
    @Test
    void rerunOfDeadWorkersKeyedJobMakesNoSecondVersion() {
        startCluster(createConfig());
        JavaProcess worker = startLostReplyWorker("job-1");
        String original = worker.readLine();
        assertThat(original).startsWith("version=1 ");
        worker.kill();
        findLeader().getProcess().kill();

        JavaProcess successor = startLostReplyWorker("job-1");
        successor.writeLine("release");

        assertThat(Stream.generate(successor::readLine).takeWhile(Objects::nonNull))
                .containsOnly(LostReplyWorker.toReplayLine(original));
        assertThat(successor.waitForExit(TIMEOUT)).isZero();
        assertThat(database.getSnapshot().getVersion()).isEqualTo(1);
    }

    @Tag("slow")
    @Test
    void staleExpectedVersionIsRefusedByNewLeader() {
        startCluster(createConfig());
        newCommit("first").expectVersion(0).commit();
        findLeader().getProcess().kill();

        assertThatThrownBy(newCommit("stale").expectVersion(0)::commit)
                .isInstanceOfSatisfying(
                        VersionConflictException.class,
                        conflict -> assertThat(conflict.getCurrentVersion()).isEqualTo(1));
        assertThat(newCommit("current").expectVersion(1).commit().version()).isEqualTo(2);
    }

    /** SimulationTest injects the same faults in virtual time. */
    @Tag("slow")
    @Test
    void commitsAppearOnceAcrossTerminatePauseAndKill() {
        startCluster(createConfig().nodeCount(3).shardCount(4));
        CommitLoad load = CommitLoad.start(cluster, 1, 300, List.of(DATABASE));
        load.waitForCommits(300);

        ServerProcess terminated = findLeader();
        terminated.getProcess().terminate();
        terminated.getProcess().waitForExit(TIMEOUT);
        load.waitForCommits(300);
        terminated.restart();

        JavaProcess paused = findLeader().getProcess();
        paused.pause();
        load.waitForCommits(300);
        paused.resume();

        findLeader().getProcess().kill();
        load.waitForCommits(300);

        assertExactlyOnce(client, load.stopWorkers());
    }
}
