package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Snapshot;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.RequestId;
import io.varve.protocol.security.Token;
import io.varve.server.NodeServer;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.logging.LogType;

@Tag("slow")
class StatusPageTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static final String NAME = "acme/" + MARKUP;
    private static final byte[] CONTENT = {1};

    @Test
    void tenantSignsInAndInspectsOnlyItsOwnDatabases(@TempDir Path directory) throws Exception {
        try (Browser browser = Browser.start(directory);
                MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
            checkSignIn(browser, node);
            try (VarveClient client = cluster.connectClient(node)) {
                for (String name : List.of("other-tenant", NAME)) {
                    client.createDatabase(name);
                    for (int version = 1; version <= 27; version++) {
                        client.getDatabase(name)
                                .newCommit()
                                .addBlock(MARKUP, CONTENT)
                                .idempotencyKey("job-" + version)
                                .message(MARKUP)
                                .commit();
                    }
                }
                checkDatabase(browser, client.getDatabase(NAME));
                checkOutcomes(browser, client.getDatabase(NAME));
            }
            browser.submitText("#database", "other-tenant");
            browser.waitForText("#history", "lacks the");

            browser.waitForText("#latency-chart", "99th percentile");
            assertThat((String) browser.driver()
                            .executeScript("return document.querySelector('#latency-chart path').getAttribute('d')"))
                    .matches("M[0-9.,MLh]+");
            assertThat(browser.driver().manage().logs().get(LogType.BROWSER))
                    .as("script errors and policy violations")
                    .allMatch(entry -> entry.getMessage().matches(".* status of 40[13] .*"));

            node.close();
            browser.waitForText("#error", "out of date");
            assertThat(browser.findElement("#verdict").getText()).isEmpty();
        }
    }

    @Test
    void narrowerTokenSeesNothingThatTheRevokedTokenRead(@TempDir Path directory) throws Exception {
        try (Browser browser = Browser.start(directory);
                MonitoredCluster cluster = new MonitoredCluster(directory)) {
            Token revokedToken = Token.generate();
            Path grantsFile = directory.resolve("grants.json");
            GrantsFile.addGrant(grantsFile, revokedToken, Grant.forAllDatabases("revoked", Permission.READ));
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
            try (VarveClient client = cluster.connectClient(node)) {
                client.createDatabase("other-tenant");
                client.getDatabase("other-tenant")
                        .newCommit()
                        .addBlock("events", CONTENT)
                        .idempotencyKey("other-job")
                        .commit();
            }
            browser.driver().get("http://" + node.getHttpAddress() + "/");
            browser.waitForText("#login", "requires a token");
            browser.submitText("#token", revokedToken.getSecret());
            browser.waitForText("#nodes", "this node");
            browser.submitText("#database", "other-tenant");
            browser.waitForText("#history", "other-job");
            browser.submitText("#outcome-identity", "other-job");
            browser.waitForText("#outcome", "Version 1,");

            GrantsFile.removeGrant(grantsFile, "revoked");
            browser.waitForText("#login", "requires a token");
            browser.submitText("#token", MonitoredCluster.TENANT_TOKEN.getSecret());
            browser.waitForText("#nodes", "this node");
            assertThat(browser.driver().getPageSource()).doesNotContain("other-job", "other-tenant", "Version 1,");
            assertThat(browser.findElement("#database").getDomProperty("value")).isEmpty();
        }
    }

    @Test
    void anyNodeShowsTheActivityAndHealthOfTheWholeCluster(@TempDir Path directory) throws Exception {
        try (Browser browser = Browser.start(directory);
                MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer otherNode = cluster.startNode(EngineOptions.DEFAULT);
            NodeServer node;
            try (VarveClient client = cluster.connectClient(otherNode)) {
                for (int index = 10; index < 35; index++) {
                    client.createDatabase("acme/" + index);
                }
                client.createDatabase("acme/1");
                client.getDatabase("acme/12")
                        .newCommit()
                        .addBlock("events", CONTENT)
                        .commit();
                node = cluster.startNode(EngineOptions.DEFAULT);
            }
            browser.driver().get("http://" + node.getHttpAddress() + "/");
            browser.waitForText("#login", "requires a token");
            browser.submitText("#token", MonitoredCluster.TENANT_TOKEN.getSecret());
            browser.waitForText("#node-figures", "Applied\n27");

            assertThat(browser.waitForText("#databases", "acme/28")).doesNotContain("acme/29");
            browser.driver().findElement(By.linkText("Next databases")).click();
            assertThat(browser.waitForText("#databases", "acme/29"))
                    .contains("acme/34")
                    .doesNotContain("acme/28", "Next");
            browser.submitText("#search", "acme/1");
            assertThat(browser.waitForText("#databases", "acme/19"))
                    .contains("acme/1 ")
                    .doesNotContain("acme/20");

            browser.waitForText("#verdict", "Healthy");
            Callable<Boolean> chartHasCommit =
                    () -> cluster.sendGet(node, "/status/report", MonitoredCluster.TENANT_TOKEN)
                            .body()
                            .contains("p99_ms");
            MonitoredCluster.waitUntil("the chart has the commit", chartHasCommit);
            otherNode.close();
            browser.waitForText("#verdict", otherNode.getAddress() + " failed or was stopped Degraded");
            browser.waitForText("#nodes", "Gone for");
            assertThat(chartHasCommit.call())
                    .as("the chart keeps the commit of the stopped node")
                    .isTrue();
            cluster.setStoreFailing(true);
            assertThat(browser.waitForText("#verdict", "cannot write to the store"))
                    .contains("Failing");
            cluster.setStoreFailing(false);
        }
    }

    @Test
    void showsUsageAndSignsOut(@TempDir Path directory) throws Exception {
        try (Browser browser = Browser.start(directory);
                MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT);
            try (VarveClient client = cluster.connectClient(node)) {
                IntStream.range(10, 40).forEach(index -> client.createDatabase("acme/" + index));
                for (int count = 0; count < 3; count++) {
                    client.getDatabase("acme/39")
                            .newCommit()
                            .addBlock("events", CONTENT)
                            .commit();
                }
                checkSignIn(browser, node);
                browser.findElement("option[value=stored_bytes]").click();
                browser.submitText("#search", " acme/ ");
                assertThat(browser.waitForText("#databases", "acme/39")
                                .lines()
                                .toList()
                                .get(1))
                        .startsWith("acme/39 ")
                        .endsWith("UTC " + client.getUsage("acme/39").storedBytes() + " 3 0");
            }
            browser.submitText("#database", "acme/39 ");
            browser.waitForText("#history", "events: +1");

            browser.findElement("#sign-out").click();
            browser.waitForText("#login", "requires a token");
            assertThat(browser.driver().getPageSource()).doesNotContain("acme/39");
            browser.submitText("#token", MonitoredCluster.TENANT_TOKEN.getSecret());
            browser.waitForText("#databases", "acme/10");
        }
    }

    @Test
    void verdictFollowsTheStoreWhileADatabaseIsOpen(@TempDir Path directory) throws Exception {
        try (Browser browser = Browser.start(directory);
                MonitoredCluster cluster = new MonitoredCluster(directory)) {
            NodeServer node = cluster.startNode(EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofMillis(200)));
            try (VarveClient client = cluster.connectClient(node)) {
                client.createDatabase(NAME);
                Database database = client.getDatabase(NAME);
                byte[] content = new byte[2 << 20];
                new Random(1).nextBytes(content);
                database.newCommit().addBlock("events", content).commit();
                Snapshot snapshot = database.getSnapshot();
                checkSignIn(browser, node);
                browser.submitText("#database", NAME);
                browser.waitForText("#transactions", "None.");

                cluster.setFault(
                        (method, key) -> method.equals("get") && key.startsWith("shards/") && !key.contains("/index/")
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : null);
                assertThatThrownBy(() -> snapshot.readBlock("events", 1)).isInstanceOf(RejectedException.class);
                browser.waitForText("#verdict", "100% of block reads fail Failing");

                // Reads of the latest version hang, as do checkpoints. The verdict appears after more than six polls.
                cluster.setFault(
                        (method, key) -> (method.equals("get") && key.startsWith("streams/")) || key.contains("/index/")
                                ? new CompletableFuture<>()
                                : null);
                database.newCommit().addBlock("events", CONTENT).commit();
                MonitoredCluster.waitUntil("the verdict names the checkpoint", () -> {
                    assertThat(browser.findElement("#error").getText()).isEmpty();
                    return browser.findElement("#verdict").getText().contains("has not finished a checkpoint");
                });
                cluster.setFault((method, key) -> null);
            }
        }
    }

    private static void checkSignIn(Browser browser, NodeServer node) throws Exception {
        browser.driver().get("http://" + node.getHttpAddress() + "/");
        browser.waitForText("#login", "requires a token");
        browser.submitText("#token", "incorrect");
        browser.waitForText("#error", "refused the token");
        browser.submitText("#token", MonitoredCluster.TENANT_TOKEN.getSecret());
        browser.waitForText("#verdict", "Healthy");
        assertThat(browser.waitForText("#nodes", "Ready 4")).contains(node.getAddress() + " (this node)");
    }

    private static void checkDatabase(Browser browser, Database database) throws Exception {
        try (Transaction transaction = database.beginTransaction()) {
            assertThat(browser.waitForText("#busiest", NAME)).doesNotContain("other-tenant");
            browser.findElement("#busiest a").click();
            browser.waitForText("#transactions", transaction.getId());
        }
        assertThat(browser.waitForText("#history", "job-27"))
                .contains(MARKUP + ": +1")
                .doesNotContain("job-2 ");
        assertThat(browser.driver().findElements(By.tagName("img"))).isEmpty();
        browser.waitForText("#transactions", "None.");
        browser.driver().findElement(By.linkText("Older versions")).click();
        assertThat(browser.waitForText("#history", "job-2 ")).doesNotContain("job-3");

        browser.driver().navigate().refresh();
        browser.waitForText("#login", "requires a token");
        browser.submitText("#token", MonitoredCluster.TENANT_TOKEN.getSecret());
        browser.waitForText("#history", "job-2 ");
        browser.driver().findElement(By.linkText("Newer versions")).click();
        assertThat(browser.waitForText("#history", "job-27")).contains("job-3 ");
        assertThat(browser.waitForText("#databases", NAME)).doesNotContain("other-tenant");
    }

    private static void checkOutcomes(Browser browser, Database database) throws Exception {
        RequestId refusedId = RequestId.generate();
        assertThatThrownBy(() -> database.newCommit()
                        .addBlock("events", CONTENT)
                        .expectVersion(1)
                        .idempotencyKey("refused")
                        .requestId(refusedId)
                        .commit())
                .isInstanceOf(VersionConflictException.class);

        browser.submitText("#outcome-identity", "job-7");
        browser.waitForText("#outcome", "Committed Version 7,");
        browser.submitText("#outcome-identity", "job-8 ");
        browser.waitForText("#outcome", "Key 'job-8': Committed Version 8,");
        assertThat(browser.findElement("#outcome").getText()).doesNotContain("Not found");
        browser.submitText("#outcome-identity", refusedId.toString());
        browser.waitForText("#outcome", "Request " + refusedId + ": Refused");
        browser.submitText("#outcome-identity", "unused");
        browser.waitForText("#outcome", "Not found");
        browser.submitText("#outcome-identity", "refused");
        browser.waitForText("#outcome", "Cancelled");
        browser.findElement("option[value=request_id]").click();
        browser.submitText("#outcome-identity", refusedId.toString());
        browser.waitForText("#outcome", "VERSION_CONFLICT");

        RequestId committedId = RequestId.generate();
        database.newCommit()
                .addBlock("events", CONTENT)
                .idempotencyKey("refused")
                .requestId(committedId)
                .commit();
        browser.submitText("#outcome-identity", refusedId.toString());
        browser.waitForText("#outcome", "Request " + committedId + " committed the job");
        browser.submitText("#outcome-identity", committedId.toString());
        browser.waitForText("#outcome", "Committed Version 28,");

        checkTransactionOutcome(browser, database);
        checkMarkedRows(browser, database);
        browser.findElement("#outcome-database").sendKeys("-misspelled");
        assertThat(browser.findElement("#outcome").getText()).isEmpty();
        browser.findElement("option[value=idempotency_key]").click();
        browser.submitText("#outcome-identity", "job-7");
        browser.waitForText("#outcome", "No such database");
        browser.submitText("#outcome-database", " " + NAME + " ");
        browser.waitForText("#outcome", "Committed Version 7,");
        browser.submitText("#outcome-identity", committedId.toString().substring(0, 35));
        assertThat(browser.waitForText("#outcome", "Not a request id")).doesNotContain("Not found");
    }

    private static void checkMarkedRows(Browser browser, Database database) throws Exception {
        byte[] header = ByteBuffer.allocate(BlockHeader.BYTES)
                .putInt(BlockHeader.MARKER)
                .putInt(4)
                .array();
        long blockId =
                database.newCommit().addBlock("users", CONTENT, header).commit().firstBlockId();
        database.newCommit()
                .addBlock("users", CONTENT, header)
                .markRows("users", blockId, BitSet.valueOf(new long[] {0b11}))
                .commit();
        browser.submitText("#database", NAME);
        browser.waitForText("#history", "users: +1, 2 rows replaced or deleted");
    }

    private static void checkTransactionOutcome(Browser browser, Database database) throws Exception {
        try (Transaction transaction = database.beginTransaction()) {
            transaction.stageBlock("events", CONTENT, new byte[0]);
            transaction.newCommit().commit();
            browser.submitText("#outcome-identity", transaction.getId());
            Outcome outcome = database.getOutcome(RequestIdentity.ofRequestId(RequestId.parse(transaction.getId())));
            assertThat(browser.waitForText("#outcome", "Committed Version 29,"))
                    .endsWith(outcome.explanation())
                    .doesNotContain("no effect");
        }
    }
}
