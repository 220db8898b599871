package io.varve.bench.run;

import static com.google.common.base.Preconditions.checkArgument;
import static picocli.CommandLine.ScopeType.INHERIT;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.ContentFormat;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Payload;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.bench.peer.Peer;
import io.varve.client.VarveClient;
import io.varve.node.options.CredentialOptions;
import io.varve.protocol.ConnectionString;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every workload. */
public final class BenchOptions {
    private static final String CPU_COUNT_OPTION = "-XX:ActiveProcessorCount=";

    @Option(
            names = "--duration",
            scope = INHERIT,
            paramLabel = "TIME",
            description = "Measured time. Default: 20s, 45s for failover, 60s for steady, 30m for soak.")
    @Nullable
    Duration duration;

    @Option(
            names = "--warmup",
            scope = INHERIT,
            paramLabel = "TIME",
            description = "Unmeasured load before it. Default: 30s, 60s for steady.")
    Duration warmUp = Duration.ofSeconds(30);

    @Option(names = "--rate", scope = INHERIT, paramLabel = "N", description = "Commits a second to offer.")
    @Nullable
    Double rate;

    @Option(names = "--databases", scope = INHERIT, paramLabel = "N", description = "Number of databases.")
    @Nullable
    Integer databaseCount;

    @Option(
            names = "--block-size",
            scope = INHERIT,
            paramLabel = "BYTES",
            description = "Stored (compressed) size of every block.")
    @Nullable
    Integer blockSize;

    @Option(
            names = "--content",
            scope = INHERIT,
            paramLabel = "KIND",
            description = "The data in the blocks: spans or json. Default: spans, json for steady.")
    @Nullable
    ContentFormat contentFormat;

    @Option(
            names = "--precompressed",
            scope = INHERIT,
            description = "Workers compress their data before the run. Each block is still unique.")
    boolean usesPrecompression;

    @Option(
            names = "--store-discards-bodies",
            scope = INHERIT,
            description = "The simulator keeps only a sample of the blocks that are older than 10 s.")
    boolean discardsBodies;

    @Option(names = "--workers", scope = INHERIT, paramLabel = "N", description = "Number of worker processes.")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--clients-per-worker",
            scope = INHERIT,
            paramLabel = "N",
            description =
                    "Clients in each worker process, each with its own connections. Default: 1, 2,400 in all for steady.")
    int clientsPerWorker = 1;

    @Option(
            names = "--seed",
            scope = INHERIT,
            paramLabel = "N",
            description = "Seed of the schedule, the data and the simulator. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--time-series",
            scope = INHERIT,
            paramLabel = "FILE",
            description = "Writes latency per 100 ms as CSV.")
    @Nullable
    Path timeSeriesFile;

    @Option(
            names = "--histogram",
            scope = INHERIT,
            paramLabel = "FILE",
            description = "Writes the commit latency histogram, for bench merge.")
    @Nullable
    Path histogramFile;

    @Option(
            names = "--dir",
            scope = INHERIT,
            paramLabel = "D",
            description = "Keeps the processes' logs under this directory.")
    @Nullable
    Path directory;

    @Option(
            names = "--peer",
            scope = INHERIT,
            paramLabel = "NAME",
            description = "Then runs the same commits on slatedb or iceberg.")
    @Nullable
    Peer peer;

    @Option(
            names = "--peer-setting",
            scope = INHERIT,
            paramLabel = "NAME=VALUE",
            description = "Overrides a SlateDB setting or an Iceberg table property.")
    Map<String, String> peerSettings = new LinkedHashMap<>();

    @Option(
            names = "--endpoints",
            scope = INHERIT,
            paramLabel = "ENDPOINTS",
            converter = EndpointsConverter.class,
            description =
                    "Uses the running cluster varve://CLUSTER_ID@HOST:PORT,... and leaves the new databases in it.")
    @Nullable
    String endpoints;

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    @Option(
            names = "--simulator",
            scope = INHERIT,
            paramLabel = "URL",
            split = ",",
            description = "The simulators behind --endpoints, for store figures.")
    List<URI> simulators = new ArrayList<>();

    @Option(
            names = "--prefix",
            scope = INHERIT,
            paramLabel = "TEXT",
            description = "Prefix of the new databases' names. Default: random.")
    @Nullable
    String namePrefix;

    @Option(
            names = "--start-at",
            scope = INHERIT,
            paramLabel = "INSTANT",
            description = "Start of the warm-up, such as 2027-01-08T12:00:00Z, to align several generators.")
    @Nullable
    Instant startTime;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    /** Adds VARVE_CLUSTER_ID, which the other commands use too. The workers then get it with the endpoints. */
    static final class EndpointsConverter implements ITypeConverter<String> {
        @Override
        public String convert(String value) {
            String clusterId = System.getenv("VARVE_CLUSTER_ID");
            return clusterId == null
                    ? value
                    : ConnectionString.parse(value).withClusterId(clusterId).toString();
        }
    }

    public boolean hasRate() {
        return rate != null;
    }

    public boolean hasBlockSize() {
        return blockSize != null;
    }

    public boolean hasSimulator() {
        return endpoints == null || !simulators.isEmpty();
    }

    public boolean hasEndpoints() {
        return endpoints != null;
    }

    /** Returns a client of the cluster at {@code --endpoints}, which the caller closes. */
    public VarveClient connectToEndpoints() {
        checkArgument(endpoints != null, "--endpoints is required");
        return VarveClient.builder()
                .endpoints(endpoints)
                .credentials(credentials.getCredentials())
                .build();
    }

    /** Sets the shard count of the benchmark's own cluster. */
    public void setShardCount(int shardCount) {
        cluster.shardCount = shardCount;
    }

    /** Fixes the heap size of the benchmark's own nodes. {@code --node-jvm-option} overrides it. */
    public void setNodeHeapMib(int heapMib) {
        cluster.nodeJvmOptions.addAll(0, List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
    }

    /** Sizes the thread pools of the benchmark's own nodes for {@code cpuCount} CPUs, or for the machine if it is 0. */
    public void setNodeCpuCount(int cpuCount) {
        cluster.nodeJvmOptions.removeIf(option -> option.startsWith(CPU_COUNT_OPTION));
        if (cpuCount > 0) {
            cluster.nodeJvmOptions.add(CPU_COUNT_OPTION + cpuCount);
        }
    }

    /** Adds JVM options to the benchmark's own nodes. {@code --node-jvm-option} overrides them. */
    public void addNodeJvmOptions(List<String> values) {
        cluster.nodeJvmOptions.addAll(0, values);
    }

    public void enableBodyDiscarding() {
        discardsBodies = true;
    }

    public void enableTls() {
        cluster.isSecured = true;
    }

    public void setWarmUp(Duration warmUp) {
        this.warmUp = warmUp;
    }

    public void setClientsPerWorker(int clientsPerWorker) {
        this.clientsPerWorker = clientsPerWorker;
    }

    public int getWorkerCount(int defaultCount) {
        return Objects.requireNonNullElse(workerCount, defaultCount);
    }

    public void setNodeCount(int nodeCount) {
        cluster.nodeCount = nodeCount;
    }

    public int getNodeCount() {
        return cluster.nodeCount;
    }

    /** Refuses options that can apply to only one run, for a workload that makes several unless {@code remedy} is given. */
    public void checkRepeatable(String remedy) {
        checkArgument(
                timeSeriesFile == null && histogramFile == null && namePrefix == null && startTime == null,
                "--time-series, --histogram, --prefix and --start-at apply to a single run; add %s",
                remedy);
    }

    /** Returns a workload's traffic with the scale that the options override. */
    public Traffic overrideTraffic(Traffic traffic) {
        return traffic.withScale(
                Objects.requireNonNullElse(rate, traffic.commitsPerSecond()),
                Objects.requireNonNullElse(databaseCount, traffic.databaseCount()),
                blockSize == null ? traffic.blockSizes() : BlockSizes.ofFixed(blockSize));
    }

    public LoadSpec createSpec(Traffic traffic, int defaultWorkerCount, Duration defaultDuration) {
        checkArgument(
                endpoints == null || cluster.isDefault(),
                "--nodes, --shards, --tls, --custom-endpoint, --store-* and --node-* configure the benchmark's own cluster, and exclude --endpoints");
        checkArgument(
                endpoints == null || peer == null,
                "--peer needs the benchmark's own simulator, and excludes --endpoints");
        checkArgument(endpoints != null || simulators.isEmpty(), "--simulator needs --endpoints");
        checkArgument(peer != null || peerSettings.isEmpty(), "--peer-setting needs --peer");
        checkArgument(
                !discardsBodies || (peer == null && !cluster.isStoreOnDisk),
                "--store-discards-bodies excludes --peer and --store-on-disk");
        Payload payload = new Payload(
                Objects.requireNonNullElse(contentFormat, traffic.payload().format()),
                usesPrecompression || traffic.payload().usesPrecompression(),
                discardsBodies);
        Stream.of(timeSeriesFile, histogramFile)
                .filter(Objects::nonNull)
                .forEach(file -> checkArgument(
                        Files.isDirectory(file.resolveSibling(".")),
                        "The directory of the output file %s does not exist",
                        file));
        Duration end = warmUp.plus(Objects.requireNonNullElse(duration, defaultDuration));
        return new LoadSpec(
                traffic.withPayload(payload),
                new Window(TimeUnit.MICROSECONDS.convert(warmUp), TimeUnit.MICROSECONDS.convert(end)),
                getWorkerCount(defaultWorkerCount),
                clientsPerWorker,
                namePrefix == null
                        ? "bench-"
                                + HexFormat.of()
                                        .toHexDigits(ThreadLocalRandom.current().nextInt())
                        : namePrefix,
                seed);
    }
}
