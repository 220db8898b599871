package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.identity.RevisionRepair;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLog;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S16: the store gets an old copy of a root, and has a second fault on that shard's revision record. */
class RevisionRecordFaultTest implements Scenario {
    private static final String REVISION_KEY = RevisionRecord.KEY_PREFIX + 0;

    private final OldCopyTest scenario = new OldCopyTest();
    private final ByteBuffer oldRoot = scenario.readObject(OldCopyTest.ROOT_KEY);

    @Test
    void oldRootIsRefusedAfterOutageOfRevisionRecord() {
        Cancellable outage = startRevisionOutage();
        commitAndTrim();
        outage.cancel();
        scenario.runSeconds(5);

        assertOldRootOmitsNoCommit();
    }

    @Test
    void oldRootOmitsNoCommitDuringOutageOfRevisionRecord() {
        Cancellable outage = startRevisionOutage();
        commitAndTrim();
        scenario.first.process.kill();
        outage.cancel();

        assertOldRootOmitsNoCommit();
    }

    @Test
    void successorDecidesNoMutationDuringOutageOfRevisionRecord() {
        scenario.second.connection.holdRequests("put " + REVISION_KEY + "|delete .*");
        scenario.first.stepDown(0);
        scenario.second.takeOver(0);

        Failure failure =
                scenario.environment.await(scenario.second.startCommit(0)).getFailure();

        assertThat(failure.getCode()).isEqualTo(FailureCode.OVERLOADED);
        assertThat(failure.getMessage()).contains("'" + REVISION_KEY + "'");
        assertThat(scenario.awaitVersion(scenario.second.startLeaderRead())).isZero();
        assertThat(scenario.awaitVersion(scenario.reader.startStoreRead(0))).isZero();

        scenario.second.connection.releaseRequests();
        scenario.runSeconds(1);
        assertThat(scenario.second.commitBlock(0)).isOne();
        scenario.second.process.kill();
        assertOldRootOmitsNoCommit();
    }

    @Test
    void successorDeletesNoObjectDuringOutageOfRevisionRecord() {
        StreamTestBase.Host first = scenario.first;
        commitAndTrim();
        Request.Builder truncation = scenario.newRequest();
        truncation.getCommitBuilder().addChangesBuilder().setTable("events").setTruncate(true);
        scenario.awaitVersion(first.sendRequest(0, truncation));
        Request.Builder policy = scenario.newRequest();
        policy.getSetPolicyBuilder().getSettingsBuilder().setRetentionMs(10_000);
        scenario.awaitVersion(first.sendRequest(0, policy));
        first.stepDown(0);
        first.process.kill();
        ByteBuffer releasedRoot = scenario.readObject(OldCopyTest.ROOT_KEY);
        scenario.second.connection.holdRequests("put " + REVISION_KEY);
        scenario.second.takeOver(0);
        scenario.runSeconds(120);
        scenario.second.process.kill();

        scenario.replaceObject(OldCopyTest.ROOT_KEY, releasedRoot);

        scenario.assertStoreIsIntact(1);
    }

    @Test
    void successorCommitsAfterOutageOfRevisionRecord() {
        scenario.first.stepDown(0);
        Cancellable outage = startRevisionOutage();
        scenario.second.startTakeover(0);
        scenario.runSeconds(60);
        outage.cancel();
        scenario.runSeconds(5);

        scenario.second.takeOver(0);

        assertThat(scenario.second.commitBlock(0)).isOne();
    }

    @Test
    void oldRootOmitsNoCommitAfterLossOfRevisionRecord() {
        commitAndTrim();
        loseRevisionRecord();

        assertOldRootOmitsNoCommit();
    }

    @Test
    void lostRevisionRecordStopsItsShardUntilARepair() {
        commitAndTrim();
        scenario.first.process.kill();
        loseRevisionRecord();

        assertThatThrownBy(() -> scenario.second.takeOver(0))
                .hasMessageContaining("'" + REVISION_KEY + "' does not exist")
                .hasMessageContaining("varve store repair");
        assertThat(scenario.environment
                        .await(Fsck.checkStore(scenario.objects, scenario.environment))
                        .findings())
                .extracting(FsckReport.Finding::key)
                .containsExactly(REVISION_KEY);

        assertThat(scenario.environment.await(
                        RevisionRepair.createMissingRecords(scenario.objects, scenario.environment)))
                .containsExactly(0);
        scenario.second.takeOver(0);
        assertThat(scenario.second.commitBlock(0)).isEqualTo(2);
        scenario.second.process.kill();
        assertOldRootOmitsNoCommit();
    }

    @Test
    @ExpectedToFail(
            value = "Only the lost record could show that the root is an old copy",
            withExceptions = AssertionError.class)
    void oldRootOmitsNoCommitAfterRepairOfRevisionRecord() {
        commitAndTrim();
        scenario.first.process.kill();
        loseRevisionRecord();
        scenario.replaceObject(OldCopyTest.ROOT_KEY, oldRoot);

        scenario.environment.await(RevisionRepair.createMissingRecords(scenario.objects, scenario.environment));

        assertOldRootOmitsNoCommit();
    }

    @Test
    void successorCreatesRevisionRecordThatVanishesDuringItsSwap() {
        scenario.first.process.kill();
        scenario.second.connection.holdRequests("put " + REVISION_KEY + "|put .*/index/.*");
        scenario.second.takeOver(0);
        scenario.runSeconds(2);
        loseRevisionRecord();
        scenario.second.connection.releaseRequests();
        scenario.second.holdCheckpoints();

        scenario.runSeconds(15);

        assertThat(scenario.second.commitBlock(0)).isOne();
        scenario.second.process.kill();
        assertOldRootOmitsNoCommit();
    }

    @Test
    void shardRecoversAfterSeveralUnrecordedEpochs() {
        commitAndTrim();
        scenario.first.process.kill();
        for (int index = 0; index < 3; index++) {
            StreamTestBase.Host host = scenario.new Host("unrecorded-" + index);
            host.connection.holdRequests("put " + REVISION_KEY);
            host.takeOver(0);
            host.process.kill();
        }
        assertThat(scenario.awaitVersion(scenario.reader.startStoreRead(0))).isOne();

        scenario.second.takeOver(0);
        assertThat(scenario.second.commitBlock(0)).isEqualTo(2);
        scenario.reader.takeOver(0);

        assertThat(scenario.environment
                        .await(new ShardLog(scenario.reader.store, 0).readCurrentRoot())
                        .ancestors())
                .as("the ancestors, without those that the record has passed")
                .hasSize(1);
    }

    @Test
    void unrecordedCheckpointOfSuccessorTrimsNoCommit() {
        verifyUnrecordedCheckpoint(/* isReleased= */ true);
    }

    @Test
    void unrecordedCheckpointOfSuccessorDeletesNoStream() {
        verifyUnrecordedCheckpoint(/* isReleased= */ false);
    }

    private void verifyUnrecordedCheckpoint(boolean isReleased) {
        scenario.first.connection.holdRequests("put .*/index/.*|put " + REVISION_KEY);
        scenario.second.connection.holdRequests("put " + REVISION_KEY);
        scenario.first.commitBlock(0);
        if (isReleased) {
            scenario.first.stepDown(0);
        } else {
            scenario.first.process.kill();
        }
        scenario.second.takeOver(0);
        scenario.runSeconds(30);
        scenario.second.process.kill();

        assertOldRootOmitsNoCommit();
    }

    @AfterEach
    @Override
    public void checkInvariants() {
        scenario.checkInvariants();
    }

    private void loseRevisionRecord() {
        scenario.objects.delete(List.of(REVISION_KEY)).join();
    }

    private Cancellable startRevisionOutage() {
        return scenario.cluster
                .getStore()
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR,
                        () -> Duration.ZERO,
                        request -> request.key().equals(REVISION_KEY));
    }

    private void commitAndTrim() {
        scenario.first.commitBlock(0);
        scenario.runSeconds(30);
    }

    private void assertOldRootOmitsNoCommit() {
        scenario.first.process.kill();
        scenario.replaceObject(OldCopyTest.ROOT_KEY, oldRoot);

        Response response = scenario.environment.await(scenario.reader.startStoreRead(0));
        assertThat(response.getFailure().getCode() == FailureCode.CORRUPT_DATA
                        || response.getSnapshot().getVersion() == 1)
                .as("%s", response)
                .isTrue();
    }
}
