package io.varve.client.internal.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScanWindowTest {
    private record Read(int startBlockCount, double startSeconds, double endSeconds) {}

    private final ScanWindow window = new ScanWindow();

    @Test
    void reachesMaximumOnFastNode() {
        measureMaxLatencySeconds(10_000);

        assertThat(window.getBlockCount()).isEqualTo(8192);
    }

    @Test
    void boundsQueueOnSlowNode() {
        // The largest window would give 27 s.
        assertThat(measureMaxLatencySeconds(300)).isLessThan(5);
        assertThat(window.getBlockCount()).isBetween(300, 600);
    }

    @Test
    @ExpectedToFail(
            value = "The minimum window counts blocks, and all their timeouts start at once",
            withExceptions = AssertionError.class)
    void boundsQueueOnSlowLink() {
        // A link of 50 Mbit/s carries three blocks of 2 MiB a second. The timeout of a command is 30 s.
        assertThat(measureMaxLatencySeconds(3)).isLessThan(30);
    }

    /** Models a scan through a node that serves {@code readsPerSecond} in order, with 30 ms of store latency. */
    private double measureMaxLatencySeconds(double readsPerSecond) {
        Queue<Read> reads = new ArrayDeque<>();
        double nowSeconds = 0;
        double idleSeconds = 0;
        double maxLatencySeconds = 0;
        for (int index = 0; index < 20_000; index++) {
            while (reads.size() < window.getBlockCount()) {
                idleSeconds = Math.max(idleSeconds, nowSeconds) + 1 / readsPerSecond;
                reads.add(new Read(window.getBlockCount(), nowSeconds, idleSeconds + 0.03));
            }
            Read read = reads.remove();
            nowSeconds = read.endSeconds();
            double latencySeconds = nowSeconds - read.startSeconds();
            window.recordRead(read.startBlockCount(), (long) (latencySeconds * 1e9));
            maxLatencySeconds = Math.max(maxLatencySeconds, latencySeconds);
        }
        return maxLatencySeconds;
    }
}
