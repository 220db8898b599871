package io.varve.bench.machines;

import io.varve.bench.profile.CommitGroup;
import io.varve.bench.profile.CommitProfile;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Tells from the workers' profiles and the machines' samples which commits were slow, when, and in which stage. */
final class CommitTables {
    private static final int INTERVAL_SECONDS = 10;
    private static final int SLOWEST_ROW_COUNT = 8;

    /** The p99 of fewer commits is their maximum. */
    private static final int MIN_RANKED_COMMIT_COUNT = 100;

    private final CommitProfile total = new CommitProfile();
    private final Map<String, Report> reportsByAddress = new HashMap<>();
    private final Map<String, CommitGroup> commitsByHost = new TreeMap<>();

    /** By the first second of an interval, the sum of each counter over the hosts. */
    private final NavigableMap<Integer, Map<String, Double>> hostCounters = new TreeMap<>();

    void addMachine(Report report, Path directory) throws IOException {
        String address = report.getText("address");
        reportsByAddress.put(address, report);
        List<Path> files;
        try (Stream<Path> entries = Files.list(directory)) {
            files = entries.filter(file -> file.toString().endsWith(CommitProfile.FILE_SUFFIX))
                    .toList();
        }
        for (Path file : files) {
            CommitProfile profile = CommitProfile.readFile(file);
            total.addProfile(profile);
            commitsByHost.merge(address, profile.sumWindow(), CommitGroup::addGroup);
        }
        Path samples = directory.resolve(SampleFile.FILE_NAME);
        if (report.getText("role").equals(MachineList.HOST_ROLE) && Files.exists(samples)) {
            for (Map<String, Long> row : SampleFile.readRows(samples)) {
                Map<String, Double> sums = hostCounters.computeIfAbsent(
                        findIntervalStart(row.getOrDefault(SampleFile.SECOND, 0L)), unused -> new HashMap<>());
                row.forEach((name, value) -> sums.merge(name, (double) value, Double::sum));
            }
        }
    }

    long countSuccessfulCommits() {
        return total.sumWindow().countTimedCommits();
    }

    Report toReport(int hostCount) {
        List<Report> leaders = describeMachines(total.getLeaders());
        List<Report> hosts = describeMachines(commitsByHost);
        return total.toReport()
                .put("p99_by_machine", List.of(describeSpread("leader", leaders), describeSpread("worker_host", hosts)))
                .put(
                        "slowest_leaders",
                        leaders.stream().limit(SLOWEST_ROW_COUNT).toList())
                .put(
                        "slowest_worker_hosts",
                        hosts.stream().limit(SLOWEST_ROW_COUNT).toList())
                .put("timeline", describeIntervals(hostCount))
                .put(
                        "seconds",
                        total.getSeconds().entrySet().stream()
                                .map(second -> new Report()
                                        .put("second", second.getKey())
                                        .putAll(second.getValue().toReport()))
                                .toList())
                .put("leaders", leaders);
    }

    /** Returns the slowest first. */
    private List<Report> describeMachines(Map<String, CommitGroup> commitsByAddress) {
        return commitsByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().countCommits() >= MIN_RANKED_COMMIT_COUNT)
                .map(entry -> new Report()
                        .put("address", entry.getKey())
                        .putAll(entry.getValue().toReport())
                        .putAll(ClusterTables.describeMachine(
                                reportsByAddress.getOrDefault(entry.getKey(), new Report()), Stage.WINDOW)))
                .sorted(Comparator.comparingDouble(CommitTables::getP99Millis).reversed())
                .toList();
    }

    private List<Report> describeIntervals(int hostCount) {
        List<Report> rows = new ArrayList<>();
        hostCounters.forEach((start, sums) -> {
            CommitGroup commits = new CommitGroup();
            double worstP99Millis = 0;
            for (CommitGroup second :
                    total.getSeconds().subMap(start, start + INTERVAL_SECONDS).values()) {
                commits.addGroup(second);
                worstP99Millis = Math.max(worstP99Millis, second.computeMillis(99));
            }
            ToDoubleFunction<String> sum = name -> sums.getOrDefault(name, 0.0);
            double millis = sum.applyAsDouble("elapsed_ms") / hostCount;
            double cpuMillis =
                    Stream.of("busy_ms", "idle_ms", "steal_ms").mapToDouble(sum).sum();
            if (commits.countCommits() > 0) {
                rows.add(new Report()
                        .put("second", start)
                        .putAll(commits.toReport())
                        .put("worst_second_p99_ms", worstP99Millis)
                        .put("leader_count", sum.applyAsDouble("leader_ms") / millis)
                        .put("led_shard_count", sum.applyAsDouble("led_shard_ms") / millis)
                        .put("takeover_count", (long) sum.applyAsDouble("takeovers"))
                        .put("failover_attempt_count", (long) sum.applyAsDouble("failover_attempts"))
                        .put("node_cores", sum.applyAsDouble("node_cpu_ms") / millis)
                        .put("busy_share", sum.applyAsDouble("busy_ms") / cpuMillis)
                        .put("steal_share", sum.applyAsDouble("steal_ms") / cpuMillis));
            }
        });
        return rows;
    }

    private static Report describeSpread(String grouping, List<Report> machines) {
        return new Report()
                .put("by", grouping)
                .put("machine_count", machines.size())
                .put("min_ms", ClusterTables.computePercentile(machines, CommitTables::getP99Millis, 0))
                .put("median_ms", ClusterTables.computePercentile(machines, CommitTables::getP99Millis, 50))
                .put("p90_ms", ClusterTables.computePercentile(machines, CommitTables::getP99Millis, 90))
                .put("max_ms", ClusterTables.computePercentile(machines, CommitTables::getP99Millis, 100));
    }

    private static double getP99Millis(Report row) {
        return row.getNumber("p99_ms");
    }

    private static int findIntervalStart(long second) {
        return (int) Math.floorDiv(second, INTERVAL_SECONDS) * INTERVAL_SECONDS;
    }
}
