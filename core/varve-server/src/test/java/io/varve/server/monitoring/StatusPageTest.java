package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.RequestId;
import io.varve.protocol.security.Token;
import io.varve.server.NodeServer;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import java.nio.file.Path;
import java.util.List;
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
                    .allMatch(entry ->
                            entry.getMessage().matches(".* status of 40[13] .*|.*/v1/get_outcome .* status of 404 .*"));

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
            otherNode.close();
            browser.waitForText("#verdict", otherNode.getAddress() + " failed or was stopped Degraded");
            browser.waitForText("#nodes", "Gone for");
            cluster.setStoreFailing(true);
            assertThat(browser.waitForText("#verdict", "cannot write to the store"))
                    .contains("Failing");
            cluster.setStoreFailing(false);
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
        browser.waitForText("#outcome", "As the key \"job-8\": Committed Version 8,");
        browser.submitText("#outcome-identity", refusedId.toString());
        browser.waitForText("#outcome", "As a request id: Refused");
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
        assertThat(browser.waitForText("#outcome", "Committed by another request"))
                .contains(committedId.toString());
        browser.submitText("#outcome-identity", committedId.toString());
        browser.waitForText("#outcome", "Committed Version 28,");

        browser.findElement("#outcome-database").sendKeys("-misspelled");
        assertThat(browser.findElement("#outcome").getText()).isEmpty();
        browser.findElement("option[value=idempotency_key]").click();
        browser.submitText("#outcome-identity", "job-7");
        browser.waitForText("#outcome", "No such database");
    }
}
