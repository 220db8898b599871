package io.varve.bench.machines;

import com.google.common.base.Splitter;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A CSV file with the increase of a machine's main counters in each second of the load. The window starts at second 0. */
final class SampleFile {
    static final String FILE_NAME = "samples.csv";
    static final String SECOND = "second";

    private static final List<String> COUNTERS = List.of(
            "elapsed_ms",
            "busy_ms",
            "idle_ms",
            "steal_ms",
            "node_cpu_ms",
            "worker_cpu_ms",
            "received_kib",
            "sent_kib",
            "tcp_retransmits",
            "leader_ms",
            "led_shard_ms",
            "takeovers",
            "failover_attempts");

    private final Path file;
    private final RunClock clock;
    private final Window window;
    private final CounterTotals totals;
    private Map<String, Double> lastTotals;

    SampleFile(Path file, RunClock clock, Window window, CounterTotals totals) throws IOException {
        this.file = file;
        this.clock = clock;
        this.window = window;
        this.totals = totals;
        lastTotals = totals.copyTotals();
        Files.writeString(file, SECOND + "," + String.join(",", COUNTERS) + "\n");
    }

    /** Omits a last row that a power loss cut short. */
    static List<Map<String, Long>> readRows(Path file) throws IOException {
        List<String> lines = Splitter.on('\n').splitToList(Files.readString(file));
        List<String> names = Splitter.on(',').splitToList(lines.get(0));
        List<Map<String, Long>> rows = new ArrayList<>();
        for (int lineIndex = 1; lineIndex < lines.size() - 1; lineIndex++) {
            List<String> values = Splitter.on(',').splitToList(lines.get(lineIndex));
            Map<String, Long> row = new HashMap<>();
            for (int index = 0; index < names.size(); index++) {
                row.put(names.get(index), Long.parseLong(values.get(index)));
            }
            rows.add(row);
        }
        return rows;
    }

    void appendRow() throws IOException {
        Map<String, Double> current = totals.copyTotals();
        Map<String, Double> increases = CounterTotals.subtractTotals(current, lastTotals);
        lastTotals = current;
        // The row is labelled by the middle of its second.
        long second = Math.floorDiv(clock.getMicros() - 500_000 - window.startMicros(), 1_000_000);
        String values = COUNTERS.stream()
                .map(name -> Long.toString(Math.round(increases.getOrDefault(name, 0.0))))
                .collect(Collectors.joining(","));
        Files.writeString(file, second + "," + values + "\n", StandardOpenOption.APPEND);
    }
}
