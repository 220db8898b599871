package io.varve.engine.shard;

import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static io.varve.engine.shard.ShardFixture.RESTORED_ID;
import static io.varve.engine.shard.ShardFixture.issueIn;
import static io.varve.engine.shard.ShardFixture.receiveIn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import io.varve.testkit.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R8, R10: request ids and log positions that reach a restored database from its source. */
class RestoredOutcomeTest extends BackupTestBase {
    @Test
    void resolveDoesNotDenyLostCommitOfClockThatWasAhead() {
        verifyUncertainResolve(Duration.ofMinutes(1));
    }

    @Test
    void resolveDoesNotDenyLostCommitOfClockThatWasFarAhead() {
        verifyUncertainResolve(Duration.ofMinutes(6));
    }

    @Test
    void resolveOfUnknownBareUuidIsUncertainAndStopsIt() {
        createBackup(DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        Request.Builder commit = fixture.newCommit("late").setDatabase("copy");
        Request.Builder resolve = commit.clone().setResolve(Resolve.getDefaultInstance());

        for (Request.Builder request : List.of(resolve, commit, resolve)) {
            assertThat(leader.execute(request).getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
        }
        assertThat(leader.execute(fixture.newCommit("new").setDatabase("copy"))
                        .getReceipt()
                        .getVersion())
                .isEqualTo(1);
    }

    @Test
    void resolveOfAnIdOfTheRestoredClusterIsFinal() {
        createBackup(DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        Request.Builder commit = receiveIn(
                RESTORED_ID, issueIn(RESTORED_ID, fixture.newCommit("late").setDatabase("copy")));

        assertThat(leader.execute(commit.clone().setResolve(Resolve.getDefaultInstance()))
                        .getOutcome()
                        .getState())
                .isEqualTo(OutcomeReport.State.CANCELLED);
        assertThat(leader.execute(commit).getFailure().getCode()).isEqualTo(FailureCode.REQUEST_CANCELLED);
    }

    /** No ledger has the id any more, so only the horizons of the backups can stop it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitBelowTheLedgerHorizonOfTheSourceNeverRunsAgain(boolean isCopiedTwice) {
        ShardFixture source = new ShardFixture(2, ClusterBackupTest.OPTIONS.withLedgerRetention(Duration.ofSeconds(1)));
        TestNode sourceLeader = source.startLeaderWithDatabase();
        Request.Builder commit = source.newCommit("first");
        sourceLeader.execute(commit);
        source.environment.runFor(Duration.ofMinutes(5));
        assertThat(sourceLeader.execute(commit).getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
        Testbed backup = ClusterBackupTest.newTestbed(source);
        source.environment.await(Backup.createBackup(
                source.connectStore(), backup.connectStore("backup"), DATABASE, source.environment, newProgress()));
        copyBackup(backup, backupTestbed);
        fixture.environment.runFor(Duration.ofMinutes(6));
        restoreDatabase("copy", Integer.MAX_VALUE);
        Request.Builder refused =
                fixture.newCommit("first").setRequestId(commit.getRequestId()).setDatabase("copy");
        if (isCopiedTwice) {
            copyThroughBackup("copy", "second");
            refused.setDatabase("second");
        }

        assertThat(leader.execute(refused).getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    /** Such a backup states no horizon, and its own time may come from a wrong clock. Release 0.2.0 lists no ids either. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupOfAnEarlierReleaseRepeatsNoCommitAndStopsNoNewOne(boolean listsIds) {
        Request.Builder commit = fixture.newCommit("first");
        leader.execute(commit);
        createBackup(DATABASE);
        long backupTimeMillis =
                fixture.environment.currentTimeMillis() + Duration.ofDays(1).toMillis();
        restoreAsEarlierRelease(backupTimeMillis, content -> listsIds ? content : content.clearFutureRequestIds());

        assertThat(leader.execute(commit.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(receiveIn(
                                RESTORED_ID,
                                issueIn(RESTORED_ID, fixture.newCommit("new").setDatabase("copy"))))
                        .hasReceipt())
                .isTrue();
        if (listsIds) {
            assertThat(leader.execute(fixture.newCommit("bare").setDatabase("copy"))
                            .hasReceipt())
                    .isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "Without a clock, a new bare UUID cannot be told from one that the backup omits",
            withExceptions = AssertionError.class)
    void newBareUuidCommitsAfterRestoreOfABackupThatListsNoId() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        restoreAsEarlierRelease(fixture.environment.currentTimeMillis(), BackupPage.Builder::clearFutureRequestIds);
        fixture.environment.runFor(Duration.ofMinutes(10));

        Response response = leader.execute(fixture.newCommit("bare").setDatabase("copy"));

        assertThat(response.hasReceipt()).as("%s", response).isTrue();
    }

    /**
     * Release 0.4.0 lists its ledger. If it had itself restored the database from a backup of release 0.3.0, that ledger lacks the ids
     * of the restored commits, and can hold the refusal of an older id.
     */
    @Test
    void backupOfAnEarlierReleaseThatListsOnlyAnOlderIdRepeatsNoMutation() {
        verifyBackupThatListsOnlyAnOlderId(Duration.ZERO);
    }

    @Test
    void suchABackupRepeatsNoMutationIfItsClockWasBehind() {
        verifyBackupThatListsOnlyAnOlderId(Duration.ofHours(1));
    }

    private void verifyBackupThatListsOnlyAnOlderId(Duration clockLag) {
        String refusedId = fixture.newRequest().getRequestId();
        fixture.environment.runFor(Duration.ofMinutes(1));
        Request.Builder commit = fixture.newCommit("first");
        leader.execute(commit);
        Request.Builder tag = fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("first").setVersion(1));
        assertThat(leader.execute(tag).hasFailure()).isFalse();
        fixture.environment.runFor(Duration.ofMinutes(1));
        createBackup(DATABASE);

        restoreAsEarlierRelease(
                fixture.environment.currentTimeMillis() - clockLag.toMillis(),
                content -> content.getFutureRequestIdsCount() == 0
                        ? setImportPosition(content)
                        : content.clearFutureRequestIds().addFutureRequestIds(refusedId));

        // No manifest has the id of the tag.
        assertThat(leader.execute(tag.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(commit.setDatabase("copy")).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    /** Every release has recorded a restore in the database's entry. */
    private static BackupPage.Builder setImportPosition(BackupPage.Builder content) {
        for (BackupPage.Entry.Builder entry : content.getEntriesBuilderList()) {
            if (entry.getFamilyIndex() == 0) {
                entry.setValue(ObjectFormat.parseMessage("entry", entry.getValue(), DatabaseEntry.parser()).toBuilder()
                        .setImportPosition(1)
                        .build()
                        .toByteString());
            }
        }
        return content;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupThatListsNoIdRepeatsNoMutationIfItsClockWasBehind(boolean isCopiedTwice) {
        Request.Builder tag = fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("first").setVersion(0));
        assertThat(leader.execute(tag).hasFailure()).isFalse();
        createBackup(DATABASE);
        restoreAsEarlierRelease(1, BackupPage.Builder::clearFutureRequestIds);
        if (isCopiedTwice) {
            copyThroughBackup("copy", "second");
        }
        String database = isCopiedTwice ? "second" : "copy";

        assertThat(leader.execute(tag.setDatabase(database)).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(tag).getFailure().getMessage()).contains("UUID@CLUSTER_ID");
        assertThat(leader.execute(receiveIn(
                                RESTORED_ID,
                                issueIn(RESTORED_ID, fixture.newCommit("new").setDatabase(database))))
                        .hasReceipt())
                .isTrue();
    }

    private void copyThroughBackup(String source, String destination) {
        Testbed backup = ClusterBackupTest.newTestbed(fixture);
        fixture.environment.await(Backup.createBackup(
                fixture.connectStore(), backup.connectStore("backup"), source, fixture.environment, newProgress()));
        fixture.environment.await(DatabaseRestore.restoreDatabase(
                backup.connectStore("restore"),
                null,
                new DatabaseRestore.Destination("other", destination, newPageSender(Integer.MAX_VALUE)),
                fixture.environment,
                newProgress()));
    }

    @Test
    void fenceSupersedesABareUuidUnlessItsCallerReadsThisLog() {
        createBackup(DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        leader.execute(fixture.newRequest()
                .setDatabase("copy")
                .clearRequestId()
                .setIdempotencyKey("job")
                .setResolve(Resolve.getDefaultInstance()));
        EpochPosition latest = leader.execute(fixture.newCommit("later")).getEpochPosition();
        Request.Builder run = fixture.newCommit("job")
                .setDatabase("copy")
                .setIdempotencyKey("job")
                .setLogPosition(latest.getPosition());

        assertThat(leader.execute(run).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
        assertThat(leader.execute(run.setRequestId(fixture.newRequest().getRequestId())
                                .addWitnessedPositions(latest))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    void fenceSupersedesPositionOfSourceAfterLogHasPassedIt() {
        createBackup(DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);
        Request.Builder run =
                fixture.newCommit("job").setDatabase("copy").clearRequestId().setIdempotencyKey("job");
        long fencePosition = leader.execute(run.clone().setResolve(Resolve.getDefaultInstance()))
                .getOutcome()
                .getLogPosition();
        for (int index = 0; index < 10; index++) {
            leader.execute(fixture.newCommit("later"));
        }

        assertThat(leader.execute(run.setLogPosition(fencePosition + 5))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.SUPERSEDED);
        assertThat(leader.execute(run.setLogPosition(fencePosition))
                        .getFailure()
                        .getMessage())
                .contains("request_id");
        assertThat(leader.execute(run.setRequestId(fixture.newRequest().getRequestId()))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    void lostKeyStaysCancelledAfterDropAndCreation() {
        loseCommit();
        assertThat(lookUpKey().getState()).isEqualTo(OutcomeReport.State.CANCELLED);
        dropDatabase(DATABASE);
        assertThat(lookUpKey().getState()).isEqualTo(OutcomeReport.State.CANCELLED);
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        assertThat(lookUpKey().getState()).isEqualTo(OutcomeReport.State.CANCELLED);
    }

    @Test
    void lostKeySupersedesRunThatBeganBeforeTheRestore() {
        loseCommit();
        Request.Builder run = fixture.newCommit("job")
                .setIdempotencyKey("job")
                .setLogPosition(lookUpKey().getLogPosition())
                .setRunStart(RunStart.newBuilder().setShardTimeUs(0));

        assertThat(leader.execute(run).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
    }

    @Test
    void savedIdOfLostJobGetsAdviceToUseANewOne() {
        assertThat(leader.execute(loseCommit()).getFailure().getMessage()).contains("new request id");
    }

    @Test
    void lostCommitOfKeyDoesNotHideItsHashInALaterBackup() {
        Testbed newerBackup = backUpBeforeAndAfterKey();
        restoreOwnBackup();
        assertThat(leader.execute(newRun()).hasReceipt()).isTrue();

        copyBackup(newerBackup, backupTestbed);
        restoreOwnBackup();

        assertThat(leader.execute(newRun()).getFailure().getCode()).isEqualTo(FailureCode.ALREADY_COMMITTED);
    }

    @Test
    void lostHashOfKeyDoesNotHideALaterFence() {
        Testbed newerBackup = backUpBeforeAndAfterKey();
        Testbed olderBackup = copyBackup(backupTestbed, ClusterBackupTest.newTestbed(fixture));
        copyBackup(newerBackup, backupTestbed);
        restoreOwnBackup();
        copyBackup(olderBackup, backupTestbed);
        restoreOwnBackup();
        Request.Builder run = newRun();

        leader.execute(run.clone().clearRequestId().setResolve(Resolve.getDefaultInstance()));

        assertThat(leader.execute(run).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
    }

    /** Restores the backup as "copy", from pages that state no horizon and that {@code editor} has changed. */
    private void restoreAsEarlierRelease(long backupTimeMillis, UnaryOperator<BackupPage.Builder> editor) {
        restoreDatabase(new DatabaseRestore.Destination(RESTORED_ID, "copy", (database, page) -> {
            BackupPage.Builder content =
                    ObjectFormat.parseMessage("page", page.getEntries(), BackupPage.parser()).toBuilder()
                            .clearUnlistedIssueTimeMs()
                            .clearUnlistedBareIssueTimeMs();
            ByteString entries = editor.apply(content).build().toByteString();
            return newPageSender(Integer.MAX_VALUE)
                    .sendPage(
                            database,
                            page.toBuilder()
                                    .setBackupTimeMs(backupTimeMillis)
                                    .setEntries(entries)
                                    .setEntriesChecksum(ObjectFormat.computeChecksum(entries))
                                    .build());
        }));
    }

    /** Leaves a backup without the key in {@code backupTestbed}, and returns a later one that has its hash. */
    private Testbed backUpBeforeAndAfterKey() {
        recreateDatabase();
        createBackup(DATABASE);
        Testbed olderBackup = copyBackup(backupTestbed, ClusterBackupTest.newTestbed(fixture));
        leader.execute(fixture.newCommit("job").setIdempotencyKey("job"));
        recreateDatabase();
        backupTestbed
                .store()
                .getObjects()
                .delete(List.copyOf(ClusterBackupTest.readObjects(backupTestbed).keySet()))
                .join();
        createBackup(DATABASE);
        Testbed newerBackup = copyBackup(backupTestbed, ClusterBackupTest.newTestbed(fixture));
        copyBackup(olderBackup, backupTestbed);
        return newerBackup;
    }

    private Request.Builder newRun() {
        return fixture.newCommit("job")
                .setIdempotencyKey("job")
                .setLogPosition(lookUpKey().getLogPosition());
    }

    private void recreateDatabase() {
        dropDatabase(DATABASE);
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    private void restoreOwnBackup() {
        dropDatabase(DATABASE);
        restoreDatabase(DATABASE, Integer.MAX_VALUE);
    }

    /** Returns a keyed commit that a restore under the database's own name has removed. */
    private Request.Builder loseCommit() {
        createBackup(DATABASE);
        Request.Builder commit = fixture.newCommit("job").setIdempotencyKey("job");
        leader.execute(commit);
        dropDatabase(DATABASE);
        restoreDatabase(DATABASE, Integer.MAX_VALUE);
        return commit;
    }

    private OutcomeReport lookUpKey() {
        return leader.execute(fixture.newRequest()
                        .clearRequestId()
                        .setIdempotencyKey("job")
                        .setGetOutcome(GetOutcome.getDefaultInstance()))
                .getOutcome();
    }

    private void verifyUncertainResolve(Duration lead) {
        createBackup(DATABASE);
        RequestId id = RequestId.generate(
                fixture.environment.currentTimeMillis() + lead.toMillis(), fixture.environment.getRandom());
        Request.Builder lost = fixture.newCommit("lost").setRequestId(id.toString());
        leader.execute(lost);
        restoreDatabase("copy", Integer.MAX_VALUE);
        fixture.environment.runFor(lead);

        Response response = leader.execute(lost.setDatabase("copy").setResolve(Resolve.getDefaultInstance()));

        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
    }
}
