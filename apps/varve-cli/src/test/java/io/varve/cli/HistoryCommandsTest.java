package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.NotFoundException;
import io.varve.client.ReleaseEstimate;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionExpiredException;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.RequestId;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

class HistoryCommandsTest {
    private static LocalCluster cluster;
    private static VarveClient client;

    private String name;
    private Database database;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                new ClusterConfig(directory).nodeCount(2).shardCount(1).profile(LatencyProfile.EXPRESS));
        client = VarveClient.connect(cluster.getEndpoints());
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void commitThreeVersions(TestInfo test) {
        name = test.getDisplayName();
        client.createDatabase(name);
        database = client.getDatabase(name);
        for (String content : List.of("one", "two", "three")) {
            database.newCommit()
                    .truncateTable("events")
                    .addBlock("events", content.getBytes(StandardCharsets.UTF_8))
                    .commit();
        }
    }

    @Test
    void restoresTaggedVersionExactlyOnce() {
        runJson("tag", "create", name, "good", "--at-version", 1).assertExitCode(0);
        assertError(runJson("tag", "create", name, "good"), "tag_exists");
        assertError(runJson("blocks", name, "events", "--tag", "bad"), "tag_not_found");
        assertThat(runJson("tag", "list", name).parseJson(0).findValuesAsText("name"))
                .containsExactly("good");
        database.newCommit().addBlock("extra", new byte[1]).commit();
        assertThat(runJson("diff", name, 3).parseJson(0).findValuesAsText("table"))
                .containsExactly("extra");

        runJson("restore", name).assertExitCode(2);
        runJson("restore", name, "--tag", "good", "--expected-version", 3).assertExitCode(3);
        for (boolean isReplay : List.of(false, true)) {
            JsonNode restore = runJson("restore", name, "--tag", "good", "--idempotency-key", "undo")
                    .parseJson(0);
            assertThat(restore.get("version").asLong()).isEqualTo(5);
            assertThat(restore.get("replayed").asBoolean()).isEqualTo(isReplay);
        }
        runJson("restore", name, "--at-version", 2, "--idempotency-key", "undo").assertExitCode(5);

        assertThat(database.getSnapshot().readBlock("events", 1)).asString().isEqualTo("one");
        assertThat(runJson("diff", name, "good").parseJson(0).get("tables")).isEmpty();
        assertThat(runJson("diff", name, 4, 5).parseJson(0).findValuesAsText("change"))
                .containsExactly("changed", "dropped");
        assertThat(runJson("diff", name, 4, 5, "--table", "events").parseJson(0).get("blocks"))
                .map(block -> block.get("change").asText() + block.get("id"))
                .containsExactly("added1", "removed3");
        assertThatThrownBy(database.newCommit().expectTablesUnchanged(4, "events")::commit)
                .isInstanceOf(VersionConflictException.class);
        assertThatThrownBy(database.newCommit().removeBlock("events", 3)::commit)
                .isInstanceOf(NotFoundException.class);

        runJson("tag", "delete", name, "good").assertExitCode(0);
        assertThat(runJson("restore", name, "--tag", "good", "--idempotency-key", "undo")
                        .parseJson(0)
                        .get("version")
                        .intValue())
                .isEqualTo(5);
    }

    @Test
    void expiryKeepsTaggedVersionsAndTransactionBases() {
        database.createTag("good", 1);
        try (Transaction transaction = database.beginTransaction()) {
            database.newCommit().truncateTable("events").commit();
            JsonNode estimate =
                    runJson("expire", name, "--keep-versions", 1, "--dry-run").parseJson(0);
            assertThat(estimate.get("version_count").asLong()).isEqualTo(2);
            assertThat(estimate.get("block_count").asLong()).isEqualTo(1);
            runJson("expire", name, "--keep-versions", 1).assertExitCode(2);
            assertThat(runJson("expire", name, "--older-than", "1h", "--yes")
                            .parseJson(0)
                            .get("horizon")
                            .asLong())
                    .isZero();
            assertThat(listVersions()).containsExactly("4", "3", "2", "1", "0");

            JsonNode expiry =
                    runJson("expire", name, "--keep-versions", 1, "--yes").parseJson(0);
            assertThat(expiry.get("horizon").asLong()).isEqualTo(transaction.getBaseVersion());
        }

        assertThat(listVersions()).containsExactly("4", "3", "1");
        assertError(runJson("blocks", name, "events", "--at-version", 2), "version_expired");
        assertError(runJson("watch", name, "--after-version", 1), "version_expired");
        assertThat(runJson("watch", name, "--after-version", 2, "--limit", 1)
                        .parseJson(0)
                        .get("version")
                        .asLong())
                .isEqualTo(3);
        runJson("tag", "delete", name, "good").assertExitCode(0);
        assertThatThrownBy(() -> database.getSnapshot(1)).isInstanceOf(VersionExpiredException.class);
    }

    @Test
    void dropNeedsNoConfirmationWithoutTerminal() {
        runJson("db", "drop", name, "--yes").assertExitCode(0);
        assertError(runJson("history", name), "database_not_found");
    }

    @Test
    void repeatedExpiryReturnsOriginalHorizon() {
        RequestId requestId = RequestId.generate();
        long horizon = database.getSnapshot().getVersion();
        for (int run = 0; run < 2; run++) {
            JsonNode expiry = runJson("expire", name, "--keep-versions", 1, "--yes", "--request-id", requestId)
                    .parseJson(0);
            assertThat(expiry.get("horizon").asLong()).isEqualTo(horizon);
            database.newCommit().truncateTable("events").commit();
        }
    }

    @Test
    void erasureIsIncompleteDirectlyAfterExpiry() {
        assertThat(runJson("erasure", name, "--wait", "1m")
                        .parseJson(0)
                        .get("complete")
                        .asBoolean())
                .isTrue();
        assertThat(database.expireVersions(ExpiryRule.olderThan(Duration.ZERO))).isPositive();

        assertThat(runJson("erasure", name).parseJson(0).get("complete").asBoolean())
                .isFalse();
        runJson("erasure", name, "--wait", "10ms").assertExitCode(1);
        assertError(runJson("erasure", "misspelled"), "database_not_found");
    }

    @Test
    void erasureNamesTheVersionsAndTagsThatRemain() {
        CommandResult unexpired = runJson("erasure", name);
        assertThat(unexpired.parseJson(0).get("retained_versions")).hasToString("[\"0-3\"]");
        assertThat(unexpired.stderr()).contains("still readable");

        database.createTag("month-end", 1);
        database.expireVersions(3);
        CommandResult tagged = runJson("erasure", name);
        assertThat(tagged.parseJson(0).get("retained_versions")).hasToString("[\"1\",\"3\"]");
        assertThat(tagged.parseJson(0).get("retained_tags")).hasToString("[{\"name\":\"month-end\",\"version\":1}]");
        assertThat(tagged.stderr()).contains("still readable");

        Erasure earlier = database.getErasure();
        database.deleteTag("month-end");
        assertThat(earlier.getRetainedVersions().orElseThrow().listVersionsBelowHorizon())
                .containsExactly(1L);
        assertThat(runJson("erasure", name).stderr()).isEmpty();

        client.dropDatabase(name);
        assertThat(runJson("erasure", name).parseJson(0).get("retained_versions"))
                .isEmpty();
    }

    @Test
    void dropOfDatabaseInUseRequiresForce() {
        assertThat(runJson("db", "drop", name, "--dry-run")
                        .parseJson(0)
                        .get("block_count")
                        .asLong())
                .isEqualTo(3);
        try (Transaction transaction = database.beginTransaction()) {
            assertError(runJson("db", "drop", name, "--yes"), "database_in_use");
            transaction.renew();
            runJson("db", "drop", name, "--yes", "--force").assertExitCode(0);
        }
        assertError(runJson("history", name), "database_not_found");
    }

    @Test
    void tagIdSparesNamesake() {
        String create = "--request-id=" + RequestId.generate();
        long oldId = runJson("tag", "create", name, "good", create)
                .parseJson(0)
                .get("tag_id")
                .asLong();
        runJson("tag", "delete", name, "good", "--tag-id", oldId).assertExitCode(0);
        runJson("tag", "create", name, "good").assertExitCode(0);

        assertThat(runJson("tag", "create", name, "good", create)
                        .parseJson(0)
                        .get("tag_id")
                        .asLong())
                .isEqualTo(oldId);
        runJson("tag", "delete", name, "good", "--tag-id", oldId).assertExitCode(3);
        runJson("tag", "delete", name, "good", "--tag-id", 0).assertExitCode(2);
        JsonNode newId = runJson("tag", "list", name).parseJson(0).findValue("tag_id");
        runJson("tag", "delete", name, "good", "--tag-id", newId).assertExitCode(0);
    }

    @Test
    void observedVersionBoundsExpiryAndSparesNamesake() {
        assertThat(runJson("expire", name, "--keep-versions=1", "--dry-run")
                        .parseJson(0)
                        .get("observed_version")
                        .asLong())
                .isEqualTo(3);
        assertThat(runJson("expire", name, "--keep-versions=1", "--observed-version=2", "--yes")
                        .parseJson(0)
                        .get("horizon")
                        .asLong())
                .isEqualTo(2);
        runJson("db", "drop", name, "--observed-version=2", "--yes").assertExitCode(0);
        client.createDatabase(name);

        for (String mode : List.of("--yes", "--dry-run")) {
            runJson("db", "drop", name, "--observed-version=3", mode).assertExitCode(3);
            runJson("db", "drop", name, "--observed-version=5", mode).assertExitCode(3);
            runJson("db", "drop", name, "--observed-version=-1", mode).assertExitCode(2);
            runJson("expire", name, "--keep-versions=1", "--observed-version=3", mode)
                    .assertExitCode(3);
        }
        runJson("db", "drop", name, "--observed-version=4", "--yes").assertExitCode(0);
    }

    @Test
    void confirmedEstimateSparesNamesake() {
        ReleaseEstimate drop = database.estimateDrop();
        ExpiryRule expiry = ExpiryRule.keepVersions(1).limitTo(database.estimateExpiry(ExpiryRule.keepVersions(1)));
        client.dropDatabase(name);
        client.createDatabase(name);

        assertThatThrownBy(() -> database.newJob(null, null).dropDatabase(true, drop))
                .isInstanceOf(VersionConflictException.class);
        assertThatThrownBy(() -> database.expireVersions(expiry)).isInstanceOf(VersionConflictException.class);
    }

    @Test
    void fsckFindsTheStoreAndReportsMissingStagedBlock() {
        try (Transaction transaction = database.beginTransaction();
                ObjectStore store = cluster.openStore()) {
            // The tests share a store, which can hold uploads of the others.
            List<String> earlierKeys = listUploads(store);
            transaction.stageBlock("events", new byte[100]);
            transaction.createSavepoint();
            assertThat(runJson("fsck").parseJson(0).get("findings")).isEmpty();

            List<String> stagedKeys = listUploads(store).stream()
                    .filter(key -> !earlierKeys.contains(key))
                    .toList();
            assertThat(stagedKeys).isNotEmpty();
            store.delete(stagedKeys).join();

            assertThat(runJson("fsck").parseJson(1).get("missing_block_count").asLong())
                    .isEqualTo(1);
        }
    }

    private static List<String> listUploads(ObjectStore store) {
        return store.list("shards/0/data/", null).join().entries().stream()
                .map(entry -> entry.key())
                .toList();
    }

    private List<String> listVersions() {
        return runJson("history", name).parseJson(0).findValuesAsText("version");
    }

    private static void assertError(CommandResult result, String expectedCode) {
        assertThat(result.parseJson(1).get("error").asText()).isEqualTo(expectedCode);
    }

    private static CommandResult runJson(Object... arguments) {
        return CommandResult.runCommand(List.of("--endpoints", cluster.getEndpoints(), "--output", "json"), arguments);
    }
}
