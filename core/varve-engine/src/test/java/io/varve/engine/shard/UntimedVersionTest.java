package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** R15 on a store without a clock, for versions whose manifests have no reading of the shard clock. */
class UntimedVersionTest extends BackupTestBase {
    private static final Duration RETENTION = Duration.ofMinutes(2);

    @Test
    void clockThatIsAheadDoesNotExpireRestoredVersions() {
        fixture.environment.runFor(RETENTION.multipliedBy(2));
        leader.execute(fixture.newCommit("one"));
        createBackup(ShardFixture.DATABASE);
        restoreDatabase("copy", Integer.MAX_VALUE);

        verifyRetentionWithClockAhead("copy");
    }

    @Test
    void clockThatIsAheadDoesNotExpireVersionsFromStoreWithClock() {
        TestNode timedLeader = startLeader(Duration.ZERO, true);
        fixture.environment.runFor(RETENTION.multipliedBy(2));
        timedLeader.execute(fixture.newCommit("one"));

        verifyRetentionWithClockAhead(ShardFixture.DATABASE);
    }

    private void verifyRetentionWithClockAhead(String database) {
        startLeader(Duration.ZERO, false)
                .execute(fixture.newRequest()
                        .setDatabase(database)
                        .setSetPolicy(SetPolicy.newBuilder()
                                .setSettings(PolicySettings.newBuilder().setRetentionMs(RETENTION.toMillis()))));
        Request.Builder read = fixture.newRequest()
                .setDatabase(database)
                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(0));
        TestNode successor = startLeader(Duration.ofHours(1), false);

        fixture.environment.runFor(RETENTION.minusSeconds(20));
        assertThat(successor.execute(read).hasSnapshot()).isTrue();

        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(successor.execute(read).getFailure().getCode()).isEqualTo(FailureCode.VERSION_EXPIRED);
    }

    private TestNode startLeader(Duration clockOffset, boolean hasStoreClock) {
        ProcessEnvironment environment = new ProcessEnvironment(fixture.environment, Runnable::run);
        environment.setWallOffsetMillis(clockOffset.toMillis());
        TestNode node = fixture.startNode(environment);
        node.connection.mapWriteReplies(reply -> reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(
                        applied.token(),
                        hasStoreClock ? OptionalLong.of(environment.currentTimeMillis()) : OptionalLong.empty())
                : reply);
        fixture.environment.await(node.startTakeover());
        return node;
    }
}
