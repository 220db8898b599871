package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.CommitBuilder;
import io.varve.client.Policy;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyCommandTest {
    private static Path directory;
    private static SecuredCluster cluster;
    private static VarveClient client;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        cluster = new SecuredCluster(directory);
        client = cluster.openClient(cluster.secrets.getAdminTokenFile());
    }

    @AfterAll
    static void closeCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void tenantCanDeleteAboveQuotaButCannotLiftIt() throws IOException {
        client.createDatabase("trial-a");
        client.createDatabase("paid");
        Path tenant = cluster.createToken("tenant", "admin", "--database=trial-a");
        Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n1\n2\n");
        runAs(tenant, "import", "trial-a", "events", rows, "--idempotency-key=first")
                .assertExitCode(0);
        runAsOperator("policy", "set", "--database-prefix=trial-", "--max-bytes=1", "--retain=30d")
                .assertExitCode(0);

        assertThat(runAs(tenant, "import", "trial-a", "events", rows)
                        .parseJson(1)
                        .get("error")
                        .asText())
                .isEqualTo("byte_quota_exceeded");
        runAs(tenant, "import", "trial-a", "events", rows, "--idempotency-key=first")
                .assertExitCode(0);
        runAs(tenant, "delete", "trial-a", "events", "--where=id = 1").assertExitCode(0);
        runAs(tenant, "policy", "set", "trial-a", "--max-bytes=unlimited").assertExitCode(1);
        runAs(tenant, "policy", "set", "--database-prefix=trial-a", "--max-bytes=unlimited")
                .assertExitCode(1);
        runAs(tenant, "policy", "list").assertExitCode(1);
        assertThat(runAs(tenant, "usage").parseJson(0).findValuesAsText("name")).containsExactly("trial-a");
        runAs(tenant, "usage", "paid").assertExitCode(1);
        runAsOperator("import", "paid", "events", rows).assertExitCode(0);
        assertThat(runAsOperator("usage", "--sort=stored_bytes").parseJson(0).findValuesAsText("name"))
                .containsSubsequence("trial-a", "paid");
        assertThat(runAsOperator("policy", "list").parseJson(0).findValuesAsText("retain"))
                .containsOnlyOnce("30d");

        runAsOperator("policy", "remove", "trial-a").assertExitCode(1);
        runAsOperator("policy", "remove", "--database-prefix=trial-").assertExitCode(0);
        runAs(tenant, "import", "trial-a", "events", rows).assertExitCode(0);
    }

    @Test
    void reportsTheActivityOfATenantOnlyToThoseWhoCanReadIt() throws IOException {
        client.createDatabase("billed");
        Path tenant = cluster.createToken("reader", "read", "--database=billed");
        runAsOperator("import", "billed", "events", Files.writeString(directory.resolve("billed.csv"), "id\n1\n"))
                .assertExitCode(0);
        client.getDatabase("billed").getSnapshot().readBlock("events", 1);

        JsonNode databases = runAs(tenant, "usage", "--since=24h", "--sort=cpu_seconds")
                .parseJson(0)
                .get("databases");

        assertThat(databases.findValuesAsText("name")).containsExactly("billed");
        long storedBytes = client.getUsage("billed").storedBytes();
        assertThat(databases.get(0).get("commit_count").asLong()).isOne();
        assertThat(databases.get(0).get("written_bytes").asLong()).isEqualTo(storedBytes);
        assertThat(databases.get(0).get("read_bytes").asLong()).isEqualTo(storedBytes);
        assertThat(databases.get(0).get("cpu_seconds").isNumber()).isTrue();
        assertThat(client.getActivity("billed", Duration.ofHours(24)).cpuTime()).isPositive();
        runAs(tenant, "usage", "--since=367d").assertExitCode(2);
        runAs(tenant, "usage", "--sort=cpu_seconds").assertExitCode(2);
    }

    @Test
    void compactsOnlyDatabasesWithPolicy() throws IOException {
        Path row = Files.writeString(directory.resolve("row.csv"), "id\n1\n");
        for (String name : List.of("fragmented", "compacted")) {
            client.createDatabase(name);
            runAsOperator("import", name, "events", row).assertExitCode(0);
            Snapshot snapshot = client.getDatabase(name).getSnapshot();
            CommitBuilder commit = client.getDatabase(name)
                    .newCommit()
                    .expectTableMetadata(
                            "events", snapshot.listTables().toList().get(0).getMetadata());
            byte[] content = snapshot.readBlock("events", 1);
            byte[] metadata = snapshot.listBlocks("events").toList().get(0).getMetadata();
            IntStream.range(1, 50).forEach(index -> commit.addBlock("events", content, metadata));
            commit.commit();
        }
        client.getPolicies()
                .setPolicy("compacted", Policy.EMPTY.withAutoCompaction(true).withMaxBytes(1));

        Polling.waitUntil("the compaction", Duration.ofSeconds(60), () -> countBlocks("compacted") == 1);
        assertThat(countBlocks("fragmented")).isEqualTo(50);
        assertThat(runAsOperator("sql", "compacted", "SELECT count(id) FROM events")
                        .parseJson(0)
                        .at("/rows/0/0")
                        .asInt())
                .isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"conditional", "--database-prefix=conditional-"})
    void changeWithLogPositionsSparesLaterOne(String target) {
        runAsOperator("db", "create", "conditional");
        String earlier = readLogPositions();
        runAsOperator("policy", "set", target, "--max-bytes=100", earlier).assertExitCode(0);

        runAsOperator("policy", "set", target, "--max-bytes=200", earlier).assertExitCode(3);
        runAsOperator("policy", "remove", target, earlier).assertExitCode(3);
        runAsOperator("policy", "remove", target, earlier + ",0").assertExitCode(2);
        runAsOperator("policy", "remove", target, readLogPositions()).assertExitCode(0);
    }

    private static String readLogPositions() {
        return "--log-positions="
                + runAsOperator("policy", "positions")
                        .parseJson(0)
                        .get("log_positions")
                        .textValue();
    }

    private static int countBlocks(String database) {
        return client.getDatabase(database)
                .getSnapshot()
                .listBlocks("events")
                .toList()
                .size();
    }

    private static CommandResult runAsOperator(Object... arguments) {
        return runAs(cluster.secrets.getAdminTokenFile(), arguments);
    }

    private static CommandResult runAs(Path tokenFile, Object... arguments) {
        return CommandResult.runCommand(
                List.of(
                        "--endpoints=" + cluster.getAddress(),
                        "--cacert=" + cluster.secrets.getCaFile(),
                        "--token-file=" + tokenFile,
                        "--output=json"),
                arguments);
    }
}
