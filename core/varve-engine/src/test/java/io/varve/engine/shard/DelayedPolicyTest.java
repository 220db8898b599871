package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A policy change is in transit for 40 s, and arrives after a later one was acknowledged. */
class DelayedPolicyTest {
    private static final Duration LATER_RETENTION = Duration.ofDays(30);

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final TestNode leader = fixture.startLeaderWithDatabase();
    private final Request.Builder delayedChange = leader.observeTarget(newRetentionChange(Duration.ofSeconds(1)));

    @Test
    void delayedChangeDoesNotOverwriteLaterOne() {
        verifyLaterChangeRemains();
    }

    @Test
    void resolvedChangeDoesNotOverwriteLaterOne() {
        leader.execute(delayedChange.clone().setResolve(Resolve.getDefaultInstance()));

        verifyLaterChangeRemains();
    }

    @Test
    void delayedChangeDoesNotOutliveLaterRemoval() {
        leader.execute(fixture.newRequest().setSetPolicy(SetPolicy.newBuilder().setRemove(true)));

        assertThat(leader.execute(delayedChange).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
        assertThat(leader.getUsage().getPolicy().hasRetentionMs()).isFalse();
    }

    @Test
    void concurrentChangesApplyUnlessTheyContradictEachOther() {
        long position = getLogPosition();
        Request.Builder quotaChange = fixture.newRequest();
        quotaChange.getSetPolicyBuilder().getSettingsBuilder().setMaxBytes(1000);

        for (Request.Builder change :
                List.of(newRetentionChange(LATER_RETENTION), newRetentionChange(LATER_RETENTION), quotaChange)) {
            assertThat(leader.execute(change.setLogPosition(position)).hasReceipt())
                    .isTrue();
        }
    }

    @Test
    void changeAppliesAtThePositionOfThePreviousOne() {
        leader.execute(newRetentionChange(LATER_RETENTION));

        assertThat(leader.execute(delayedChange.setLogPosition(getLogPosition()))
                        .hasReceipt())
                .isTrue();
    }

    @Test
    void positionBeyondTheLogIsRefused() {
        for (long position : List.of(getLogPosition() + 1000, Long.MAX_VALUE)) {
            assertThat(leader.execute(newRetentionChange(LATER_RETENTION).setLogPosition(position))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.VERSION_CONFLICT);
        }
    }

    @Test
    void deposedLeaderReportsNoConfirmedPosition() {
        fixture.startLeader().execute(newRetentionChange(LATER_RETENTION));

        assertThat(leader.execute(fixture.newRequest()
                                .setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true)))
                        .hasLogStatus())
                .isFalse();
    }

    private long getLogPosition() {
        return leader.execute(fixture.newRequest()
                        .setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true)))
                .getLogStatus()
                .getLogPosition();
    }

    private void verifyLaterChangeRemains() {
        fixture.environment.runFor(Duration.ofSeconds(40));
        Response response = leader.execute(newRetentionChange(LATER_RETENTION));
        checkState(response.hasReceipt(), "The later change has no receipt: %s", response);

        leader.execute(delayedChange);

        assertThat(leader.getUsage().getPolicy().getRetentionMs()).isEqualTo(LATER_RETENTION.toMillis());
    }

    private Request.Builder newRetentionChange(Duration retention) {
        return fixture.newRequest()
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setRetentionMs(retention.toMillis())));
    }
}
