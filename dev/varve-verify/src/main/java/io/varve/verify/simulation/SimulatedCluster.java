package io.varve.verify.simulation;

import io.varve.client.VarveClient;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.server.NodeOptions;
import io.varve.simulator.LatencyModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Real nodes and clients with a virtual store, network and clock, all on the calling thread. */
final class SimulatedCluster {
    /** The default depends on the heap size, which must not affect a run. */
    private static final long CLIENT_PENDING_BYTES = 64 << 20;

    private final VirtualEnvironment environment;
    private final NodeOptions nodeOptions;
    private final Trace trace;
    private final VirtualStore store;
    private final VirtualNetwork network;
    private final List<SimulatedProcess> nodes = new ArrayList<>();
    private final Map<String, SimulatedProcess> processesByHost = new TreeMap<>();

    SimulatedCluster(
            VirtualEnvironment environment,
            NodeOptions nodeOptions,
            LatencyModel storeLatency,
            @Nullable Consumer<String> tracePrinter) {
        this.environment = environment;
        this.nodeOptions = nodeOptions;
        trace = new Trace(environment::nanoTime, tracePrinter);
        store = new VirtualStore(environment, trace, storeLatency);
        network = new VirtualNetwork(environment, trace);
    }

    /** Starts a node under a new address. */
    void addNode() {
        nodes.add(startNode(nodes.size()));
    }

    /** Starts a new process at the address of each node that has exited. */
    void restartNodes() {
        for (int index = 0; index < nodes.size(); index++) {
            if (!nodes.get(index).isAlive()) {
                nodes.set(index, startNode(index));
            }
        }
    }

    private SimulatedProcess startNode(int index) {
        SimulatedProcess process = startProcess("node" + index);
        process.startNode(store.connect(process), nodeOptions);
        return process;
    }

    SimulatedProcess startProcess(String host) {
        SimulatedProcess process = new SimulatedProcess(host, environment, network, trace);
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

    VirtualNetwork getNetwork() {
        return network;
    }
}
