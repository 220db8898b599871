package io.varve.bench.members;

import com.google.common.base.Splitter;
import com.google.common.math.Quantiles;
import io.varve.bench.report.Report;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures what the nodes of a local cluster use from the creation of this object on. It reads the {@code /proc} of Linux. */
final class NodeCosts {
    private final LocalCluster cluster;
    private final long startNanos = System.nanoTime();
    private final Map<ServerProcess, Long> startCpuMillis;
    private final Counters startCounters;
    private final long startSegmentCount = readSegmentCount();

    NodeCosts(LocalCluster cluster) {
        this.cluster = cluster;
        startCpuMillis = cluster.getNodes().stream()
                .collect(Collectors.toMap(
                        Function.identity(), node -> node.getCpuTime().toMillis()));
        startCounters = cluster.getSimulatorControl().getCounters();
    }

    /** Each rate is the mean of the running nodes. The TCP segments are those of the whole machine, and include the clients'. */
    Report createReport(Set<ServerProcess> leaders) {
        List<ServerProcess> nodes =
                cluster.getNodes().stream().filter(ServerProcess::isRunning).toList();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double nodeSeconds = seconds * nodes.size();
        Map<ServerProcess, Double> cores = nodes.stream()
                .collect(Collectors.toMap(
                        Function.identity(),
                        node -> (node.getCpuTime().toMillis() - startCpuMillis.getOrDefault(node, 0L))
                                / 1e3
                                / seconds));
        Counters counters = cluster.getSimulatorControl().getCounters();
        ToDoubleFunction<Predicate<KeyClass>> storeRate =
                filter -> (countRequests(counters, filter) - countRequests(startCounters, filter)) / nodeSeconds;
        Report report = new Report()
                .put("leader_count", leaders.size())
                .put("store_requests_per_node_second", storeRate.applyAsDouble(key -> key != KeyClass.REFERENCE))
                .put("node_record_requests_per_node_second", storeRate.applyAsDouble(key -> key == KeyClass.NODES))
                .put("tcp_segments_per_node_second", (readSegmentCount() - startSegmentCount) / nodeSeconds);
        Map<Boolean, List<ServerProcess>> groups = nodes.stream().collect(Collectors.partitioningBy(leaders::contains));
        groups.forEach((isLeader, group) -> {
            if (!group.isEmpty()) {
                report.put(
                        isLeader ? "leader" : "spare",
                        new Report()
                                .putAll(summarizeValues("cpu_cores", group, node -> cores.getOrDefault(node, 0.0)))
                                .putAll(summarizeValues("thread_count", group, NodeCosts::countThreads))
                                .putAll(summarizeValues("socket_count", group, NodeCosts::countSockets)));
            }
        });
        return report;
    }

    private static Report summarizeValues(
            String name, List<ServerProcess> nodes, ToDoubleFunction<ServerProcess> measure) {
        Map<Integer, Double> percentiles = Quantiles.percentiles()
                .indexes(50, 100)
                .compute(nodes.stream().mapToDouble(measure).toArray());
        return new Report()
                .put(name + "_p50", percentiles.getOrDefault(50, Double.NaN))
                .put(name + "_max", percentiles.getOrDefault(100, Double.NaN));
    }

    private static long countRequests(Counters counters, Predicate<KeyClass> filter) {
        return counters.requests().stream()
                .filter(row -> filter.test(row.keyClass()))
                .mapToLong(Counters.Row::requestCount)
                .sum();
    }

    private static long countThreads(ServerProcess node) {
        return countEntries(node, "task", path -> true);
    }

    private static long countSockets(ServerProcess node) {
        return countEntries(node, "fd", NodeCosts::isSocket);
    }

    private static long countEntries(ServerProcess node, String directoryName, Predicate<Path> filter) {
        Path directory = Path.of("/proc", Long.toString(node.getProcess().getPid()), directoryName);
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(filter).count();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list " + directory + " for " + node.getName(), e);
        }
    }

    private static boolean isSocket(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the link " + descriptor, e);
        }
    }

    private static long readSegmentCount() {
        Path file = Path.of("/proc/net/snmp");
        try {
            List<List<String>> rows = Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(Splitter.on(' ')::splitToList)
                    .toList();
            return Long.parseLong(rows.get(1).get(rows.get(0).indexOf("OutSegs")));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file + "; members needs Linux", e);
        }
    }
}
