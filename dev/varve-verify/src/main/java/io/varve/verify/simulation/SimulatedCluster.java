package io.varve.verify.simulation;

import io.varve.client.VarveClient;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ObjectStore;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.Testbed;
import io.varve.testkit.Trace;
import io.varve.testkit.VirtualEnvironment;
import io.varve.testkit.VirtualNetwork;
import io.varve.testkit.VirtualStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Real nodes and clients with a virtual store, network and clock, all on the calling thread. */
final class SimulatedCluster {
    /** The default depends on the heap size, which must not affect a run. */
    private static final long CLIENT_PENDING_BYTES = 64 << 20;

    private final VirtualEnvironment environment;
    private final NodeOptions nodeOptions;
    private final Trace trace;
    private final Testbed testbed;
    private final VirtualStore store;
    private final VirtualNetwork network;
    private final StreamInvariants streamInvariants;
    private final RefusalInvariant refusalInvariant;
    private final FailureInvariant failureInvariant;
    private final Map<SimulatedProcess, Node> nodesByProcess = new HashMap<>();
    private final List<SimulatedProcess> nodes = new ArrayList<>();
    private final Map<String, SimulatedProcess> processesByHost = new TreeMap<>();
    private @Nullable SimulatedZones zones;

    SimulatedCluster(
            VirtualEnvironment environment,
            NodeOptions nodeOptions,
            LatencyModel storeLatency,
            @Nullable Consumer<String> tracePrinter) {
        this.environment = environment;
        this.nodeOptions = nodeOptions;
        trace = new Trace(environment::nanoTime, tracePrinter);
        testbed = Testbed.create(
                environment,
                trace,
                request -> storeLatency.sampleNanos(request.operation(), 0, 1, environment.getRandom()));
        store = testbed.store();
        streamInvariants = new StreamInvariants(trace);
        store.setObserver(new StoreInvariants(store.getObjects(), trace, streamInvariants));
        network = testbed.network();
        refusalInvariant = new RefusalInvariant(trace);
        failureInvariant = new FailureInvariant(trace);
        LogInterceptor.installOnce();
    }

    /** Adds zonal stores, which most nodes that start afterwards use. */
    SimulatedZones addZones(Supplier<LatencyProfile> profiles) {
        zones = new SimulatedZones(environment, trace, streamInvariants, profiles);
        return zones;
    }

    Optional<SimulatedZones> findZones() {
        return Optional.ofNullable(zones);
    }

    /** Returns the connection of {@code process} to the main store and the zones. */
    ObjectStore connectStores(SimulatedProcess process) {
        return openStores(target -> target.connect(process));
    }

    /** Returns the main store and the zones, without latency or faults. */
    ObjectStore getStoredObjects() {
        return openStores(VirtualStore::getObjects);
    }

    private ObjectStore openStores(Function<VirtualStore, ObjectStore> connector) {
        ObjectStore mainStore = connector.apply(store);
        return zones == null ? mainStore : zones.attachZones(mainStore, connector);
    }

    /** Starts a node under a new address. */
    void addNode() {
        nodes.add(startNode(nodes.size()));
    }

    /** Starts a new process at the address of each node that has exited. */
    void restartNodes() {
        for (int index = 0; index < nodes.size(); index++) {
            if (!nodes.get(index).isAlive()) {
                nodesByProcess.remove(nodes.set(index, startNode(index)));
            }
        }
    }

    /** The process exits if the store fails during start-up. */
    private SimulatedProcess startNode(int index) {
        SimulatedProcess process = startProcess("node" + index);
        NodeRuntime runtime = new NodeRuntime(
                process.getEnvironment(), connectStores(process), network.connect(process), process.getAddress());
        NodeOptions options = zones == null
                ? nodeOptions
                : nodeOptions.withEngineOptions(nodeOptions.engineOptions().withLogStores(zones.drawLogStores()));
        process.execute(() -> Node.open(runtime, options)
                .whenComplete((node, error) -> process.execute(() -> {
                    if (error != null) {
                        LoggerFactory.getLogger(SimulatedCluster.class)
                                .warn(
                                        "Start-up failed: {}",
                                        Futures.unwrapCause(error).toString());
                        process.kill();
                        return;
                    }
                    nodesByProcess.put(process, node);
                    process.setShutdownHook(node::shutDown);
                    network.addListener(
                            process, refusalInvariant.observeHandler(failureInvariant.observeHandler(node)));
                    node.joinCluster();
                })));
        return process;
    }

    /** Returns whether a running node reports that the cluster has not recovered from a zone's failure. */
    boolean isRedundancyReduced() {
        return nodes.stream()
                .filter(SimulatedProcess::isAlive)
                .map(nodesByProcess::get)
                .anyMatch(node -> node != null && node.getShards().get(0).isLogRedundancyReduced());
    }

    /** Returns whether a running node reports that the shard of {@code database} has lost history (R44). */
    boolean reportsLostHistory(String database) {
        return nodesByProcess.values().stream()
                .map(Node::getShards)
                .anyMatch(shards ->
                        shards.get(Requests.getShard(database, shards.size())).hasLostHistory());
    }

    SimulatedProcess startProcess(String host) {
        SimulatedProcess process = testbed.startProcess(host);
        processesByHost.put(host, process);
        return process;
    }

    /** Returns a builder for a client in {@code process}, whose nearest node has the index {@code nodeIndex}. */
    VarveClient.Builder newClient(SimulatedProcess process, int nodeIndex) {
        List<String> endpoints =
                new ArrayList<>(nodes.stream().map(SimulatedProcess::getAddress).toList());
        Collections.rotate(endpoints, -nodeIndex);
        return VarveClient.builder()
                .endpoints(String.join(",", endpoints))
                .maxPendingBytes(CLIENT_PENDING_BYTES)
                .environment(process.getEnvironment())
                .transport(network.connect(process));
    }

    /** Returns the latest process at each node address. */
    List<SimulatedProcess> getNodes() {
        return nodes;
    }

    Node getNode(SimulatedProcess process) {
        return Objects.requireNonNull(nodesByProcess.get(process));
    }

    /** Returns the latest process of each host. */
    List<SimulatedProcess> getProcesses() {
        return List.copyOf(processesByHost.values());
    }

    VirtualEnvironment getEnvironment() {
        return environment;
    }

    Trace getTrace() {
        return trace;
    }

    VirtualStore getStore() {
        return store;
    }

    /** Returns the main store and the zones. */
    List<VirtualStore> getStores() {
        return Stream.concat(Stream.of(store), findZones().stream().flatMap(found -> found.getStores().stream()))
                .toList();
    }

    VirtualNetwork getNetwork() {
        return network;
    }
}
