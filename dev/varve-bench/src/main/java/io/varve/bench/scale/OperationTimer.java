package io.varve.bench.scale;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.bench.report.Report;
import io.varve.localcluster.LocalCluster;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Measures operations one at a time: their duration, and the index bytes that they load, which a node holds meanwhile. */
final class OperationTimer {
    static final int SAMPLE_COUNT = 9;

    /** Longer than the checkpoint interval, so that the roots name the merged files. */
    private static final Duration MERGE_IDLE_TIME = Duration.ofSeconds(7);

    /** Less than one step of a large merge. */
    private static final long MAX_IDLE_BYTES = 4 << 20;

    private final SimulatorControl simulator;
    private final PrintWriter progress;
    private final Report report = new Report();

    OperationTimer(LocalCluster cluster, PrintWriter progress) {
        this.simulator = cluster.getSimulatorControl();
        this.progress = progress;
    }

    /** Merges read the index too, so they must end before a measurement. */
    void waitForMerges() {
        long writtenBytes;
        do {
            writtenBytes = getIndexBytes(Operation.PUT);
            Uninterruptibles.sleepUninterruptibly(MERGE_IDLE_TIME);
        } while (getIndexBytes(Operation.PUT) - writtenBytes > MAX_IDLE_BYTES);
    }

    void measureOperation(String name, IntConsumer operation) {
        measureOperation(name, SAMPLE_COUNT, operation);
    }

    /** Calls {@code operation} with each sample index. */
    void measureOperation(String name, int sampleCount, IntConsumer operation) {
        long startBytes = getIndexBytes(Operation.GET);
        double[] millis = IntStream.range(0, sampleCount)
                .mapToDouble(index -> 1e3 * Calls.measureSeconds(() -> operation.accept(index)))
                .toArray();
        Report result = new Report()
                .put("p50_ms", Quantiles.median().compute(millis))
                .put("index_read_kib", (getIndexBytes(Operation.GET) - startBytes) / 1024 / sampleCount);
        progress.println(name + " " + result.toJson());
        report.put(name, result);
    }

    Report getReport() {
        return report;
    }

    long getIndexBytes(Operation operation) {
        return simulator.getCounters().requests().stream()
                .filter(row -> row.operation() == operation && row.keyClass() == KeyClass.INDEX)
                .mapToLong(Counters.Row::byteCount)
                .sum();
    }
}
