package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a database. All share one node with TLS and tokens, and one driver, which end with this process. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SparkTestBase {
    static SparkDriver spark;
    private static LocalCluster cluster;

    @TempDir
    Path directory;

    @AutoClose
    TestDatabase varve;

    @BeforeAll
    static void startProcesses() throws IOException {
        if (cluster == null) {
            Path logDirectory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "processes-");
            // A task has two attempts.
            spark = new SparkProcesses(logDirectory)
                    .startDriver(
                            "local[3,2]",
                            "1g",
                            "spark.sql.shuffle.partitions=2",
                            "spark.serializer=org.apache.spark.serializer.KryoSerializer");
            cluster = LocalCluster.start(new ClusterConfig(logDirectory)
                    .nodeCount(1)
                    .shardCount(1)
                    .profile(LatencyProfile.NONE)
                    .secured(true));
        }
    }

    @BeforeEach
    void openDatabase() {
        varve = createDatabase();
    }

    TestDatabase createDatabase() {
        return new TestDatabase(cluster, directory);
    }

    static String formatOptions(Map<String, String> options) {
        return options.entrySet().stream()
                .map(option -> "%s '%s'".formatted(option.getKey(), option.getValue()))
                .collect(Collectors.joining(", "));
    }

    /** {@code sql} must be valid in both dialects, and name only the table {@code t}. */
    void assertSameResult(String sql) {
        spark.loadTable("t", varve.getOptions("t"));
        assertThat(spark.runQuery(sql)).isNotEmpty().isEqualTo(varve.runQuery(sql));
    }

    /** Also requires that {@code command} makes no version and leaves no transaction. */
    void assertRefused(ThrowingCallable command, String... messageParts) {
        long version = varve.getVersion();
        assertThatThrownBy(command)
                .isInstanceOf(SparkDriver.CommandException.class)
                .hasMessageContainingAll(messageParts);
        assertThat(varve.getVersion()).isEqualTo(version);
        assertThat(varve.database.listTransactions().toList()).isEmpty();
    }
}
