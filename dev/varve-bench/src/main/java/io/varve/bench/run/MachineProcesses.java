package io.varve.bench.run;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.varve.bench.load.ClientDriver;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.bench.load.Worker;
import io.varve.bench.load.WorkerGroup;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.node.NodeCommand;
import io.varve.protocol.security.Credentials;
import io.varve.simulator.StoreSimulatorCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Starts the one node or simulator that a machine contributes to a run on several machines. */
public final class MachineProcesses {
    /** A simulator needs slabs only for the bodies that it has not deduplicated yet. */
    private static final int BUFFERED_SECONDS = 10;

    private final BenchOptions options;
    private final Path directory;
    private final Path logDirectory;

    public MachineProcesses(BenchOptions options, @Nullable Path logDirectory) throws IOException {
        checkArgument(options.directory != null, "--dir is missing; it names the directory of this machine's report");
        this.options = options;
        this.directory = options.directory;
        this.logDirectory = Files.createDirectories(Objects.requireNonNullElse(logDirectory, directory));
    }

    public Path getLogDirectory() {
        return logDirectory;
    }

    /**
     * With up to a quarter of the memory, a worker holds the commits of a partition until they time out. Its heap has a fixed size,
     * because touching new pages would stop it for seconds.
     */
    public JavaCommand createWorkerCommand(LoadSpec load, Window profiledWindow, Path logFile) {
        long heapMib = Math.max(
                WorkerGroup.computeHeapMib(load, WorkerGroup.DEFAULT_STALL_SECONDS),
                Math.min(
                        WorkerGroup.computeHeapMib(load, (int) Worker.DRAIN_TIMEOUT.toSeconds()),
                        ClusterOptions.MEMORY_MIB / 4 / load.workerCount()));
        return new JavaCommand(ClientDriver.class.getName(), logFile)
                .credentials(getCredentials())
                .addJvmOptions(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"))
                .addArguments(List.of(directory.toString(), Long.toString(profiledWindow.endMicros())));
    }

    public Path getDirectory() {
        return directory;
    }

    public Credentials getCredentials() {
        return options.credentials.getCredentials();
    }

    public int getShardCount() {
        return options.cluster.shardCount;
    }

    public String getStoreProfile() {
        return options.cluster.profileName;
    }

    public JavaCommand createNodeCommand(String address, URI storeUri) throws IOException {
        return createCommand(NodeCommand.class, "node")
                .simulatorCredentials("node")
                .addJvmOptions(ClusterOptions.createHeapOptions(1))
                .addJvmOptions(options.cluster.nodeJvmOptions)
                .addArguments(List.of(
                        "--store=" + storeUri,
                        "--listen=" + address,
                        "--advertise=" + address,
                        "--shards=" + getShardCount()))
                .addArguments(options.cluster.nodeArguments);
    }

    /** {@code load} is the share of the load that this simulator stores. */
    public JavaProcess startSimulator(String address, LoadSpec load, long seed) throws IOException {
        Traffic traffic = load.traffic();
        double bytesPerSecond =
                traffic.commitsPerSecond() * traffic.blockSizes().getMeanBytes();
        long storeMib = 256 + ((long) (bytesPerSecond * BUFFERED_SECONDS) >> 20);
        return createCommand(StoreSimulatorCommand.class, "store-simulator")
                .addJvmOptions(ClusterOptions.SIMULATOR_JVM_OPTIONS)
                .addArguments(List.of(
                        "--listen=" + address,
                        "--profile=" + getStoreProfile(),
                        "--seed=" + seed,
                        "--deduplicate",
                        "--preallocate-mib=" + Math.min(storeMib, ClusterOptions.MEMORY_MIB / 2)))
                .start();
    }

    /** Throws {@link IllegalStateException} if {@code simulator} has refused a write for lack of memory. */
    public static void checkSimulatorNotFull(URI simulator) {
        StoreUsage.checkNotFull(simulator);
    }

    private JavaCommand createCommand(Class<?> mainClass, String role) throws IOException {
        List<String> lines =
                Resources.readLines(Resources.getResource(JavaCommand.class, role + ".jvm.options"), UTF_8);
        return new JavaCommand(mainClass.getName(), logDirectory.resolve(role + ".log"))
                .addJvmOptions(
                        lines.stream().filter(line -> line.startsWith("-")).toList());
    }
}
