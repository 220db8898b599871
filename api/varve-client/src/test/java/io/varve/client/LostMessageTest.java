package io.varve.client;

import static io.varve.client.ScriptedCluster.LEADER;
import static io.varve.client.ScriptedCluster.markReplayed;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ScriptedCluster.Attempt;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Re-sends on a healthy connection. All times are virtual. */
class LostMessageTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Database database =
            cluster.connect(cluster.newClientBuilder()).getDatabase("acme");

    @ParameterizedTest
    @ValueSource(longs = {30, 100, 400})
    void lostReplyCostsAFewLatencies(long latencyMillis) {
        answerAfter(latencyMillis, newReceipt(1));
        runCommits(20, 5);
        cluster.attempts.clear();
        long startMillis = cluster.getTimeMillis();

        cluster.script(COMMIT, lost -> {});
        CompletableFuture<CommitResult> commit = database.newCommit().commitAsync();
        answerAfter(latencyMillis, markReplayed(newReceipt(2)));

        assertThat(cluster.environment.await(commit).version()).isEqualTo(2);
        assertThat(cluster.getTimeMillis() - startMillis).isBetween(3 * latencyMillis, 4 * latencyMillis);
        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsExactly(LEADER, LEADER);
    }

    @Test
    void nodeThatBecomesSlowGetsOneResend() {
        answerAfter(30, newReceipt(1));
        runCommits(20, 5);
        cluster.attempts.clear();

        answerAfter(1500, newReceipt(1));
        runCommits(500, 0);

        assertThat(cluster.getAttempts(COMMIT)).hasSize(501);
    }

    @Test
    void slowRequestsAmongFastOnesAddAboutOnePercentOfResends() {
        cluster.script(
                COMMIT,
                attempt -> cluster.runAfter(
                        cluster.environment.getRandom().nextInt(20) == 0 ? 1000 : 30,
                        () -> cluster.reply(attempt, newReceipt(1))));

        runCommits(10_000, 1);

        assertThat(cluster.getAttempts(COMMIT).size()).isBetween(10_050, 10_200);
    }

    private void answerAfter(long latencyMillis, Response response) {
        cluster.script(
                COMMIT,
                attempt ->
                        cluster.runAfter(latencyMillis, () -> attempt.response().complete(response)));
    }

    private void runCommits(int count, long intervalMillis) {
        List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            commits.add(database.newCommit().commitAsync());
            cluster.environment.runFor(Duration.ofMillis(intervalMillis));
        }
        cluster.environment.await(Futures.collectResults(commits));
    }
}
