package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.MutationTiming;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.junit.jupiter.api.Test;

class MutationTimingTest {
    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void stagesAddUpToTheLatencyOfACommit() {
        assertThat(leader.execute(fixture.newCommit("a")).hasTiming()).isFalse();
        long startNanos = fixture.environment.nanoTime();

        MutationTiming timing =
                leader.execute(fixture.newCommit("b").setIncludeTiming(true)).getTiming();

        assertThat(timing.getStoreWriteUs()).isPositive();
        assertThat(timing.getQueueUs()
                        + timing.getDecideUs()
                        + timing.getSegmentWaitUs()
                        + timing.getStoreWriteUs()
                        + timing.getEarlierSegmentsUs()
                        + timing.getReleaseUs())
                .isCloseTo((fixture.environment.nanoTime() - startNanos) / 1000, within(6L));
    }

    @Test
    void resendMayAskForTimingAndHasNoWrite() {
        Request.Builder request = fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("tag").setVersion(0));
        assertThat(leader.execute(request).hasReceipt()).isTrue();

        Response replay = leader.execute(request.setIncludeTiming(true));

        assertThat(replay.getReplayed()).isTrue();
        assertThat(replay.hasTiming()).isTrue();
        assertThat(replay.getTiming().getStoreWriteUs()).isZero();
    }
}
