package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.stream.StreamZones;
import io.varve.simulator.LatencyProfile;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link LocalCluster}. The default is 3 nodes on free ports and an in-memory simulator. */
public final class ClusterConfig {
    private static final int MAX_NODE_COUNT = 512;

    final Path directory;
    int nodeCount = 3;
    int logZoneCount;

    @Nullable
    Integer shardCount;

    @Nullable
    Integer basePort;

    @Nullable
    URI externalStore;

    LatencyProfile profile = LatencyProfile.S3;
    boolean isStoreDurable;
    boolean isStoreManaged;
    boolean isDetached;
    boolean isSecured;
    List<String> nodeArguments = List.of();
    Function<String, List<String>> nodeJvmOptions = name -> List.of();
    IntFunction<List<String>> nodeLauncher = index -> List.of();
    List<String> simulatorArguments = List.of();
    List<String> simulatorJvmOptions = List.of();

    /** With equal seeds, the zones would be slow for the same segments. */
    IntFunction<List<String>> zoneArguments = index -> List.of("--seed=" + index);

    /** {@code directory} receives logs, pid files and a durable store. The cluster never deletes it. */
    public ClusterConfig(Path directory) {
        this.directory = directory.toAbsolutePath();
    }

    public ClusterConfig nodeCount(int value) {
        checkArgument(
                value >= 1 && value <= MAX_NODE_COUNT, "Node count is %s; expected 1 to %s", value, MAX_NODE_COUNT);
        nodeCount = value;
        return this;
    }

    /** With 3, the nodes write their log to that many further simulators, on the ports below the main one's. */
    public ClusterConfig logZoneCount(int value) {
        checkArgument(
                value == 0 || value == StreamZones.ZONE_COUNT,
                "Log zone count is %s; expected 0 or %s",
                value,
                StreamZones.ZONE_COUNT);
        logZoneCount = value;
        return this;
    }

    /** The default is the store's count, or the nodes' default for a new store. */
    public ClusterConfig shardCount(int value) {
        checkArgument(value >= 1, "Shard count is %s; expected at least 1", value);
        shardCount = value;
        return this;
    }

    /** Node i listens on {@code value + i}, and the simulator on {@code value - 1}. */
    public ClusterConfig basePort(int value) {
        int maxPort = 65_536 - MAX_NODE_COUNT;
        checkArgument(value >= 2 && value <= maxPort, "Base port is %s; expected 2 to %s", value, maxPort);
        basePort = value;
        return this;
    }

    /** Starts no simulator. The nodes open {@code uri} with the credentials of this process's environment. */
    public ClusterConfig externalStore(@Nullable URI uri) {
        externalStore = uri;
        return this;
    }

    public ClusterConfig profile(LatencyProfile value) {
        profile = value;
        return this;
    }

    /** Whether the simulator keeps its objects on disk, where they survive a kill. */
    public ClusterConfig durableStore(boolean value) {
        isStoreDurable = value;
        return this;
    }

    /** Whether the simulators' URIs have {@code managed=true}, so that the nodes treat them like Amazon S3 and keep no marker. */
    public ClusterConfig managedStore(boolean value) {
        isStoreManaged = value;
        return this;
    }

    /** Whether the simulator and the nodes outlive this process. {@link PidFile} finds them later. */
    public ClusterConfig detached(boolean value) {
        isDetached = value;
        return this;
    }

    /** Whether the nodes require TLS and tokens, from the {@link LocalSecrets} in the subdirectory {@code secrets}. */
    public ClusterConfig secured(boolean value) {
        isSecured = value;
        return this;
    }

    public ClusterConfig nodeArguments(List<String> values) {
        nodeArguments = List.copyOf(values);
        return this;
    }

    /** These follow, and so override, the options in {@code conf/node.jvm.options}. */
    public ClusterConfig nodeJvmOptions(List<String> values) {
        List<String> options = List.copyOf(values);
        return nodeJvmOptionsByName(name -> options);
    }

    /** Like {@link #nodeJvmOptions(List)}, with options that depend on {@link ServerProcess#getName}. */
    public ClusterConfig nodeJvmOptionsByName(Function<String, List<String>> value) {
        nodeJvmOptions = value;
        return this;
    }

    /** Maps the index of a node to the words that precede its command line, such as {@code taskset --cpu-list 0}. */
    public ClusterConfig nodeLauncher(IntFunction<List<String>> value) {
        nodeLauncher = value;
        return this;
    }

    /** Maps the index of a log zone to its simulator's arguments, which should include a seed of its own. */
    public ClusterConfig zoneArguments(IntFunction<List<String>> value) {
        zoneArguments = value;
        return this;
    }

    /** These follow the options in {@code conf/store-simulator.jvm.options}, for the main store and the zones. */
    public ClusterConfig simulatorJvmOptions(List<String> values) {
        simulatorJvmOptions = List.copyOf(values);
        return this;
    }

    public ClusterConfig simulatorArguments(List<String> values) {
        simulatorArguments = List.copyOf(values);
        return this;
    }
}
