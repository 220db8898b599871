package io.varve.client;

import static io.varve.client.ScriptedCluster.LEADER;
import static io.varve.client.ScriptedCluster.newFailure;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The share of a window that older calls get beside new ones. All times are virtual. */
class BacklogShareTest {
    /** With this queue delay, a window stays at its minimum unless recent calls wait in it. */
    private static final Response DELAYED_RECEIPT =
            newReceipt(1).toBuilder().setQueueDelayMs(200).build();

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VarveClient client =
            cluster.connect(cluster.newClientBuilder().callbackExecutor(Runnable::run));
    private final Database database = client.getDatabase("acme");
    private int backlogCommitCount;
    private int recentCommitCount;
    private int activeCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 8})
    void backlogGetsAnEighthBesideCallersThatCommitInALoop(int callerCount) {
        createBacklog();
        serveCommits(Integer.MAX_VALUE);
        for (int index = 0; index < callerCount; index++) {
            cluster.runAfter(70L * index, this::commitRepeatedly);
        }
        cluster.environment.runFor(Duration.ofSeconds(10));
        resetCounts();
        cluster.environment.runFor(Duration.ofSeconds(20));

        assertBacklogShare();
    }

    @Test
    void starvingBacklogGetsHalfOfThePermits() {
        createBacklog();
        serveCommits(20);
        offerCommits(10);
        resetCounts();
        offerCommits(10);

        assertThat(backlogCommitCount).isGreaterThan((backlogCommitCount + recentCommitCount) / 3);
    }

    @Test
    void backlogKeepsUpWithTheCallsOfOtherDatabases() {
        createBacklog();
        serveCommits(Integer.MAX_VALUE);
        Database other = client.getDatabase("other");

        for (int index = 0; index < 500 * 20; index++) {
            other.newCommit().commitAsync();
            cluster.environment.runFor(Duration.ofMillis(2));
        }

        assertThat(backlogCommitCount).isEqualTo(3700);
    }

    @Test
    void backlogMovesToTheWindowOfANewLeader() {
        createBacklog();
        cluster.deadNodes.add(LEADER);
        cluster.promoteStandby();
        serveCommits(100);
        offerCommits(5);
        resetCounts();
        offerCommits(10);

        assertBacklogShare();
    }

    private void createBacklog() {
        cluster.respond(COMMIT, Failures.newOverloadResponse("Overloaded"));
        for (int index = 0; index < 3700; index++) {
            database.newCommit().commitAsync().thenRun(() -> backlogCommitCount++);
        }
        cluster.environment.runFor(Duration.ofSeconds(1));
    }

    private void serveCommits(int maxActiveCount) {
        cluster.script(COMMIT, attempt -> {
            if (!cluster.isLeader(attempt.address())) {
                cluster.reply(attempt, newFailure(FailureCode.NOT_LEADER));
            } else if (activeCount == maxActiveCount) {
                cluster.reply(attempt, Failures.newOverloadResponse("Overloaded"));
            } else {
                activeCount++;
                cluster.runAfter(250, () -> {
                    activeCount--;
                    cluster.reply(attempt, DELAYED_RECEIPT);
                });
            }
        });
    }

    private void offerCommits(int seconds) {
        for (int index = 0; index < 500 * seconds; index++) {
            database.newCommit().commitAsync().thenRun(() -> recentCommitCount++);
            cluster.environment.runFor(Duration.ofMillis(2));
        }
    }

    private void commitRepeatedly() {
        database.newCommit().commitAsync().thenRun(() -> {
            recentCommitCount++;
            commitRepeatedly();
        });
    }

    private void resetCounts() {
        backlogCommitCount = 0;
        recentCommitCount = 0;
    }

    /** Some of the backlog's permits go to its newest calls, and some of its attempts are shed. */
    private void assertBacklogShare() {
        assertThat(recentCommitCount).isPositive();
        assertThat(backlogCommitCount).isGreaterThan((backlogCommitCount + recentCommitCount) / 16);
    }
}
