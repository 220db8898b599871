package io.varve.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkThreadMonitorTest {
    private static final Request COMMIT =
            Request.newBuilder().setCommit(Commit.getDefaultInstance()).build();
    private static final Request PROBE = Request.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build();

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowMillis;
    private final NetworkThreadMonitor monitor =
            new NetworkThreadMonitor(tasks::add, () -> nowMillis * 1_000_000, new ThreadPressure(() -> 0, 1));

    @Test
    void shedsOnlyTheBusyDatabaseWhileIterationsAreSlow() {
        runIterations(5, 300);
        IntStream.range(0, 100).forEach(index -> findShedResponse(COMMIT));
        assertThat(findShedResponse(COMMIT.toBuilder().setDatabase("neighbor").build()))
                .isNull();
        assertThat(findShedResponse(COMMIT).getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
        assertThat(findShedResponse(PROBE)).isNull();

        runIterations(1, 1);
        assertThat(findShedResponse(COMMIT)).isNull();
    }

    @Test
    void shedsNothingAfterOnePause() {
        runIterations(1, 5000);

        assertThat(findShedResponse(COMMIT)).isNull();
    }

    private void runIterations(int iterationCount, long durationMillis) {
        for (int index = 0; index < iterationCount; index++) {
            findShedResponse(COMMIT);
            nowMillis += durationMillis;
            tasks.remove().run();
        }
    }

    private Response findShedResponse(Request request) {
        return monitor.findShedResponse(request, Request::getDatabase);
    }
}
