package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.ChangeFeed;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeFeedTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 4);
    private final String name = cluster.createDatabaseOn(0);
    private final VirtualProcess process = new VirtualProcess(cluster, "worker");
    private final VarveClient client = VarveClient.builder()
            .endpoints("node0:7400,node1:7400,node2:7400")
            .transport(process.transport)
            .environment(process.getEnvironment())
            .callbackExecutor(Runnable::run)
            .build();
    private final Database database = client.getDatabase(name);
    private final List<Long> versions = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void returnsEachVersionOnceAcrossFailover(FailoverTest.Fault fault) {
        CompletableFuture<Void> watch = startWatch();
        List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            if (index == 20) {
                FailoverTest.injectFault(cluster, fault);
            }
            commits.add(database.newCommit().addBlock("events", new byte[1]).commitAsync());
            cluster.environment.runFor(Duration.ofMillis(70));
        }
        cluster.environment.await(Futures.collectResults(commits));
        cluster.runSeconds(5);

        assertThat(watch).isNotDone();
        assertThat(versions).isEqualTo(LongStream.rangeClosed(1, 60).boxed().toList());
    }

    @Test
    void answersWithoutWaitingForThePollTimeout() {
        CompletableFuture<Void> watch = startWatch();
        for (long version = 1; version <= 5; version++) {
            cluster.environment.runFor(Duration.ofMillis(200));
            cluster.environment.await(
                    database.newCommit().addBlock("events", new byte[1]).commitAsync());
            cluster.environment.runFor(Duration.ofMillis(10));
            assertThat(versions).endsWith(version);
        }

        cluster.environment.await(client.dropDatabaseAsync(name));
        cluster.environment.await(client.createDatabaseAsync(name));

        for (CompletableFuture<Void> endedWatch : List.of(watch, startWatch())) {
            assertThatThrownBy(() -> cluster.environment.await(endedWatch))
                    .hasCauseInstanceOf(NotFoundException.class)
                    .hasMessageContaining("was dropped");
        }
    }

    private CompletableFuture<Void> startWatch() {
        ChangeFeed feed = database.watch(0);
        AtomicLong lastVersion = new AtomicLong();
        return Futures.repeatWhile(
                () -> feed.pollAsync(lastVersion.get()).thenApply(page -> {
                    for (VersionInfo version : page) {
                        versions.add(version.version());
                        lastVersion.set(version.version());
                    }
                    return true;
                }),
                process);
    }
}
