package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.OffsetInfo;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Kills processes of three nodes and of a Spark cluster with two executors. A task waits at a gate, which is a file that the test
 * creates, so each fault happens while its job runs.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultTest {
    private static final int ROWS_PER_EPOCH = 40_000;
    private static final String PAYLOAD = "repeat(md5(string(id)), 30) AS payload";

    private Path directory;

    @AutoClose
    private SparkProcesses processes;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private TestDatabase varve;

    @BeforeEach
    void startNodes() throws IOException {
        directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "processes-");
        processes = new SparkProcesses(directory);
        cluster = LocalCluster.start(new ClusterConfig(directory).shardCount(1));
        varve = new TestDatabase(cluster, directory);
    }

    @Test
    void batchJobsOutliveTheLeader() throws IOException {
        // A task has one attempt, so the connector must hide each failover.
        SparkDriver spark = processes.startDriver("local[1]", "1g", "spark.default.parallelism=8");
        killLeaderAtGate("write", () -> {
            spark.writeRows(
                    "SELECT id, sha2(string(id), 512) AS payload FROM range(0, 200000, 1, 2) WHERE id != 90000 OR "
                            + formatGate("write"),
                    "append",
                    varve.getOptions("t"));
            return List.of();
        });
        assertThat(varve.getVersion()).isEqualTo(1);
        assertIds(200_000);

        varve.upsertRows("t", "SELECT i * 1000 AS id, 'replaced' AS payload FROM range(200) r(i)");
        spark.loadTable("t", varve.getOptions("t"));
        String sql = "SELECT count(*), sum(id), sum(length(payload)), max(payload) FROM t";
        assertThat(killLeaderAtGate("read", () -> spark.runQuery(sql + " WHERE id != 1 OR " + formatGate("read"))))
                .isEqualTo(varve.runQuery(sql));
    }

    @Test
    void streamStoresEachRecordOnce() throws IOException {
        String master = processes.startStandaloneCluster();

        // The first attempt of one task of epoch 0 stages blocks and never ends, so only a speculative attempt finishes
        // it.
        SparkDriver first = startStream(
                master,
                "CASE WHEN id = 39998 AND attempt_number() = 0 THEN %s WHEN id = %d THEN %s WHEN id = %d THEN %s ELSE true END"
                        .formatted(
                                formatGate("never"),
                                2 * ROWS_PER_EPOCH - 1,
                                formatGate("leader"),
                                3 * ROWS_PER_EPOCH - 1,
                                formatGate("driver")));
        killLeaderAtGate("leader", List::of);
        awaitGate("driver");
        assertThat(first.takeCounters().speculativeTaskCount()).isPositive();
        first.process().kill();
        assertIds(2 * ROWS_PER_EPOCH);

        // This driver dies after its commit of epoch 2, and before its checkpoint records that.
        SparkDriver second = startStream("local[2]", "id < %d OR %s".formatted(3 * ROWS_PER_EPOCH, formatGate("next")));
        awaitGate("next");
        second.process().kill();
        for (String file : List.of("offsets/3", "offsets/.3.crc", "commits/2", "commits/.2.crc")) {
            Files.delete(directory.resolve("checkpoint/" + file));
        }

        // This one repeats epoch 2, and is replaced during epoch 3 without noticing.
        SparkDriver zombie =
                startStream("local[2]", "id != %d OR %s".formatted(4 * ROWS_PER_EPOCH - 1, formatGate("zombie")));
        awaitGate("zombie");
        assertIds(3 * ROWS_PER_EPOCH);
        SparkDriver successor = startStream("local[2]", "true");
        waitUntil("the successor has stored two epochs", () -> countEpochs() >= 5);
        killLeader();
        Files.createFile(directory.resolve("zombie"));
        assertThatThrownBy(() -> zombie.runCommand("await-stream", "stream", ""))
                .hasMessageContainingAll("Epoch 3 was not stored", "Another driver");
        long epochCount = countEpochs();
        waitUntil("the successor has stored another epoch", () -> countEpochs() > epochCount);
        successor.process().kill();

        // A commit may still be in transit, so the number of epochs is unknown.
        assertThat(varve.runQuery("SELECT count(*) = count(DISTINCT id), count(*) = max(id) + 1, min(id), count(*) % "
                        + ROWS_PER_EPOCH + ", count(*) > " + epochCount * ROWS_PER_EPOCH + " FROM t"))
                .containsExactly(List.of("true", "true", "0", "0", "true"));
    }

    /** Streams consecutive ids, each of which must satisfy {@code condition}. */
    private SparkDriver startStream(String master, String condition) {
        SparkDriver spark = processes.startDriver(
                master,
                "1g",
                "spark.executor.memory=768m",
                "spark.speculation=true",
                "spark.speculation.quantile=0.5",
                "spark.speculation.efficiency.enabled=false",
                "spark.speculation.multiplier=1.1");
        spark.loadStream(
                "source", "rate-micro-batch", Map.of("rowsPerBatch", "" + ROWS_PER_EPOCH, "numPartitions", "2"));
        spark.startStream(
                "stream",
                "SELECT id, %s FROM (SELECT value AS id FROM source) WHERE %s".formatted(PAYLOAD, condition),
                "append",
                varve.getOptions(
                        "t",
                        "checkpointLocation",
                        directory.resolve("checkpoint").toString()));
        return spark;
    }

    private String formatGate(String name) {
        return "await_file('" + directory.resolve(name) + "')";
    }

    private void awaitGate(String name) {
        waitUntil("a task has reached the gate " + name, () -> Files.exists(directory.resolve(name + ".reached")));
    }

    private List<List<String>> killLeaderAtGate(String name, Supplier<List<List<String>>> job) throws IOException {
        CompletableFuture<List<List<String>>> result = CompletableFuture.supplyAsync(job);
        awaitGate(name);
        ServerProcess leader = cluster.findLeader(0);
        leader.getProcess().kill();
        Files.createFile(directory.resolve(name));
        leader.restart();
        return result.join();
    }

    private void killLeader() {
        cluster.findLeader(0).getProcess().kill();
    }

    private long countEpochs() {
        return varve.database.getSnapshot().listOffsets("spark/").toList().stream()
                .mapToLong(OffsetInfo::value)
                .sum();
    }

    private void assertIds(long rowCount) {
        assertThat(varve.runQuery("SELECT count(*), count(DISTINCT id), min(id), max(id) + 1 FROM t"))
                .containsExactly(List.of("" + rowCount, "" + rowCount, "0", "" + rowCount));
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(description, Duration.ofMinutes(4), condition);
    }
}
