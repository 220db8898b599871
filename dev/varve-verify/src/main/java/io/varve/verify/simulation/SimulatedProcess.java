package io.varve.verify.simulation;

import static java.util.Objects.requireNonNull;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.ProcessEnvironment;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.storage.ObjectStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One incarnation of a node or a worker. As an event loop, it is the thread on which its I/O completes. */
final class SimulatedProcess implements EventLoop {
    private final String host;
    private final String address;
    private final ProcessEnvironment environment;
    private final EventLoop ioLoop;
    private final VirtualNetwork network;
    private @Nullable Node node;

    SimulatedProcess(String host, VirtualEnvironment virtualEnvironment, VirtualNetwork network, Trace trace) {
        this.host = host;
        this.network = network;
        address = host + ":7400";
        environment = new ProcessEnvironment(virtualEnvironment, task -> trace.runTask(host, task));
        ioLoop = environment.newEventLoop();
    }

    String getAddress() {
        return address;
    }

    ProcessEnvironment getEnvironment() {
        return environment;
    }

    Node getNode() {
        return requireNonNull(node);
    }

    boolean isAlive() {
        return !environment.isKilled();
    }

    /** Runs a node in this process, which exits if the store fails during start-up. */
    void startNode(ObjectStore store, NodeOptions options) {
        NodeRuntime runtime = new NodeRuntime(environment, store, network.connect(this), address);
        execute(() -> Node.open(runtime, options)
                .whenComplete((opened, error) -> execute(() -> {
                    if (error != null) {
                        LoggerFactory.getLogger(SimulatedProcess.class)
                                .warn(
                                        "Start-up failed: {}",
                                        Futures.unwrapCause(error).toString());
                        kill();
                        return;
                    }
                    node = opened;
                    network.addListener(this, opened);
                    opened.joinCluster();
                })));
    }

    /** Like SIGKILL. */
    void kill() {
        if (isAlive()) {
            environment.kill();
            network.removeListener(address);
        }
    }

    /** Like SIGTERM. */
    void terminate() {
        Node runningNode = node;
        if (runningNode == null) {
            kill();
        } else {
            execute(() -> runningNode.shutDown().thenRun(this::kill));
        }
    }

    @Override
    public void execute(Runnable task) {
        ioLoop.execute(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return ioLoop.schedule(delayNanos, task);
    }

    @Override
    public String toString() {
        return host;
    }
}
