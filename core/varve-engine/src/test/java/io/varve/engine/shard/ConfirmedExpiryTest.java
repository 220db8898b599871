package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import org.junit.jupiter.api.Test;

class ConfirmedExpiryTest {
    @Test
    void refusesEstimateOfDroppedDatabase() {
        ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
        ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        ExpireVersions.Builder rule = ExpireVersions.newBuilder().setKeptVersionCount(1);

        assertThat(leader.execute(fixture.newRequest()
                                .setExpireVersions(rule.setMaxHorizon(0).setObservedVersion(0)))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.VERSION_CONFLICT);
        assertThat(leader.execute(fixture.newRequest()
                                .setExpireVersions(rule.setMaxHorizon(1).setObservedVersion(1)))
                        .hasReceipt())
                .isTrue();
    }
}
