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
        int[] quartileCounts = new int[4];
        sampleEffectShares(LatencyProfile.S3).forEach(share -> quartileCounts[(int) Math.min(3, 4 * share)]++);
        assertThat(Arrays.stream(quartileCounts)).allMatch(count -> count > 200 && count < 300);
    }

    @Test
    void roughWritesTakeEffectInLastTenthOfWindow() {
        assertThat(sampleEffectShares(LatencyProfile.S3_ROUGH))
                .allMatch(share -> share > 0.89)
                .anyMatch(share -> share < 0.91);
    }

    /** Returns, for each of 1,000 writes, the share of its latency that passed before its effect. */
    private static List<Double> sampleEffectShares(LatencyProfile profile) {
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
                new MemoryObjectTable(BodySampling.KEEP_ALL, /* deduplicatesBodies= */ false),
                new FaultInjector(new LatencyModel(profile, 10_000), 1),
                new CounterRecorder());
        List<Double> shares = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            delays.clear();
            scheduler.scheduleRequest(
                    new DeleteRequest("b/", "k"), "", System.nanoTime(), recordingTimer, (response, onWritten) -> {});
            // An effect that is already due runs without the timer.
            shares.add(delays.size() == 1 ? 0 : (double) delays.get(0) / delays.get(1));
        }
        return shares;
    }
}
