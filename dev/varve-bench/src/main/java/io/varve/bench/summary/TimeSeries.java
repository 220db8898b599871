package io.varve.bench.summary;

import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Latency by scheduled time. */
public final class TimeSeries {
    private static final long INTERVAL_MICROS = 100_000;
    private static final int RECOVERY_INTERVAL_MICROS = 500_000;

    private TimeSeries() {}

    /**
     * Returns the time from the start of {@code window} to the end of its last half second whose commit p99 exceeds
     * {@code thresholdMillis}, or 0 if none does.
     */
    public static double findRecoveryMillis(List<OperationLog> logs, Window window, double thresholdMillis) {
        Map<Long, Latencies> intervals = new HashMap<>();
        logs.stream()
                .flatMap(List::stream)
                .filter(operation -> operation.isCommit() && window.contains(operation.getScheduledMicros()))
                .forEach(commit -> intervals
                        .computeIfAbsent(
                                (commit.getScheduledMicros() - window.startMicros()) / RECOVERY_INTERVAL_MICROS,
                                unused -> new Latencies())
                        .recordOperation(commit));
        return intervals.entrySet().stream()
                .filter(interval -> interval.getValue().getMillis(99) > thresholdMillis)
                .mapToDouble(interval -> (interval.getKey() + 1.0) * RECOVERY_INTERVAL_MICROS / 1e3)
                .max()
                .orElse(0);
    }

    /** Writes CSV. Time 0 is the start of the measured window. */
    public static void writeFile(Path file, Window window, List<OperationLog> logs) throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add("time_seconds,commit_count,commit_p50_ms,commit_p99_ms,commit_max_ms,"
                + "read_count,read_p50_ms,read_p99_ms,read_max_ms");
        int[] cursors = new int[logs.size()];
        for (long start = 0; start < window.endMicros(); start += INTERVAL_MICROS) {
            Latencies commits = new Latencies();
            Latencies reads = new Latencies();
            for (int worker = 0; worker < logs.size(); worker++) {
                OperationLog log = logs.get(worker);
                while (cursors[worker] < log.size()
                        && log.get(cursors[worker]).getScheduledMicros() < start + INTERVAL_MICROS) {
                    LoggedOperation operation = log.get(cursors[worker]++);
                    (operation.isCommit() ? commits : reads).recordOperation(operation);
                }
            }
            lines.add((start - window.startMicros()) / 1e6 + "," + formatColumns(commits) + "," + formatColumns(reads));
        }
        Files.write(file, lines);
    }

    private static String formatColumns(Latencies latencies) {
        if (latencies.getCount() == 0) {
            return "0,,,";
        }
        return latencies.getCount() + "," + latencies.getMillis(50) + "," + latencies.getMillis(99) + ","
                + latencies.getMillis(100);
    }
}
