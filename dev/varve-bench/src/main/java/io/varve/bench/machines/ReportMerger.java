package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the reports of a run. It reads only files, and gives the figures of an incomplete run too, with a failed verdict. */
public final class ReportMerger {
    public static final String PASSED = "passed";

    private static final List<String> SUMMED_COUNTS = List.of(
            "acknowledged_count",
            "conflict_count",
            "failed_count",
            "uncertain_count",
            "failed_read_count",
            "warmup_error_count",
            "violation_count",
            "verified_version_count",
            "unattributed_version_count",
            "ordered_reply_count",
            "sampled_block_count",
            "discarded_block_count",
            "sent_commit_count",
            "sent_conflict_count",
            "checked_commit_count");

    private static final int MAX_LOG_MESSAGE_COUNT = 20;

    private final NavigableMap<Integer, Report> reports = new TreeMap<>();
    private final List<Report> problems = new ArrayList<>();
    private final Latencies commits = new Latencies();
    private final Latencies puts = new Latencies();
    private final Latencies reads = new Latencies();
    private final CommitTables commitTables = new CommitTables();
    private String runId = "";

    private ReportMerger() {}

    /** Throws {@link IllegalArgumentException} if there is no report, two of one machine, or reports of different runs. */
    public static Report mergeReports(List<Path> directories, double maxP99Ratio) throws IOException {
        ReportMerger merger = new ReportMerger();
        for (Path directory : directories) {
            // The check of the machines' indexes finds a missing report.
            if (Files.exists(directory.resolve(MachineReport.FILE_NAME))) {
                merger.addDirectory(directory);
            }
        }
        checkArgument(!merger.reports.isEmpty(), "None of the directories has a %s", MachineReport.FILE_NAME);
        merger.checkMachines();
        merger.checkTargets(maxP99Ratio);
        return merger.toReport();
    }

    private void addDirectory(Path directory) throws IOException {
        Report report = Report.parseJson(Files.readString(directory.resolve(MachineReport.FILE_NAME)));
        int index = (int) report.getNumber("index");
        checkArgument(reports.put(index, report) == null, "%s is a second report of machine %s", directory, index);
        // A machine that failed before it joined has no run id.
        String reportRunId = report.getText("run_id");
        runId = runId.isEmpty() ? reportRunId : runId;
        checkArgument(
                reportRunId.isEmpty() || reportRunId.equals(runId),
                "%s belongs to the run %s; expected %s",
                directory,
                reportRunId,
                runId);
        if (!report.getText("commit_p99_ms").isEmpty()) {
            mergeHistogram(commits, directory.resolve(MachineReport.COMMIT_HISTOGRAM));
        }
        if (!report.getText("store_put_p99_ms").isEmpty()) {
            mergeHistogram(puts, directory.resolve(MachineReport.STORE_PUT_HISTOGRAM));
        }
        if (!report.getText("read_p99_ms").isEmpty()) {
            mergeHistogram(reads, directory.resolve(MachineReport.READ_HISTOGRAM));
        }
        commitTables.addMachine(report, directory);
    }

    private void mergeHistogram(Latencies total, Path file) throws IOException {
        if (Files.exists(file)) {
            total.mergeFile(file);
        } else {
            addProblem("The histogram " + file + " is missing");
        }
    }

    private void checkMachines() {
        List<Integer> missingIndexes = IntStream.range(0, (int) findMaximum("machine_count"))
                .filter(index -> !reports.containsKey(index))
                .boxed()
                .toList();
        if (!missingIndexes.isEmpty()) {
            addProblem("The reports of the machines " + missingIndexes + " are missing");
        }
        reports.forEach((index, report) -> {
            if (!report.getText("state").equals(MachineReport.FINISHED)) {
                String error = report.getText("error");
                addProblem("Machine " + index + " stopped while " + report.getText("state")
                        + (error.isEmpty() ? "" : ": " + error));
            }
            if (Boolean.parseBoolean(report.getText("node_exited"))) {
                addProblem("The node of machine " + index + " exited during the load, with the codes "
                        + report.getText("node_exit_codes"));
            }
            if (report.hasViolations()) {
                addProblem("Machine " + index + " found violations: " + report.getText("violations"));
            }
        });
    }

    private void checkTargets(double maxP99Ratio) {
        if (sumField("sent_commit_count") != sumField("checked_commit_count")) {
            addProblem("The hosts sent %.0f commits, and checked %.0f"
                    .formatted(sumField("sent_commit_count"), sumField("checked_commit_count")));
        }
        for (String field : List.of("failed_count", "uncertain_count", "failed_read_count")) {
            if (sumField(field) > 0) {
                addProblem("%s is %.0f; expected 0".formatted(field, sumField(field)));
            }
        }
        if (Double.isNaN(computeP99Ratio())) {
            addProblem(
                    "commit_to_put_p99_ratio is unknown: there are no samples, or over 1% of the reference writes failed");
        } else if (computeP99Ratio() > maxP99Ratio) {
            addProblem("commit_to_put_p99_ratio is " + Math.round(100 * computeP99Ratio()) / 100.0
                    + "; expected at most " + maxP99Ratio);
        }
    }

    private double computeP99Ratio() {
        double putMillis = puts.getMillis(99);
        return putMillis < Latencies.INFINITE_MICROS / 1e3 ? commits.getMillis(99) / putMillis : Double.NaN;
    }

    private Report toReport() {
        Report merged = new Report()
                .put("verdict", problems.isEmpty() ? PASSED : "failed")
                .put("problems", problems)
                .put("commits_per_second", sumField("commits_per_second"))
                .putAll(commits.toReport("commit"))
                .put("commit_max_ms", commits.getMillis(100))
                .putAll(puts.toReport("store_put"))
                .put("store_put_sample_count", puts.getCount())
                .put("commit_to_put_p99_ratio", computeP99Ratio())
                .putAll(reads.toReport("read"))
                .put("read_max_ms", reads.getMillis(100));
        SUMMED_COUNTS.forEach(field -> merged.put(field, (long) sumField(field)));
        return merged.put("max_generator_lateness_p99_ms", findMaximum("generator_lateness_p99_ms"))
                .put("max_steal_share", findMaximum("steal_share"))
                .put("max_clock_uncertainty_ms", findMaximum("clock_uncertainty_ms"))
                .put("max_memory_utilization", findMaximum("memory_utilization"))
                .put("max_simulator_overhead_p99_ms", findMaximum("simulator_overhead_p99_ms"))
                .put("run_id", runId)
                .putAll(describeTime())
                .putAll(reports.firstEntry().getValue().selectFields("settings"))
                .put(
                        "machines",
                        reports.values().stream()
                                .map(report -> report.selectFields(
                                        "index",
                                        "role",
                                        "address",
                                        "state",
                                        "saturated",
                                        "cpu_utilization",
                                        "steal_share",
                                        "link_utilization",
                                        "memory_utilization",
                                        "commit_p99_ms"))
                                .toList());
    }

    private Report describeTime() {
        ClusterTables cluster = new ClusterTables(List.copyOf(reports.values()));
        Report settings = reports.firstEntry().getValue().getReport("settings");
        // A host that still waits for replies has only its profile.
        boolean isComplete = streamValues("acknowledged_count").count() == (long) settings.getNumber("host_count");
        double commitCount =
                isComplete ? sumField("acknowledged_count") : (double) commitTables.countSuccessfulCommits();
        double seconds = settings.getNumber("duration_seconds");
        return new Report()
                .put("node_cpu_us_per_commit", 1e3 * cluster.sumCounter("node_cpu_ms") / commitCount)
                .put("worker_cpu_us_per_commit", 1e3 * cluster.sumCounter("worker_cpu_ms") / commitCount)
                .put("takeover_count", (long) cluster.sumCounter("takeovers"))
                .put("store_requests_per_commit", cluster.sumCounters(SimulatorMeter.REQUEST_PREFIX) / commitCount)
                .put("usd_per_million_commits", cluster.sumCounters(SimulatorMeter.MICRO_USD_PREFIX) / commitCount)
                .put("phases", cluster.describeStages())
                .put("last_machines", cluster.describeLastMachines())
                .put("machine_time", cluster.describeWindow())
                .put("saturation", countSaturatedMachines())
                .put("node_threads", cluster.describeThreads(commitCount))
                .put("store_requests", cluster.describeStoreRequests(seconds, commitCount))
                .putAll(commitTables.toReport((int) settings.getNumber("host_count")))
                .put(
                        "preemptions",
                        streamRows("preemptions")
                                .sorted(Comparator.comparingDouble(row -> row.getNumber("second")))
                                .toList())
                .put("log_messages", countLogMessages());
    }

    private List<Report> countSaturatedMachines() {
        return reports.values().stream()
                .collect(Collectors.groupingBy(
                        report -> ClusterTables.findRole(report) + ": " + report.getText("saturated"),
                        TreeMap::new,
                        Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> new Report().put("saturated", entry.getKey()).put("machine_count", entry.getValue()))
                .toList();
    }

    private List<Report> countLogMessages() {
        return streamRows("log_messages")
                .collect(Collectors.groupingBy(
                        row -> row.getText("message"), Collectors.summingLong(row -> (long) row.getNumber("count"))))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_LOG_MESSAGE_COUNT)
                .map(entry -> new Report().put("count", entry.getValue()).put("message", entry.getKey()))
                .toList();
    }

    private Stream<Report> streamRows(String field) {
        return reports.values().stream().flatMap(report -> report.getReports(field).stream());
    }

    private double sumField(String field) {
        return streamValues(field).sum();
    }

    private double findMaximum(String field) {
        return streamValues(field).max().orElse(Double.NaN);
    }

    private DoubleStream streamValues(String field) {
        return reports.values().stream()
                .mapToDouble(report -> report.getNumber(field))
                .filter(Double::isFinite);
    }

    private void addProblem(String message) {
        problems.add(new Report().put("message", message));
    }
}
