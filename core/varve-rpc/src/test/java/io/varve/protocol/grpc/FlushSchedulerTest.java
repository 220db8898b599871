package io.varve.protocol.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int pendingCallCount;
    private int writeCount;
    private final FlushScheduler scheduler = new FlushScheduler(
            channel.eventLoop(), () -> writeCount++, () -> FlushScheduler.computeIntervalMillis(pendingCallCount));

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void quietStreamWaitsForNoTimer() {
        pendingCallCount = 10;
        requestFlushes(3);
        assertThat(writeCount).isEqualTo(3);
    }

    @Test
    void busyStreamWritesOnceInEachInterval() {
        pendingCallCount = 100_000;
        requestFlushes(3);
        assertThat(writeCount).isEqualTo(1);
        advanceByMaxInterval();
        assertThat(writeCount).isEqualTo(2);
        advanceByMaxInterval();
        assertThat(writeCount).isEqualTo(2);
        requestFlushes(1);
        assertThat(writeCount).isEqualTo(3);
    }

    private void requestFlushes(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            assertThat(scheduler.requestFlush()).isTrue();
            channel.runPendingTasks();
        }
    }

    private void advanceByMaxInterval() {
        channel.advanceTimeBy(3, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }
}
