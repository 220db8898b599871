package io.varve.bench.run;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.localcluster.LogZone;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import java.net.URI;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The requests that the simulators counted during the measured window. Without a simulator, each figure is NaN. */
final class StoreUsage {
    private static final int INSUFFICIENT_STORAGE_STATUS = 507;

    // S3 Express One Zone in us-east-1 charges for requests and for their bytes.
    private static final double ZONE_USD_PER_MILLION_WRITES = 1.13;
    private static final double ZONE_USD_PER_MILLION_READS = 0.03;
    private static final double ZONE_USD_PER_WRITTEN_GIB = 0.0032;
    private static final double ZONE_USD_PER_READ_GIB = 0.0006;

    /** The counters of the main store's simulators precede those of the log zones. */
    private final int mainStoreCount;

    private final List<Counters> start;
    private final List<Counters> end;

    /** Blocks until the end of {@code window}. */
    StoreUsage(Deployment deployment, RunClock clock, Window window) {
        mainStoreCount = deployment.getSimulators().size();
        List<SimulatorControl> simulators = Stream.concat(
                        deployment.getSimulators().stream(),
                        deployment.findLocalCluster().stream()
                                .flatMap(cluster -> cluster.getLogZones().stream())
                                .map(LogZone::getEndpoint))
                .map(SimulatorControl::new)
                .toList();
        // The first call loads classes, which would make the reading at the start of the window late.
        readCounters(simulators);
        clock.waitUntil(window.startMicros());
        // Only a reset restarts the overhead histogram. Other generators may be reading an external simulator.
        deployment.findLocalCluster().ifPresent(cluster -> simulators.forEach(SimulatorControl::resetCounters));
        start = readCounters(simulators);
        clock.waitUntil(window.endMicros());
        end = readCounters(simulators);
    }

    Report toReport(long commitCount, double payloadBytes) {
        Predicate<Counters.Row> billed = row -> row.keyClass() != KeyClass.REFERENCE;
        Predicate<Counters.Row> writes = billed.and(row -> row.operation() == Operation.PUT);
        Predicate<Counters.Row> reads =
                billed.and(row -> row.operation() == Operation.GET || row.operation() == Operation.HEAD);
        Predicate<Counters.Row> listings = billed.and(row -> row.operation() == Operation.LIST);
        // Other than log segments, only markers are read by HEAD.
        Predicate<Counters.Row> markerChecks =
                row -> row.operation() == Operation.HEAD && row.keyClass() == KeyClass.OTHER;
        Predicate<Counters.Row> segmentWrites = writes.and(row -> row.keyClass() == KeyClass.LOG);
        return new Report()
                .put("store_requests_per_commit", sumIncrease(billed, Counters.Row::requestCount) / commitCount)
                .put("store_writes_per_commit", sumIncrease(writes, Counters.Row::requestCount) / commitCount)
                .put(
                        "store_segment_writes_per_commit",
                        sumIncrease(segmentWrites, Counters.Row::requestCount) / commitCount)
                .put(
                        "store_marker_checks_per_commit",
                        sumIncrease(markerChecks, Counters.Row::requestCount) / commitCount)
                .put("store_reads_per_commit", sumIncrease(reads, Counters.Row::requestCount) / commitCount)
                .put("store_listings_per_commit", sumIncrease(listings, Counters.Row::requestCount) / commitCount)
                .put("store_read_bytes_per_payload_byte", sumIncrease(reads, Counters.Row::byteCount) / payloadBytes)
                .put("store_bytes_per_payload_byte", sumIncrease(writes, Counters.Row::byteCount) / payloadBytes)
                .put("usd_per_million_commits", (sumMicroUsd(end, billed) - sumMicroUsd(start, billed)) / commitCount)
                .put("simulator_overhead_p50_ms", findMaxOverhead(Counters.Overhead::p50Millis))
                .put("simulator_overhead_p99_ms", findMaxOverhead(Counters.Overhead::p99Millis));
    }

    private double sumMicroUsd(List<Counters> counters, Predicate<Counters.Row> filter) {
        return counters.isEmpty()
                ? Double.NaN
                : sumRows(
                                counters.subList(0, mainStoreCount),
                                filter,
                                row -> row.requestCount() * row.operation().getUsdPerMillionRequests())
                        + sumRows(
                                counters.subList(mainStoreCount, counters.size()), filter, StoreUsage::getZoneMicroUsd);
    }

    private static double getZoneMicroUsd(Counters.Row row) {
        double microGib = 1e6 * row.byteCount() / (1 << 30);
        return switch (row.operation()) {
            case PUT -> row.requestCount() * ZONE_USD_PER_MILLION_WRITES + microGib * ZONE_USD_PER_WRITTEN_GIB;
            case LIST -> row.requestCount() * ZONE_USD_PER_MILLION_WRITES;
            case GET, HEAD -> row.requestCount() * ZONE_USD_PER_MILLION_READS + microGib * ZONE_USD_PER_READ_GIB;
            case DELETE -> 0;
        };
    }

    private double findMaxOverhead(ToDoubleFunction<Counters.Overhead> percentile) {
        return end.stream()
                .map(Counters::overhead)
                .mapToDouble(percentile)
                .max()
                .orElse(Double.NaN);
    }

    private double sumIncrease(Predicate<Counters.Row> filter, ToDoubleFunction<Counters.Row> value) {
        return end.isEmpty() ? Double.NaN : sumRows(end, filter, value) - sumRows(start, filter, value);
    }

    private static double sumRows(
            List<Counters> counters, Predicate<Counters.Row> filter, ToDoubleFunction<Counters.Row> value) {
        return counters.stream()
                .flatMap(simulator -> simulator.requests().stream())
                .filter(filter)
                .mapToDouble(value)
                .sum();
    }

    private static List<Counters> readCounters(List<SimulatorControl> simulators) {
        return simulators.stream().map(SimulatorControl::getCounters).toList();
    }

    /** The figures of a run on a full store would look like a collapse of the cluster. */
    static void checkNotFull(URI simulator) {
        long refusalCount = new SimulatorControl(simulator)
                .getCounters()
                .statusCounts()
                .getOrDefault(INSUFFICIENT_STORAGE_STATUS, 0L);
        checkState(
                refusalCount == 0,
                "The run is invalid: the memory of the store simulator %s was full, and it refused %s writes; shorten the run, or use --store-discards-bodies or --store-on-disk",
                simulator,
                refusalCount);
    }
}
