package io.varve.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualEnvironment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentPacerTest {
    @ParameterizedTest
    @CsvSource({"7, 2000, 5", "7, 5500, 4", "7, 13000, 2.1", "1, 100000, 2", "40, 13000, 12.1"})
    void cutsMoreOftenOnFastStoreOnlyIfSegmentsAreDense(
            long writeMillis, double decisionsPerSecond, double expectedMillis) {
        VirtualEnvironment environment = new VirtualEnvironment(1);
        StoreClient store = new StoreClient(new MemoryObjectStore(), new ObjectFormat(1), environment);
        SegmentPacer pacer = new SegmentPacer(
                WritePolicy.HEDGED,
                StreamOptions.DEFAULT_SEGMENT_BYTES,
                store.getHedgePolicy(),
                environment.getThreadPressure(),
                () -> writeMillis * 1_000_000);
        long nowNanos = 0;
        long intervalNanos = 0;

        for (int count = 0; count < 200; count++) {
            intervalNanos = pacer.getCutDelayNanos(1, nowNanos);
            nowNanos += intervalNanos;
            pacer.recordCut((int) Math.round(decisionsPerSecond * (double) intervalNanos / 1e9), 1000, nowNanos);
        }

        assertThat((double) intervalNanos / 1e6).isCloseTo(expectedMillis, within(0.2));
    }

    @ParameterizedTest
    @CsvSource({"15, 960, false", "16, 1024, true", "319, 638, false", "320, 640, true"})
    void segmentOfSmallBlocksIsFullAtFiveEighthsOfTheConfiguredSize(
            int decisionCount, long segmentKib, boolean expectsFull) {
        VirtualEnvironment environment = new VirtualEnvironment(1);
        StoreClient store = new StoreClient(new MemoryObjectStore(), new ObjectFormat(1), environment);
        SegmentPacer pacer = new SegmentPacer(
                WritePolicy.HEDGED, 1 << 20, store.getHedgePolicy(), environment.getThreadPressure(), () -> 0);
        assertThat(pacer.isFull(decisionCount, segmentKib << 10)).isEqualTo(expectsFull);
    }
}
