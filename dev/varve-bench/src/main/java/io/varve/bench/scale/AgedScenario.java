package io.varve.bench.scale;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.Quantiles;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.IndexStatistics;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.NodeMemory;
import io.varve.bench.run.Scenario;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.Requests;
import io.varve.storage.ObjectStore;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Compares an old database with a new one on another shard, then measures every operation on the old one. */
public final class AgedScenario implements Scenario {
    private static final int REAL_VERSION_COUNT = 10_000_000;
    private static final int STORED_BYTES_PER_VERSION = 1000;
    private static final int PROGRESS_STEP = 500_000;
    private static final int TAKEOVER_COUNT = 5;

    private final LoadSpec spec;
    private final int versionCount;
    private final PrintWriter progress;
    private final Report report = new Report();
    private final List<Subject> subjects = new ArrayList<>();

    private record Subject(String label, KeyedDatabase database, int shard, List<Double> takeoverMillis) {}

    public AgedScenario(LoadSpec spec, int versionCount, PrintWriter progress) {
        checkArgument(
                versionCount >= OperationSuite.LISTED_ENTRY_COUNT && versionCount <= 10 * REAL_VERSION_COUNT,
                "--versions is %s; expected %s to %s",
                versionCount,
                OperationSuite.LISTED_ENTRY_COUNT,
                10 * REAL_VERSION_COUNT);
        this.spec = spec;
        this.versionCount = versionCount;
        this.progress = progress;
    }

    @Override
    public long getStoredBytes() {
        return (long) versionCount * STORED_BYTES_PER_VERSION;
    }

    @Override
    public int getMaxReferenceRate() {
        return 200;
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        KeyedDatabase aged = addSubject(deployment, "aged");
        addSubject(deployment, "fresh");
        double seconds = Calls.measureSeconds(() -> {
            for (int count = 0; count < versionCount; count += PROGRESS_STEP) {
                progress.println("Committed " + count + " of " + versionCount + " versions");
                aged.appendVersions(Math.min(PROGRESS_STEP, versionCount - count));
            }
        });
        report.put("aged_version_count", versionCount)
                .put("aged_scale", versionCount >= REAL_VERSION_COUNT ? "real-size" : "scaled")
                .put("aging_commits_per_second", versionCount / seconds);
        try (ObjectStore store = deployment.findLocalCluster().orElseThrow().openStore()) {
            report.putAll(IndexStatistics.measureIndexes(store));
        }
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        // Both databases get their load at once, so that a disturbance of the machine affects both.
        subjects.stream()
                .map(subject -> LoadRun.runInThread(() -> Calls.runOpenLoop(
                                clock,
                                spec.window(),
                                spec.traffic().commitsPerSecond(),
                                subject.database()::commitBlock)
                        .toReport(subject.label() + "_commit")))
                .toList()
                .forEach(latencies -> report.putAll(latencies.join()));
        putRatio("aged_to_fresh_p99_ratio", "commit_p99_ms");
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        report.put("aged_memory", NodeMemory.measureNodes(cluster.getNodes()));
        progress.println("Killing the leader of each database " + TAKEOVER_COUNT + " times");
        for (int count = 0; count < TAKEOVER_COUNT; count++) {
            for (Subject subject : subjects) {
                subject.takeoverMillis()
                        .add(Takeovers.measureTakeover(cluster, subject.shard(), subject.database()::commitBlock));
            }
        }
        for (Subject subject : subjects) {
            subject.database().verifyHead(subject.database().getDatabase().getSnapshot());
            report.put(subject.label() + "_takeover_p50_ms", Quantiles.median().compute(subject.takeoverMillis()))
                    .put(subject.label() + "_takeover_max_ms", Collections.max(subject.takeoverMillis()));
        }
        putRatio("aged_to_fresh_takeover_ratio", "takeover_p50_ms");
        progress.println(report.toJson());
        Takeovers.restartNodes(cluster);
        report.put(
                "operations", new OperationSuite(deployment, subjects.get(0).database(), progress).measureOperations());
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return report;
    }

    private KeyedDatabase addSubject(Deployment deployment, String label) {
        int shardCount = deployment.getClient().getClusterStatus().shards().size();
        checkArgument(shardCount >= 2, "--shards is %s; aged needs at least 2", shardCount);
        int shard = subjects.size();
        String name = IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> spec.namePrefix() + "-" + label + "-" + suffix)
                .filter(candidate -> Requests.getShard(candidate, shardCount) == shard)
                .findFirst()
                .orElseThrow();
        KeyedDatabase database = new KeyedDatabase(deployment, name);
        subjects.add(new Subject(label, database, shard, new ArrayList<>()));
        return database;
    }

    private void putRatio(String name, String figure) {
        report.put(name, report.getNumber("aged_" + figure) / report.getNumber("fresh_" + figure));
    }
}
