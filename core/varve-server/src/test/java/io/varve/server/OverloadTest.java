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
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The client library against one shard whose event loop runs 1,000 tasks a second, in virtual time. */
@ParameterizedClass
@MethodSource("listSeeds")
class OverloadTest {
    /** Log writes use the rest of the event loop's time. With their usual pacing and copies, the capacity would be 740. */
    private static final int CAPACITY = 970;

    /** {@code error} is null for an acknowledged commit. */
    private record Result(long latencyMillis, Throwable error) {}

    private final VirtualCluster cluster;
    private final VarveClient client;
    private final String databaseName;
    private Database database;
    private final List<CompletableFuture<Result>> allCommits = new ArrayList<>();
    private int acknowledgedCount;
    private int keyCount;
    private byte[] block = new byte[0];

    OverloadTest(int seed) {
        cluster = VirtualCluster.startBalanced(seed, 1, 1);
        client = newClientBuilder().build();
        databaseName = cluster.createDatabaseOn(0);
        database = client.getDatabase(databaseName);
        cluster.getProcess(0).taskNanos = 1_000_000;
    }

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("varve.seed", 1);
        return IntStream.rangeClosed(firstSeed, Integer.getInteger("varve.seeds", firstSeed));
    }

    @AfterEach
    void assertNoRejectedCommitWasApplied() {
        awaitResults(allCommits);
        assertThat(cluster.environment
                        .await(newClientBuilder()
                                .build()
                                .getDatabase(databaseName)
                                .getSnapshotAsync())
                        .getVersion())
                .isBetween(
                        (long) acknowledgedCount,
                        acknowledgedCount + client.getCounters().uncertainCount());
    }

    @Test
    void keepsGoodputAtThreeTimesCapacityAndRecovers() {
        offerCommits(3 * CAPACITY, 9, false);
        int initialAcknowledgedCount = acknowledgedCount;
        long initialResendCount = client.getCounters().resendCount();
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 3, false);
        assertThat(acknowledgedCount).isGreaterThan(12 * CAPACITY * 9 / 10);
        assertThat(client.getCounters().resendCount() - initialResendCount)
                .isLessThan((acknowledgedCount - initialAcknowledgedCount) / 5);

        offerCommits(CAPACITY / 3, 2, false);
        assertRecovered(offerCommits(CAPACITY / 3, 5, false));
        assertThat(surge).anyMatch(commit -> !commit.isDone());
    }

    @Test
    void failsNoCommitWhileNodeIsTemporarilySlow() {
        offerCommits(CAPACITY / 3, 2, false);
        cluster.getProcess(0).taskNanos *= 5;
        List<CompletableFuture<Result>> commits = offerCommits(CAPACITY / 3, 25, false);
        cluster.getProcess(0).taskNanos /= 5;
        offerCommits(CAPACITY / 3, 20, false);

        assertThat(commits).allMatch(CompletableFuture::isDone);
        assertThat(awaitResults(commits))
                .allMatch(result -> result.error() == null)
                .anyMatch(result -> result.latencyMillis() > 10_000);
    }

    @Test
    void drainsBacklogAtNearlyFullCapacity() {
        int rate = CAPACITY * 3 / 5;
        offerCommits(rate, 2, false);
        cluster.getProcess(0).taskNanos *= 5;
        List<CompletableFuture<Result>> backlog = offerCommits(rate, 3, false);
        cluster.getProcess(0).taskNanos /= 5;

        offerCommits(rate, 5, false);

        assertThat(backlog).allMatch(commit -> commit.isDone() && commit.join().latencyMillis() < 5000);
    }

    @Test
    void shedKeyedCommitsEndWithDefiniteAnswers() {
        database = newClientBuilder().timeout(Duration.ofSeconds(8)).build().getDatabase(databaseName);
        cluster.getProcess(0).linkNanosPerByte = 500;
        block = new byte[32 << 10];
        cluster.environment.getRandom().nextBytes(block);

        assertThat(awaitResults(offerCommits(100, 12, true)))
                .filteredOn(result -> result.error() != null)
                .isNotEmpty()
                .allMatch(result -> result.error() instanceof UnavailableException);
    }

    @Test
    void drainsBacklogAlthoughStoreHasBecomeSlower() {
        offerCommits(CAPACITY / 3, 2, false);
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 4, false);
        cluster.getProcess(0).storeSlowdown = 5;
        offerCommits(CAPACITY / 10, 30, false);

        assertThat(surge).allMatch(commit -> commit.isDone() && commit.join().error() == null);
    }

    @Test
    void failsOldestPlainCommitsAtMemoryLimit() {
        database = newClientBuilder().maxPendingBytes(5 << 20).build().getDatabase(databaseName);
        List<CompletableFuture<Result>> surge = offerCommits(3 * CAPACITY, 7, false);
        List<CompletableFuture<Result>> keyed = offerCommits(3 * CAPACITY, 1, true);
        surge.addAll(offerCommits(3 * CAPACITY, 3, false));

        assertThat(awaitResults(keyed)).allMatch(result -> result.error() == null);
        assertThat(awaitResults(surge))
                .filteredOn(result -> result.error() != null)
                .isNotEmpty()
                .allMatch(result -> result.error() instanceof UnavailableException
                        && result.error().getMessage().contains("maxPendingBytes")
                        && result.latencyMillis() > 500);
    }

    @Test
    void resolvesStarvingKeyedCommitsAtMemoryLimit() {
        database = newClientBuilder().maxPendingBytes(16 << 20).build().getDatabase(databaseName);
        cluster.getProcess(0).linkNanosPerByte = 500;
        block = new byte[32 << 10];
        cluster.environment.getRandom().nextBytes(block);
        List<CompletableFuture<Result>> surge = offerCommits(100, 30, true);

        assertThat(surge.subList(0, surge.size() / 2)).allMatch(CompletableFuture::isDone);
        assertThat(awaitResults(surge))
                .filteredOn(result -> result.error() != null)
                .isNotEmpty()
                .allMatch(result -> result.error() instanceof UnavailableException && result.latencyMillis() < 15_000);
    }

    @Test
    void recoversAtHighLoadAfterMemoryLimitWasReached() {
        database = newClientBuilder().maxPendingBytes(5 << 20).build().getDatabase(databaseName);
        offerCommits(3 * CAPACITY, 5, false);
        offerCommits(CAPACITY * 4 / 5, 2, false);

        assertThat(awaitResults(offerCommits(CAPACITY * 4 / 5, 3, false)))
                .filteredOn(result -> result.latencyMillis() > 1000)
                .hasSizeLessThan(CAPACITY / 50);
    }

    @Test
    void sendsNoCommitJustBeforeItsDeadline() {
        database = newClientBuilder().timeout(Duration.ofSeconds(6)).build().getDatabase(databaseName);
        List<CompletableFuture<Result>> surge = offerCommits(2 * CAPACITY, 12, false);

        assertThat(acknowledgedCount).isGreaterThan(12 * CAPACITY * 9 / 10);
        assertThat(awaitResults(surge))
                .filteredOn(result -> result.error() != null)
                .isNotEmpty()
                .allMatch(result -> result.error() instanceof UnavailableException && result.latencyMillis() > 5000);
    }

    @Test
    void boundsLatencyOnSaturatedStoreLink() {
        // The link carries about 60 blocks a second.
        cluster.getProcess(0).linkNanosPerByte = 500;
        block = new byte[32 << 10];
        cluster.environment.getRandom().nextBytes(block);
        offerCommits(10, 2, false);
        offerCommits(180, 12, false);
        int initialAcknowledgedCount = acknowledgedCount;
        offerCommits(180, 8, false);

        assertThat(acknowledgedCount - initialAcknowledgedCount).isGreaterThan(8 * 45);
        offerCommits(10, 4, false);
        assertRecovered(offerCommits(10, 1, false));
        // While the backlog drains, a commit needs an upload and a log write, about 125 ms, and may wait for a pack.
        List<Result> results = awaitResults(offerCommits(10, 8, false));
        assertThat(results)
                .allMatch(result -> result.error() == null && result.latencyMillis() < 500)
                .filteredOn(result -> result.latencyMillis() < 200)
                .hasSizeGreaterThan(results.size() / 2);

        // Uploads replace inline blocks until the link has been fast for 30 s.
        awaitResults(allCommits);
        cluster.runSeconds(35);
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
        assertThat(awaitResults(offerCommits(5 * CAPACITY, 2, false))).allMatch(result -> result.error() == null);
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

    private VarveClient.Builder newClientBuilder() {
        return new VirtualProcess(cluster, "worker")
                .newClientBuilder(cluster.processes.keySet())
                .timeout(Duration.ofSeconds(30));
    }

    private void assertRecovered(List<CompletableFuture<Result>> commits) {
        assertThat(awaitResults(commits))
                .allMatch(result -> result.error() == null)
                .filteredOn(result -> result.latencyMillis() >= 200)
                .hasSizeLessThanOrEqualTo(commits.size() / 100);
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
        allCommits.addAll(commits);
        return commits;
    }

    private List<Result> awaitResults(List<CompletableFuture<Result>> commits) {
        return cluster.environment.await(Futures.collectResults(commits));
    }
}
