package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyWindowTest {
    @Test
    void oneFastReplyBoundsTheMedianOfHungRequests() {
        LatencyWindow window = new LatencyWindow(25);
        IntStream.range(0, 40).forEach(index -> window.addSample(10_000));
        assertThat(window.getCurrentMedianNanos()).isEqualTo(10_000);

        window.addSample(25);

        assertThat(window.getCurrentMedianNanos()).isEqualTo(400);
    }

    @Test
    void discardsTheSamplesOfACongestionThatHasEnded() {
        LatencyWindow latencies = new LatencyWindow(50);
        addSamples(latencies, 1020, 800);
        addSamples(latencies, 15, 40);
        addSamples(latencies, 1, 800);
        addSamples(latencies, 15, 40);
        assertThat(latencies.getQuantileNanos(0.5)).isEqualTo(800);

        addSamples(latencies, 1, 40);

        assertThat(latencies.getQuantileNanos(0.95)).isEqualTo(40);
    }

    private static void addSamples(LatencyWindow latencies, int count, long latencyNanos) {
        for (int index = 0; index < count; index++) {
            latencies.addSample(latencyNanos);
        }
    }
}
