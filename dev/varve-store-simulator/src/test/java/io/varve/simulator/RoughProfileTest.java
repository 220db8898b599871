package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoughProfileTest {
    private static final Workload SMALL_PUT = new Workload(Operation.PUT, 0, 0);

    private final FaultInjector injector = new FaultInjector(new LatencyModel(LatencyProfile.S3_ROUGH), 1);
    private final long startNanos = System.nanoTime();

    @Test
    void faultsHaveTheirDocumentedRatesEvenAfterClearFaults() {
        injector.clearFaults();
        Map<FaultKind, Integer> counts = new EnumMap<>(FaultKind.class);
        for (long millis = 0; millis < 500_000; millis++) {
            FaultPlan plan = injector.planRequest(new DeleteRequest("b/", "k"), "", startNanos + millis * 1_000_000);
            for (FaultKind kind : FaultKind.values()) {
                if (plan.hasFault(kind)) {
                    counts.merge(kind, 1, Integer::sum);
                }
            }
        }
        assertThat(counts).hasSize(4);
        assertThat(counts.get(FaultKind.THROTTLE)).isCloseTo(500, withinPercentage(15));
        assertThat(counts.get(FaultKind.INTERNAL_ERROR)).isCloseTo(250, withinPercentage(20));
        assertThat(counts.get(FaultKind.HANG)).isCloseTo(250, withinPercentage(20));
        assertThat(counts.get(FaultKind.REPLY_LOST)).isCloseTo(50, withinPercentage(45));
    }

    @Test
    void eachBucketHasOneWriteLimitThatCountsDeletedKeys() {
        assertThat(countAdmitted(new BulkDeleteRequest("b/", Collections.nCopies(1_000, "x/y/z"), true)))
                .isEqualTo(3);
        assertThat(countAdmitted(new DeleteRequest("b/", "other/prefix/k"))).isEqualTo(500);
        assertThat(countAdmitted(new DeleteRequest("c/", "k"))).isEqualTo(3_500);
        assertThat(countAdmitted(new ReadRequest(Operation.GET, "b/", "k", "", null, null, false)))
                .isEqualTo(5_500);
    }

    @Test
    void halfOfTheDelayVarianceBelongsToTheKey() {
        assertThat(Math.pow(measureMedianLogRatio("a", "a") / measureMedianLogRatio("a", "b"), 2))
                .isCloseTo(0.5, within(0.04));
    }

    @Test
    void connectionClosesAfterItsHundredthRequest() throws IOException {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig()
                        .profile(LatencyProfile.S3_ROUGH)
                        .latencyMultiplier(0)
                        .seed(1));
                HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            for (int count = 1; count <= 100; count++) {
                assertThat(connection
                                .sendRequest("GET", "/b/k", new byte[0])
                                .headers()
                                .get("Connection"))
                        .isEqualTo(count == 100 ? "close" : null);
            }
            assertThatThrownBy(() -> connection.sendRequest("GET", "/b/k", new byte[0]))
                    .isInstanceOf(IOException.class);
        }
    }

    /** Sends {@code request} 10,000 times in one instant. */
    private long countAdmitted(S3Request request) {
        return IntStream.range(0, 10_000)
                .filter(index -> !injector.planRequest(request, "", startNanos).hasFault(FaultKind.PREFIX_RATE_LIMIT))
                .count();
    }

    /** Compares the latencies of pairs of writes, whose keys have the same suffix after the two prefixes. */
    private double measureMedianLogRatio(String firstPrefix, String secondPrefix) {
        return IntStream.range(0, 20_000)
                .mapToDouble(index ->
                        Math.abs(Math.log(sampleNanos(firstPrefix + index) / sampleNanos(secondPrefix + index))))
                .sorted()
                .toArray()[10_000];
    }

    private double sampleNanos(String key) {
        return (double) injector.planRequest(new DeleteRequest("b/", key), "", startNanos)
                .getLatencyNanos(SMALL_PUT);
    }
}
