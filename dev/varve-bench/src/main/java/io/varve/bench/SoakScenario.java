package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.IndexStatistics;
import io.varve.bench.run.NodeMemory;
import io.varve.bench.run.Scenario;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Samples memory and indexes, with one fault after each sample. Only the last node is ever restarted, so a leak
 * accumulates in the others, which gain and lose shards throughout.
 */
final class SoakScenario implements Scenario {
    private static final long SAMPLE_INTERVAL_MICROS = 20_000_000;
    private static final long OUTAGE_MICROS = 3_000_000;
    private static final int PERIOD_COUNT = 6;

    private final Window window;
    private final PrintWriter progress;
    private final List<Report> samples = new ArrayList<>();
    private @Nullable Path directory;

    SoakScenario(Window window, PrintWriter progress) {
        this.window = window;
        this.progress = progress;
    }

    @Override
    public int getMaxReferenceRate() {
        return 20;
    }

    @Override
    public void prepareRun(Deployment deployment, Path runDirectory) {
        directory = runDirectory;
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        List<ServerProcess> nodes = cluster.getNodes();
        checkArgument(nodes.size() >= 2, "--nodes is %s; soak needs at least 2", nodes.size());
        List<ServerProcess> longLivedNodes = nodes.subList(0, nodes.size() - 1);
        Iterator<Signal> signals = Iterators.cycle(Signal.values());
        Iterator<ServerProcess> pausedNodes = Iterators.cycle(longLivedNodes);
        try (ObjectStore store = cluster.openStore()) {
            for (long micros = window.startMicros(); window.contains(micros); micros += SAMPLE_INTERVAL_MICROS) {
                clock.waitUntil(micros);
                recordSample((micros - window.startMicros()) / 1_000_000, longLivedNodes, store);
                Signal signal = signals.next();
                ServerProcess node = signal == Signal.SIGSTOP ? pausedNodes.next() : nodes.get(nodes.size() - 1);
                signal.stopNode(node, () -> clock.waitUntil(clock.getMicros() + OUTAGE_MICROS));
            }
        }
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        List<Report> periods = Lists.partition(samples, (samples.size() + PERIOD_COUNT - 1) / PERIOD_COUNT).stream()
                .map(SoakScenario::summarizePeriod)
                .toList();
        return new Report().put("fault_count", samples.size()).put("periods", periods);
    }

    private void recordSample(long seconds, List<ServerProcess> nodes, ObjectStore store) {
        List<NodeMemory> memories = nodes.stream().map(NodeMemory::measureNode).toList();
        Report sample = new Report()
                .put("seconds", seconds)
                .put(
                        "live_heap_mib",
                        memories.stream()
                                .mapToDouble(NodeMemory::liveHeapMib)
                                .max()
                                .orElseThrow())
                .put(
                        "resident_mib",
                        memories.stream()
                                .mapToDouble(NodeMemory::residentMib)
                                .max()
                                .orElseThrow())
                .putAll(IndexStatistics.measureIndexes(store));
        samples.add(sample);
        progress.println(sample.toJson());
        Path file = requireNonNull(directory).resolve(nodes.get(0).getName() + "-" + seconds + "s.classes");
        try {
            Files.writeString(file, memories.get(0).classHistogram());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the class histogram " + file, e);
        }
    }

    private static Report summarizePeriod(List<Report> period) {
        Report maxima = new Report();
        for (String name : List.of("seconds", "live_heap_mib", "resident_mib", "max_run_count", "index_mib")) {
            maxima.put(
                    name,
                    period.stream()
                            .mapToDouble(sample -> sample.getNumber(name))
                            .max()
                            .orElseThrow());
        }
        return maxima;
    }
}
