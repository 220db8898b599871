package io.varve.tools.localcluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.PidFile;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Starts a local cluster of separate processes.")
public final class UpCommand extends Subcommand {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes. Default: ${DEFAULT-VALUE}.")
    private int nodeCount = 3;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The shard count. Default: the store's count, or 256 for a new store.")
    private @Nullable Integer shardCount;

    @Mixin
    private DirectoryOptions directoryOptions = new DirectoryOptions();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "Node i, from 0, listens on PORT + i, and for HTTP on PORT + i + 1000. The simulator listens on PORT - 1. Default: ${DEFAULT-VALUE}.")
    private int basePort = 7400;

    @Option(
            names = "--store-profile",
            paramLabel = "PROFILE",
            description = "The simulator's latency: s3, s3-wide, s3-rough, express or none. Default: s3.")
    private @Nullable String profileName;

    @Option(names = "--store", paramLabel = "URI", description = "Uses this object store and starts no simulator.")
    private @Nullable URI storeUri;

    @Option(
            names = "--log-zones",
            paramLabel = "N",
            description = "3 puts the log on three simulated single-zone stores, on PORT - 4 to PORT - 2. Default: 0.")
    private int logZoneCount;

    @Option(names = "--tls", description = "Requires TLS and tokens, and generates both under the cluster's directory.")
    private boolean isSecured;

    @Option(names = "--detach", description = "Returns once the cluster is ready. 'varve down' stops it.")
    private boolean isDetached;

    @Override
    protected void runCommand() throws IOException {
        getInvocation().enableInterrupts();
        LocalCluster cluster = LocalCluster.start(createConfig());
        Fields result = new Fields()
                .add("endpoints", cluster.getEndpoints())
                .add("connection_string", cluster.getConnectionString())
                .add("store", cluster.getStoreUri())
                .add("directory", directoryOptions.getDirectory());
        if (isSecured) {
            result.add("cacert", cluster.getCredentials().caFile())
                    .add("token_file", cluster.getCredentials().tokenFile());
        }
        printResult(result.addRows("nodes", cluster.getNodes(), node -> describeNode(cluster, node)));
        if (isDetached) {
            return;
        }
        try (cluster) {
            getInvocation().printMessage("The cluster is ready. Ctrl-C stops it.");
            while (!Thread.interrupted()
                    && !PidFile.findRunning(directoryOptions.getDirectory()).isEmpty()) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }
    }

    private ClusterConfig createConfig() {
        ClusterConfig config = new ClusterConfig(directoryOptions.getDirectory())
                .nodeCount(nodeCount)
                .basePort(basePort)
                .logZoneCount(logZoneCount)
                .externalStore(storeUri)
                .durableStore(true)
                .managedStore(true)
                .secured(isSecured)
                .nodeJvmOptions(Splitter.on(CharMatcher.whitespace())
                        .omitEmptyStrings()
                        .splitToList(System.getenv().getOrDefault("VARVE_JAVA_OPTS", "")))
                .detached(isDetached);
        if (profileName != null) {
            checkArgument(storeUri == null, "--store-profile applies to the simulator, which --store replaces");
            config.profile(LatencyProfile.parseName(profileName));
        }
        return shardCount == null ? config : config.shardCount(shardCount);
    }

    private static Fields describeNode(LocalCluster cluster, ServerProcess node) {
        return new Fields()
                .add("name", node.getName())
                .add("address", node.getAddress())
                .add("http_address", cluster.getHttpAddress(node))
                .add("pid", node.getProcess().getPid());
    }
}
