package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupReport;
import io.varve.protocol.v1.GetErasure;
import io.varve.testkit.StoreConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run that is paused while a later one begins leaves no erased data in the destination, and damages no backup. */
class OverlappingBackupTest extends BackupTestBase {
    private static final String ERASED_TEXT = "erased text";
    private static final String OBJECT_WRITES = "put (shards|pages)/.*";

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void runThatResumesAfterALaterOneLeavesNoErasedData(String scope) {
        StoreConnection paused = backupTestbed.connectStore("paused");
        CompletableFuture<BackupReport> pausedRun = pauseRunAndErase(paused, scope);
        createBackup(scope);
        Set<String> publishedKeys = ClusterBackupTest.readObjects(backupTestbed).keySet();

        resumeSupersededRun(paused, pausedRun);

        assertThat(findErasedText()).isEmpty();
        assertThat(ClusterBackupTest.readObjects(backupTestbed)).containsOnlyKeys(publishedKeys);
        assertRestorable();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void runThatResumesDuringALaterOneLeavesNoErasedData(String scope) {
        StoreConnection paused = backupTestbed.connectStore("paused");
        CompletableFuture<BackupReport> pausedRun = pauseRunAndErase(paused, scope);
        StoreConnection later = backupTestbed.connectStore("later");
        CompletableFuture<BackupReport> laterRun = startHeldRun(later, OBJECT_WRITES, scope);

        resumeSupersededRun(paused, pausedRun);
        assertThat(findErasedText()).isNotEmpty();
        later.releaseRequests();
        fixture.environment.await(laterRun);

        assertThat(findErasedText()).isEmpty();
        assertRestorable();
    }

    @Test
    @ExpectedToFail(
            value = "A store cannot fence the write, and only a run's own sweep or the next run deletes it",
            withExceptions = AssertionError.class)
    void runThatIsKilledAfterItsLateWriteLeavesNoErasedData() {
        StoreConnection paused = backupTestbed.connectStore("paused");
        CompletableFuture<BackupReport> unused = pauseRunAndErase(paused, "");
        createBackup("");

        paused.releaseRequests();
        paused.holdRequests("(delete|list) .*");
        fixture.environment.runFor(Duration.ofSeconds(10));

        assertThat(findErasedText()).isEmpty();
    }

    /** The delayed deletion would remove any object that the superseded run had copied from a newer state. */
    @Test
    void delayedDeletionSparesTheObjectsOfALaterBackup() {
        createBackup("");
        StoreConnection paused = backupTestbed.connectStore("paused");
        CompletableFuture<BackupReport> pausedRun = startHeldRun(paused, "list shards/.*", "");
        StoreConnection deleting = backupTestbed.connectStore("deleting");
        CompletableFuture<BackupReport> deletingRun = startHeldRun(deleting, "put .*/snapshot/.*", "");
        ClusterBackupTest.replaceTable(fixture, leader);
        resumeSupersededRun(paused, pausedRun);
        deleting.releaseRequests();
        deleting.holdRequests("delete .*");
        fixture.environment.runFor(Duration.ofSeconds(2));

        createBackup("");
        deleting.releaseRequests();
        fixture.environment.await(deletingRun);

        assertRestorable();
    }

    private CompletableFuture<BackupReport> pauseRunAndErase(StoreConnection destination, String scope) {
        leader.execute(leader.uploadBlocks(fixture.newCommit(ERASED_TEXT)));
        fixture.environment.runFor(Duration.ofSeconds(10));
        CompletableFuture<BackupReport> run = startHeldRun(destination, "put (shards/0/data|pages)/.*", scope);
        ClusterBackupTest.replaceTable(fixture, leader);
        fixture.environment.runFor(Duration.ofSeconds(45));
        assertThat(leader.execute(fixture.newRequest().setGetErasure(GetErasure.getDefaultInstance()))
                        .getErasure()
                        .hasPendingPosition())
                .isFalse();
        return run;
    }

    private CompletableFuture<BackupReport> startHeldRun(
            StoreConnection destination, String heldRequests, String scope) {
        destination.holdRequests(heldRequests);
        CompletableFuture<BackupReport> run = Backup.createBackup(
                fixture.connectStore(), destination, scope, fixture.environment, ClusterBackupTest.newProgress());
        fixture.environment.runFor(Duration.ofSeconds(2));
        assertThat(run).isNotDone();
        return run;
    }

    private void resumeSupersededRun(StoreConnection destination, CompletableFuture<BackupReport> run) {
        destination.releaseRequests();
        assertThatThrownBy(() -> fixture.environment.await(run)).hasMessageContaining("superseded");
    }

    private Set<String> findErasedText() {
        return Maps.filterValues(
                        ClusterBackupTest.readObjects(backupTestbed),
                        bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains(ERASED_TEXT))
                .keySet();
    }

    private void assertRestorable() {
        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", leader.readLatestVersion())).containsExactly("replacement");
    }
}
