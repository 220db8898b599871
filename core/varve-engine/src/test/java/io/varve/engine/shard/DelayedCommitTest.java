package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.format.LogExtent;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Version 1 stays the latest while the commit of version 2 waits 25 s for the log. */
class DelayedCommitTest {
    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final TestNode leader = fixture.startLeaderWithDatabase();

    @BeforeEach
    void delayCommit() {
        leader.execute(fixture.newCommit("one"));
        runSeconds(120);
        leader.connection.holdRequests("put log/.*");
        leader.shard.executeAsLeader(fixture.newCommit("two").build());
        runSeconds(25);
    }

    @Test
    void ageStartsWhenTheNextVersionIsDurable() {
        leader.connection.releaseRequests();
        runSeconds(1);
        assertThat(awaitHorizon(startExpiry(leader))).isEqualTo(1);

        runSeconds(25);
        assertThat(awaitHorizon(startExpiry(leader))).isEqualTo(2);
    }

    @Test
    void expiryDuringTheDelayKeepsTheLatestDurableVersion() {
        CompletableFuture<Response> expiry = startExpiry(leader);
        runSeconds(1);
        leader.connection.releaseRequests();

        assertThat(awaitHorizon(expiry)).isEqualTo(1);
    }

    @Test
    void successorKnowsOfTheDelay() {
        LogExtent extent = fixture.readRoot().extents().get(0);
        // The commit is in one of the first two slots after the checkpoint.
        for (long slot = extent.getFirstSlot(); slot < extent.getFirstSlot() + 2; slot++) {
            leader.connection.releaseRequests("put " + StreamLayout.getSlotKey(extent.getStreamId(), slot));
        }
        leader.connection.holdRequests(".*");
        runSeconds(1);

        TestNode successor = fixture.startLeader();
        assertThat(awaitHorizon(startExpiry(successor))).isEqualTo(1);

        runSeconds(25);
        assertThat(awaitHorizon(startExpiry(fixture.startLeader()))).isEqualTo(2);
    }

    @Test
    void successorKnowsOfTheDelayOfAHandover() {
        CompletableFuture<?> handover = leader.shard.stepDown();
        runSeconds(25);
        leader.connection.releaseRequests();
        fixture.environment.await(handover);

        assertThat(awaitHorizon(startExpiry(fixture.startLeader()))).isEqualTo(1);
    }

    @Test
    void failoverOfIdleShardDoesNotPostponeExpiry() {
        leader.connection.releaseRequests();
        runSeconds(600);
        leader.execute(fixture.newCommit("three"));
        runSeconds(40);

        assertThat(awaitHorizon(startExpiry(fixture.startLeader(), 3))).isEqualTo(3);
    }

    /** It names the delayed version, so that only the age limits the horizon. */
    private CompletableFuture<Response> startExpiry(TestNode node) {
        return startExpiry(node, 2);
    }

    private CompletableFuture<Response> startExpiry(TestNode node, long observedVersion) {
        return node.shard.executeAsLeader(fixture.newRequest()
                .setClientTimeMs(fixture.environment.currentTimeMillis())
                .setExpireVersions(
                        ExpireVersions.newBuilder().setMinAgeMs(20_000).setObservedVersion(observedVersion))
                .build());
    }

    private long awaitHorizon(CompletableFuture<Response> expiry) {
        return fixture.environment.await(expiry).getReceipt().getVersion();
    }

    private void runSeconds(int seconds) {
        fixture.environment.runFor(Duration.ofSeconds(seconds));
    }
}
