package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What two clusters answer for one idempotency key, after its tenant has moved (R89). */
class MovedKeyTest {
    private final TenantCluster source = new TenantCluster(1, ClusterBackupTest.OPTIONS);
    private final TenantCluster target = new TenantCluster(2, ClusterBackupTest.OPTIONS);

    MovedKeyTest() {
        source.createDatabase();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelledKeyStaysFencedAfterTheMove(boolean hasEarlierCopy) {
        if (hasEarlierCopy) {
            source.commit(source.newJob("first"));
            target.updateDatabase(source.createBackup(), DATABASE);
        }
        Request.Builder delayed = target.newJob("job").clearRunStart();
        Request.Builder delayedWithKeyAlone = delayed.clone().clearLogPosition().clearRequestId();
        source.execute(source.newRequest(DATABASE).setIdempotencyKey("job").setResolve(Resolve.getDefaultInstance()));

        moveTenant();

        assertThat(target.execute(delayed).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
        assertThat(target.execute(delayedWithKeyAlone).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
        assertThat(target.execute(target.newJob("job")).hasReceipt()).isTrue();
        assertThat(target.execute(delayedWithKeyAlone.setIdempotencyKey("other"))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "The old cluster cannot tell a moved tenant from an archived one",
            withExceptions = AssertionError.class)
    void oldClusterDeniesNoKeyThatTheNewOneCommitted() {
        moveTenant();
        target.commit(target.newJob("job"));

        assertThat(source.execute(source.newJob("job")).getFailure().getOutcomeClass())
                .isNotEqualTo(OutcomeClass.REFUSED);
    }

    @Test
    @ExpectedToFail(
            value = "A backup omits the fences from before its database's last import",
            withExceptions = AssertionError.class)
    void cancelledKeyStaysFencedAfterASecondMove() {
        TenantCluster third = new TenantCluster(3, ClusterBackupTest.OPTIONS);
        Request.Builder delayed = third.newJob("job").clearRunStart();
        source.execute(source.newRequest(DATABASE).setIdempotencyKey("job").setResolve(Resolve.getDefaultInstance()));
        moveTenant();

        target.setReadOnly(true);
        third.updateDatabase(target.createBackup(), DATABASE);
        third.setReadOnly(false);

        assertThat(third.execute(delayed).hasReceipt()).isFalse();
    }

    private void moveTenant() {
        source.setReadOnly(true);
        target.updateDatabase(source.createBackup(), DATABASE);
        target.setReadOnly(false);
    }
}
