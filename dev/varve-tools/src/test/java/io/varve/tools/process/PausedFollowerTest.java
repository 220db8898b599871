package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.ServerProcess;
import io.varve.tools.demo.CommitLoad;
import io.varve.tools.demo.CommitRecord;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A follower loses a reply and is paused for 30 s, while its database takes 2,000 commits/s. */
@Tag("slow")
class PausedFollowerTest extends ClusterFixture {
    private static final int COMMITS_PER_SECOND = 2000;
    private static final int PAUSE_SECONDS = 30;

    @Test
    void followerGetsOriginalResult() {
        startCluster(createConfig());
        JavaProcess follower = startLostReplyWorker("");
        String original = follower.readLine();
        assertThat(original).startsWith("version=1 ");

        assertThat(retryAfterPause(follower)).isEqualTo(LostReplyWorker.toReplayLine(original));
    }

    /** PublicFailureTest checks the same in virtual time. */
    @Test
    void followerBeyondLedgerRetentionGetsUncertainOutcome() {
        startCluster(createConfig().nodeArguments(List.of("--ledger-retention", "10s")));
        JavaProcess follower = startLostReplyWorker("");
        assertThat(follower.readLine()).startsWith("version=1 ");

        assertThat(retryAfterPause(follower)).isEqualTo("uncertain LEDGER_EXPIRED");
    }

    /** A node exits if it exhausts this small heap. */
    @Override
    ClusterConfig createConfig() {
        return super.createConfig().nodeJvmOptions(List.of("-Xmx128m"));
    }

    /** Returns the result of the follower's retry, after checking that the retry executed nothing. */
    private String retryAfterPause(JavaProcess follower) {
        follower.pause();
        CommitLoad load = CommitLoad.start(cluster, 1, COMMITS_PER_SECOND, List.of(DATABASE));
        // The worker never runs ahead of its schedule, so this takes at least PAUSE_SECONDS.
        load.waitForCommits(PAUSE_SECONDS * COMMITS_PER_SECOND);

        follower.resume();
        follower.writeLine("release");
        String result = follower.readLine();

        List<CommitRecord> records = load.stopWorkers();
        assertThat(database.getSnapshot().getVersion()).isEqualTo(1L + records.size());
        assertThat(database.getSnapshot().listBlocks(LostReplyWorker.TABLE).toList())
                .hasSize(1);
        assertThat(cluster.getNodes()).allMatch(ServerProcess::isRunning);
        return result;
    }
}
