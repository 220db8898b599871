package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.shard.ClusterBackupTest.assertHealthy;
import static io.varve.engine.shard.ClusterBackupTest.killAfterRequests;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ClusterBackupTest.replaceTable;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static io.varve.engine.shard.ShardFixture.RESTORED_ID;
import static io.varve.engine.shard.ShardFixture.SOURCE_ID;
import static io.varve.engine.shard.ShardFixture.issueIn;
import static io.varve.engine.shard.ShardFixture.receiveIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.StoreConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseBackupTest extends BackupTestBase {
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
        Request.Builder earlier = issueIn(SOURCE_ID, fixture.newCommit("third"));

        assertThatThrownBy(() -> restoreDatabase("copy", 3)).hasMessageContaining("killed");
        assertThat(leader.execute(fixture.newCommit("early").setDatabase("copy"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.UNFINISHED_RESTORE);
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase("copy")
                                .setCreateDatabase(CreateDatabase.getDefaultInstance()))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.UNFINISHED_RESTORE);
        assertThat(restoreDatabase("copy", Integer.MAX_VALUE).reusedObjectCount())
                .isEqualTo(2);

        assertThat(leader.execute(receiveIn(RESTORED_ID, earlier).setDatabase("copy"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(receiveIn(SOURCE_ID, earlier)).hasReceipt())
                .as("the same id in another database of the shard")
                .isTrue();
        assertThat(leader.execute(fixture.newCommit("first").setDatabase("copy").setIdempotencyKey("job"))
                        .getReplayed())
                .isTrue();
        leader.execute(fixture.newCommit("new").setDatabase("copy"));
        dropDatabase(DATABASE);
        assertThat(leader.readTable("copy", 1)).containsExactly("first");
        assertThat(leader.readTable("copy", 3)).containsExactly("second", "new");
        dropDatabase("copy");
        assertThatThrownBy(() -> restoreDatabase("copy", Integer.MAX_VALUE)).hasMessageContaining("new name");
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

    @Test
    void keepsAnUnfinishedRestoreDuringTheMigrationOfItsShard() throws IOException {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        List<RestorePage> pages = new ArrayList<>();
        restoreToOtherCluster((database, page) -> {
            pages.add(page);
            return CompletableFuture.completedFuture(pages.size());
        });
        ShardFixture target =
                new ShardFixture(2, ClusterBackupTest.OPTIONS, ShardFixture.readArchive("crashed-0.1.0.zip"));
        TestNode node = target.startNode();
        // The first page is decided before the migration's first step.
        CompletableFuture<?> takeover = node.startTakeover();
        CompletableFuture<Response> firstPage =
                takeover.thenCompose(ignored -> node.shard.executeAsLeader(target.newRequest()
                        .setDatabase("copy")
                        .setRestorePage(pages.get(0))
                        .build()));
        assertThat(target.environment.await(firstPage).hasReceipt()).isTrue();
        for (RestorePage page : pages.subList(1, pages.size())) {
            assertThat(node.execute(node.uploadBlocks(
                                    target.newRequest().setDatabase("copy").setRestorePage(page)))
                            .hasReceipt())
                    .isTrue();
            target.environment.runFor(Duration.ofMillis(300));
        }
        assertThat(node.readTable("copy", 1)).containsExactly("first");
        assertHealthy(target);
    }

    @Test
    void restoredDatabaseHasItsWholeRateQuota() {
        setRateQuota(fixture, leader);
        fixture.environment.runFor(Duration.ofMinutes(5));
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);

        ShardFixture target = new ShardFixture(2, ClusterBackupTest.OPTIONS);
        TestNode node = target.startLeader();
        restoreToOtherCluster((database, page) -> {
            Response response =
                    node.execute(node.uploadBlocks(target.newRequest().setRestorePage(page)));
            return CompletableFuture.completedFuture((int) response.getReceipt().getVersion());
        });
        setRateQuota(target, node);
        assertThat(node.execute(target.newCommit("second")).getReceipt().getVersion())
                .isEqualTo(2);
    }

    @Test
    @Tag("slow")
    void readsManyBlocksInFewRoundTrips() {
        for (int count = 0; count < 5; count++) {
            leader.execute(leader.uploadBlocks(fixture.newCommit(
                    IntStream.range(0, 20_000).mapToObj(Integer::toString).toArray(String[]::new))));
        }
        fixture.environment.runFor(Duration.ofMinutes(1));
        StoreConnection connection = fixture.connectStore();
        long startNanos = fixture.environment.nanoTime();
        fixture.environment.await(Backup.createBackup(
                connection, backupTestbed.connectStore("backup"), DATABASE, fixture.environment, newProgress()));
        assertThat(Duration.ofNanos(fixture.environment.nanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(3));
        assertThat(connection.getRequestCount()).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void neverDeniesACommitOfTheBackup(int importedPageCount) {
        Request.Builder resolved = fixture.newCommit("first");
        Request.Builder resent = fixture.newCommit("second");
        Request.Builder keyed = fixture.newCommit("third").setIdempotencyKey("job");
        List.of(resolved, resent, keyed).forEach(leader::execute);
        createBackup(DATABASE);
        List.of(resolved, resent, keyed).forEach(request -> request.setDatabase("copy"));
        Request.Builder keyResolve = keyed.clone().clearRequestId().setResolve(Resolve.getDefaultInstance());
        List<Request.Builder> requests = List.of(resolved.clone().setResolve(Resolve.getDefaultInstance()), resent);

        assertThatThrownBy(() -> restoreDatabase("copy", importedPageCount)).hasMessageContaining("killed");
        for (Request.Builder request : Iterables.concat(requests, List.of(keyed, keyResolve))) {
            Response response = leader.execute(request);
            assertThat(response.getFailure().getCode() == FailureCode.UNFINISHED_RESTORE)
                    .as("%s", response)
                    .isEqualTo(importedPageCount > 0);
        }
        Response lookup = leader.execute(keyResolve.clone().setGetOutcome(GetOutcome.getDefaultInstance()));
        assertThat(lookup.hasOutcome() && lookup.getOutcome().getState() == OutcomeReport.State.NOT_FOUND)
                .as("%s", lookup)
                .isEqualTo(importedPageCount > 0);

        restoreDatabase("copy", Integer.MAX_VALUE);
        requests.forEach(request ->
                assertThat(leader.execute(request).getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED));
        assertThat(leader.execute(keyResolve).getOutcome().getResponse())
                .matches(response -> response.getReceipt().getVersion() == 3 && !response.getUndone());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void doesNotRepeatACommitFromAClockThatIsAhead(String scope) {
        RequestId id = RequestId.generate(
                fixture.environment.currentTimeMillis() + Duration.ofHours(1).toMillis(),
                fixture.environment.getRandom());
        Request.Builder commit = fixture.newCommit("first").setRequestId(id.toString());
        leader.execute(commit);
        createBackup(scope);
        restoreDatabase("copy", Integer.MAX_VALUE);

        assertThat(leader.execute(commit.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(fixture.newCommit("second").setDatabase("copy"))
                        .getReceipt()
                        .getVersion())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void doesNotRepeatACommitIfItsHostAlsoMadeTheBackup(String scope) {
        ProcessEnvironment host = backupTestbed.startProcess("ahead").getEnvironment();
        host.setWallOffsetMillis(Duration.ofMinutes(10).toMillis());
        RequestId id = RequestId.generate(host.currentTimeMillis(), host.getRandom());
        Request.Builder commit = fixture.newCommit("first").setRequestId(id.toString());
        leader.execute(commit);
        fixture.environment.await(Backup.createBackup(
                fixture.connectStore(), backupTestbed.connectStore("backup"), scope, host, newProgress()));
        restoreDatabase("copy", Integer.MAX_VALUE);

        assertThat(leader.execute(commit.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"0, -240", "90, 0"})
    void doesNotRepeatACommitIfTheHostOfALeaderHasAWrongClock(int sourceOffsetSeconds, int targetOffsetSeconds) {
        ProcessEnvironment sourceHost = createHost(sourceOffsetSeconds);
        TestNode source = startLeaderWithStoreClock(sourceHost);
        Request.Builder commit = fixture.newCommit("first")
                .setRequestId(RequestId.generate(sourceHost.currentTimeMillis(), sourceHost.getRandom())
                        .toString());
        fixture.environment.runFor(Duration.ofSeconds(1));
        source.execute(commit.clone().setClientTimeMs(sourceHost.currentTimeMillis()));
        StoreConnection backupStore = backupTestbed.connectStore("backup");
        addStoreClock(backupStore);
        fixture.environment.await(
                Backup.createBackup(fixture.connectStore(), backupStore, DATABASE, sourceHost, newProgress()));
        TestNode target = restoreThroughHost(createHost(targetOffsetSeconds));
        fixture.environment.runFor(Duration.ofMinutes(2));

        assertThat(target.execute(commit.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    @Test
    void runsNewRequestsAfterARestoreOnALeaderWhoseClockIsFarAhead() {
        createBackup(DATABASE);
        restoreThroughHost(createHost(8 * 3600));

        assertThat(fixture.startLeader()
                        .execute(fixture.newCommit("new").setDatabase("copy"))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    void doesNotDenyALostCommitIfItsClientAndTheLeaderShareAClockThatIsAhead() {
        createBackup(DATABASE);
        ProcessEnvironment host = createHost(600);
        RequestId lostId = RequestId.generate(host.currentTimeMillis(), host.getRandom());
        restoreDatabase("copy", Integer.MAX_VALUE);

        Response response = startLeaderWithStoreClock(host)
                .execute(fixture.newRequest()
                        .setDatabase("copy")
                        .setRequestId(lostId.toString())
                        .setClientTimeMs(host.currentTimeMillis())
                        .setResolve(Resolve.getDefaultInstance()));
        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    @Test
    void fenceSupersedesARunWithALogPositionOfTheSource() {
        createBackup(DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        Request.Builder run = fixture.newCommit("first")
                .setDatabase("copy")
                .clearRequestId()
                .setIdempotencyKey("job")
                .setLogPosition(1_000_000);
        long fencePosition = leader.execute(run.clone().setResolve(Resolve.getDefaultInstance()))
                .getOutcome()
                .getLogPosition();

        assertThat(leader.execute(run).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
        assertThat(leader.execute(run.setLogPosition(fencePosition)
                                .setRequestId(fixture.newRequest().getRequestId()))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    void estimatesTheDropOfAnUnfinishedRestore() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        assertThatThrownBy(() -> restoreDatabase("copy", 2)).hasMessageContaining("killed");

        Request.Builder request = fixture.newRequest().setDatabase("copy");
        assertThat(leader.execute(request.setEstimateRelease(
                                EstimateRelease.newBuilder().setDrop(true)))
                        .hasReleaseEstimate())
                .isTrue();
        assertThat(leader.execute(request.setGetSnapshot(GetSnapshot.getDefaultInstance()))
                        .getFailure()
                        .getMessage())
                .contains("unfinished restore");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void restoresADroppedDatabaseUnderItsOwnName(String scope) {
        leader.execute(fixture.newCommit("first"));
        Request.Builder backedUp = fixture.newCommit("second").setIdempotencyKey("backed up");
        long tagTimeMillis = leader.execute(backedUp).getReceipt().getCommitTimeMs();
        leader.execute(fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("tag").setVersion(2)));
        createBackup(scope);
        Request.Builder lost = fixture.newCommit("lost");
        leader.execute(lost);
        assertThatThrownBy(() -> restoreDatabase(DATABASE, Integer.MAX_VALUE)).hasMessageContaining("drop it first");
        Request.Builder drop =
                fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true));
        leader.execute(drop);
        assertThatThrownBy(() -> restoreDatabase(DATABASE, 3)).hasMessageContaining("killed");
        dropDatabase(DATABASE);

        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        assertThat(leader.execute(drop).getReplayed()).isTrue();
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(leader.readLatestVersion()).isEqualTo(4);
        assertThat(leader.execute(fixture.newCommit("new")).getReceipt().getFirstBlockId())
                .isEqualTo(4);
        assertThat(leader.readTable(5)).containsExactly("first", "second", "new");
        assertThat(leader.readTable(2)).containsExactly("first", "second");
        assertThat(getSnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(tagTimeMillis))
                        .getSnapshot()
                        .getVersion())
                .isEqualTo(2);
        assertThat(getSnapshot(GetSnapshot.newBuilder().setVersion(3))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.VERSION_EXPIRED);
        assertThat(leader.execute(backedUp)).matches(response -> response.getReplayed() && !response.getUndone());
        assertThat(leader.execute(lost)).matches(response -> response.getReplayed() && response.getUndone());
        assertHealthy(fixture);
    }

    @Test
    void keepsTheHistoryUnderItsOwnNameIfNoCommitFollowedTheBackup() {
        leader.execute(fixture.newCommit("first"));
        leader.execute(fixture.newCommit("second"));
        createBackup(DATABASE);
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));

        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(leader.readTable(1)).containsExactly("first");
        assertThat(leader.readTable(3)).containsExactly("first", "second");
        assertHealthy(fixture);
    }

    @Test
    void restoresUnderItsOwnNameOnlyAfterTheDroppedEntriesArePurged() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        Request.Builder removal = fixture.newCommit();
        removal.getCommitBuilder()
                .getChangesBuilder(0)
                .addRemovedBlockIds(1)
                .setMetadata(ByteString.copyFromUtf8("after the backup"));
        leader.execute(removal);
        fixture.environment.runFor(Duration.ofSeconds(5));
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));

        assertThatThrownBy(() -> restoreDatabase(DATABASE, 1)).hasMessageContaining("killed");
        assertThat(ClusterBackupTest.findText(fixture, "after the backup"))
                .as("an older index run, whose removals a scan could prefer to the imported ones")
                .isEmpty();
    }

    @Test
    void keepsTheBackupOfADroppedDatabaseWhoseNameWasCreatedAgain() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        dropDatabase(DATABASE);
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));

        assertThatThrownBy(() -> createBackup(DATABASE)).hasMessageContaining("use another URI");
        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", 1)).containsExactly("first");
    }

    @Test
    void holdsNoBlockOfADroppedDatabaseWithTheSameName() {
        fixture.environment.runFor(Duration.ofSeconds(5));
        leader.execute(fixture.newCommit("dropped block"));
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.connection.holdRequests(".*");
        createBackup(DATABASE);

        assertThat(ClusterBackupTest.readObjects(backupTestbed).values())
                .noneMatch(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("dropped block"));
    }

    @Test
    void restoresADatabaseWhoseNameWasCreatedAgain() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        dropDatabase(DATABASE);
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.execute(fixture.newCommit("other"));
        dropDatabase(DATABASE);

        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(leader.readTable(4)).containsExactly("first");
        assertHealthy(fixture);
    }

    @Test
    @Tag("slow")
    void restoresUnderItsOwnNameWithoutTheRemovalsOfAnUnfinishedCommit() {
        int blockCount = 20_000;
        leader.execute(leader.uploadBlocks(fixture.newCommit(
                IntStream.range(0, blockCount).mapToObj(Integer::toString).toArray(String[]::new))));
        // The last step is refused, and the earlier ones stay until the next version.
        Request.Builder removal = fixture.newCommit();
        removal.getCommitBuilder()
                .getChangesBuilder(0)
                .addAllRemovedBlockIds(
                        LongStream.rangeClosed(1, blockCount + 1).boxed().toList());
        assertThat(leader.execute(removal).getFailure().getCode()).isEqualTo(FailureCode.BLOCK_NOT_FOUND);
        createBackup(DATABASE);
        dropDatabase(DATABASE);

        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(leader.readLatestVersion()).isEqualTo(2);
        assertThat(leader.listHashes(1)).as("the history of the backup").hasSize(blockCount);
        assertThat(leader.listHashes(2)).hasSize(blockCount);
        assertHealthy(fixture);
    }

    private ProcessEnvironment createHost(int clockOffsetSeconds) {
        ProcessEnvironment host = new ProcessEnvironment(fixture.environment, Runnable::run);
        host.setWallOffsetMillis(1000L * clockOffsetSeconds);
        return host;
    }

    private void addStoreClock(StoreConnection connection) {
        connection.mapWriteReplies(reply -> reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.of(fixture.environment.currentTimeMillis()))
                : reply);
    }

    private TestNode startLeaderWithStoreClock(ProcessEnvironment host) {
        TestNode node = fixture.startNode(host);
        addStoreClock(node.connection);
        fixture.environment.await(node.startTakeover());
        return node;
    }

    /** Returns the new leader. It and the command share the clock of {@code host}. */
    private TestNode restoreThroughHost(ProcessEnvironment host) {
        TestNode node = startLeaderWithStoreClock(host);
        restoreToOtherCluster((database, page) -> {
            Response response = node.execute(
                    node.uploadBlocks(fixture.newRequest().setDatabase("copy").setRestorePage(page))
                            .setClientTimeMs(host.currentTimeMillis()));
            checkState(response.hasReceipt(), "%s", response);
            return CompletableFuture.completedFuture((int) response.getReceipt().getVersion());
        });
        return node;
    }

    private Response getSnapshot(GetSnapshot.Builder selector) {
        return leader.execute(fixture.newRequest().setGetSnapshot(selector));
    }

    private static void setRateQuota(ShardFixture target, TestNode node) {
        Request.Builder request = target.newRequest();
        request.getSetPolicyBuilder().getSettingsBuilder().setMaxCommitRate(100);
        assertThat(node.execute(request).hasFailure()).isFalse();
    }
}
