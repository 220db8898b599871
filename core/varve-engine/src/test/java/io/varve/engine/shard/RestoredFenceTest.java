package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.testkit.Testbed;
import org.junit.jupiter.api.Test;

/** R10: the logs of a restored cluster and of its source reach the same position independently. */
class RestoredFenceTest {
    @Test
    void fenceSupersedesEqualPositionOfSource() {
        ShardFixture original = new ShardFixture(1, ClusterBackupTest.OPTIONS);
        original.startLeaderWithDatabase();
        Testbed backup = ClusterBackupTest.newTestbed(original);
        original.environment.await(ClusterBackupTest.startBackup(original, backup.connectStore("backup")));
        // The source starts from the same backup, so that both logs have equal positions.
        ShardFixture source = ClusterBackupTest.restoreCluster(original, backup);
        long sourcePosition = resolveKey(source.startLeader()).getLogPosition();
        Request.Builder resend = source.newCommit("row")
                .clearRequestId()
                .setIdempotencyKey("job")
                .setLogPosition(sourcePosition);
        TestNode restored = ClusterBackupTest.restoreCluster(original, backup).startLeader();
        OutcomeReport fence = resolveKey(restored);
        checkState(
                fence.getState() == OutcomeReport.State.CANCELLED && fence.getLogPosition() == sourcePosition,
                "Expected CANCELLED at log_position %s, but the outcome is %s",
                sourcePosition,
                fence);

        Response response = restored.execute(resend);

        assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(FailureCode.SUPERSEDED);
    }

    private static OutcomeReport resolveKey(TestNode leader) {
        return leader.execute(Request.newBuilder()
                        .setDatabase(DATABASE)
                        .setIdempotencyKey("job")
                        .setResolve(Resolve.getDefaultInstance()))
                .getOutcome();
    }
}
