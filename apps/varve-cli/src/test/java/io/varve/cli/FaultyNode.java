package io.varve.cli;

import com.google.common.net.HostAndPort;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** One node behind a network that loses requests and replies. A test can restart it, or run a writer just before a commit arrives. */
final class FaultyNode implements RequestHandler, AutoCloseable {
    private static final int REQUESTS_PER_FAULT = 12;
    private static final Response LOST = Failures.newResponse(FailureCode.CONNECTION_LOST, "The test lost the message");

    final AtomicReference<@Nullable Runnable> beforeNextCommit = new AtomicReference<>();

    /** The reply of that commit is lost, so the new node has to find its outcome in the store. */
    final AtomicBoolean restartsAfterNextCommit = new AtomicBoolean();

    private final ObjectStore store = new MemoryObjectStore();
    private final Transport transport = GrpcTransport.forClient(Credentials.NONE);
    private final Map<String, Lock> locksByRequestId = new ConcurrentHashMap<>();
    private final SplittableRandom random;
    private volatile NodeServer node = startNode();

    FaultyNode(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        if (!request.hasCommit()) {
            return drawFault() && request.hasReadBlock()
                    ? CompletableFuture.completedFuture(LOST)
                    : sendRequest(request);
        }
        return CompletableFuture.supplyAsync(() -> sendCommit(request), task -> new Thread(task).start());
    }

    @Override
    public void close() {
        node.close();
        transport.close();
    }

    private Response sendCommit(Request request) {
        // A re-send of the held commit must not overtake the writer.
        Lock lock = locksByRequestId.computeIfAbsent(request.getRequestId(), id -> new ReentrantLock());
        lock.lock();
        try {
            Optional.ofNullable(beforeNextCommit.getAndSet(null)).ifPresent(Runnable::run);
        } finally {
            lock.unlock();
        }
        if (drawFault()) {
            return LOST;
        }
        Response response = sendRequest(request).join();
        if (restartsAfterNextCommit.getAndSet(false)) {
            node.close();
            node = startNode();
            return LOST;
        }
        return drawFault() ? LOST : response;
    }

    private CompletableFuture<Response> sendRequest(Request request) {
        return transport.send(node.getAddress(), request, Duration.ofMinutes(1).toNanos());
    }

    private synchronized boolean drawFault() {
        return random.nextInt(REQUESTS_PER_FAULT) == 0;
    }

    /** Frequent sweeps release the entries of expired versions while the test still reads the others. */
    private NodeServer startNode() {
        EngineOptions engine = EngineOptions.DEFAULT
                .withCheckpointInterval(Duration.ofMillis(100))
                .withSweepInterval(Duration.ofMillis(100));
        return NodeServer.start(
                store,
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                NodeOptions.builder().shardCount(1).engineOptions(engine).build());
    }
}
