package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LatencyWindowTest {
    @Test
    void effectPointsAreSpreadOverWindow() {
        List<Long> delays = new ArrayList<>();
        ScheduledThreadPoolExecutor recordingTimer = new ScheduledThreadPoolExecutor(1) {
            @Override
            public ScheduledFuture<?> schedule(Runnable action, long delay, TimeUnit unit) {
                delays.add(delay);
                action.run();
                return null;
            }
        };
        RequestScheduler scheduler = new RequestScheduler(
                new MemoryObjectTable(),
                new FaultInjector(new LatencyModel(LatencyProfile.S3, 10_000), 1),
                new CounterRecorder());
        int[] quartileCounts = new int[4];
        for (int index = 0; index < 1_000; index++) {
            delays.clear();
            scheduler.scheduleRequest(
                    new DeleteRequest("b/", "k"), "", System.nanoTime(), recordingTimer, (response, onWritten) -> {});
            // An effect that is already due runs without the timer.
            quartileCounts[delays.size() == 1 ? 0 : (int) Math.min(3, 4 * delays.get(0) / delays.get(1))]++;
        }
        assertThat(Arrays.stream(quartileCounts)).allMatch(count -> count > 200 && count < 300);
    }
}
