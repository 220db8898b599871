package io.varve.bench.run;

import static picocli.CommandLine.ScopeType.INHERIT;

import com.sun.management.OperatingSystemMXBean;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.localcluster.ClusterConfig;
import io.varve.server.NodeOptions;
import io.varve.simulator.BodySampling;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorControl;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of the cluster that a benchmark starts. */
final class ClusterOptions {
    static final long MEMORY_MIB =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;

    /** Three quarters of this limit may hold objects. */
    static final List<String> SIMULATOR_JVM_OPTIONS = List.of("-XX:MaxDirectMemorySize=" + MEMORY_MIB * 4 / 5 + "m");

    /** An estimate of the log records and index entries that the store holds for a commit, besides its block. */
    private static final int METADATA_BYTES = 1000;

    /** A log keeps its segments for about this time, with hedged copies. */
    private static final double LOG_SECONDS = 30;

    /** An expired block stays in the store for about this time. */
    private static final double RECLAMATION_SECONDS = 100;

    /** With discarded bodies, the store keeps one in this many block objects. */
    static final int BODY_SAMPLE_INTERVAL = 16;

    /** SlateDB stores a block in its log, in a level 0 table and after compaction. */
    private static final int PEER_COPY_COUNT = 3;

    @Option(names = "--nodes", scope = INHERIT, paramLabel = "N", description = "Number of nodes. Default: 3.")
    int nodeCount = 3;

    @Option(
            names = "--shards",
            scope = INHERIT,
            paramLabel = "N",
            description = "Number of shards. Default: 256, 1 for isolation.")
    int shardCount = NodeOptions.DEFAULT_SHARD_COUNT;

    @Option(
            names = "--store-profile",
            scope = INHERIT,
            paramLabel = "P",
            description = "s3, s3-wide, s3-rough, express or none. Default: s3.")
    String profileName = "s3";

    @Option(
            names = "--log-zones",
            scope = INHERIT,
            paramLabel = "N",
            description = "3 puts the log on three simulated single-zone stores. Default: 0.")
    int logZoneCount;

    @Option(
            names = "--store-latency-multiplier",
            scope = INHERIT,
            paramLabel = "X",
            description = "Multiplies every store latency.")
    double latencyMultiplier = 1;

    @Option(
            names = "--store-slow-periods",
            scope = INHERIT,
            description = "Makes the whole store 3 times slower for 200 ms, every 4 s on average.")
    boolean hasSlowPeriods;

    @Option(
            names = "--store-overlap-conflicts",
            scope = INHERIT,
            description = "Answers overlapping conditional writes to one key with 409.")
    boolean hasOverlapConflicts;

    @Option(
            names = "--store-on-disk",
            scope = INHERIT,
            description = "Keeps the simulator's objects on disk instead of in memory.")
    boolean isStoreOnDisk;

    @Option(
            names = "--custom-endpoint",
            scope = INHERIT,
            description = "Omits managed=true from the store's URI, so that nodes read their marker after each write.")
    boolean hasCustomEndpoint;

    @Option(
            names = "--node-jvm-option",
            scope = INHERIT,
            paramLabel = "OPTION",
            description = "Adds a JVM option to each node, such as a profiler.")
    List<String> nodeJvmOptions = new ArrayList<>();

    @Option(
            names = "--node-argument",
            scope = INHERIT,
            paramLabel = "ARGUMENT",
            description = "Adds an argument of varve node.")
    List<String> nodeArguments = new ArrayList<>();

    @Option(names = "--tls", scope = INHERIT, description = "Requires TLS and tokens, from workers and between nodes.")
    boolean isSecured;

    boolean isDefault() {
        return toReport().toJson().equals(new ClusterOptions().toReport().toJson());
    }

    /** Memory is touched before the run, because page faults on a virtual machine would dominate the tail. */
    ClusterConfig createConfig(Path directory, LoadSpec spec, Scenario scenario, boolean hasPeer) {
        Traffic traffic = spec.traffic();
        long storeMib = 256 + ((scenario.getStoredBytes() + estimateLoadBytes(spec, hasPeer)) >> 20);
        long zoneMib = Math.min(storeMib, MEMORY_MIB / 10);
        long mainMib = Math.min(storeMib, MEMORY_MIB / 2 - logZoneCount * zoneMib);
        ClusterConfig config = new ClusterConfig(directory).nodeCount(nodeCount).shardCount(shardCount);
        return config.profile(LatencyProfile.parseName(profileName))
                .nodeJvmOptionsByName(
                        name -> Stream.of(createHeapOptions(nodeCount), nodeJvmOptions, scenario.createJvmOptions(name))
                                .flatMap(List::stream)
                                .toList())
                .nodeLauncher(scenario::createNodeLauncher)
                .nodeArguments(nodeArguments)
                .secured(isSecured)
                .logZoneCount(logZoneCount)
                .zoneArguments(index -> List.of(
                        "--seed=" + (spec.seed() + 1 + index), "--preallocate-mib=" + (isStoreOnDisk ? 0 : zoneMib)))
                .durableStore(isStoreOnDisk)
                .managedStore(!hasCustomEndpoint)
                .simulatorJvmOptions(SIMULATOR_JVM_OPTIONS)
                .simulatorArguments(List.of(
                        "--seed=" + spec.seed(),
                        "--body-sample-interval=" + (traffic.payload().discardsBodies() ? BODY_SAMPLE_INTERVAL : 1),
                        "--latency-multiplier=" + latencyMultiplier,
                        "--preallocate-mib=" + (isStoreOnDisk ? 0 : mainMib)));
    }

    /** Returns the JVM options of each of {@code nodeCount} nodes on this machine. */
    static List<String> createHeapOptions(int nodeCount) {
        return List.of("-Xms" + Math.min(4096, MEMORY_MIB / 4 / nodeCount) + "m", "-XX:+AlwaysPreTouch");
    }

    static long estimateLoadBytes(LoadSpec spec, boolean hasPeer) {
        Traffic traffic = spec.traffic();
        double seconds = spec.window().endMicros() / 1e6;
        double keptSeconds = traffic.payload().discardsBodies()
                ? Math.min(seconds, BodySampling.DEFAULT_DELAY.toSeconds() + seconds / BODY_SAMPLE_INTERVAL)
                : seconds * (hasPeer ? 1 + PEER_COPY_COUNT : 1);
        double lifetimeSeconds = traffic.lifecycle().blockLifetimeSeconds();
        if (lifetimeSeconds > 0) {
            keptSeconds = Math.min(keptSeconds, 2 * lifetimeSeconds + RECLAMATION_SECONDS);
        }
        double blockBytes = traffic.blockSizes().getMeanBytes() * (keptSeconds + Math.min(seconds, LOG_SECONDS));
        return (long) (traffic.commitsPerSecond() * (blockBytes + METADATA_BYTES * seconds));
    }

    void injectFaults(SimulatorControl simulator) {
        if (hasSlowPeriods) {
            simulator.addFault(
                    new Fault(FaultKind.SLOW).multiplier(3).bursts(Duration.ofMillis(200), Duration.ofMillis(3800)));
        }
        if (hasOverlapConflicts) {
            simulator.addFault(new Fault(FaultKind.OVERLAP_CONFLICT));
        }
    }

    Report toReport() {
        return new Report()
                .put("node_count", nodeCount)
                .put("shard_count", shardCount)
                .put("tls", isSecured)
                .put("store_profile", profileName)
                .put("log_zone_count", logZoneCount)
                .put("custom_endpoint", hasCustomEndpoint)
                .put("store_on_disk", isStoreOnDisk)
                .put("store_latency_multiplier", latencyMultiplier)
                .put("store_slow_periods", hasSlowPeriods)
                .put("store_overlap_conflicts", hasOverlapConflicts)
                .put(
                        "node_options",
                        Stream.concat(nodeJvmOptions.stream(), nodeArguments.stream())
                                .collect(Collectors.joining(" ")));
    }
}
