package io.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.varve.bench.report.Report;
import io.varve.node.options.DurationConverter;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchCommandTest {
    private static final String SMALL_LOAD = " --rate 200 --warmup 1s --duration 3s --workers 2 --seed 1";
    private static final String SMALL_STEADY_LOAD =
            " --rate 50 --retain 4s --warmup 12s --duration 12s --databases 5 --nodes 1 --shards 2 --workers 2 --clients-per-worker 3 --seed 1 --node-jvm-option=-Xms256m";

    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @Tag("slow")
    @Test
    void measuresAndVerifiesFleetOnItsOwnCluster() throws IOException {
        Report report = runBench(
                "fleet --uncached-reads 100 --lost-share 0.05 --databases 100 --nodes 1 --shards 2 --node-jvm-option=-Xms128m"
                        + SMALL_LOAD);

        assertThat(List.of(
                        "commits_per_second",
                        "commit_p50_ms",
                        "commit_p99_ms",
                        "commit_p999_ms",
                        "quiet_commit_p99_ms",
                        "read_p99_ms",
                        "uncached_read_p99_ms",
                        "lost_message_commit_p99_ms",
                        "store_put_p50_ms",
                        "store_put_p99_ms",
                        "store_writes_per_commit",
                        "usd_per_million_commits",
                        "commits_per_node_cpu_second",
                        "node_live_heap_mib"))
                .allSatisfy(
                        field -> assertThat(report.getNumber(field)).isFinite().isPositive());
    }

    @Tag("slow")
    @Test
    void onlyACustomEndpointReadsAndBillsTheMarker() throws IOException {
        String arguments =
                "hot --content json --precompressed --store-discards-bodies --nodes 1 --shards 2 --node-jvm-option=-Xms128m"
                        + SMALL_LOAD;
        Report managed = runBench(arguments);
        Report custom = runBench(arguments + " --custom-endpoint");

        assertThat(managed.getNumber("store_marker_checks_per_commit")).isZero();
        assertThat(custom.getNumber("store_marker_checks_per_commit"))
                .isGreaterThan(custom.getNumber("store_segment_writes_per_commit"));
        assertThat(countReadsAndListings(custom)).isGreaterThan(custom.getNumber("store_writes_per_commit"));
        assertThat(managed.getNumber("node_cpu_us_per_commit")).isPositive();
    }

    private static double countReadsAndListings(Report report) {
        return report.getNumber("store_reads_per_commit") + report.getNumber("store_listings_per_commit");
    }

    @Tag("slow")
    @Test
    void steadyRemovesReadsAndExpiresAndIsComparedWithItsControl() throws IOException {
        Report report = runBench("steady --keys 20000 --filter-cache-ratio 0.1" + SMALL_STEADY_LOAD, 1);

        assertThat(report.getNumber("removed_to_added_block_ratio")).isBetween(0.8, 1.0);
        assertThat(report.getNumber("read_to_written_byte_ratio")).isBetween(0.5, 2.0);
        assertThat(report.getNumber("expired_version_count")).isPositive();
        assertThat(report.getNumber("key_filter_mib") / report.getNumber("node_index_cache_mib"))
                .isBetween(0.059, 0.061);
        assertThat(report.getNumber("small_commit_to_control_p99_ratio")).isPositive();
        assertThat(report.toJson())
                .containsPattern(
                        "\"control\":.*\"removed_to_added_block_ratio\":0.0,\"read_to_written_byte_ratio\":0.0");
    }

    @Tag("slow")
    @Test
    void steadyVerifiesCompactedTables() throws IOException {
        Report report = runBench("steady --rows --keys 0 --filter-cache-ratio 0 --no-control" + SMALL_STEADY_LOAD, 1);

        assertThat(report.getNumber("expired_version_count")).isPositive();
        assertThat(report.getNumber("sampled_block_count")).isLessThan(report.getNumber("verified_version_count"));
        assertThat(report.getNumber("unverified_table_count")).isZero();
    }

    @Tag("slow")
    @Test
    void measuresAndVerifiesTypedAppends() throws IOException {
        Report report = runBench("fleet --rows --databases 100 --nodes 1 --shards 2" + SMALL_LOAD);

        assertThat(report.getNumber("commit_p99_ms")).isFinite().isPositive();
        assertThat(report.getNumber("failed_count")).isZero();
    }

    @Tag("slow")
    @Test
    void disturbancesAreReportedAndLoseNoCommit() throws IOException {
        Report report = runBench(
                "disturbance --events crash,network_delay,failing_log --cpus 0 --fault-duration 4s --recovery 8s --databases 20 --nodes 3 --shards 6 --node-jvm-option=-Xms128m"
                        + SMALL_LOAD);

        assertThat(report.getNumber("calm_commit_p99_ms")).isPositive();
        assertThat(report.getNumber("commit_max_ms")).isGreaterThan(150);
        assertThat(report.toJson())
                .containsPattern("\"name\":\"failing_log\"[^}]*\"read_max_ms\":[0-9][^}]*\"recovery_ms\":[1-9]");
    }

    @Tag("slow")
    @Test
    void importsSurviveFaultsAndLeaveNoOrphan() throws IOException {
        Report report = runBench(
                "import --imports 20 --batches 10 --batch-size 1000 --faults --lease 3s --databases 10 --nodes 2 --shards 2 --node-argument=--sweep-interval=500ms --node-jvm-option=-Xms128m"
                        + SMALL_LOAD);

        assertThat(report.getNumber("import_seconds")).isPositive();
        assertThat(report.toJson()).contains("\"committed_count\":16,\"killed_count\":4", "\"orphan_object_count\":0");
    }

    @Tag("slow")
    @Test
    void contendingAndLargeCommitsAreVerifiedBesideTheirNeighbors() throws IOException {
        Report report = runBench(
                "isolation --floods contention,large_commits --flood-scale 0.05 --databases 10 --nodes 1 --node-jvm-option=-Xms128m --rate 200 --warmup 1s --duration 6s");

        assertThat(report.toJson())
                .containsPattern("\"neighbor_p99_ratio\":[0-9]")
                .containsPattern("\"refusal_p99_ms\":[0-9]")
                .containsPattern("\"removal_p50_ms\":[0-9]");
    }

    @Tag("slow")
    @Test
    void tableWorkAndSearchesAreVerifiedBesideTheirNeighbors() throws IOException {
        Report report = runBench(
                "isolation --floods text_lists,wide_rows,sparse_rows,many_tables,database_searches --flood-scale 0.02 --databases 10 --nodes 1 --node-jvm-option=-Xms128m --rate 100 --warmup 1s --duration 12s");

        assertThat(report.getNumber("failed_count")).isZero();
        assertThat(report.toJson())
                .containsPattern("\"database_searches\":\\{[^}]*\"calls_per_second\":[1-9]")
                .contains("\"compaction_count\"");
    }

    @Tag("slow")
    @Test
    void measuresReadsAndScans() throws IOException {
        Report report = runBench(
                "read --scan-mib 32 --databases 10 --nodes 1 --shards 2 --store-profile none --node-jvm-option=-Xms128m"
                        + SMALL_LOAD);

        assertThat(report.getNumber("latest_to_get_p99_ratio")).isPositive();
        assertThat(report.toJson()).containsPattern("\"cold_stored_gb_per_second\":[0-9]");
    }

    @Test
    void usesRunningClusterAndRefusesExistingDatabases(@TempDir Path directory) throws IOException {
        try (NodeServer node = NodeServer.start(
                new MemoryObjectStore(),
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                NodeOptions.builder().shardCount(2).build())) {
            String arguments =
                    "hot --prefix test --dir " + directory + " --endpoints " + node.getAddress() + SMALL_LOAD;
            Report report = runBench(arguments + " --histogram " + directory.resolve("histogram"));
            assertThat(report.toJson()).contains("\"store_writes_per_commit\":null");

            assertThat(executeCommand("merge " + directory.resolve("histogram")))
                    .isZero();
            assertThat(Report.parseJson(output.toString()).getNumber("commit_p99_ms"))
                    .isEqualTo(report.getNumber("commit_p99_ms"));

            assertThat(executeCommand(arguments)).isNotZero();
            assertThat(errors.toString()).contains("test-0", "exists");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "fleet --rate 0, The rate is 0.0",
        "import --batches 100001, expected 10 to 100000",
        "hot --block-size 5000000, Block sizes are 5000000",
        "peak --rate 1e9, above the limit",
        "peak --histogram file, add --rate",
        "isolation --duration 5s, 21 floods need at least 44 s",
        "aged --versions 5, expected 10000 to",
        "index --blocks 5, multiple of 1000000",
        "read --scan-mib 0, expected 32 to",
        "overload --cpus 0, --cpus times --nodes is 0",
        "disturbance --cpus 0, busy_cpus needs --cpus",
        "disturbance --nodes 2, at least 3",
        "fleet --lost-share 2, expected 0 to 0.5",
        "fleet --rows --content json, excludes --content json",
        "fleet --uncached-reads 1 --store-discards-bodies, needs old blocks",
        "steady --store-discards-bodies, applies only to",
        "steady --retain 1s, at least 4000 ms",
        "steady --keys 0, --filter-cache-ratio is 10.0",
        "steady --endpoints unused, excludes --endpoints",
        "hot --custom-endpoint --endpoints unused, exclude --endpoints",
        "failover --duration 2s, at least 9 s",
        "hot --nodes 2 --endpoints unused, exclude --endpoints"
    })
    void refusesInvalidOptionsBeforeStartingProcesses(String arguments, String expectedMessage) {
        assertThat(executeCommand(arguments)).isNotZero();
        assertThat(errors.toString()).contains(expectedMessage).doesNotContain("logs are in");
    }

    private Report runBench(String arguments) throws IOException {
        return runBench(arguments, 601);
    }

    private Report runBench(String arguments, int minVersionCount) throws IOException {
        assertThat(executeCommand(arguments)).as(errors::toString).isZero();
        Report report = Report.parseJson(output.toString());
        assertThat(report.getNumber("verified_version_count")).isGreaterThanOrEqualTo(minVersionCount);
        assertThat(List.of("failed_count", "uncertain_count", "failed_read_count", "violation_count"))
                .allSatisfy(field -> assertThat(report.getNumber(field)).isZero());
        return report;
    }

    private int executeCommand(String arguments) {
        output.getBuffer().setLength(0);
        return new CommandLine(new BenchCommand())
                .registerConverter(Duration.class, new DurationConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute((arguments + " --output json").split(" "));
    }
}
