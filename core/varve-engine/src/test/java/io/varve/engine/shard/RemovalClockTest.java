package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R19 for a drop that reads its log position 10 s after its start. The caller shares the node's clock. */
class RemovalClockTest {
    private static final Duration HALF_DELAY = Duration.ofSeconds(5);

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final VirtualEnvironment environment = fixture.environment;
    private final ProcessEnvironment nodeEnvironment = new ProcessEnvironment(environment, Runnable::run);
    private ShardFixture.TestNode leader;

    @ParameterizedTest
    @CsvSource({"30000, 30000, true", "-30000, 0, true", "0, 30000, true", "0, 30000, false"})
    void stalledDropSparesNewDatabase(long creationErrorMillis, long dropErrorMillis, boolean hasStoreClock) {
        nodeEnvironment.setWallOffsetMillis(creationErrorMillis);
        startLeader(hasStoreClock);
        Request.Builder drop = newRequest(dropErrorMillis);
        environment.runFor(HALF_DELAY);
        createDatabase(Math.min(0, creationErrorMillis));
        environment.runFor(HALF_DELAY);
        nodeEnvironment.setWallOffsetMillis(dropErrorMillis);

        assertThat(sendLateDrop(drop).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
    }

    @Test
    void dropThatWaitsForLeaderApplies() {
        verifyDropAfterCrash(/* hasStoreClock= */ true);
    }

    @Test
    @ExpectedToFail(
            value = "Without the store's clock, downtime cannot be told from a clock that jumps",
            withExceptions = AssertionError.class)
    void dropThatWaitsForLeaderAppliesWithoutStoreClock() {
        verifyDropAfterCrash(/* hasStoreClock= */ false);
    }

    private void verifyDropAfterCrash(boolean hasStoreClock) {
        startLeader(hasStoreClock);
        createDatabase(0);
        leader.connection.holdRequests("put .*");
        environment.runFor(Duration.ofSeconds(20));
        Request.Builder drop = newRequest(0);
        environment.runFor(HALF_DELAY.multipliedBy(2));
        startLeader(hasStoreClock);

        assertThat(sendLateDrop(drop).hasReceipt()).isTrue();
    }

    private void startLeader(boolean hasStoreClock) {
        leader = fixture.startNode(nodeEnvironment);
        leader.connection.mapWriteReplies(reply -> hasStoreClock && reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.of(environment.currentTimeMillis()))
                : reply);
        environment.await(leader.startTakeover());
    }

    private void createDatabase(long clockErrorMillis) {
        leader.execute(newRequest(clockErrorMillis).setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    private Request.Builder newRequest(long clockErrorMillis) {
        return fixture.newRequest()
                .setRequestId(
                        RequestId.generate(environment.currentTimeMillis() + clockErrorMillis, environment.getRandom())
                                .toString());
    }

    private Response sendLateDrop(Request.Builder drop) {
        LogStatus status = leader.execute(fixture.newRequest().setGetLogPosition(GetLogPosition.getDefaultInstance()))
                .getLogStatus();
        long delayMillis = 2 * HALF_DELAY.toMillis();
        RunStart.Builder start = RunStart.newBuilder().setShardTimeUs(status.getShardTimeUs() - 1000 * delayMillis);
        if (status.hasTimeMs()) {
            start.setTimeMs(status.getTimeMs() - delayMillis);
        }
        return leader.execute(drop.setLogPosition(status.getLogPosition())
                .setRunStart(start)
                .setDropDatabase(DropDatabase.getDefaultInstance()));
    }
}
