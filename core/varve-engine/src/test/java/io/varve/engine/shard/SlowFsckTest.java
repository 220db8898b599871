package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import io.varve.testkit.StoreConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A check with a slow connection, beside a leader that constantly commits and expires. */
@Tag("slow")
class SlowFsckTest {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private ShardFixture fixture;
    private ShardFixture.TestNode leader;

    @Test
    void checkSucceedsWithDefaultIntervals() {
        assertThat(runCheck(EngineOptions.DEFAULT, Duration.ofSeconds(1)))
                .succeedsWithin(Duration.ZERO)
                .matches(report -> !report.isDamaged());
    }

    @Test
    void checkFailsIfObjectsAreAlwaysDeletedBeforeItsReads() {
        assertThat(runCheck(
                        EngineOptions.DEFAULT.withCheckpointInterval(INTERVAL).withSweepInterval(INTERVAL),
                        Duration.ofMillis(500)))
                .failsWithin(Duration.ZERO)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("did not end in 30 minutes");
    }

    private CompletableFuture<FsckReport> runCheck(EngineOptions options, Duration latency) {
        fixture = new ShardFixture(1, options);
        leader = fixture.startLeaderWithDatabase();
        for (int count = 0; count < 500; count++) {
            replaceTable();
        }
        StoreConnection connection = fixture.connectStore();
        connection.setFixedLatency(latency);
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        long deadlineNanos =
                fixture.environment.nanoTime() + Duration.ofMinutes(35).toNanos();
        while (!check.isDone() && fixture.environment.nanoTime() < deadlineNanos) {
            replaceTable();
        }
        return check;
    }

    private void replaceTable() {
        Request.Builder commit = fixture.newCommit("row");
        commit.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        assertThat(leader.execute(commit).hasReceipt()).isTrue();
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
    }
}
