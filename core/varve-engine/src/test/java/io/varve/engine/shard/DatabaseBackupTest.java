package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.shard.ClusterBackupTest.assertHealthy;
import static io.varve.engine.shard.ClusterBackupTest.killAfterRequests;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ClusterBackupTest.replaceTable;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseBackupTest {
    private final ShardFixture fixture = new ShardFixture(1, ClusterBackupTest.OPTIONS);
    private final TestNode leader = fixture.startLeaderWithDatabase();
    private final Testbed backupTestbed = ClusterBackupTest.newTestbed(fixture);

    @Test
    void holdsNoDataOfAnotherTenant() {
        leader.execute(
                fixture.newRequest().setDatabase("neighbor").setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.execute(fixture.newCommit("own block"));
        leader.execute(
                fixture.newCommit("neighbor block").setDatabase("neighbor").setIdempotencyKey("neighbor key"));
        createBackup(DATABASE);
        String content = ClusterBackupTest.readObjects(backupTestbed).values().stream()
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
        assertThat(content).contains("own block").doesNotContain("neighbor");
    }

    @Test
    void copiesOnlyChangedPages() {
        leader.execute(leader.uploadBlocks(fixture.newCommit(
                IntStream.range(0, 20_000).mapToObj(Integer::toString).toArray(String[]::new))));
        long fullBytes = createBackup(DATABASE).copiedBytes();
        assertThat(createBackup(DATABASE).copiedBytes()).isZero();
        Request.Builder commit = fixture.newCommit("new");
        commit.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(1);
        leader.execute(commit);
        assertThat(createBackup(DATABASE).copiedBytes()).isBetween(1L, fullBytes / 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void resumesARestoreAndSharesNoBlockWithTheSource(String scope) {
        leader.execute(fixture.newCommit("first").setIdempotencyKey("job"));
        Request.Builder removal = fixture.newCommit("second");
        removal.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(1);
        leader.execute(leader.uploadBlocks(removal));
        createBackup(scope);
        Request.Builder earlier = fixture.newCommit("third");

        assertThatThrownBy(() -> restoreDatabase("copy", 3)).hasMessageContaining("killed");
        assertThat(leader.execute(fixture.newCommit("early").setDatabase("copy"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.DATABASE_NOT_FOUND);
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase("copy")
                                .setCreateDatabase(CreateDatabase.getDefaultInstance()))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.DATABASE_EXISTS);
        assertThat(restoreDatabase("copy", Integer.MAX_VALUE).reusedObjectCount())
                .isEqualTo(2);

        assertThat(leader.execute(earlier.clone().setDatabase("copy"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(earlier).hasReceipt())
                .as("the same id in another database of the shard")
                .isTrue();
        assertThat(leader.execute(fixture.newCommit("first").setDatabase("copy").setIdempotencyKey("job"))
                        .getReplayed())
                .isTrue();
        leader.execute(fixture.newCommit("new").setDatabase("copy"));
        dropDatabase(DATABASE);
        assertThat(leader.readTable("copy", 1)).containsExactly("first");
        assertThat(leader.readTable("copy", 3)).containsExactly("second", "new");
        assertThatThrownBy(() -> restoreDatabase(DATABASE, Integer.MAX_VALUE)).hasMessageContaining("new name");
        assertHealthy(fixture);
    }

    @Test
    void reclaimsADroppedUnfinishedRestore() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        assertThatThrownBy(() -> restoreDatabase("copy", 2)).hasMessageContaining("killed");
        dropDatabase(DATABASE);
        assertThat(fixture.listKeys("data/")).isNotEmpty();
        dropDatabase("copy");
        assertThat(fixture.listKeys("data/")).isEmpty();
        assertHealthy(fixture);
    }

    @Test
    void keepsThePreviousBackupWhenKilledAfterEachRequest() {
        long publishedVersion = replaceTable(fixture, leader);
        createBackup(DATABASE);
        boolean isDone = false;
        for (int requestCount = 1; !isDone; requestCount++) {
            long version = replaceTable(fixture, leader);
            StoreConnection killed = backupTestbed.connectStore("killed");
            isDone = killAfterRequests(
                    fixture,
                    killed,
                    requestCount,
                    Backup.createBackup(fixture.connectStore(), killed, DATABASE, fixture.environment, newProgress()));
            String name = "copy-" + requestCount;
            restoreDatabase(name, Integer.MAX_VALUE);
            long restoredVersion = leader.execute(
                            fixture.newRequest().setDatabase(name).setGetSnapshot(GetSnapshot.getDefaultInstance()))
                    .getSnapshot()
                    .getVersion();
            assertThat(restoredVersion).isIn(publishedVersion, version);
            assertThat(leader.readTable(name, restoredVersion)).containsExactly("replacement");
            createBackup(DATABASE);
            publishedVersion = version;
        }
        assertHealthy(fixture);
    }

    @ParameterizedTest
    @ValueSource(strings = {"get .*/index/.*", "get .*/data/.*"})
    void continuesWhenTheLeaderReclaimsItsSnapshot(String heldRequests) {
        replaceTable(fixture, leader);
        fixture.environment.runFor(Duration.ofMinutes(1));
        StoreConnection connection = fixture.connectStore();
        connection.holdRequests(heldRequests);
        CompletableFuture<BackupReport> backup = Backup.createBackup(
                connection, backupTestbed.connectStore("backup"), DATABASE, fixture.environment, newProgress());
        fixture.environment.runFor(Duration.ofSeconds(2));
        long version = replaceTable(fixture, leader);
        fixture.environment.runFor(Duration.ofMinutes(1));
        connection.releaseRequests();
        fixture.environment.await(backup);
        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", version)).containsExactly("replacement");
    }

    private void dropDatabase(String name) {
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase(name)
                                .setDropDatabase(DropDatabase.getDefaultInstance()))
                        .hasReceipt())
                .isTrue();
        fixture.environment.runFor(Duration.ofMinutes(1));
    }

    private BackupReport createBackup(String scope) {
        return fixture.environment.await(Backup.createBackup(
                fixture.connectStore(),
                backupTestbed.connectStore("backup"),
                scope,
                fixture.environment,
                newProgress()));
    }

    private BackupReport restoreDatabase(String name, int maxPageCount) {
        DatabaseRestore.PageSender sender = (source, page) -> {
            checkState(page.getIndex() < maxPageCount, "The restore was killed");
            return leader.startUpload(fixture.newRequest().setDatabase(name).setRestorePage(page))
                    .thenCompose(leader.shard::executeAsLeader)
                    .thenApply(response -> {
                        checkState(response.hasReceipt(), "%s", response);
                        return (int) response.getReceipt().getVersion();
                    });
        };
        return fixture.environment.await(DatabaseRestore.restoreDatabase(
                backupTestbed.connectStore("restore"), DATABASE, sender, fixture.environment, newProgress()));
    }
}
