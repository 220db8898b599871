package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private final Set<String> partitionedHosts;
    private final WindowTable windows = new WindowTable(this::addProblem);
    private final Latencies reads = new Latencies();
    private final CommitTables commitTables = new CommitTables();
    private String runId = "";

    private ReportMerger(Set<String> partitionedHosts) {
        this.partitionedHosts = partitionedHosts;
    }

    /**
     * Throws {@link IllegalArgumentException} if there is no report, two of one machine, or reports of different runs.
     *
     * @param partitionedHosts the addresses, without ports, of the hosts that were partitioned in the fault window
     */
    public static Report mergeReports(List<Path> directories, double maxP99Ratio, Set<String> partitionedHosts)
            throws IOException {
        ReportMerger merger = new ReportMerger(partitionedHosts);
        for (Path directory : directories) {
            // The check of the machines' indexes finds a missing report.
            if (Files.exists(directory.resolve(MachineReport.FILE_NAME))) {
                merger.addDirectory(directory);
            }
        }
        checkArgument(!merger.reports.isEmpty(), "None of the directories has a %s", MachineReport.FILE_NAME);
        merger.checkMachines();
        merger.checkFaults();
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
        windows.addMachine(report, directory, partitionedHosts.contains(parseHostName(report)));
        if (!report.getText("read_p99_ms").isEmpty()) {
            WindowTotals.mergeHistogram(reads, directory.resolve(MachineReport.READ_HISTOGRAM), this::addProblem);
        }
        commitTables.addMachine(report, directory);
    }

    private static String parseHostName(Report report) {
        return HostAndPort.fromString(report.getText("address")).getHost();
    }

    /** A window in which the benchmark sent no signal has not tested its fault. */
    private void checkFaults() {
        if (windows.hasWindow(Stage.PREEMPT_WINDOW)
                && streamRows("preemptions").findAny().isEmpty()) {
            addProblem("preempt_window: no leader was preempted");
        }
        if (windows.hasWindow(Stage.PAUSE_KILL_WINDOW)
                && streamRows("pauses").findAny().isEmpty()) {
            addProblem("pause_kill_window: no node was paused");
        }
        Set<String> unknownHosts = new TreeSet<>(partitionedHosts);
        reports.values().stream()
                .filter(report -> report.getText("role").equals(MachineList.HOST_ROLE))
                .map(ReportMerger::parseHostName)
                .forEach(unknownHosts::remove);
        if (!unknownHosts.isEmpty()) {
            addProblem("--partitioned-hosts has " + unknownHosts + ", which match no host's report");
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
        windows.checkTargets(maxP99Ratio);
    }

    private Report toReport() {
        Latencies commits = windows.getMainWindow().getCommits();
        Latencies puts = windows.getMainWindow().getPuts();
        Report merged = new Report()
                .put("verdict", problems.isEmpty() ? PASSED : "failed")
                .put("problems", problems)
                .put("commits_per_second", sumField("commits_per_second"))
                .putAll(commits.toReport("commit"))
                .put("commit_max_ms", commits.getMillis(100))
                .putAll(puts.toReport("store_put"))
                .put("store_put_sample_count", puts.getCount())
                .put("commit_to_put_p99_ratio", windows.getMainWindow().computePutRatio(99))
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
                .put(
                        "store_requests_per_commit",
                        cluster.sumCounters(Stage.WINDOW, SimulatorMeter.REQUEST_PREFIX) / commitCount)
                .put(
                        "usd_per_million_commits",
                        cluster.sumCounters(Stage.WINDOW, SimulatorMeter.MICRO_USD_PREFIX) / commitCount)
                .put("windows", windows.describeWindows(cluster))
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
                .put("pauses", streamRows("pauses").toList())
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
