package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateBranch;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.ListTags;
import io.varve.protocol.v1.OffsetDescriptor;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.SetPolicy;
import io.varve.protocol.v1.TagDescriptor;
import io.varve.protocol.v1.UpdateStep;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R88 and R89: what a read-only database and a copy answer, and which backups may update a copy. */
class TenantMoveTest {
    private static final String STAGING = "acme-staging";

    private final TenantCluster first = new TenantCluster(1, ClusterBackupTest.OPTIONS);
    private final TenantCluster second = new TenantCluster(2, ClusterBackupTest.OPTIONS);

    TenantMoveTest() {
        first.createDatabase();
        first.commit(first.newJob("one"));
    }

    @Test
    void readOnlyRefusesWritesAndStillReplays() {
        Request.Builder unkeyed = first.newCommit("two");
        first.commit(unkeyed);
        first.setReadOnly(true);

        Request.Builder emptyJob = first.newJob("empty").setCommit(Commit.getDefaultInstance());
        emptyJob.getJobBuilder().getSummaryBuilder();
        for (Request.Builder write : List.of(
                first.newCommit("three"),
                first.newJob("three"),
                emptyJob,
                first.newRequest(DATABASE).setRestore(Restore.newBuilder().setVersion(1)),
                newTag(first, "tag", 1),
                first.newRequest(DATABASE).setBeginTransaction(BeginTransaction.getDefaultInstance()))) {
            assertFailure(first.execute(write), FailureCode.DATABASE_READ_ONLY);
        }
        assertThat(first.execute(unkeyed).getReplayed()).isTrue();
        assertThat(first.execute(first.newJob("one")).getReplayed()).isTrue();
        expireBefore(first, DATABASE, 2);

        first.setReadOnly(false);
        first.commit(first.newJob("three"));
        assertThat(first.readLatest(DATABASE)).containsExactly("one", "two", "three");
    }

    @Test
    void readOnlyDatabaseIsNotCompacted() {
        first.commit(newPolicy(first, PolicySettings.newBuilder().setAutoCompaction(true)));
        assertThat(listCompacted(first)).containsExactly(DATABASE);

        first.setReadOnly(true);

        assertThat(listCompacted(first)).isEmpty();
    }

    @Test
    void moveCarriesKeysOffsetsTagsAndPolicy() {
        first.commit(first.newRequest(DATABASE)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setDatabasePrefix("ac")
                        .setSettings(PolicySettings.newBuilder().setMaxBytes(1 << 20))));
        first.commit(newTag(first, "old", 1));
        second.updateDatabase(first.createBackup(), DATABASE);
        Request.Builder commit = first.newJob("two");
        commit.getCommitBuilder().addOffsetsBuilder().setName("topic").setValue(7);
        first.commit(commit);
        first.commit(
                first.newRequest(DATABASE).setDeleteTag(DeleteTag.newBuilder().setName("old")));
        first.commit(newTag(first, "new", 2));
        first.commit(newPolicy(first, PolicySettings.newBuilder().setMaxCommitRate(50)));

        move(first, second);

        assertThat(second.execute(second.newJob("one")).getReplayed()).isTrue();
        assertThat(second.execute(second.newRequest(DATABASE).setListOffsets(ListOffsets.getDefaultInstance()))
                        .getOffsetPage()
                        .getOffsetsList())
                .extracting(OffsetDescriptor::getValue)
                .containsExactly(7L);
        assertThat(second.execute(second.newRequest(DATABASE).setListTags(ListTags.getDefaultInstance()))
                        .getTagPage()
                        .getTagsList())
                .extracting(TagDescriptor::getName)
                .containsExactly("new");
        assertThat(second.leader.getUsage().getPolicy())
                .isEqualTo(PolicySettings.newBuilder()
                        .setMaxBytes(1 << 20)
                        .setMaxCommitRate(50)
                        .setReadOnly(false)
                        .build());
        assertThat(second.leader.getUsage().getCommitCount()).isZero();
        assertThat(second.commit(second.newJob("three")).getVersion()).isEqualTo(3);
    }

    @Test
    void copyGivesNoFinalAnswerUntilItHasTheFinalVersion() {
        assertThat(second.updateDatabase(first.createBackup(), DATABASE).isFinal())
                .isFalse();
        first.commit(first.newJob("two"));

        assertFailure(second.execute(second.newJob("two")), FailureCode.UNFINISHED_RESTORE);
        assertFailure(second.execute(newResolve(second, "two")), FailureCode.UNFINISHED_RESTORE);
        assertFailure(second.execute(second.newReadOnlyChange(false)), FailureCode.DATABASE_READ_ONLY);
        assertFailure(
                second.execute(second.newRequest(DATABASE)
                        .setSetPolicy(SetPolicy.newBuilder().setRemove(true))),
                FailureCode.DATABASE_READ_ONLY);
        assertThat(second.execute(second.newJob("one")).getReplayed()).isTrue();
        // The copy is read-only, but that makes no backup of it final.
        assertThat(new TenantCluster(3, ClusterBackupTest.OPTIONS)
                        .updateDatabase(second.createBackup(), DATABASE)
                        .isFinal())
                .isFalse();

        first.setReadOnly(true);
        assertThat(second.updateDatabase(first.createBackup(), DATABASE).isFinal())
                .isTrue();

        assertThat(second.execute(second.newJob("two")).getReplayed()).isTrue();
        assertFailure(second.execute(second.newJob("three")), FailureCode.DATABASE_READ_ONLY);
    }

    @Test
    void moveCarriesPublishedJobsAndFreezesTheBranches() {
        String published = createBranch("published");
        String remaining = createBranch("remaining");
        first.commit(first.newJob("branch").setDatabase(published));
        first.commit(first.newCommit("unpublished").setDatabase(remaining));
        first.commit(first.newCommit("two"));
        first.commit(first.newCommit("three"));
        second.updateDatabase(first.createBackup(), DATABASE);
        first.commit(first.newRequest(DATABASE)
                .setPublishBranch(PublishBranch.newBuilder().setBranch("published")));

        move(first, second);

        assertThat(second.execute(second.newJob("branch")).getReplayed()).isTrue();
        assertThat(second.readLatest(DATABASE)).containsExactly("one", "two", "three", "branch");
        assertFailure(first.execute(first.newCommit("late").setDatabase(remaining)), FailureCode.DATABASE_READ_ONLY);
        assertFailure(
                first.execute(first.newRequest(DATABASE)
                        .setPublishBranch(PublishBranch.newBuilder().setBranch("remaining"))),
                FailureCode.DATABASE_READ_ONLY);
    }

    @Test
    void forcedChangeMakesAnIncompleteCopyWritable() {
        second.updateDatabase(first.createBackup(), DATABASE);
        Request.Builder change = second.newReadOnlyChange(false);
        change.getSetPolicyBuilder().setForce(true);

        second.commit(change);

        assertThat(second.commit(second.newJob("two")).getVersion()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "Only a drop abandons an unfinished update", withExceptions = AssertionError.class)
    void forcedChangeMakesACopyWithAnInterruptedUpdateWritable() {
        second.updateDatabase(first.createBackup(), DATABASE);
        first.commit(first.newCommit("two"));
        assertThat(second.tryUpdateDatabase(first.createBackup(), DATABASE, 2)).isFalse();
        Request.Builder change = second.newReadOnlyChange(false);
        change.getSetPolicyBuilder().setForce(true);

        assertThat(second.execute(change).getFailure().getMessage()).isEmpty();

        second.commit(second.newJob("three"));
        assertThat(second.readLatest(DATABASE)).containsExactly("one", "three");
    }

    @Test
    void commitRetriedAcrossTheMoveNeverAppliesTwice() {
        second.updateDatabase(first.createBackup(), DATABASE);
        Request.Builder named = first.newCommit("named");
        Request.Builder bare = first.fixture.newCommit("bare");
        Request.Builder keyed = first.newJob("keyed");
        Request.Builder emptyJob = first.newJob("empty").setCommit(Commit.getDefaultInstance());
        emptyJob.getJobBuilder().getSummaryBuilder();
        Stream.of(emptyJob, named, bare, keyed).forEach(first::commit);

        move(first, second);

        assertFailure(second.execute(named), FailureCode.LEDGER_EXPIRED);
        assertFailure(second.execute(bare), FailureCode.LEDGER_EXPIRED);
        assertThat(Stream.of(keyed, emptyJob))
                .allMatch(job -> second.execute(job).getReplayed());
        assertThat(Stream.of(named, bare, keyed))
                .allMatch(commit -> first.execute(commit).getReplayed());
        assertThat(second.readLatest(DATABASE)).containsExactly("one", "named", "bare", "keyed");
    }

    @Test
    void firstClusterKeepsItsResultsAndForgetsItsRefusalsAfterAMoveBack() {
        Request.Builder early = first.fixture.newCommit("early");
        first.commit(early);
        move(first, second);
        Request.Builder late = first.fixture.newCommit("late");
        assertFailure(first.execute(late), FailureCode.DATABASE_READ_ONLY);
        second.commit(late);

        move(second, first);

        assertThat(first.execute(early).getReplayed()).isTrue();
        assertFailure(first.execute(late), FailureCode.LEDGER_EXPIRED);
        assertThat(first.readLatest(DATABASE)).containsExactly("one", "early", "late");
    }

    @Test
    void runThatWasResolvedInTheOtherClusterNeverCommits() {
        Request.Builder delayed = first.newJob("delayed");
        move(first, second);
        assertThat(second.execute(newResolve(second, "delayed")).getOutcome().getState())
                .isEqualTo(OutcomeReport.State.CANCELLED);

        move(second, first);

        assertFailure(first.execute(delayed), FailureCode.SUPERSEDED);
        first.commit(first.newJob("delayed"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateIsRefusedIfAnEqualVersionNumberHasOtherContent(boolean isDropped) {
        second.restoreDatabase(first.createBackup(), DATABASE);
        second.commit(second.newCommit("other"));
        first.commit(first.newCommit("two"));
        first.commit(first.newCommit("three"));
        if (isDropped) {
            second.dropDatabase(DATABASE);
        }

        assertUpdateRefused(second, first.createBackup(), "is not in the history of the backup");

        if (!isDropped) {
            second.commit(second.newCommit("writable"));
            assertThat(second.readLatest(DATABASE)).containsExactly("one", "other", "writable");
        }
    }

    @Test
    void updateIsRefusedForAnOlderBackupANamesakeOrTheSourceItself() {
        ObjectStore older = first.createBackup();
        first.commit(first.newCommit("two"));
        second.updateDatabase(first.createBackup(), DATABASE);

        assertUpdateRefused(second, older, "is not in the history of the backup");
        assertUpdateRefused(first, first.createBackup(), "in this cluster");
        first.dropDatabase(DATABASE);
        first.createDatabase();
        assertUpdateRefused(second, first.createBackup(), "is not in the history of the backup");
    }

    @Test
    void repeatedLastUpdateLeavesTheMovedTenantAlone() {
        move(first, second);
        second.commit(newTag(second, "mine", 1));

        assertUpdateRefused(second, first.createBackup(), "is writable in this cluster");

        second.commit(second.newJob("two"));
    }

    @Test
    void plainCopyCanBeUpdated() {
        second.restoreDatabase(first.createBackup(), DATABASE);
        first.commit(first.newCommit("two"));

        second.updateDatabase(first.createBackup(), DATABASE);

        assertThat(second.readLatest(DATABASE)).containsExactly("one", "two");
        assertFailure(second.execute(second.newCommit("three")), FailureCode.UNFINISHED_RESTORE);
    }

    @Test
    void interruptedUpdateRefusesAnotherContinuationOfItsBase() {
        TenantCluster third = new TenantCluster(3, ClusterBackupTest.OPTIONS);
        second.updateDatabase(first.createBackup(), DATABASE);
        third.restoreDatabase(first.createBackup(), DATABASE);
        first.commit(first.newCommit("two"));
        third.commit(third.newCommit("other"));
        assertThat(second.tryUpdateDatabase(first.createBackup(), DATABASE, 2)).isFalse();

        assertUpdateRefused(second, third.createBackup(), "is not in the history of the backup");
        assertThatThrownBy(second::createBackup).hasMessageContaining("unfinished update");
        assertFailure(second.execute(second.newJob("one")), FailureCode.UNFINISHED_RESTORE);
        assertThat(second.readLatest(DATABASE)).containsExactly("one");
    }

    @Test
    void stepOfASupersededUpdateHasNoEffect() {
        second.updateDatabase(first.createBackup(), DATABASE);
        first.commit(first.newCommit("two"));
        ObjectStore backup = first.createBackup();
        int stepCount = 1;
        while (second.delayedRequests.stream().noneMatch(TenantMoveTest::isFinish)) {
            assertThat(second.tryUpdateDatabase(backup, DATABASE, stepCount++)).isFalse();
        }
        first.commit(first.newCommit("three"));
        assertThat(second.tryUpdateDatabase(first.createBackup(), DATABASE, 1)).isFalse();

        assertFailure(
                second.execute(Iterables.find(second.delayedRequests, TenantMoveTest::isFinish)),
                FailureCode.UPDATE_REFUSED);

        assertThat(second.getVersion(DATABASE)).isEqualTo(1);
    }

    @Test
    void resumedUpdateAddsOnlyTheBlocksThatItLacks() {
        second.updateDatabase(first.createBackup(), DATABASE);
        first.commit(first.newCommit("two", "three"));
        ObjectStore backup = first.createBackup();
        int stepCount = 1;
        while (second.delayedRequests.stream().noneMatch(TenantMoveTest::isFinish)) {
            second.tryUpdateDatabase(backup, DATABASE, stepCount++);
        }
        first.commit(first.newCommit("four", "five", "six"));

        second.updateDatabase(first.createBackup(), DATABASE);

        assertThat(second.readLatest(DATABASE)).isEqualTo(first.readLatest(DATABASE));
        assertThat(second.leader.getUsage().getStoredBytes())
                .isEqualTo(first.leader.getUsage().getStoredBytes());
        second.fixture.environment.runFor(Duration.ofMinutes(3));
        ClusterBackupTest.assertHealthy(second.fixture);
    }

    @Test
    void copyWhoseVersionHasExpiredInTheSourceIsDroppedAndCopiedAgain() {
        move(first, second);
        ClusterBackupTest.replaceTable(second.fixture, second.leader);
        second.fixture.environment.runFor(Duration.ofMinutes(1));
        second.setReadOnly(true);
        ObjectStore backup = second.createBackup();
        assertUpdateRefused(first, backup, "has expired in the backup");

        first.dropDatabase(DATABASE);
        first.updateDatabase(backup, DATABASE);

        assertThat(first.getVersion(DATABASE)).isEqualTo(2);
        assertThat(first.readLatest(DATABASE)).containsExactly("replacement");
        assertThat(first.execute(first.newJob("one")).getReplayed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateIsRefusedIfItNeedsAVersionThatTheCopyHasExpired(boolean isTagged) {
        first.commit(first.newCommit("two"));
        second.updateDatabase(first.createBackup(), DATABASE);
        expireBefore(second, DATABASE, 2);
        first.commit(
                isTagged
                        ? newTag(first, "tag", 1)
                        : first.newRequest(DATABASE)
                                .setRestore(Restore.newBuilder().setVersion(1)));

        assertUpdateRefused(second, first.createBackup(), "a tag or a restore of version 1");
    }

    @Test
    void updateUnderAnotherNameRefusesADatabaseThatIsNoStagingCopy() {
        first.updateDatabase(first.createBackup(), STAGING);
        first.commit(first.newCommit("trial").setDatabase(STAGING));
        ObjectStore backup = first.createBackup(new MemoryObjectStore(), STAGING);

        assertThatThrownBy(() -> first.updateDatabase(backup, STAGING, DATABASE, Integer.MAX_VALUE))
                .hasMessageContainingAll("UPDATE_REFUSED", "no staging copy");

        assertThat(first.readLatest(DATABASE)).containsExactly("one");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateRefusesARestoredDatabaseThatHasBeenUsed(boolean hasCommit) {
        second.restoreDatabase(first.createBackup(), DATABASE);
        second.commit(hasCommit ? second.newCommit("two") : newTag(second, "audit", 1));
        TenantCluster third = new TenantCluster(3, ClusterBackupTest.OPTIONS);
        third.updateDatabase(second.createBackup(), DATABASE);

        assertUpdateRefused(second, third.createBackup(), "is writable");

        second.commit(second.newCommit("three"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefixOfTheNewClusterExpiresNoVersionThatTheSourceKept(boolean isMove) {
        first.commit(first.newCommit("two"));
        second.commit(second.newRequest(DATABASE)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setDatabasePrefix("")
                        .setSettings(
                                PolicySettings.newBuilder().setRetentionMs(1000).setMaxBytes(1))));

        if (isMove) {
            move(first, second);
            second.commit(second.newCommit("three"));
        } else {
            second.restoreDatabase(first.createBackup(), DATABASE);
        }
        second.fixture.environment.runFor(Duration.ofMinutes(10));

        assertThat(second.leader.readTable(DATABASE, 1)).containsExactly("one");
    }

    @Test
    void repeatedRestoreSucceedsAndKeepsLaterCommits() {
        ObjectStore backup = first.createBackup();
        second.restoreDatabase(backup, DATABASE);
        second.commit(second.newCommit("two"));

        second.restoreDatabase(backup, DATABASE);

        assertThat(second.readLatest(DATABASE)).containsExactly("one", "two");
        first.commit(first.newCommit("other"));
        assertThatThrownBy(() -> second.restoreDatabase(first.createBackup(), DATABASE))
                .hasMessageContaining("DATABASE_EXISTS");
        second.dropDatabase(DATABASE);
        assertThatThrownBy(() -> second.restoreDatabase(backup, DATABASE)).hasMessageContaining("DATABASE_EXISTS");
    }

    @Test
    void unchangedStagingCopyKeepsItsNumbersAndStaysWritable() {
        first.restoreDatabase(first.createBackup(), STAGING);
        first.commit(first.newCommit("two"));

        first.updateDatabase(first.createBackup(new MemoryObjectStore(), ""), STAGING);

        assertThat(first.commit(first.newCommit("three").setDatabase(STAGING)).getVersion())
                .isEqualTo(3);
        assertThat(first.readLatest(STAGING)).containsExactly("one", "two", "three");
    }

    @Test
    void refreshedStagingCopyGetsNewVersionNumbersAndBlockIds() {
        first.restoreDatabase(first.createBackup(), STAGING);
        CommitReceipt trial = first.commit(first.newJob("trial").setDatabase(STAGING));
        first.commit(first.newCommit("two"));

        first.updateDatabase(first.createBackup(), STAGING);

        assertThat(first.getVersion(STAGING)).isEqualTo(5);
        assertThat(first.leader.readTable(STAGING, 4)).containsExactly("one");
        assertFailure(
                first.execute(first.newRequest(STAGING)
                        .setGetSnapshot(GetSnapshot.newBuilder().setVersion(2))),
                FailureCode.VERSION_NOT_FOUND);
        Request.Builder staleRemoval = first.newCommit().setDatabase(STAGING);
        staleRemoval.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(trial.getFirstBlockId());
        assertFailure(first.execute(staleRemoval), FailureCode.BLOCK_NOT_FOUND);
        assertThat(first.commit(first.newJob("one").setDatabase(STAGING)).getVersion())
                .isEqualTo(4);
        first.commit(first.newJob("trial").setDatabase(STAGING));
        assertThat(first.readLatest(STAGING)).containsExactly("one", "two", "trial");
    }

    @Test
    void databaseThatIsNoStagingCopyIsNeverReplaced() {
        first.commit(first.newRequest("other").setCreateDatabase(CreateDatabase.getDefaultInstance()));

        assertThatThrownBy(() -> first.updateDatabase(first.createBackup(), "other"))
                .hasMessageContaining("UPDATE_REFUSED");
    }

    private String createBranch(String branch) {
        String name = BranchNames.joinName(DATABASE, branch);
        first.commit(first.newRequest(name).setCreateBranch(CreateBranch.getDefaultInstance()));
        return name;
    }

    private static void move(TenantCluster source, TenantCluster target) {
        source.setReadOnly(true);
        target.updateDatabase(source.createBackup(), DATABASE);
        target.setReadOnly(false);
    }

    private static boolean isFinish(Request.Builder request) {
        return request.getRestorePage().getUpdate().getKind() == UpdateStep.Kind.FINISH;
    }

    private static void assertUpdateRefused(TenantCluster target, ObjectStore backup, String reason) {
        assertThatThrownBy(() -> target.updateDatabase(backup, DATABASE))
                .hasMessageContainingAll("UPDATE_REFUSED", reason);
    }

    private static void assertFailure(Response response, FailureCode code) {
        assertThat(Failures.hasCode(response, code))
                .as("%s; expected %s", response, code)
                .isTrue();
    }

    private static void expireBefore(TenantCluster cluster, String database, long version) {
        cluster.commit(cluster.newRequest(database)
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(version)));
    }

    private static List<String> listCompacted(TenantCluster cluster) {
        return Lists.transform(
                cluster.execute(Request.newBuilder()
                                .setListDatabases(ListDatabases.newBuilder().setOnlyAutoCompacted(true)))
                        .getDatabasePage()
                        .getDatabasesList(),
                DatabaseDescriptor::getName);
    }

    private static Request.Builder newTag(TenantCluster cluster, String name, long version) {
        return cluster.newRequest(DATABASE)
                .setCreateTag(CreateTag.newBuilder().setName(name).setVersion(version));
    }

    private static Request.Builder newPolicy(TenantCluster cluster, PolicySettings.Builder settings) {
        return cluster.newRequest(DATABASE).setSetPolicy(SetPolicy.newBuilder().setSettings(settings));
    }

    private static Request.Builder newResolve(TenantCluster cluster, String key) {
        return cluster.newRequest(DATABASE).setIdempotencyKey(key).setResolve(Resolve.getDefaultInstance());
    }
}
