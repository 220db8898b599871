package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stops the leader of a database while commits and reads arrive through another node. */
class FailoverTest {
    private static final int SEED_COUNT = Integer.getInteger("varve.seeds", 4);
    private static final int COMMIT_COUNT = 200;

    enum Fault {
        TERMINATE,
        KILL,
        PAUSE,
        PARTITION,
        STORE_PARTITION
    }

    @ParameterizedTest
    @EnumSource
    void commitsApplyOnceAndReadsContinue(Fault fault) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 8);
            String database = cluster.createDatabaseOn(0);
            long expectedTakeoverCount = cluster.countTakeovers() + cluster.countLedShards(0);
            List<Long> versions = new ArrayList<>();
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            for (int index = 0; index < COMMIT_COUNT; index++) {
                if (index == 20 + seed % 10) {
                    injectFault(cluster, fault);
                }
                Request commit = cluster.newCommit(database, BlockCodec.compressBlock(new byte[index + 1]));
                calls.add(sendUntilCommitted(cluster.getProcess(1 + index % 2), commit)
                        .thenAccept(versions::add));
                calls.add(verifyRead(
                        cluster.getProcess(1 + index % 2),
                        database,
                        versions.stream().reduce(0L, Math::max)));
                cluster.environment.runFor(Duration.ofMillis(10));
            }
            cluster.environment.await(Futures.collectResults(calls));
            cluster.runSeconds(20);

            cluster.awaitBalance(Duration.ZERO, cluster.getProcess(0));
            assertThat(versions)
                    .as("seed %s", seed)
                    .containsExactlyInAnyOrderElementsOf(
                            LongStream.rangeClosed(1, COMMIT_COUNT).boxed().toList());
            assertThat(cluster.countTakeovers()).as("seed %s", seed).isEqualTo(expectedTakeoverCount);

            cluster.healNetwork();
            cluster.getProcess(0).resume();
            cluster.getProcess(0).isStoreReachable = true;
            cluster.awaitBalance(Duration.ofSeconds(15));
        }
    }

    static void injectFault(VirtualCluster cluster, Fault fault) {
        switch (fault) {
            case TERMINATE -> cluster.terminateNode(0);
            case KILL -> cluster.getProcess(0).kill();
            case PAUSE -> cluster.getProcess(0).pause();
            case PARTITION -> cluster.isolateNode(0);
            case STORE_PARTITION -> cluster.getProcess(0).isStoreReachable = false;
        }
    }

    private static CompletableFuture<Long> sendUntilCommitted(VirtualProcess process, Request commit) {
        return process.transport
                .send(process.address, commit, TimeUnit.MINUTES.toNanos(1))
                .thenCompose(response -> response.hasReceipt()
                        ? CompletableFuture.completedFuture(
                                response.getReceipt().getVersion())
                        : sendUntilCommitted(process, commit));
    }

    private static CompletableFuture<Void> verifyRead(
            VirtualProcess process, String database, long acknowledgedVersion) {
        Request read = Request.newBuilder()
                .setDatabase(database)
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build();
        return process.node.handle(read).thenAccept(response -> {
            assertThat(response.hasSnapshot()).as("%s", response).isTrue();
            assertThat(response.getSnapshot().getVersion()).isGreaterThanOrEqualTo(acknowledgedVersion);
        });
    }
}
