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
}
