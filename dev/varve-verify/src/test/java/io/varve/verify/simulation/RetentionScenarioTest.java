package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.NotFoundException;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Snapshot;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VersionExpiredException;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.ShardLayout;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Expiry by age (R15) and erasure (R16), through the client. */
final class RetentionScenarioTest extends ScenarioTestBase {
    @Test
    void restoredBackupReportsLaterRequestAsUncertain() {
        assertLostRequestIsUncertain(Duration.ZERO);
    }

    @Test
    void restoredBackupReportsRequestFromTheFutureAsUncertain() {
        assertLostRequestIsUncertain(Duration.ofSeconds(5));
    }

    private void assertLostRequestIsUncertain(Duration clockLead) {
        ObjectStore backup = new MemoryObjectStore();
        BackupProgress progress = new BackupProgress(byteCount -> {});
        await(newCommit(database, "before").commitAsync());
        await(Backup.createBackup(cluster.getStore().getObjects(), backup, DATABASE, environment, progress));
        RequestId id =
                RequestId.generate(environment.currentTimeMillis() + clockLead.toMillis(), environment.getRandom());
        await(newCommit(database, "after").requestId(id).commitAsync());

        VarveClient client = newClient("operator").build();
        await(DatabaseRestore.restoreDatabase(
                backup,
                null,
                new DatabaseRestore.Destination("", "copy", client::restorePageAsync),
                environment,
                progress));
        Database copy = client.getDatabase("copy");
        assertThat(readTable(await(copy.getSnapshotAsync()))).containsExactly("before");
        assertThatThrownBy(() -> await(copy.resolveAsync(RequestIdentity.ofRequestId(id))))
                .isInstanceOf(UncertainOutcomeException.class);

        environment.runFor(clockLead.multipliedBy(2));
        SimulatedProcess issuer = cluster.startProcess("issuer");
        issuer.getEnvironment().setWallOffsetMillis(clockLead.toMillis());
        Database issuerCopy = cluster.newClient(issuer, 0).build().getDatabase("copy");
        assertThatThrownBy(() -> await(issuerCopy.resolveAsync(RequestIdentity.ofRequestId(id))))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThatThrownBy(
                        () -> await(newCommit(issuerCopy, "after").requestId(id).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThat(await(newCommit(issuerCopy, "new").commitAsync()).version()).isEqualTo(2);
    }

    @Test
    void restoredDatabaseNeverDeniesOrRepeatsCommitOfBackup() {
        RequestId id = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        RequestId futureId = RequestId.generate(environment.currentTimeMillis() + 5000, environment.getRandom());
        await(newCommit(database, "a").requestId(id).commitAsync());
        await(newCommit(database, "b").requestId(futureId).commitAsync());
        await(newCommit(database, "c").idempotencyKey("job").commitAsync());
        ObjectStore backup = new MemoryObjectStore();
        BackupProgress progress = new BackupProgress(byteCount -> {});
        await(Backup.createBackup(cluster.getStoredObjects(), backup, DATABASE, environment, progress));
        VarveClient client = newClient("operator").build();
        Database copy = client.getDatabase("copy");
        assertThatThrownBy(() -> await(newCommit(copy, "a").requestId(id).commitAsync()))
                .isInstanceOf(RejectedException.class);
        RequestId lostId = RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
        await(newCommit(database, "d").requestId(lostId).commitAsync());
        assertThatThrownBy(() -> await(newCommit(copy, "d").requestId(lostId).commitAsync()))
                .isInstanceOf(RejectedException.class);

        DatabaseRestore.restoreDatabase(
                backup,
                null,
                new DatabaseRestore.Destination(
                        "",
                        "copy",
                        (name, page) ->
                                page.getIndex() == 0 ? client.restorePageAsync(name, page) : new CompletableFuture<>()),
                environment,
                progress);
        runSeconds(1);
        assertThatThrownBy(
                        () -> await(newCommit(copy, "c").idempotencyKey("job").commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);

        await(DatabaseRestore.restoreDatabase(
                backup,
                null,
                new DatabaseRestore.Destination("", "copy", client::restorePageAsync),
                environment,
                progress));
        assertThatThrownBy(() -> await(newCommit(copy, "a").requestId(id).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThatThrownBy(() -> await(newCommit(copy, "d").requestId(lostId).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
        runSeconds(5);
        assertThatThrownBy(() -> await(newCommit(copy, "b").requestId(futureId).commitAsync()))
                .isInstanceOf(UncertainOutcomeException.class);
    }

    @Test
    void leaderDeletesIndexFileWithLaterEpochThatCameFromBackup() {
        String key = ShardLayout.getObjectKey(0, ShardLayout.getIndexDirectory(new EpochId(1000, 1)) + "0");
        cluster.getStore().getObjects().putIfAbsent(key, ByteBuffer.allocate(1)).join();
        advanceAndTrimLog(database);
        assertThat(listKeys("index/")).doesNotContain(key);
    }

    @Test
    void versionsCommittedUnderSlowClockDoNotExpireByAge() {
        SimulatedProcess leader = findLeader();
        setNodeClockOffsets(Duration.ofDays(-31));
        leader.kill();
        runSeconds(7);
        await(newCommit(database, "a").commitAsync());
        setNodeClockOffsets(Duration.ZERO);
        ExpiryRule rule = ExpiryRule.olderThan(Duration.ofSeconds(3));

        assertThat(await(database.expireVersionsAsync(rule))).isZero();
        runSeconds(4);
        assertThat(await(database.expireVersionsAsync(rule))).isEqualTo(1);
    }

    /** No earlier commit shows that the clock is slow, so the versions get its times. */
    @Test
    void versionsOfDatabaseCreatedUnderSlowClockDoNotExpireByAge() {
        SimulatedProcess leader = findLeader();
        setNodeClockOffsets(Duration.ofDays(-31));
        leader.kill();
        runSeconds(7);
        VarveClient client = newClient("creator").build();
        await(client.createDatabaseAsync("new"));
        Database created = client.getDatabase("new");
        await(newCommit(created, "a").commitAsync());
        setNodeClockOffsets(Duration.ZERO);
        ExpiryRule rule = ExpiryRule.olderThan(Duration.ofSeconds(3));

        assertThat(await(created.expireVersionsAsync(rule))).isZero();
        runSeconds(4);
        assertThat(await(created.expireVersionsAsync(rule))).isEqualTo(1);
    }

    @Test
    void clockThatIsAheadAddsNoDowntime() {
        cluster.getNodes().forEach(node -> node.getEnvironment().setHostUptime(1, Duration.ZERO));
        Request.Builder policy = Request.newBuilder()
                .setDatabase(DATABASE)
                .setRequestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                        .toString());
        policy.setLogPosition(0).getSetPolicyBuilder().getSettingsBuilder().setRetentionMs(20_000);
        await(cluster.getNode(findLeader()).handle(policy.build()));
        await(newCommit(database, "a").commitAsync());
        // Otherwise the version's age would start at the takeover.
        runSeconds(3);
        findLeader().kill();
        setNodeClockOffsets(Duration.ofDays(1));

        runSeconds(15);
        assertThat(await(database.getSnapshotAsync(0)).getVersion()).isZero();
        runSeconds(15);
        assertThatThrownBy(() -> await(database.getSnapshotAsync(0))).isInstanceOf(VersionExpiredException.class);
    }

    @Test
    void completeErasureLeavesNoExpiredMessage() {
        await(newCommit(database, "a").message("secret").commitAsync());
        runSeconds(1);
        await(newCommit(database, "b").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        Erasure erasure = await(database.getErasureAsync());
        assertThat(listKeys("")).anyMatch(key -> containsText(key, "secret"));
        findLeader().kill();

        awaitErasure(erasure);

        assertThat(listKeys("")).noneMatch(key -> containsText(key, "secret"));
        assertThat(readTable()).containsExactly("a", "b");
    }

    @Test
    void offsetSurvivesExpiryOfTheVersionThatSetIt() {
        await(newCommit(database, "a").advanceOffset("topic/0", 0, 5).commitAsync());
        await(newCommit(database, "b").commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));

        awaitErasure(await(database.getErasureAsync()));

        assertThat(await(await(database.getSnapshotAsync()).getOffsetAsync("topic/0")))
                .isEqualTo(5);
    }

    /** An older index run keeps the undone removal in version 2, and a newer one has the real removal in version 4. */
    @Test
    void undoneRemovalReleasesNoBlock() {
        int blockCount = 200;
        addBlocks(database, blockCount);
        assertThatThrownBy(() -> removeBlocks(database, blockCount + 1)).isInstanceOf(NotFoundException.class);
        // These removals make that run too large for the later merges.
        await(newClient("neighbor").build().createDatabaseAsync("neighbor"));
        Database neighbor = newClient("other").build().getDatabase("neighbor");
        addBlocks(neighbor, 20 * blockCount);
        removeBlocks(neighbor, 20 * blockCount);
        runSeconds(20);
        await(newCommit(database, "a").commitAsync());
        await(newCommit(database, "b").commitAsync());
        removeBlocks(database, blockCount);
        runSeconds(5);

        await(database.expireVersionsAsync(ExpiryRule.keepVersions(2)));
        awaitErasure(await(database.getErasureAsync()));

        Snapshot snapshot = await(database.getSnapshotAsync(3));
        for (int blockId = 1; blockId <= blockCount; blockId++) {
            assertThat(await(snapshot.readBlockAsync(TABLE, blockId))).isEqualTo(encodeText("block " + blockId));
        }
    }

    @Test
    void deferredErasureWaitsForItsPack() {
        Request.Builder policy = Request.newBuilder().setRequestId(generateId().toString());
        policy.setLogPosition(0).getSetPolicyBuilder().getSettingsBuilder().setRetentionMs(2000);
        await(sendRequest(policy));
        await(newCommit(database, "secret")
                .addBlock(TABLE, encodeText("a"))
                .addBlock(TABLE, encodeText("b"))
                .addBlock(TABLE, encodeText("c"))
                .commitAsync());
        await(database.newCommit().removeBlock(TABLE, 1).commitAsync());
        runSeconds(30);
        Erasure erasure = await(database.getErasureAsync());
        assertThat(listKeys("pack/")).anyMatch(key -> containsText(key, "secret"));
        assertThat(await(erasure.isCompleteAsync())).isFalse();

        for (int pollCount = 0; !await(erasure.expediteAndCheckAsync()); pollCount++) {
            assertThat(pollCount).isLessThan(600);
            environment.runFor(Duration.ofMillis(100));
        }

        assertThat(listKeys("")).noneMatch(key -> containsText(key, "secret"));
        assertThat(readTable()).containsExactly("a", "b", "c");
    }

    private void awaitErasure(Erasure erasure) {
        for (int second = 0; !await(erasure.isCompleteAsync()); second++) {
            assertThat(second).isLessThan(60);
            runSeconds(1);
        }
    }

    private void setNodeClockOffsets(Duration offset) {
        cluster.getNodes().forEach(node -> node.getEnvironment().setWallOffsetMillis(offset.toMillis()));
    }

    private void addBlocks(Database target, int blockCount) {
        CommitBuilder commit = target.newCommit();
        LongStream.rangeClosed(1, blockCount)
                .forEach(blockId -> commit.addBlock(TABLE, encodeText("block " + blockId)));
        await(commit.commitAsync());
    }

    private void removeBlocks(Database target, int blockCount) {
        CommitBuilder commit = target.newCommit();
        LongStream.rangeClosed(1, blockCount).forEach(blockId -> commit.removeBlock(TABLE, blockId));
        await(commit.commitAsync());
    }
}
