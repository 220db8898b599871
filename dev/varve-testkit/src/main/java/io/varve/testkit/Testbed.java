package io.varve.testkit;

import java.util.function.ToLongFunction;

/** A clock, a network and a store that processes share, all on the calling thread. Every virtual-time test starts here. */
public record Testbed(VirtualEnvironment environment, Trace trace, VirtualNetwork network, VirtualStore store) {
    public static Testbed create(
            VirtualEnvironment environment, Trace trace, ToLongFunction<StoreRequest> storeLatencyNanos) {
        return new Testbed(
                environment,
                trace,
                new VirtualNetwork(environment, trace),
                new VirtualStore(environment, trace, storeLatencyNanos));
    }

    /** Returns a testbed in which an exception that escapes a task fails the test at once. */
    public static Testbed create(VirtualEnvironment environment, ToLongFunction<StoreRequest> storeLatencyNanos) {
        return create(environment, Trace.createFailFast(environment::nanoTime), storeLatencyNanos);
    }

    public SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(host, this);
    }

    /** Starts a process that uses only the store. */
    public StoreConnection connectStore(String host) {
        return store.connect(startProcess(host));
    }
}
