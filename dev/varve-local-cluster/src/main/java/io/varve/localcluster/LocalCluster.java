package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.stream.StreamZones;
import io.varve.node.NodeCommand;
import io.varve.protocol.ConnectionString;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.server.NodeAddresses;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorControl;
import io.varve.simulator.StoreSimulatorCommand;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A store simulator, nodes and workers, each in its own JVM on this machine. Instances are thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    static final String NODE_NAME_PREFIX = "node-";

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    private static final String CLI_CLASS_NAME = "io.varve.cli.VarveCommand";

    private final ClusterConfig config;
    private final Path directory;
    private final Transport transport;
    private final @Nullable LocalSecrets secrets;
    private final List<ServerProcess> nodes = new CopyOnWriteArrayList<>();
    private final List<LogZone> logZones = new CopyOnWriteArrayList<>();
    private final List<JavaProcess> workers = new CopyOnWriteArrayList<>();
    private final Map<String, String> httpAddresses = new ConcurrentHashMap<>();
    private final @Nullable ServerProcess simulator;
    private final URI storeUri;
    private volatile String clusterId = "";

    private LocalCluster(ClusterConfig config, Path directory) {
        this.config = config;
        this.directory = directory;
        secrets = config.isSecured ? LocalSecrets.openOrCreate(directory.resolve("secrets")) : null;
        transport = GrpcTransport.forClient(getCredentials());
        if (config.externalStore == null) {
            int port = selectPort(config, -1);
            storeUri = applyStoreSettings(SimulatedStore.createUri(port));
            simulator = startSimulator(config, "store", port, config.profile, config.simulatorArguments);
        } else {
            storeUri = config.externalStore;
            simulator = null;
        }
    }

    /** Returns once placement has settled. A failed start leaves no process running. */
    public static LocalCluster start(ClusterConfig config) {
        checkArgument(
                config.logZoneCount == 0 || config.externalStore == null,
                "--log-zones starts simulators, so it cannot be used with --store");
        Path directory = createDirectory(config.directory);
        checkState(
                PidFile.findRunning(directory).isEmpty(),
                "A cluster is already running in %s; stop it with: varve down --dir %s",
                directory,
                directory);
        LocalCluster cluster = new LocalCluster(config, directory);
        try {
            if (cluster.simulator != null) {
                cluster.startLogZones(config);
                cluster.simulator.waitUntilListening();
                if (config.isStoreDurable) {
                    StoreRelocation.declareLocation(directory, cluster.storeUri);
                }
            }
            for (int index = 0; index < config.nodeCount; index++) {
                cluster.nodes.add(cluster.startNode(config, index));
            }
            cluster.nodes.forEach(ServerProcess::waitUntilListening);
            cluster.waitUntilSettled(cluster.nodes);
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public List<ServerProcess> getNodes() {
        return List.copyOf(nodes);
    }

    /** Returns the comma-separated addresses of all nodes. */
    public String getEndpoints() {
        return nodes.stream().map(ServerProcess::getAddress).collect(Collectors.joining(","));
    }

    /** Returns {@code varve://CLUSTER_ID@} and {@link #getEndpoints}. */
    public String getConnectionString() {
        return ConnectionString.parse(getEndpoints()).withClusterId(clusterId).toString();
    }

    /** Returns the HOST:PORT of the HTTP listener of {@code node}, which stays the same across restarts. */
    public String getHttpAddress(ServerProcess node) {
        return Objects.requireNonNull(httpAddresses.get(node.getName()));
    }

    /** Returns the credentials of an administrator of all databases. */
    public Credentials getCredentials() {
        return secrets == null ? Credentials.NONE : secrets.getAdminCredentials();
    }

    public URI getStoreUri() {
        return storeUri;
    }

    public ServerProcess getSimulator() {
        if (simulator == null) {
            throw new IllegalStateException("The cluster has no simulator; its store is " + storeUri);
        }
        return simulator;
    }

    public List<LogZone> getLogZones() {
        return List.copyOf(logZones);
    }

    public SimulatorControl getSimulatorControl() {
        return new SimulatorControl(URI.create("http://" + getSimulator().getAddress()));
    }

    /** Opens the cluster's store, as the simulator's caller {@code parent}. The caller closes it. */
    public ObjectStore openStore() {
        return simulator == null
                ? ObjectStores.open(storeUri)
                : S3ObjectStoreProvider.open(storeUri, "parent", SimulatedStore.SECRET_ACCESS_KEY);
    }

    /** Starts a piped JVM that logs to {@code name}.log and ends with the cluster. */
    public JavaProcess startWorker(String name, Class<?> mainClass, List<String> jvmOptions, List<String> arguments) {
        JavaProcess worker = createCommand(name, mainClass.getName())
                .piped()
                .addJvmOptions(jvmOptions)
                .addArguments(arguments)
                .start();
        workers.add(worker);
        return worker;
    }

    /** Starts a piped {@code varve} command with this cluster's endpoints and credentials. The CLI must be on the class path. */
    public JavaProcess startCommand(List<String> arguments) {
        JavaProcess command = createCommand("cli", CLI_CLASS_NAME)
                .piped()
                .addJvmOptions(JvmOptions.readOptions("client"))
                .credentials(getCredentials())
                .endpoints(getEndpoints())
                .addArguments(arguments)
                .start();
        workers.add(command);
        return command;
    }

    /** Starts another simulator with the same latency, such as for backups, and returns its URI. It ends with the cluster. */
    public URI startSecondStore(long preallocatedMib) {
        int port = Ports.allocatePorts(1);
        ServerProcess server = startSimulator(
                config, "second-store", port, config.profile, List.of("--preallocate-mib=" + preallocatedMib));
        workers.add(server.getProcess());
        server.waitUntilListening();
        return applyStoreSettings(SimulatedStore.createUri(port));
    }

    /** Returns the view of each running node that answers. */
    public List<ClusterDescriptor> fetchStatuses() {
        return fetchStatuses(getRunningNodes());
    }

    /** Returns the view of each of {@code responders} that answers. */
    public List<ClusterDescriptor> fetchStatuses(List<ServerProcess> responders) {
        Request request = Request.newBuilder()
                .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
                .build();
        List<CompletableFuture<Response>> responses = responders.stream()
                .map(node -> transport.send(node.getAddress(), request, STATUS_TIMEOUT.toNanos()))
                .toList();
        return responses.stream()
                .map(CompletableFuture::join)
                .filter(Response::hasCluster)
                .map(Response::getCluster)
                .toList();
    }

    /** Returns the leader of the highest epoch of {@code shard} that a running node knows. */
    public ServerProcess findLeader(int shard) {
        String address = fetchStatuses().stream()
                .map(status -> status.getShards(shard))
                .max(Comparator.comparingLong(ShardDescriptor::getEpoch))
                .map(ShardDescriptor::getLeaderAddress)
                .orElse("");
        return nodes.stream()
                .filter(node -> node.getAddress().equals(address))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("No running node reports a leader of shard " + shard));
    }

    /** Waits until the running nodes know each other and agree that each shard has its preferred leader. */
    public void waitUntilSettled() {
        waitUntilSettled(getRunningNodes());
    }

    private void waitUntilSettled(List<ServerProcess> members) {
        Polling.waitUntil("shard placement to settle; see the logs in " + directory, START_TIMEOUT, () -> {
            members.forEach(node -> node.getProcess().checkAlive());
            List<ClusterDescriptor> statuses = fetchStatuses(members);
            statuses.forEach(status -> clusterId = status.getClusterId());
            return statuses.size() == members.size() && isSettled(statuses);
        });
    }

    /** Kills every process. That loses no acknowledged commit unless the store is in memory. */
    @Override
    public void close() {
        workers.forEach(JavaProcess::kill);
        nodes.forEach(node -> node.getProcess().kill());
        logZones.forEach(zone -> zone.server().getProcess().kill());
        if (simulator != null) {
            simulator.getProcess().kill();
        }
        transport.close();
    }

    private static boolean isSettled(List<ClusterDescriptor> statuses) {
        Set<String> nodeIds =
                statuses.stream().map(ClusterDescriptor::getResponderId).collect(Collectors.toSet());
        return statuses.stream()
                .allMatch(status -> status.getNodesList().stream()
                                .map(NodeDescriptor::getId)
                                .collect(Collectors.toSet())
                                .equals(nodeIds)
                        && status.getShardsList().stream()
                                .allMatch(shard -> nodeIds.contains(shard.getLeaderId())
                                        && shard.getLeaderId().equals(shard.getPreferredLeaderId())));
    }

    private List<ServerProcess> getRunningNodes() {
        return nodes.stream().filter(ServerProcess::isRunning).toList();
    }

    /** Also starts the zones of an earlier run in this directory, because they hold the end of its log. */
    private void startLogZones(ClusterConfig config) {
        for (int index = 0; index < StreamZones.ZONE_COUNT; index++) {
            String name = "zone-" + index;
            if (index < config.logZoneCount || Files.isDirectory(directory.resolve(name))) {
                int port = selectPort(config, -2 - index);
                logZones.add(new LogZone(
                        startSimulator(config, name, port, LatencyProfile.EXPRESS, config.zoneArguments.apply(index)),
                        applyStoreSettings(SimulatedStore.createZoneUri(index, port))));
                // A reader in this process opens the zones by their URIs.
                SimulatedStore.registerCredentials(storeUri.toString());
            }
        }
        logZones.forEach(zone -> zone.server().waitUntilListening());
        logZones.stream().skip(1).forEach(LogZone::addCrossZoneDelay);
    }

    private URI applyStoreSettings(URI simulatorUri) {
        return config.isStoreManaged ? SimulatedStore.declareManaged(simulatorUri) : simulatorUri;
    }

    private ServerProcess startSimulator(
            ClusterConfig config, String storeName, int port, LatencyProfile profile, List<String> arguments) {
        String name = storeName + "-simulator";
        JavaCommand command = createCommand(name, StoreSimulatorCommand.class.getName())
                .addJvmOptions(JvmOptions.readOptions("store-simulator"))
                .addJvmOptions(config.simulatorJvmOptions)
                .addArguments(List.of("--profile", profile.toString()))
                .addArguments(arguments);
        if (config.isStoreDurable) {
            command.addArguments(List.of("--dir", directory.resolve(storeName).toString()));
        }
        return startServer(name, port, command.detached(config.isDetached));
    }

    private ServerProcess startNode(ClusterConfig config, int index) {
        String name = NODE_NAME_PREFIX + index;
        JavaCommand command = createCommand(name, NodeCommand.class.getName())
                .launcher(config.nodeLauncher.apply(index))
                .addJvmOptions(JvmOptions.readOptions("node"))
                .addJvmOptions(config.nodeJvmOptions.apply(name))
                .addArguments(List.of("--store", storeUri.toString()))
                .addArguments(secrets == null ? List.of() : secrets.getNodeArguments())
                .addArguments(config.nodeArguments);
        logZones.stream()
                .limit(config.logZoneCount)
                .forEach(zone -> command.addArguments(
                        List.of("--log-store", zone.storeUri().toString())));
        if (config.shardCount != null) {
            command.addArguments(List.of("--shards", config.shardCount.toString()));
        }
        int port = selectPort(config, index);
        int httpPort = config.basePort == null
                ? Ports.allocatePorts(1)
                : Ports.preferPort(port + NodeAddresses.HTTP_PORT_OFFSET);
        httpAddresses.put(name, Ports.formatAddress(httpPort));
        command.addArguments(List.of("--http-listen", Ports.formatAddress(httpPort)));
        return startServer(name, port, command.detached(config.isDetached));
    }

    private ServerProcess startServer(String name, int port, JavaCommand command) {
        return new ServerProcess(name, port, command, new PidFile(directory.resolve(name + ".pid")));
    }

    private JavaCommand createCommand(String name, String mainClassName) {
        JavaCommand command = new JavaCommand(mainClassName, directory.resolve(name + ".log"));
        return SimulatedStore.isSimulatorUri(storeUri.toString()) ? command.simulatorCredentials(name) : command;
    }

    private static int selectPort(ClusterConfig config, int offset) {
        return config.basePort == null ? Ports.allocatePorts(1) : Ports.checkAvailable(config.basePort + offset);
    }

    private static Path createDirectory(Path directory) {
        try {
            return (Files.isDirectory(directory) ? directory : Files.createDirectories(directory)).toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create the cluster directory " + directory + ": " + e, e);
        }
    }
}
