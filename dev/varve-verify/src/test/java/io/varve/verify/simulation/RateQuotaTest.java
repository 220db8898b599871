package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rate quota refuses only what a tenant sends above it. */
final class RateQuotaTest extends ScenarioTestBase {
    private static final int QUOTA = 10;

    enum Fault {
        STORE_OUTAGE,
        PAUSE,
        FAILOVER
    }

    @ParameterizedTest
    @EnumSource
    void commitsThatAFaultHeldBackAreAdmitted(Fault fault) {
        setQuota(QUOTA);
        List<CompletableFuture<CommitResult>> commits = sendCommits(QUOTA / 2, 2);
        Runnable recovery = injectFault(fault);
        commits.addAll(sendCommits(QUOTA / 2, 6));
        recovery.run();
        commits.addAll(sendCommits(QUOTA / 2, 6));
        runSeconds(20);

        assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
        List<CompletableFuture<CommitResult>> excess = sendCommits(10 * QUOTA, 1);
        runSeconds(2);
        assertThat(excess)
                .filteredOn(commit -> !commit.isCompletedExceptionally())
                .hasSizeBetween(QUOTA, 2 * QUOTA + 1);
    }

    /** Returns what ends the fault. */
    private Runnable injectFault(Fault fault) {
        return switch (fault) {
            case STORE_OUTAGE -> failStoreRequests(request -> true)::cancel;
            case PAUSE -> {
                cluster.getNodes().forEach(node -> node.getEnvironment().pause());
                yield () ->
                        cluster.getNodes().forEach(node -> node.getEnvironment().resume());
            }
            case FAILOVER -> {
                cluster.getNodes().forEach(SimulatedProcess::kill);
                yield cluster::restartNodes;
            }
        };
    }

    private void setQuota(int commitRate) {
        Request.Builder change = Request.newBuilder()
                .setRequestId(generateId().toString())
                .setLogPosition(
                        await(sendRequest(Request.newBuilder().setGetLogPosition(GetLogPosition.getDefaultInstance())))
                                .getLogStatus()
                                .getLogPosition());
        change.getSetPolicyBuilder().getSettingsBuilder().setMaxCommitRate(commitRate);
        assertThat(await(sendRequest(change)).hasFailure()).isFalse();
    }

    private List<CompletableFuture<CommitResult>> sendCommits(int commitRate, int seconds) {
        List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
        for (int index = 0; index < commitRate * seconds; index++) {
            commits.add(newCommit(database, "row").commitAsync());
            environment.runFor(Duration.ofSeconds(1).dividedBy(commitRate));
        }
        return commits;
    }
}
