package io.varve.bench.machines;

import io.varve.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Merges and checks each window of a run by itself. In the fault window, it also separates the partitioned hosts from the others. */
final class WindowTable {
    private final Map<Stage, WindowTotals> windows = new EnumMap<>(Stage.class);
    private final Consumer<String> problems;
    private final WindowTotals mainWindow;
    private final WindowTotals partitionedHosts;
    private final WindowTotals otherHosts;
    private boolean hasPartition;

    WindowTable(Consumer<String> problems) {
        this.problems = problems;
        mainWindow = new WindowTotals(Stage.WINDOW, problems);
        windows.put(Stage.WINDOW, mainWindow);
        // The totals of all hosts report a missing histogram.
        partitionedHosts = new WindowTotals(Stage.FAULT_WINDOW, message -> {});
        otherHosts = new WindowTotals(Stage.FAULT_WINDOW, message -> {});
    }

    void addMachine(Report report, Path directory, boolean isPartitioned) throws IOException {
        for (Stage stage : Stage.values()) {
            if (stage == Stage.WINDOW || report.getReport("settings").getNumber(stage.getDurationField()) > 0) {
                windows.computeIfAbsent(stage, unused -> new WindowTotals(stage, problems))
                        .addHost(report, directory);
            }
        }
        (isPartitioned ? partitionedHosts : otherHosts).addHost(report, directory);
        hasPartition |= isPartitioned;
    }

    WindowTotals getMainWindow() {
        return mainWindow;
    }

    boolean hasWindow(Stage stage) {
        return windows.containsKey(stage);
    }

    /** Only a partitioned host may have errors, and only in the fault window. Only the first two windows have a latency target. */
    void checkTargets(double maxP99Ratio) {
        windows.forEach((stage, totals) -> {
            String prefix = stage == Stage.WINDOW ? "" : stage.getField() + ": ";
            for (String field : WindowTotals.ERROR_COUNTS) {
                long count = (stage == Stage.FAULT_WINDOW ? otherHosts : totals).sumCount(field);
                if (count > 0) {
                    problems.accept(prefix + field + " is " + count + "; expected 0");
                }
            }
            if (stage == Stage.WINDOW) {
                checkRatio(
                        "commit_to_put_p99_ratio",
                        totals.computePutRatio(99),
                        maxP99Ratio,
                        "there are no samples, or over 1% of the reference writes failed");
            } else if (stage == Stage.PREEMPT_WINDOW) {
                checkRatio(
                        prefix + "commit_to_main_p99_ratio",
                        totals.computeP99Ratio(mainWindow),
                        maxP99Ratio,
                        "there are no samples");
            }
        });
    }

    List<Report> describeWindows(ClusterTables cluster) {
        List<Report> rows = new ArrayList<>();
        windows.forEach((stage, totals) -> {
            rows.add(describeHosts(stage, "all", totals)
                    .put("takeover_count", (long) cluster.sumCounter(stage, "takeovers"))
                    .put(
                            "usd_per_million_commits",
                            cluster.sumCounters(stage, SimulatorMeter.MICRO_USD_PREFIX)
                                    / (double) totals.sumCount("acknowledged_count")));
            if (stage == Stage.FAULT_WINDOW && hasPartition) {
                rows.add(describeHosts(stage, "partitioned", partitionedHosts));
                rows.add(describeHosts(stage, "others", otherHosts));
            }
        });
        return rows;
    }

    private Report describeHosts(Stage stage, String hostGroup, WindowTotals totals) {
        return new Report()
                .put("window", stage.getField())
                .put("hosts", hostGroup)
                .putAll(totals.toReport())
                .put("commit_to_main_p99_ratio", totals.computeP99Ratio(mainWindow));
    }

    private void checkRatio(String name, double ratio, double maxRatio, String causeOfNaN) {
        if (Double.isNaN(ratio)) {
            problems.accept(name + " is unknown: " + causeOfNaN);
        } else if (ratio > maxRatio) {
            problems.accept(name + " is " + Math.round(100 * ratio) / 100.0 + "; expected at most " + maxRatio);
        }
    }
}
