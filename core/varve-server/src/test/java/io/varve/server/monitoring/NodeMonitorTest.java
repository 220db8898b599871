package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.server.NodeServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeMonitorTest {
    private static final byte[] CONTENT = {1};

    private MonitoredCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new MonitoredCluster(directory);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void healthNamesAShardThatLacksAWitnessedPosition() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("acme/orders");

            assertThat(readWithAbsentPosition(node, MonitoredCluster.OPERATOR_TOKEN))
                    .isEqualTo(FailureCode.HISTORY_LOST);

            assertThat(cluster.scrapeMetrics(node)).containsEntry("varve_lost_history_shards", 1.0);
            assertThat(cluster.sendGet(node, "/status/report", MonitoredCluster.OPERATOR_TOKEN)
                            .body())
                    .contains("Shard "
                            + client.getClusterStatus().getShard("acme/orders").shard() + " lacks a log position");
            cluster.waitUntilReady(node);
            assertThat(client.getDatabase("acme/orders")
                            .newCommit()
                            .addBlock("events", CONTENT)
                            .commit()
                            .version())
                    .isEqualTo(1);
        }
    }

    @Test
    @ExpectedToFail(value = "Nothing authenticates a witnessed position", withExceptions = AssertionError.class)
    void positionThatATenantInventsIsNotReportedAsLostHistory() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("acme/orders");

            readWithAbsentPosition(node, MonitoredCluster.TENANT_TOKEN);

            assertThat(cluster.scrapeMetrics(node).get("varve_lost_history_shards"))
                    .isZero();
        }
    }

    private static FailureCode readWithAbsentPosition(NodeServer node, Token token) {
        Request.Builder read =
                Request.newBuilder().setDatabase("acme/orders").setGetSnapshot(GetSnapshot.getDefaultInstance());
        read.addWitnessedPositionsBuilder().setPosition(1000);
        try (Transport transport = GrpcTransport.forClient(Credentials.NONE.withToken(token))) {
            return transport
                    .send(node.getAddress(), read.build(), MonitoredCluster.TIMEOUT.toNanos())
                    .join()
                    .getFailure()
                    .getCode();
        }
    }

    @Test
    void metricsCountOutcomesAndContainNoNames() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("secret");
            Database database = client.getDatabase("secret");
            for (int index = 0; index < 3; index++) {
                database.newCommit()
                        .addBlock("events", CONTENT)
                        .idempotencyKey("job")
                        .commit();
            }
            assertThatThrownBy(() -> database.newCommit()
                            .addBlock("events", CONTENT)
                            .expectVersion(9)
                            .commit())
                    .isInstanceOf(VersionConflictException.class);
        }

        Map<String, Double> metrics = cluster.scrapeMetrics(node);
        assertThat(metrics)
                .containsEntry("varve_commit_duration_seconds_count", 1.0)
                .containsEntry("varve_mutations_total{outcome=\"applied\"}", 2.0)
                .containsEntry("varve_mutations_total{outcome=\"refused\"}", 1.0)
                .containsEntry("varve_takeovers_total", 4.0)
                .containsEntry("varve_failover_attempts_total", 0.0);
        // On a slow machine the client re-sends, which adds attempts.
        assertThat(metrics.get("varve_mutations_total{outcome=\"replayed\"}")).isGreaterThanOrEqualTo(2);
        assertThat(metrics.get("varve_requests_total{operation=\"commit\"}")).isGreaterThanOrEqualTo(4);
        assertThat(metrics.get("varve_request_failures_total{code=\"version_conflict\"}"))
                .isPositive();
        assertThat(metrics.get("varve_store_bytes_total{operation=\"put\"}")).isPositive();
        assertThat(metrics.keySet()).noneMatch(series -> series.contains("secret"));
        assertThat(cluster.sendGet(node, "/metrics", null).statusCode()).isEqualTo(401);
        assertThat(cluster.sendGet(node, "/status/report", null).statusCode()).isEqualTo(401);

        node.close();
        cluster.waitUntilPositive(cluster.startNode(EngineOptions.DEFAULT), "varve_failover_attempts_total");
    }

    @Test
    void alertRulesAndManualNameOnlyExistingSeries() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
        cluster.waitUntilReady(node);
        String exposition =
                cluster.sendGet(node, "/metrics", MonitoredCluster.TENANT_TOKEN).body();

        for (String file : List.of("deploy/prometheus-alerts.yml", "docs/monitoring.md")) {
            // Prometheus adds the job label.
            String text = Files.readString(Path.of("../..", file)).replace("{job=\"varve\"}", "");
            for (String pattern : List.of("\\b(varve|jvm)_\\w+", "\\bvarve_\\w+\\{.*?}")) {
                assertThat(findMatches(pattern, text)).isNotEmpty().isSubsetOf(findMatches(pattern, exposition));
            }
        }
        assertThat(Files.readString(Path.of("../../docs/monitoring.md")))
                .contains(findMatches("(?<=# TYPE )varve_\\w+", exposition));
    }

    @Test
    void joiningNodeIsReadyOnlyAfterItReceivedItsShards() throws Exception {
        cluster.waitUntilReady(cluster.startNode(EngineOptions.DEFAULT));
        NodeServer second = cluster.startNode(EngineOptions.DEFAULT);
        cluster.waitUntilReady(second);

        assertThat(cluster.scrapeMetrics(second).get("varve_led_shards")).isPositive();
        assertThat(cluster.sendGet(second, "/readyz?verbose", null).body())
                .isEqualTo("[+] membership ok\n[+] store ok\n[+] latency ok\n[+] placement ok\nok\n");
    }

    @Tag("slow")
    @Test
    void storeOutageFailsReadinessButNotLiveness() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT.withSweepInterval(Duration.ofHours(1)));
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("dropped");
            cluster.setStoreFailing(true);
            CompletableFuture<?> drop = client.dropDatabaseAsync("dropped");

            cluster.waitUntilPositive(node, "varve_store_impaired");
            cluster.waitUntilPositive(node, "varve_store_errors_total{operation=\"put\"}");
            cluster.waitUntilPositive(node, "varve_shard_write_stall_seconds");
            cluster.waitUntilPositive(node, "varve_reclamation_pending_databases");
            assertThat(cluster.sendGet(node, "/readyz", null)).satisfies(response -> {
                assertThat(response.statusCode()).isEqualTo(503);
                assertThat(response.body()).contains("[-] store failed");
            });
            assertThat(cluster.sendGet(node, "/livez", null).statusCode()).isEqualTo(200);
            cluster.waitUntilPositive(
                    node, "varve_store_error_causes_total{operation=\"put\",reason=\"refused\",status=\"403\"}");
            try (VarveClient shortTimeoutClient = cluster.newClientBuilder(node)
                    .timeout(Duration.ofSeconds(3))
                    .build()) {
                assertThatThrownBy(() -> shortTimeoutClient.createDatabase("stalled"))
                        .hasMessageContaining("cannot write to the store: injected failure");
            }

            cluster.setStoreFailing(false);
            cluster.waitUntilReady(node);
            drop.join();
        }
    }

    @Test
    void commitNamesTheLostSegmentThatPreventsATakeover() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("db");
            for (int index = 0; index < 20; index++) {
                client.getDatabase("db").newCommit().addBlock("t", CONTENT).commit();
            }
        }
        cluster.setStoreFailing(true);
        node.close();
        List<String> lostKeys = cluster.getStore().list("log/", null).join().entries().stream()
                .map(object -> object.key())
                .filter(key -> key.matches(".*/" + (StreamLayout.FIRST_SLOT + 12) + "(-\\d+)?"))
                .toList();
        cluster.getStore().delete(lostKeys).join();
        cluster.setStoreFailing(false);

        try (VarveClient client = cluster.newClientBuilder(cluster.startNode(EngineOptions.DEFAULT))
                .timeout(Duration.ofSeconds(2))
                .build()) {
            MonitoredCluster.waitUntil(
                    "a commit names " + lostKeys,
                    () -> String.valueOf(catchThrowable(() -> client.getDatabase("db")
                                    .newCommit()
                                    .addBlock("t", CONTENT)
                                    .commit()))
                            .contains(lostKeys.get(0)));
        }
    }

    @Test
    void gaugesFollowLedgerTrimsAndDueSweeps() throws Exception {
        NodeServer node = cluster.startNode(EngineOptions.DEFAULT
                .withLedgerRetention(Duration.ofSeconds(1))
                .withSweepInterval(Duration.ofMillis(500)));
        try (VarveClient client = cluster.connectClient(node)) {
            client.createDatabase("trimmed");
        }

        cluster.waitUntilPositive(node, "varve_reclamation_delay_seconds");
        cluster.waitUntilPositive(node, "varve_ledger_horizon_timestamp_seconds");
    }

    private static Set<String> findMatches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }
}
