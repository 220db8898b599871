package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Watch;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.testkit.MessageFault;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
    private VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 6);
    private String database = cluster.createDatabaseOn(0);

    @Test
    void onlyForwardedResponsesNameTheLeader() {
        Request commit = cluster.newCommit(database, BlockCodec.compressBlock(new byte[10]));
        Response forwarded = cluster.callNode(1, commit);
        Response direct = cluster.callNode(0, commit);

        assertThat(forwarded.getLeaderAddress()).isEqualTo(cluster.getProcess(0).address);
        assertThat(forwarded.getReceipt().getVersion()).isEqualTo(1);
        assertThat(direct.getLeaderAddress()).isEmpty();
        assertThat(direct.getReceipt()).isEqualTo(forwarded.getReceipt());
    }

    @Test
    void largeUncompressedBlockIsUploadedAndReadableOnEveryNode() {
        byte[] content = generateBytes(2 << 20);
        CommitReceipt receipt = commitUncompressed(content).getReceipt();

        assertThat(cluster.listKeys("shards/" + Requests.getShard(database, cluster.shardCount) + "/data/"))
                .hasSize(1);
        for (int index = 0; index < 3; index++) {
            assertThat(BlockCodec.decompressBlock(readBlock(index, receipt).getBlockContent()))
                    .isEqualTo(content);
        }
    }

    @Test
    void missingBlockObjectIsAnErrorUnlessCached() {
        CommitReceipt receipt = commitUncompressed(generateBytes(2 << 20)).getReceipt();
        BlockContent cached = readBlock(1, receipt).getBlockContent();
        List<String> keys = cluster.listKeys("shards/" + Requests.getShard(database, cluster.shardCount) + "/data/");
        cluster.store.delete(keys).join();

        assertThat(readBlock(1, receipt).getBlockContent()).isEqualTo(cached);
        Failure failure = readBlock(2, receipt).getFailure();
        assertThat(failure.getCode()).isEqualTo(FailureCode.CORRUPT_DATA);
        assertThat(failure.getMessage()).contains(keys.get(0));
    }

    @Test
    void readReplaysNoLogWhileTheLeaderIsOnlyLate() {
        CommitReceipt receipt = commitUncompressed(generateBytes(100)).getReceipt();
        cluster.runSeconds(1);
        AtomicInteger rootReadCount = new AtomicInteger();
        // Every walk of a log reads its root.
        cluster.testbed
                .store()
                .getFaults()
                .addObserver(request -> rootReadCount.addAndGet(
                        request.operation() == Operation.GET && request.keyClass() == KeyClass.ROOT ? 1 : 0));
        cluster.testbed.network().getFaults().clear();
        cluster.testbed
                .network()
                .getFaults()
                .addRule(
                        MessageFault.DELAY,
                        () -> Duration.ofMillis(1500),
                        message -> message.request().hasReadBlock() && !message.isResponse());
        long startNanos = cluster.environment.nanoTime();

        assertThat(readBlock(1, receipt).hasBlockContent()).isTrue();

        assertThat(Duration.ofNanos(cluster.environment.nanoTime() - startNanos).toMillis())
                .isBetween(1500L, 2000L);
        assertThat(rootReadCount).hasValue(0);
    }

    @Test
    void onlyCandidatesReplayTheLogWhileTheStandbyIsBusy() {
        cluster = VirtualCluster.startBalanced(1, 12, 12);
        database = cluster.createDatabaseOn(0);
        CommitReceipt receipt = commitUncompressed(generateBytes(100)).getReceipt();
        cluster.runSeconds(1);
        String rootKey = "shards/" + Requests.getShard(database, cluster.shardCount) + "/root";
        Set<SimulatedProcess> rootReaders = new HashSet<>();
        cluster.testbed.store().getFaults().addObserver(request -> {
            if (request.operation() == Operation.GET && request.key().equals(rootKey)) {
                rootReaders.add(request.sender());
            }
        });
        // No takeover ends, and no replica answers.
        cluster.processes.values().forEach(process -> process.isHangingKey = key -> key.startsWith("streams/"));
        cluster.getProcess(0).kill();
        cluster.runSeconds(1);

        Request read = Request.newBuilder()
                .setDatabase(database)
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build();
        cluster.processes.values().stream()
                .filter(VirtualProcess::isAlive)
                .forEach(process -> process.node.handle(read));
        cluster.runSeconds(5);

        assertThat(rootReaders).hasSizeBetween(1, 3);
        cluster.processes.values().forEach(process -> process.isHangingKey = key -> false);
        cluster.runSeconds(15);
        assertThat(readBlock(5, receipt).hasBlockContent()).isTrue();
    }

    /** One of the two nodes is the standby, and the other sends its reads there. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void longWatchEndsWithoutFailureOnNodeThatCannotReachTheLeader(int index) {
        Set<String> link = Set.of(cluster.getProcess(0).address, cluster.getProcess(index).address);
        cluster.dropsMessage = (from, to) -> link.contains(from) && link.contains(to);
        cluster.runSeconds(30);

        Response response = cluster.callNode(
                index,
                Request.newBuilder()
                        .setDatabase(database)
                        .setWatch(Watch.newBuilder().setWaitMs(Limits.MAX_WATCH_WAIT_MILLIS))
                        .build());

        assertThat(response.hasHistoryPage()).as("%s", response).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void blockReadPostponesLogReplayOnlyWhileTheLeaderAnswersProbes(int firstIndex) {
        CommitReceipt receipt = commitUncompressed(generateBytes(100)).getReceipt();
        String leaderAddress = cluster.getProcess(0).address;
        // Drops the forwarded read, but not the probe that follows it.
        String readerAddress = cluster.getProcess(firstIndex).address;
        AtomicInteger requestCount = new AtomicInteger();
        cluster.dropsRequest = (from, to) ->
                from.equals(readerAddress) && to.equals(leaderAddress) && requestCount.getAndIncrement() == 0;
        assertThat(measureReadMillis(firstIndex, receipt)).isBetween(1000L, 2000L);

        cluster.isolateNode(0);
        assertThat(measureReadMillis(3 - firstIndex, receipt)).isLessThan(400);
    }

    @Test
    void blockReadLeavesAnIsolatedLeaderAsSoonAfterABriefLossOfAllItsRequests() {
        // The loss hits a probe in about a quarter of the seeds.
        for (int seed = 1; seed <= 50; seed++) {
            cluster = VirtualCluster.startBalanced(seed, 3, 6);
            database = cluster.createDatabaseOn(0);
            verifyReadsAfterBriefLoss();
        }
    }

    private void verifyReadsAfterBriefLoss() {
        CommitReceipt receipt = commitUncompressed(generateBytes(100)).getReceipt();
        String leaderAddress = cluster.getProcess(0).address;
        long startNanos = cluster.environment.nanoTime();
        cluster.dropsRequest =
                (from, to) -> to.equals(leaderAddress) && cluster.environment.nanoTime() - startNanos < 10_000_000;
        assertThat(measureReadMillis(1, receipt)).isBetween(1000L, 2000L);

        cluster.isolateNode(0);
        assertThat(measureReadMillis(2, receipt)).isLessThan(400);
    }

    private long measureReadMillis(int index, CommitReceipt receipt) {
        long startNanos = cluster.environment.nanoTime();
        assertThat(readBlock(index, receipt).hasBlockContent()).isTrue();
        return Duration.ofNanos(cluster.environment.nanoTime() - startNanos).toMillis();
    }

    @Test
    void anyBlockOfFourMebibytesIsValid() {
        assertThat(commitUncompressed(generateBytes(4 << 20)).hasReceipt()).isTrue();
    }

    @Test
    void blockThatCompressesAboveTheLimitIsInvalid() {
        Failure failure = commitUncompressed(generateBytes(5 << 20)).getFailure();

        assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(failure.getMessage()).contains("the limit is " + Limits.MAX_STORED_BLOCK_BYTES);
    }

    @Test
    void lostResponseOfAppliedCommitIsUncertain() {
        cluster.dropsMessage = (from, to) -> from.startsWith("node0");
        Request commit = cluster.newCommit(database, BlockCodec.compressBlock(new byte[10]));

        assertThat(cluster.callNode(1, commit).getFailure().getCode()).isEqualTo(FailureCode.LEADERSHIP_LOST);
        assertThat(cluster.callNode(1, commit).getReplayed()).isTrue();
    }

    @Test
    void nodeWithBrokenLinkToTheLeaderRefusesMutationsAndNamesTheLeader() {
        cluster.dropsRequest = (from, to) -> from.startsWith("node1") && to.startsWith("node0");
        cluster.runSeconds(1);
        Response response = cluster.callNode(1, cluster.newCommit(database, BlockCodec.compressBlock(new byte[10])));

        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.NOT_LEADER);
        assertThat(response.getLeaderAddress()).isEqualTo(cluster.getProcess(0).address);
    }

    @Test
    void requestIsHeldUntilTheShardHasALeader() {
        cluster.getProcess(0).kill();
        Response response = cluster.callNode(1, cluster.newCommit(database, BlockCodec.compressBlock(new byte[10])));

        assertThat(response.getReceipt().getVersion()).isEqualTo(1);
    }

    @Test
    void forwardedRequestIsNotForwardedAgain() {
        Request commit = cluster.newCommit(database, BlockCodec.compressBlock(new byte[10])).toBuilder()
                .setInternal(InternalContext.getDefaultInstance())
                .setReceiver(NodeIdentity.getDefaultInstance())
                .build();

        assertThat(cluster.callNode(1, commit).getFailure().getCode()).isEqualTo(FailureCode.NOT_LEADER);
    }

    private Response commitUncompressed(byte[] content) {
        return cluster.callNode(
                1,
                cluster.newCommit(database, NewBlock.newBuilder().setUncompressedData(ByteString.copyFrom(content))));
    }

    private Response readBlock(int nodeIndex, CommitReceipt receipt) {
        ReadBlock.Builder read = ReadBlock.newBuilder()
                .setVersion(receipt.getVersion())
                .setTable("events")
                .setBlockId(receipt.getFirstBlockId());
        return cluster.callNode(
                nodeIndex,
                Request.newBuilder().setDatabase(database).setReadBlock(read).build());
    }

    private byte[] generateBytes(int size) {
        byte[] content = new byte[size];
        cluster.environment.getRandom().nextBytes(content);
        return content;
    }
}
