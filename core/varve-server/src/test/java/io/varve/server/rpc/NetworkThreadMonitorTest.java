package io.varve.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class NetworkThreadMonitorTest {
    private static final Request COMMIT =
            Request.newBuilder().setCommit(Commit.getDefaultInstance()).build();
    private static final Request PROBE = Request.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build();

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowMillis;
    private final NetworkThreadMonitor monitor = new NetworkThreadMonitor(tasks::add, () -> nowMillis * 1_000_000);

    @Test
    void refusesCommitsButNoProbesWhileIterationsAreSlow() {
        runIterations(5, 300);
        assertThat(monitor.findRefusal(COMMIT).getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
        assertThat(monitor.findRefusal(PROBE)).isNull();

        runIterations(1, 1);
        assertThat(monitor.findRefusal(COMMIT)).isNull();
    }

    @Test
    void refusesNothingAfterOnePause() {
        runIterations(1, 5000);

        assertThat(monitor.findRefusal(COMMIT)).isNull();
    }

    private void runIterations(int iterationCount, long durationMillis) {
        for (int index = 0; index < iterationCount; index++) {
            monitor.findRefusal(COMMIT);
            nowMillis += durationMillis;
            tasks.remove().run();
        }
    }
}
