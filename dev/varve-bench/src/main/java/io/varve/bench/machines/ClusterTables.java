package io.varve.bench.machines;

import com.google.common.math.Quantiles;
import io.varve.bench.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Tells from the machines' reports where their time went: in each {@link Stage}, and by role in the window. */
final class ClusterTables {
    private static final int LAST_MACHINE_COUNT = 3;
    private static final List<String> ROLES = List.of("leader", "spare", MachineList.STORE_ROLE);
    private static final List<String> PROCESSES = List.of("node", "worker", "simulator", "benchmark");

    /** Threads that used less than this share of the nodes' CPU time get no row. */
    private static final double MIN_THREAD_SHARE = 0.002;

    private final List<Report> reports;
    private final double originMillis;

    ClusterTables(List<Report> reports) {
        this.reports = reports;
        originMillis = computePercentile(
                reports, report -> getStage(report, Stage.START).getNumber("start_epoch_ms"), 0);
    }

    /** A host counts as a leader if it led a shard for half of the window. */
    static String findRole(Report report) {
        if (report.getText("role").equals(MachineList.STORE_ROLE)) {
            return MachineList.STORE_ROLE;
        }
        Report window = getStage(report, Stage.WINDOW);
        return getCounter(window, "leader_ms") > getCounter(window, "elapsed_ms") / 2 ? "leader" : "spare";
    }

    /** Returns the figures that tell why a machine was slow in {@code stage}. */
    static Report describeMachine(Report report, Stage stage) {
        Report figures = getStage(report, stage);
        return report.selectFields("index")
                .put("role", findRole(report))
                .put("busy_share", divideByCpuTime(figures, "busy_ms"))
                .put("steal_share", divideByCpuTime(figures, "steal_ms"))
                .put("node_cores", divideByElapsedTime(figures, "node_cpu_ms"))
                .put("received_mb_per_second", computeMegabytesPerSecond(figures, "received_kib"))
                .put("sent_mb_per_second", computeMegabytesPerSecond(figures, "sent_kib"))
                .put("tcp_retransmits", (long) getCounter(figures, "tcp_retransmits"))
                .put("processor", report.getText("processor"));
    }

    /** Returns the sum over all machines of a counter's increase in the main window. */
    double sumCounter(String name) {
        return sumCounter(Stage.WINDOW, name);
    }

    double sumCounter(Stage stage, String name) {
        return sumCounter(reports, stage, name);
    }

    double sumCounters(Stage stage, String prefix) {
        return listCounters(stage, prefix).stream()
                .mapToDouble(name -> sumCounter(stage, prefix + name))
                .sum();
    }

    /** Times are counted from the earliest start, by the machines' own wall clocks. */
    List<Report> describeStages() {
        List<Report> rows = new ArrayList<>();
        for (Stage stage : Stage.values()) {
            List<Report> figures = selectCompleted(stage).stream()
                    .map(report -> getStage(report, stage))
                    .toList();
            if (figures.isEmpty() && stage.isOptional()) {
                continue;
            }
            ToDoubleFunction<Report> end = completed -> getSeconds(completed, "end_epoch_ms", originMillis);
            rows.add(new Report()
                    .put("phase", stage.getField())
                    .put("machine_count", figures.size())
                    .put(
                            "first_start_s",
                            computePercentile(
                                    figures, started -> getSeconds(started, "start_epoch_ms", originMillis), 0))
                    .put("half_finished_s", computePercentile(figures, end, 50))
                    .put("p90_finished_s", computePercentile(figures, end, 90))
                    .put("last_finished_s", computePercentile(figures, end, 100))
                    .put("median_duration_s", computePercentile(figures, ClusterTables::getDurationSeconds, 50))
                    .put("median_busy_share", computePercentile(figures, row -> divideByCpuTime(row, "busy_ms"), 50))
                    .put(
                            "median_steal_share",
                            computePercentile(figures, row -> divideByCpuTime(row, "steal_ms"), 50)));
        }
        return rows;
    }

    /** The warm-up and the windows have a fixed length, so they have no rows. */
    List<Report> describeLastMachines() {
        List<Report> rows = new ArrayList<>();
        for (Stage stage : Stage.values()) {
            ToDoubleFunction<Report> end = report -> getSeconds(getStage(report, stage), "end_epoch_ms", originMillis);
            selectCompleted(stage).stream()
                    .sorted(Comparator.comparingDouble(end).reversed())
                    .limit(stage.hasFixedDuration() ? 0 : LAST_MACHINE_COUNT)
                    .forEach(report -> rows.add(new Report()
                            .put("phase", stage.getField())
                            .put("finished_s", end.applyAsDouble(report))
                            .put("duration_s", getDurationSeconds(getStage(report, stage)))
                            .putAll(describeMachine(report, stage))
                            .put("checked_commit_count", report.getText("checked_commit_count"))));
        }
        return rows;
    }

    /** Returns a row for each role and each figure that is not zero on all its machines. */
    List<Report> describeWindow() {
        List<Report> rows = new ArrayList<>();
        for (String role : ROLES) {
            List<Report> machines = selectRole(role);
            listWindowFigures().forEach((name, figure) -> {
                ToDoubleFunction<Report> value = report -> figure.applyAsDouble(getStage(report, Stage.WINDOW));
                machines.stream()
                        .max(Comparator.comparingDouble(value))
                        .filter(highest -> value.applyAsDouble(highest) > 0)
                        .ifPresent(highest -> rows.add(new Report()
                                .put("role", role)
                                .put("machine_count", machines.size())
                                .put("figure", name)
                                .put("median", computePercentile(machines, value, 50))
                                .put("p90", computePercentile(machines, value, 90))
                                .put("max", value.applyAsDouble(highest))
                                .put("max_index", (long) highest.getNumber("index"))));
            });
        }
        return rows;
    }

    /** Returns a row for each kind of a node's threads. The wait is the time for which they were runnable without a CPU. */
    List<Report> describeThreads(double commitCount) {
        List<Report> leaders = selectRole("leader");
        List<Report> spares = selectRole("spare");
        double minMillis = MIN_THREAD_SHARE * sumCounter("node_cpu_ms");
        return listCounters(Stage.WINDOW, NodeMeter.THREAD_CPU_PREFIX).stream()
                .filter(name -> sumCounter(NodeMeter.THREAD_CPU_PREFIX + name) >= minMillis)
                .map(name -> new Report()
                        .put("threads", name)
                        .put(
                                "leader_cpu_us_per_commit",
                                1e3
                                        * sumCounter(leaders, Stage.WINDOW, NodeMeter.THREAD_CPU_PREFIX + name)
                                        / commitCount)
                        .put(
                                "leader_wait_us_per_commit",
                                1e3
                                        * sumCounter(leaders, Stage.WINDOW, NodeMeter.THREAD_WAIT_PREFIX + name)
                                        / commitCount)
                        .put(
                                "spare_cpu_us_per_commit",
                                1e3
                                        * sumCounter(spares, Stage.WINDOW, NodeMeter.THREAD_CPU_PREFIX + name)
                                        / commitCount))
                .toList();
    }

    List<Report> describeStoreRequests(double windowSeconds, double commitCount) {
        return listCounters(Stage.WINDOW, SimulatorMeter.REQUEST_PREFIX).stream()
                .map(name -> new Report()
                        .put("request", name)
                        .put("per_second", sumCounter(SimulatorMeter.REQUEST_PREFIX + name) / windowSeconds)
                        .put("mb_per_second", sumCounter(SimulatorMeter.KIB_PREFIX + name) * 1024e-6 / windowSeconds)
                        .put(
                                "usd_per_million_commits",
                                sumCounter(SimulatorMeter.MICRO_USD_PREFIX + name) / commitCount))
                .toList();
    }

    static double computePercentile(List<Report> rows, ToDoubleFunction<Report> figure, int percentile) {
        double[] values =
                rows.stream().mapToDouble(figure).filter(Double::isFinite).toArray();
        return values.length == 0
                ? Double.NaN
                : Quantiles.percentiles().index(percentile).compute(values);
    }

    /** The shares add up to 1, except for that of the kernel, which is part of the busy ones. */
    private static Map<String, ToDoubleFunction<Report>> listWindowFigures() {
        Map<String, ToDoubleFunction<Report>> figures = new LinkedHashMap<>();
        PROCESSES.forEach(name -> figures.put(name + "_cpu_share", row -> divideByCpuTime(row, name + "_cpu_ms")));
        figures.put(
                "other_cpu_share",
                row -> divideByCpuTime(row, "busy_ms")
                        - PROCESSES.stream()
                                .mapToDouble(name -> divideByCpuTime(row, name + "_cpu_ms"))
                                .sum());
        figures.put("steal_share", row -> divideByCpuTime(row, "steal_ms"));
        figures.put("disk_wait_share", row -> divideByCpuTime(row, "disk_wait_ms"));
        figures.put("idle_share", row -> divideByCpuTime(row, "idle_ms") - divideByCpuTime(row, "disk_wait_ms"));
        figures.put("kernel_share", row -> divideByCpuTime(row, "kernel_ms"));
        figures.put("received_mb_per_second", row -> computeMegabytesPerSecond(row, "received_kib"));
        figures.put("sent_mb_per_second", row -> computeMegabytesPerSecond(row, "sent_kib"));
        for (String name : List.of("tcp_retransmits", "client_requests", "node_store_requests", "node_store_errors")) {
            figures.put(name + "_per_second", row -> 1e3 * divideByElapsedTime(row, name));
        }
        figures.put("led_shards", row -> divideByElapsedTime(row, "led_shard_ms"));
        figures.put("gc_pause_share", row -> divideByElapsedTime(row, "gc_pause_ms"));
        figures.put("degraded_share", row -> divideByElapsedTime(row, "degraded_ms"));
        figures.put("failed_meter_reads", row -> getCounter(row, "failed_meter_reads"));
        return figures;
    }

    /** Returns the counters of {@code stage} with {@code prefix}, without it, the largest first. */
    private List<String> listCounters(Stage stage, String prefix) {
        return reports.stream()
                .flatMap(report -> getStage(report, stage).listFields().stream())
                .filter(name -> name.startsWith(prefix))
                .distinct()
                .sorted(Comparator.comparingDouble((String name) -> sumCounter(stage, name))
                        .reversed())
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    private List<Report> selectRole(String role) {
        return reports.stream()
                .filter(report -> findRole(report).equals(role))
                .filter(report -> getCounter(getStage(report, Stage.WINDOW), "elapsed_ms") > 0)
                .toList();
    }

    private List<Report> selectCompleted(Stage stage) {
        return reports.stream()
                .filter(report -> Boolean.parseBoolean(getStage(report, stage).getText("is_complete")))
                .toList();
    }

    private static double sumCounter(List<Report> machines, Stage stage, String name) {
        return machines.stream()
                .mapToDouble(report -> getCounter(getStage(report, stage), name))
                .sum();
    }

    private static Report getStage(Report report, Stage stage) {
        return report.getReport("stages").getReport(stage.getField());
    }

    /** A report omits a counter that did not increase. */
    private static double getCounter(Report stage, String name) {
        double value = stage.getNumber(name);
        return Double.isNaN(value) ? 0 : value;
    }

    private static double getSeconds(Report stage, String field, double originMillis) {
        return (stage.getNumber(field) - originMillis) / 1e3;
    }

    private static double getDurationSeconds(Report stage) {
        return getSeconds(stage, "end_epoch_ms", stage.getNumber("start_epoch_ms"));
    }

    private static double divideByCpuTime(Report stage, String name) {
        return getCounter(stage, name)
                / (getCounter(stage, "busy_ms") + getCounter(stage, "idle_ms") + getCounter(stage, "steal_ms"));
    }

    private static double divideByElapsedTime(Report stage, String name) {
        return getCounter(stage, name) / getCounter(stage, "elapsed_ms");
    }

    private static double computeMegabytesPerSecond(Report stage, String kibName) {
        return 1.024 * divideByElapsedTime(stage, kibName);
    }
}
