package io.varve.server;

import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Everything through which a {@link Node} reaches the outside. The node closes none of it.
 *
 * @param dataTransport carries forwarded requests and standby updates
 * @param controlTransport carries probes and gossip, which must not queue behind data
 * @param controlLoop runs failure detection, which must not queue behind a busy shard
 * @param address the HOST:PORT at which others reach the node
 * @param httpAddress the HOST:PORT of its HTTP listener, or empty
 * @param warmUp gets the commit path compiled. A new node waits for it before it accepts a busy shard
 */
public record NodeRuntime(
        Environment environment,
        ObjectStore store,
        Transport dataTransport,
        Transport controlTransport,
        EventLoop controlLoop,
        String address,
        String httpAddress,
        long pid,
        Supplier<CompletableFuture<Void>> warmUp) {
    /** Creates a runtime that does not isolate control traffic and has no process id, as in a simulation. */
    public NodeRuntime(Environment environment, ObjectStore store, Transport transport, String address) {
        this(
                environment,
                store,
                transport,
                transport,
                environment.newEventLoop(),
                address,
                "",
                0,
                () -> CompletableFuture.completedFuture(null));
    }
}
