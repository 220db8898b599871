package io.varve.client;

import static io.varve.client.ScriptedCluster.LEADER;
import static io.varve.client.ScriptedCluster.LOCAL;
import static io.varve.client.ScriptedCluster.STANDBY;
import static io.varve.client.ScriptedCluster.markReplayed;
import static io.varve.client.ScriptedCluster.newFailure;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static io.varve.protocol.v1.Request.OperationCase.GET_CLUSTER_STATUS;
import static io.varve.protocol.v1.Request.OperationCase.GET_SNAPSHOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ScriptedCluster.Attempt;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SnapshotDescriptor;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routing, failure detection and backoff. All times are virtual. */
class FailoverTest {
    private static final Response SNAPSHOT = Response.newBuilder()
            .setSnapshot(SnapshotDescriptor.newBuilder().setVersion(3))
            .build();

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VirtualEnvironment environment = cluster.environment;
    private final Database database =
            cluster.connect(cluster.newClientBuilder()).getDatabase("acme");

    @Test
    void sendsSmallCommitToLeaderAndSpreadsLargeCommits() {
        cluster.respond(COMMIT, newReceipt(1));

        assertThat(commitBlocks(database, 3, 100)).containsOnly(LEADER);
        assertThat(commitBlocks(database, 3, 2 << 20)).containsExactlyInAnyOrder(LOCAL, LEADER, STANDBY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:1", "127.0.0.1:1", "[::1]:1"})
    void sendsLargeCommitsToNodeOnItsHost(String address) {
        cluster.respond(COMMIT, newReceipt(1));
        Database other = cluster.connect(cluster.newClientBuilder().endpoints(LEADER + "," + address))
                .getDatabase("acme");

        assertThat(commitBlocks(other, 3, 2 << 20)).containsOnly(address);

        cluster.deadNodes.add(address);
        assertThat(commitBlocks(other, 1, 2 << 20))
                .hasSize(2)
                .startsWith(address)
                .doesNotHaveDuplicates();
    }

    @Test
    void sendsBlocksToTheUploadersThatTheLeaderNames() {
        cluster.respond(
                COMMIT,
                newReceipt(1).toBuilder()
                        .addUploaderAddresses("a:1")
                        .addUploaderAddresses("b:1")
                        .build(),
                newReceipt(1));

        assertThat(commitBlocks(database, 1, 64 << 10)).containsExactly(LEADER);
        assertThat(commitBlocks(database, 4, 64 << 10)).containsExactlyInAnyOrder("a:1", "a:1", "b:1", "b:1");
        assertThat(commitBlocks(database, 1, 100)).containsExactly(LEADER);
        environment.runFor(Duration.ofSeconds(10));
        assertThat(commitBlocks(database, 1, 64 << 10)).containsExactly(LEADER);
    }

    /** Returns the addresses of the attempts. */
    private List<String> commitBlocks(Database target, int commitCount, int blockBytes) {
        int earlierCount = cluster.getAttempts(COMMIT).size();
        byte[] content = new byte[blockBytes];
        environment.getRandom().nextBytes(content);
        for (int count = 0; count < commitCount; count++) {
            environment.await(target.newCommit().addBlock("events", content).commitAsync());
        }
        return cluster.getAttempts(COMMIT).stream()
                .skip(earlierCount)
                .map(Attempt::address)
                .toList();
    }

    @Test
    void declaresMaximumBlockSizeOnlyAfterLargeBlock() {
        NewBlock.Builder block = BlockCodec.compressBlock(new byte[3]);
        BlockContent.Builder content = BlockContent.newBuilder().setData(block.getData());
        content.getBlockBuilder().setUncompressedSize(3).setContentHash(block.getContentHash());
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.respond(
                Request.OperationCase.READ_BLOCK,
                newFailure(FailureCode.INVALID_ARGUMENT),
                Response.newBuilder().setBlockContent(content).build());
        Snapshot snapshot = environment.await(database.getSnapshotAsync());

        assertThat(environment.await(snapshot.readBlockAsync("events", 1))).hasSize(3);
        assertThat(environment.await(snapshot.readBlockAsync("events", 1))).hasSize(3);

        assertThat(cluster.getAttempts(Request.OperationCase.READ_BLOCK))
                .extracting(attempt -> attempt.request().getReadBlock().getMaxStoredSize())
                .containsExactly(256 << 10, Limits.MAX_STORED_BLOCK_BYTES, Limits.MAX_STORED_BLOCK_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancellingBlockReadStopsItsResends(boolean isLargeBlock) {
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.respond(
                Request.OperationCase.READ_BLOCK,
                newFailure(isLargeBlock ? FailureCode.INVALID_ARGUMENT : FailureCode.STORE_UNAVAILABLE),
                newFailure(FailureCode.STORE_UNAVAILABLE));
        CompletableFuture<byte[]> read =
                environment.await(database.getSnapshotAsync()).readBlockAsync("events", 1);
        environment.runFor(Duration.ofMillis(100));
        int attemptCount = cluster.getAttempts(Request.OperationCase.READ_BLOCK).size();

        read.cancel(false);
        environment.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getAttempts(Request.OperationCase.READ_BLOCK).size()).isEqualTo(attemptCount);
    }

    @Test
    void blockReadFailsWithUnwrappedException() {
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.respond(Request.OperationCase.READ_BLOCK, newFailure(FailureCode.BLOCK_NOT_FOUND));
        Snapshot snapshot = environment.await(database.getSnapshotAsync());

        assertThat(cluster.awaitFailure(snapshot.readBlockAsync("events", 1))).isInstanceOf(NotFoundException.class);
    }

    @Test
    void avoidsRestartedFirstEndpointWhileItWarmsUp() {
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.respond(Request.OperationCase.READ_BLOCK, newFailure(FailureCode.BLOCK_NOT_FOUND));
        Snapshot snapshot = environment.await(database.getSnapshotAsync());
        cluster.deadNodes.add(LOCAL);
        readBlocks(snapshot, 1);
        cluster.deadNodes.clear();

        assertThat(readBlocks(snapshot, 9)).containsOnly(LEADER);
        assertThat(readBlocks(snapshot, 3)).endsWith(LOCAL);
    }

    @Test
    void readsBlocksOnlyThroughEndpointsThatStillLead() {
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.respond(Request.OperationCase.READ_BLOCK, newFailure(FailureCode.BLOCK_NOT_FOUND));
        Database other = cluster.connect(cluster.newClientBuilder().endpoints(LEADER + "," + STANDBY))
                .getDatabase("acme");
        Snapshot snapshot = environment.await(other.getSnapshotAsync());
        assertThat(readBlocks(snapshot, 1)).containsOnly(LEADER);

        // The first endpoint has lost its shards, as after an eviction.
        cluster.respond(
                COMMIT, newReceipt(1).toBuilder().setLeaderAddress(STANDBY).build());
        cluster.promoteStandby();
        environment.await(other.newCommit().commitAsync());

        assertThat(readBlocks(snapshot, 1)).endsWith(STANDBY);
    }

    @Test
    void followsLeaderHint() {
        cluster.respond(
                COMMIT, newReceipt(1).toBuilder().setLeaderAddress(LOCAL).build());

        environment.await(database.newCommit().commitAsync());
        environment.await(database.newCommit().commitAsync());

        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsExactly(LEADER, LOCAL);
    }

    @Test
    void staysWithTheForwardingLeaderUntilItsUnknownSuccessorAnswers() {
        cluster.respond(
                COMMIT, newReceipt(1).toBuilder().setLeaderAddress(STANDBY).build());
        cluster.promoteStandby();
        cluster.unresponsiveNodes.add(STANDBY);
        assertThat(commitBlocks(database, 3, 100)).containsOnly(LEADER);

        cluster.unresponsiveNodes.clear();
        environment.runFor(Duration.ofSeconds(2));
        assertThat(commitBlocks(database, 3, 100)).startsWith(LEADER).endsWith(STANDBY);
    }

    @Test
    void resumesSoonAfterTakeoverFromKilledLeaderWithEmptyRetryBudget() {
        cluster.deadNodes.add(LEADER);
        cluster.script(
                COMMIT,
                attempt -> cluster.reply(
                        attempt,
                        cluster.isLeader(attempt.address()) ? newReceipt(1) : newFailure(FailureCode.NOT_LEADER)));
        cluster.runAfter(200, cluster::promoteStandby);

        environment.await(startCommits(5000));

        assertThat(cluster.getTimeMillis()).isLessThan(280);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesSoonAfterTakeoverFromUnresponsiveLeader(boolean answersProbes) {
        (answersProbes ? cluster.staleNodes : cluster.unresponsiveNodes).add(LEADER);
        cluster.script(COMMIT, attempt -> {
            if (cluster.isLeader(STANDBY) && attempt.address().equals(STANDBY)) {
                cluster.reply(attempt, newReceipt(1));
            }
        });
        cluster.runAfter(600, cluster::promoteStandby);

        environment.await(database.newCommit().commitAsync());

        assertThat(cluster.getTimeMillis()).isLessThan(900);
        assertThat(cluster.getAttempts(COMMIT)).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void clientWithOneCallAsksRarelyForTheNewLeader() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.respond(COMMIT, newReceipt(1));
        cluster.runAfter(600, cluster::promoteStandby);

        environment.await(database.newCommit().addBlock("events", new byte[1]).commitAsync());

        assertThat(cluster.getAttempts(GET_CLUSTER_STATUS)).hasSizeLessThan(10);
    }

    @Test
    void avoidsUnresponsiveLeaderUntilItRecovers() {
        cluster.respond(GET_SNAPSHOT, SNAPSHOT);
        cluster.unresponsiveNodes.add(LEADER);

        environment.await(database.getSnapshotAsync());
        environment.await(database.getSnapshotAsync());
        assertThat(cluster.getTimeMillis()).isLessThan(250);
        assertThat(cluster.getAttempts(GET_SNAPSHOT))
                .extracting(Attempt::address)
                .containsExactly(LEADER, STANDBY, STANDBY);

        cluster.unresponsiveNodes.clear();
        for (int index = 0; index < 200; index++) {
            environment.await(database.getSnapshotAsync());
            environment.runFor(Duration.ofMillis(10));
        }
        assertThat(cluster.getAttempts(GET_SNAPSHOT))
                .extracting(Attempt::address)
                .endsWith(LEADER);
    }

    @Test
    void prefersOriginalResultOfFirstAttemptToReplayOfResend() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.script(COMMIT, resend -> {
            cluster.reply(resend, markReplayed(newReceipt(4)));
            cluster.runAfter(
                    20, () -> cluster.getAttempts(COMMIT).get(0).response().complete(newReceipt(4)));
        });

        assertThat(environment.await(database.newCommit().commitAsync()).replayed())
                .isFalse();
        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsExactly(LEADER, STANDBY);
    }

    @Test
    void returnsReplayIfFirstAttemptStaysUnanswered() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.respond(COMMIT, markReplayed(newReceipt(4)));

        assertThat(environment.await(database.newCommit().commitAsync()).replayed())
                .isTrue();
        assertThat(cluster.getTimeMillis()).isLessThan(300);
    }

    @Test
    void doesNotResendWhileStoreIsSlow() {
        cluster.script(
                COMMIT,
                attempt -> cluster.runAfter(1500, () -> attempt.response().complete(newReceipt(1))));

        environment.await(startCommits(1000));

        assertThat(cluster.getAttempts(COMMIT)).hasSize(1000);
        assertThat(cluster.getAttempts(GET_CLUSTER_STATUS)).hasSizeLessThan(30);
    }

    @Test
    void limitsResendsDuringStoreStallToBudget() {
        cluster.script(
                COMMIT,
                attempt -> cluster.runAfter(7000, () -> attempt.response().complete(newReceipt(1))));

        environment.await(startCommits(5000));

        assertThat(cluster.getAttempts(COMMIT)).hasSizeBetween(5001, 6000);
    }

    @Test
    void waitsForRetryDelayOfOverloadedLeader() {
        cluster.respond(
                COMMIT,
                Failures.newResponse(Failures.newFailure(FailureCode.OVERLOADED, "Queue is full")
                        .setRetryDelayMs(700)),
                newReceipt(1));

        environment.await(database.newCommit().commitAsync());

        List<Attempt> attempts = cluster.getAttempts(COMMIT);
        assertThat(attempts).extracting(Attempt::address).containsExactly(LEADER, LEADER);
        assertThat(attempts.get(1).sendMillis() - attempts.get(0).sendMillis()).isBetween(700L, 1410L);
    }

    @Test
    void resendsAfterOwnPauseBeyondTimeout() {
        PausableEnvironment pausable = new PausableEnvironment();
        Database pausedDatabase = cluster.connect(cluster.newClientBuilder().environment(pausable))
                .getDatabase("acme");
        CompletableFuture<CommitResult> result = pausedDatabase.newCommit().commitAsync();

        pausable.pausedNanos = TimeUnit.MINUTES.toNanos(10);
        cluster.getAttempts(COMMIT).get(0).response().complete(newFailure(FailureCode.TIMEOUT));
        cluster.respond(
                COMMIT,
                newFailure(FailureCode.CONNECTION_LOST),
                newFailure(FailureCode.NOT_LEADER),
                markReplayed(newReceipt(8)));

        assertThat(environment.await(result).version()).isEqualTo(8);
    }

    @Test
    void staysWithTheStandbyThatForwardedToTheFailedLeader() {
        cluster.deadNodes.add(LEADER);
        cluster.respond(COMMIT, newFailure(FailureCode.LEADERSHIP_LOST), newReceipt(1));

        environment.await(database.newCommit().commitAsync());

        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsExactly(LEADER, STANDBY, STANDBY);
    }

    @Test
    void sendsFirstMutationOnceDespiteUnresponsiveFirstEndpoint() {
        cluster.unresponsiveNodes.add(LOCAL);
        cluster.respond(COMMIT, newReceipt(1));

        environment.await(cluster.newClientBuilder()
                .build()
                .getDatabase("acme")
                .newCommit()
                .commitAsync());

        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsExactly(LEADER);
    }

    @Test
    void failsAtConnectTimeoutIfNoEndpointWasEverReached() {
        cluster.deadNodes.addAll(List.of(LOCAL, LEADER));

        Throwable error =
                cluster.awaitFailure(cluster.newClientBuilder().build().createDatabaseAsync("acme"));

        assertThat(error).isInstanceOf(UnavailableException.class).hasMessageContaining("Scripted UNREACHABLE");
        assertThat(cluster.getTimeMillis()).isBetween(10_000L, 10_100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsFromFallbackIfNoNodeAnswers(boolean areNodesUnresponsive) {
        VarveClient client = cluster.connect(
                cluster.newClientBuilder().readFallback(request -> CompletableFuture.completedFuture(SNAPSHOT)));
        (areNodesUnresponsive ? cluster.unresponsiveNodes : cluster.deadNodes).addAll(List.of(LOCAL, LEADER, STANDBY));

        assertThat(environment
                        .await(client.getDatabase("acme").getSnapshotAsync())
                        .getVersion())
                .isEqualTo(3);
        assertThat(cluster.getTimeMillis()).isLessThan(450);
    }

    @Test
    void rejectsCallsWhilePendingBytesExceedLimit() {
        cluster.respond(COMMIT, newReceipt(1));
        Database limited =
                cluster.connect(cluster.newClientBuilder().maxPendingBytes(1)).getDatabase("acme");

        CompletableFuture<CommitResult> first = limited.newCommit().commitAsync();
        assertThat(cluster.awaitFailure(limited.newCommit().commitAsync()))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("maxPendingBytes");

        assertThat(environment
                        .await(first.thenCompose(result -> limited.newCommit().commitAsync()))
                        .version())
                .isEqualTo(1);
    }

    /** Returns the addresses that got the reads. */
    private List<String> readBlocks(Snapshot snapshot, int seconds) {
        cluster.attempts.clear();
        for (int index = 0; index < 100 * seconds; index++) {
            snapshot.readBlockAsync("events", 1);
            environment.runFor(Duration.ofMillis(10));
        }
        return cluster.getAttempts(Request.OperationCase.READ_BLOCK).stream()
                .map(Attempt::address)
                .toList();
    }

    private CompletableFuture<List<CommitResult>> startCommits(int count) {
        return Futures.collectResults(IntStream.range(0, count)
                .mapToObj(index -> database.newCommit().commitAsync())
                .toList());
    }

    /** A process sees its own pause as a jump of both clocks. */
    private final class PausableEnvironment implements Environment {
        long pausedNanos;

        @Override
        public long nanoTime() {
            return environment.nanoTime() + pausedNanos;
        }

        @Override
        public long currentTimeMillis() {
            return environment.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(pausedNanos);
        }

        @Override
        public RandomGenerator getRandom() {
            return environment.getRandom();
        }

        @Override
        public EventLoop newEventLoop() {
            return environment;
        }

        @Override
        public Executor getBackgroundExecutor() {
            return environment;
        }
    }
}
