package io.varve.server;

import io.varve.client.VarveClient;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.Transport;
import io.varve.simulator.Operation;
import io.varve.testkit.ProcessEnvironment.TaskKind;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.StoreRequest;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A node or worker of a {@link VirtualCluster}, with the conditions that a test can set for it. */
final class VirtualProcess extends SimulatedProcess {
    final String address = getAddress();
    final Transport transport;
    final StoreConnection store;
    Node node;
    FlowControl flowControl;

    /** Multiplies the latency of the store. */
    double storeSlowdown = 1;

    /** If positive, the latency of every store request, so that a duration counts sequential requests. */
    long fixedStoreLatencyNanos;

    /** Selects the keys whose creation takes half a second longer. */
    Predicate<String> isSlowKey = key -> false;

    /** Selects the keys whose requests take 10 s longer. */
    Predicate<String> isHangingKey = key -> false;

    /** Selects the keys whose creations and swaps fail. */
    Predicate<String> isUnwritableKey = key -> false;

    /** Selects the requests that the store answers with 503. */
    Predicate<StoreRequest> isThrottledRequest = request -> false;

    /** Adds to the latency of the store. */
    ToLongFunction<StoreRequest> extraStoreNanos = request -> 0;

    boolean isStoreReachable = true;
    boolean isLogFailing;
    CompletableFuture<Void> warmUp = CompletableFuture.completedFuture(null);
    boolean hasStartedWarmUp;

    /** The CPU time of each task that is submitted to an event loop. */
    long taskNanos;

    /** The time that the link to the store needs for each created byte. */
    long linkNanosPerByte;

    /** If set, it replaces {@link #linkNanosPerByte}. */
    LinkModel link;

    private long linkIdleNanos = Long.MIN_VALUE;

    VirtualProcess(VirtualCluster cluster, String host) {
        super(host, cluster.testbed);
        transport = cluster.testbed.network().connect(this);
        store = cluster.testbed.store().connect(this);
        getEnvironment().setTaskCpuNanos(kind -> kind == TaskKind.EVENT_LOOP ? taskNanos : 0);
    }

    VarveClient.Builder newClientBuilder(Collection<String> endpoints) {
        return VarveClient.builder()
                .endpoints(String.join(",", endpoints))
                .environment(getEnvironment())
                .transport(transport)
                .callbackExecutor(this);
    }

    boolean isKilled() {
        return !isAlive();
    }

    void pause() {
        getEnvironment().pause();
    }

    void resume() {
        getEnvironment().resume();
    }

    long sampleStoreLatencyNanos(StoreRequest request) {
        if (fixedStoreLatencyNanos > 0) {
            return fixedStoreLatencyNanos;
        }
        long medianMillis = request.operation() == Operation.PUT ? 40 : request.operation() == Operation.LIST ? 20 : 25;
        return extraStoreNanos.applyAsLong(request)
                + (isHangingKey.test(request.key()) ? 10_000_000_000L : 0)
                + (long) (medianMillis
                        * 1e6
                        * storeSlowdown
                        * Math.exp(0.3 * getEnvironment().getRandom().nextGaussian()));
    }

    /** Returns how long a creation takes to reach the store. */
    long reserveLink(StoreRequest request) {
        if (link != null) {
            return link.egress.addTransfer(request.body().remaining());
        }
        long nowNanos = getEnvironment().nanoTime();
        linkIdleNanos = Math.max(linkIdleNanos, nowNanos)
                + linkNanosPerByte * request.body().remaining();
        return isSlowKey.test(request.key()) ? 500_000_000 : linkIdleNanos - nowNanos;
    }

    CompletableFuture<Void> startWarmUp() {
        hasStartedWarmUp = true;
        return warmUp;
    }
}
