package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.RevisionRecord;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S16: the store gets an old copy of a root, and has a second fault on that shard's revision record. */
class RevisionRecordFaultTest {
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
    @ExpectedToFail(value = "No commit waits for the revision record", withExceptions = AssertionError.class)
    void oldRootOmitsNoCommitOfSuccessorDuringOutageOfRevisionRecord() {
        scenario.second.connection.holdRequests("put " + REVISION_KEY + "|delete .*");
        scenario.first.stepDown(0);
        scenario.second.takeOver(0);
        scenario.second.commitBlock(0);
        scenario.runSeconds(30);
        scenario.second.process.kill();

        assertOldRootOmitsNoCommit();
    }

    @Test
    @ExpectedToFail(
            value = "A shard of an earlier release has no revision record either",
            withExceptions = AssertionError.class)
    void oldRootOmitsNoCommitAfterLossOfRevisionRecord() {
        commitAndTrim();
        scenario.objects.delete(List.of(REVISION_KEY)).join();

        assertOldRootOmitsNoCommit();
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
