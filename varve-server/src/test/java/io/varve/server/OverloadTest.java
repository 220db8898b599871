package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.UnavailableException;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client library against one shard whose event loop runs 1,000 tasks a second, in virtual time. */
class OverloadTest {
    /** Log writes use the rest of the event loop's time. */
    private static final int CAPACITY = 740;

    /** {@code error} is null for an acknowledged commit. */
    private record Result(long latencyMillis, Throwable error) {}

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
    private final VarveClient client = newClient();
    private final String databaseName = cluster.createDatabaseOn(0);
    private final Database database = client.getDatabase(databaseName);
    private int acknowledgedCount;
    private int keyCount;
    private byte[] block = new byte[0];

    OverloadTest() {
        cluster.getProcess(0).taskNanos = 1_000_000;
    }

    @AfterEach
    void assertNoRejectedCommitWasApplied() {
        assertThat(cluster.environment
                        .await(newClient().getDatabase(databaseName).getSnapshotAsync())
                        .getVersion())
                .isBetween(
                        (long) acknowledgedCount,
                        acknowledgedCount + client.getCounters().uncertainCount());
    }

    @Test
    void keepsGoodputAtThreeTimesCapacityAndRecovers() {
        List<CompletableFuture<Result>> onset = offerCommits(3 * CAPACITY, 9, false);
        int initialAcknowledgedCount = acknowledgedCount;
        long initialResendCount = client.getCounters().resendCount();
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 3, false);
        assertThat(acknowledgedCount).isGreaterThan(12 * CAPACITY * 9 / 10);
        assertThat(client.getCounters().resendCount() - initialResendCount)
                .isLessThan((acknowledgedCount - initialAcknowledgedCount) / 5);

        List<CompletableFuture<Result>> recovery = offerCommits(CAPACITY / 3, 2, false);
        assertRecovered(offerCommits(CAPACITY / 3, 1, false));
        awaitResults(onset);
        awaitResults(recovery);
        assertThat(awaitResults(surge))
                .filteredOn(result -> result.error() != null)
                .isNotEmpty()
                .allMatch(result -> result.error() instanceof UnavailableException && result.latencyMillis() < 1000);
    }

    @Test
    void boundsLatencyOnSaturatedStoreLink() {
        // The link carries about 60 blocks a second.
        cluster.getProcess(0).linkNanosPerByte = 500;
        block = new byte[32 << 10];
        cluster.environment.getRandom().nextBytes(block);
        offerCommits(180, 12, false);
        int initialAcknowledgedCount = acknowledgedCount;
        List<CompletableFuture<Result>> surge = offerCommits(180, 8, false);

        assertThat(acknowledgedCount - initialAcknowledgedCount).isGreaterThan(8 * 45);
        offerCommits(10, 4, false);
        assertThat(awaitResults(surge)).allMatch(result -> result.latencyMillis() < 3000);
        assertRecovered(offerCommits(10, 1, false));
    }

    @Test
    void slowStoreCausesNoRefusal() {
        cluster.getProcess(0).storeSlowdown = 10;
        block = new byte[16 << 10];
        cluster.environment.getRandom().nextBytes(block);

        assertThat(awaitResults(offerCommits(CAPACITY / 2, 4, false))).allMatch(result -> result.error() == null);
        assertThat(client.getCounters().resendCount()).isZero();
    }

    @Test
    void completesBurstWithoutError() {
        assertThat(awaitResults(offerCommits(3 * CAPACITY / 2, 2, false))).allMatch(result -> result.error() == null);
        assertThat(client.getCounters().resendCount()).isPositive();
    }

    @Test
    void retainsKeyedCommitsBehindNewOnes() {
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 7, true);
        offerCommits(CAPACITY / 3, 4, true);
        List<Result> later = awaitResults(offerCommits(CAPACITY / 3, 1, true));

        assertThat(later).filteredOn(result -> result.latencyMillis() < 1000).hasSizeGreaterThan(later.size() * 9 / 10);
        assertThat(surge).anyMatch(commit -> !commit.isDone());
        assertThat(awaitResults(surge)).allMatch(result -> result.error() == null);
    }

    @Test
    void closingClientEndsWaitingCalls() {
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 3, false);
        client.close();
        cluster.runSeconds(1);

        assertThat(surge).allMatch(CompletableFuture::isDone);
        assertThat(surge.get(surge.size() - 1).join().error()).isInstanceOf(RejectedException.class);
    }

    private VarveClient newClient() {
        return new VirtualProcess(cluster, "worker")
                .newClientBuilder(cluster.processes.keySet())
                .build();
    }

    private void assertRecovered(List<CompletableFuture<Result>> commits) {
        assertThat(awaitResults(commits)).allMatch(result -> result.error() == null && result.latencyMillis() < 200);
    }

    private List<CompletableFuture<Result>> offerCommits(int rate, int seconds, boolean hasKey) {
        List<CompletableFuture<Result>> commits = new ArrayList<>();
        for (int count = 0; count < rate * seconds; count++) {
            long startNanos = cluster.environment.nanoTime();
            CommitBuilder commit =
                    hasKey ? database.newCommit().idempotencyKey("job-" + keyCount++) : database.newCommit();
            if (block.length > 0) {
                commit.addBlock("events", block);
            }
            commits.add(commit.commitAsync().handle((receipt, error) -> {
                acknowledgedCount += error == null ? 1 : 0;
                return new Result((cluster.environment.nanoTime() - startNanos) / 1_000_000, error);
            }));
            cluster.environment.runFor(Duration.ofSeconds(1).dividedBy(rate));
        }
        return commits;
    }

    private List<Result> awaitResults(List<CompletableFuture<Result>> commits) {
        return cluster.environment.await(Futures.collectResults(commits));
    }
}
