package io.varve.node;

import io.varve.engine.shard.EngineOptions;
import io.varve.engine.stream.WritePolicy;
import io.varve.node.options.DurationConverter;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.TakeoverWarmUp;
import io.varve.server.logging.AsyncLog;
import io.varve.server.logging.JsonLogLayout;
import io.varve.server.placement.PlacementOptions;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.StoreUris;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command {@code varve node}. */
@Command(
        name = "node",
        description = "Runs one node. On SIGTERM it hands over its shards and exits.",
        sortOptions = false,
        preprocessor = NodeConfiguration.class)
public final class NodeCommand implements Callable<Integer> {
    /** Starts the only line on standard output. The advertised address follows. */
    public static final String READY_PREFIX = "Node listening on ";

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = NodeConfiguration.FILE_OPTION,
            paramLabel = "FILE",
            description =
                    "A properties file with values for the options below. Variables such as VARVE_NODE_STORE override it.")
    @Nullable
    Path configurationFile;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description =
                    "The object store: s3://BUCKET/PREFIX, azure://ACCOUNT/CONTAINER/PREFIX or file:///DIRECTORY.")
    private String storeUri = "";

    @Option(
            names = "--log-store",
            paramLabel = "URI",
            split = ",",
            description =
                    "A single-zone store for the log. Give three, the nearest first. Default: the log is in --store.")
    private List<String> logStoreUris = new ArrayList<>();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The address to bind. Port 0 selects a free port. Default: ${DEFAULT-VALUE}.")
    private String listen = "127.0.0.1:7400";

    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "The address to bind for HTTP. Default: the host of --listen and its port plus 1000.")
    private @Nullable String httpListen;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "The address that clients and other nodes use. Default: the bound address.")
    private @Nullable String advertise;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The shard count. Default: the store's count, or 256 for a new store.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--ledger-retention",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long a re-sent request gets its original result. Default: 7d.")
    private Duration ledgerRetention = EngineOptions.DEFAULT.ledgerRetention();

    @Option(
            names = "--checkpoint-interval",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "The time between checkpoints of a busy shard. Default: 5s.")
    private Duration checkpointInterval = EngineOptions.DEFAULT.checkpointInterval();

    @Option(
            names = "--sweep-interval",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "The time between rounds of reclamation. Default: 15s.")
    private Duration sweepInterval = EngineOptions.DEFAULT.sweepInterval();

    @Option(
            names = "--write-policy",
            paramLabel = "POLICY",
            description =
                    "HEDGED for the lowest latency, or PIPELINED or SERIAL for fewer store writes. Default: HEDGED.")
    private WritePolicy writePolicy = EngineOptions.DEFAULT.writePolicy();

    @Option(
            names = "--segment-bytes",
            paramLabel = "BYTES",
            description =
                    "The size of a full log segment. Larger ones lower the store's bill and raise the commit latency. Default: 655360.")
    private int segmentBytes = EngineOptions.DEFAULT.segmentBytes();

    @Option(
            names = "--inline-commit-bytes",
            paramLabel = "BYTES",
            description = "Larger commits upload their blocks before the log write. Default: 1048576.")
    private int inlineCommitBytes = EngineOptions.DEFAULT.inlineCommitBytes();

    // The caches and the memory pool together may take three quarters of the heap.
    @Option(
            names = "--index-cache-bytes",
            paramLabel = "BYTES",
            description = "Heap for cached index pages and filters. Default: an eighth of the maximum heap.")
    private long indexCacheBytes = NodeOptions.DEFAULT.indexCacheBytes();

    @Option(
            names = "--disk-cache-bytes",
            paramLabel = "BYTES",
            description =
                    "Space in the temporary directory for the index pages and filters that the heap cannot hold. 0 uses none. Default: four times the maximum heap.")
    private long diskCacheBytes = 4 * Runtime.getRuntime().maxMemory();

    @Option(
            names = "--failure-timeout",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long a leader may leave a probe unanswered before a takeover. Default: 300ms.")
    private Duration failureTimeout = NodeOptions.DEFAULT.failureTimeout();

    @Option(
            names = "--min-leaders",
            paramLabel = "N",
            description = "Nodes that lead even without load. Default: 8, or a quarter of a larger cluster.")
    private @Nullable Integer minLeaderCount;

    @Option(
            names = "--target-load",
            paramLabel = "N",
            description =
                    "The requests a second that this node should lead at most; 16 KiB count as one more. Default: 1500 a CPU, at most 15000.")
    private int targetLoad = PlacementOptions.DEFAULT.targetLoad();

    @Option(
            names = "--log-format",
            paramLabel = "FORMAT",
            description = "text, or json for one object on each line. Default: ${DEFAULT-VALUE}.")
    private String logFormat = "text";

    @Mixin
    private SecurityOptions security = new SecurityOptions();

    public static void main(String[] arguments) {
        CommandLine commandLine = new CommandLine(new NodeCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((error, command, parseResult) -> {
                    command.getErr()
                            .println("Error: " + Objects.requireNonNullElse(error.getMessage(), error.toString()));
                    return CommandLine.ExitCode.SOFTWARE;
                });
        System.exit(commandLine.execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        switch (logFormat) {
            case "text" -> {}
            case "json" -> JsonLogLayout.installLayout();
            default ->
                throw new ParameterException(commandLine, "--log-format is '" + logFormat + "'; expected text or json");
        }
        CountDownLatch stopped = new CountDownLatch(1);
        try (AsyncLog log = AsyncLog.installAtRoot();
                ObjectStore store = ObjectStores.open(StoreUris.parseUri(storeUri))) {

            NodeOptions options = buildOptions();
            LogStoreCheck.checkLogStores(storeUri, store, logStoreUris);
            NodeServer server = NodeServer.start(
                    store, NodeAddresses.resolve(listen, httpListen, advertise), security.buildConfig(), options);
            Runnable shutdown = () -> {
                server.close();
                if (server.needsZones()) {
                    LoggerFactory.getLogger(NodeCommand.class)
                            .error(
                                    "The last checkpoints are not confirmed, so the cluster still needs its log stores if any node has had one; before you remove them, start a node, wait for /readyz and stop it");
                }
                // The JVM halts when this hook returns.
                log.close();
                // This deletes the node's markers (R30).
                store.close();
                if (server.needsZones()) {
                    Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE);
                }
                stopped.countDown();
            };
            Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "varve-shutdown"));
            commandLine.getOut().println(READY_PREFIX + server.getAddress());
            commandLine.getOut().flush();
            TakeoverWarmUp.startInBackground();
            DirectMemoryWatchdog.startThread(DirectMemoryWatchdog.CHECK_INTERVAL);
            stopped.await();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(commandLine, e.getMessage(), e);
        }
        return CommandLine.ExitCode.OK;
    }

    private NodeOptions buildOptions() {
        NodeOptions.Builder options = NodeOptions.builder()
                .storeUri(storeUri)
                .indexCacheBytes(indexCacheBytes)
                .diskCacheBytes(diskCacheBytes)
                .failureTimeout(failureTimeout)
                .placementOptions(
                        minLeaderCount == null
                                ? new PlacementOptions(
                                        PlacementOptions.DEFAULT.minLeaderCount(),
                                        /* growsWithCluster= */ true,
                                        targetLoad)
                                : new PlacementOptions(minLeaderCount, targetLoad))
                .engineOptions(EngineOptions.DEFAULT
                        .withLedgerRetention(ledgerRetention)
                        .withWritePolicy(writePolicy)
                        .withSegmentBytes(segmentBytes)
                        .withLogStores(logStoreUris)
                        .withInlineCommitBytes(inlineCommitBytes)
                        .withCheckpointInterval(checkpointInterval)
                        .withSweepInterval(sweepInterval));
        return (shardCount == null ? options : options.shardCount(shardCount)).build();
    }
}
