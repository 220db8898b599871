package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.protocol.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client's stalled commits must not delay its commits to other shards. One node has two shards, in virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class ClientIsolationTest {
    private final VirtualCluster cluster = new VirtualCluster(1, 2);
    private final VarveClient client;
    private final List<Database> stalledDatabases;
    private final Database otherDatabase;

    ClientIsolationTest() {
        cluster.optionsCustomizer = options -> options.pendingRequestBytes(32 << 20);
        cluster.startNode(0);
        cluster.awaitBalance(Duration.ofSeconds(15));
        client = new VirtualProcess(cluster, "worker")
                .newClientBuilder(cluster.processes.keySet())
                .timeout(Duration.ofSeconds(30))
                .maxPendingBytes(512 << 20)
                .build();
        stalledDatabases = createDatabases(0, 200);
        otherDatabase = createDatabases(1, 1).get(0);
    }

    @Test
    @ExpectedToFail("After sheds of eight databases, the client's window covers the whole node")
    void stalledShardDelaysNoCommitToAnother() {
        byte[] block = new byte[64 << 10];
        cluster.environment.getRandom().nextBytes(block);
        cluster.getProcess(0).isUnwritableKey = key -> key.startsWith("shards/0/pack/");
        List<CompletableFuture<?>> otherCommits = new ArrayList<>();
        for (int tick = 0; tick < 700; tick++) {
            for (int index = 6 * tick; index < 6 * (tick + 1); index++) {
                var unused = stalledDatabases
                        .get(index % stalledDatabases.size())
                        .newCommit()
                        .addBlock("events", block)
                        .commitAsync();
            }
            otherCommits.add(
                    otherDatabase.newCommit().addBlock("events", new byte[1024]).commitAsync());
            cluster.environment.runFor(Duration.ofMillis(100));
        }
        cluster.runSeconds(31);
        assertThat(otherCommits.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .count())
                .as("failed commits")
                .isZero();
    }

    private List<Database> createDatabases(int shard, int count) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "tenant" + number)
                .filter(name -> Requests.getShard(name, cluster.shardCount) == shard)
                .limit(count)
                .map(name -> client.getDatabase(cluster.createDatabase(0, name)))
                .toList();
    }
}
