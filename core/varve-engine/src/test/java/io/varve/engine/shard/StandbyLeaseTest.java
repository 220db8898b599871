package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StandbyLeaseTest {
    @Test
    void standbyThatMissedADropServesNoVersion() {
        ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
        TestNode leader = fixture.startLeaderWithDatabase();
        TestNode standby = fixture.startNode();
        standby.readLatestVersion();
        leader.standby = standby;
        leader.execute(fixture.newCommit("one"));
        fixture.environment.runFor(Duration.ofMillis(100));
        Request read = fixture.newRequest()
                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(1))
                .build();
        assertThat(fixture.environment.await(standby.shard.readAsStandby(read)).hasSnapshot())
                .isTrue();

        leader.standby = null;
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));

        assertThat(fixture.environment
                        .await(standby.shard.readAsStandby(read))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.DATABASE_NOT_FOUND);
    }
}
