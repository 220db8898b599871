package io.varve.server;

import io.varve.client.VarveClient;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.ProcessEnvironment;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One node process in virtual time, with its own connection to the store and to the network. */
final class VirtualProcess implements Environment, EventLoop, Transport, ObjectStore {
    private static final long NETWORK_DELAY_NANOS = 250_000;
    private static final long SLOW_KEY_DELAY_NANOS = 500_000_000;

    final String address;
    Node node;
    /** Multiplies the latency of the store. */
    double storeSlowdown = 1;

    /** Selects the keys whose creation takes half a second longer. */
    Predicate<String> isSlowKey = key -> false;

    boolean isStoreReachable = true;
    CompletableFuture<Void> warmUp = CompletableFuture.completedFuture(null);

    /** The CPU time of each task that is submitted to an event loop. Each loop has its own CPU. */
    long taskNanos;

    private long cpuNanos;

    /** The time that the link to the store needs for each created byte. */
    long linkNanosPerByte;

    private long linkIdleNanos;

    private final VirtualCluster cluster;
    private final VirtualEnvironment environment;
    private final ProcessEnvironment process;
    private final EventLoop mainLoop;
    private final Set<Consumer<Response>> openCalls = new LinkedHashSet<>();

    VirtualProcess(VirtualCluster cluster, String address) {
        this.cluster = cluster;
        this.address = address;
        environment = cluster.environment;
        process = new ProcessEnvironment(environment, Runnable::run);
        mainLoop = process.newEventLoop();
    }

    VarveClient.Builder newClientBuilder(Collection<String> endpoints) {
        return VarveClient.builder()
                .endpoints(String.join(",", endpoints))
                .environment(this)
                .transport(this)
                .callbackExecutor(this);
    }

    void kill() {
        process.kill();
        List.copyOf(openCalls)
                .forEach(call -> call.accept(Failures.newResponse(FailureCode.CONNECTION_LOST, "Connection reset")));
    }

    boolean isKilled() {
        return process.isKilled();
    }

    void pause() {
        process.pause();
    }

    void resume() {
        process.resume();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return mainLoop.schedule(delayNanos, task);
    }

    @Override
    public CompletableFuture<Response> send(String receiverAddress, Request request, long timeoutNanos) {
        cluster.messageCount++;
        CompletableFuture<Response> result = new CompletableFuture<>();
        Cancellable timer =
                schedule(timeoutNanos, () -> result.complete(Failures.newResponse(FailureCode.TIMEOUT, "Timeout")));
        Consumer<Response> responder = response -> transmitMessage(
                receiverAddress,
                address,
                () -> execute(() -> {
                    timer.cancel();
                    result.complete(response);
                }));
        if (!cluster.dropsRequest.test(address, receiverAddress)) {
            transmitMessage(
                    address,
                    receiverAddress,
                    () -> cluster.processes.get(receiverAddress).receiveRequest(request, responder));
        }
        return result;
    }

    private void transmitMessage(String from, String to, Runnable delivery) {
        if (!cluster.dropsMessage.test(from, to)) {
            environment.schedule(NETWORK_DELAY_NANOS + cluster.extraDelayNanos.applyAsLong(from), delivery);
        }
    }

    private void receiveRequest(Request request, Consumer<Response> responder) {
        if (isKilled() || node == null) {
            responder.accept(Failures.newResponse(FailureCode.UNREACHABLE, "Connection refused"));
            return;
        }
        openCalls.add(responder);
        execute(() -> node.handle(request).thenAccept(response -> {
            openCalls.remove(responder);
            responder.accept(response);
        }));
    }

    private void countMembershipWrite(String key) {
        if (key.startsWith("nodes/")) {
            cluster.membershipWriteCount++;
        }
    }

    private <T> CompletableFuture<T> callStore(long medianMillis, Supplier<CompletableFuture<T>> operation) {
        cluster.storeRequestCount++;
        CompletableFuture<T> result = new CompletableFuture<>();
        long delayNanos = (long)
                (medianMillis * 1e6 * storeSlowdown * Math.exp(0.3 * getRandom().nextGaussian()));
        environment.schedule(delayNanos / 2, () -> {
            CompletableFuture<T> reply = isStoreReachable
                    ? operation.get()
                    : CompletableFuture.failedFuture(new StorageException("Outage", null));
            schedule(delayNanos / 2, () -> Futures.propagateResult(reply, result));
        });
        return result;
    }

    private CompletableFuture<WriteResult> writeObject(Supplier<CompletableFuture<WriteResult>> write) {
        return callStore(40, write).exceptionally(error -> new WriteResult.Unknown(WriteResult.Reason.OTHER, "Outage"));
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return callStore(25, () -> cluster.store.get(key, range));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        countMembershipWrite(key);
        linkIdleNanos = Math.max(linkIdleNanos, environment.nanoTime()) + linkNanosPerByte * bytes.remaining();
        Executor link =
                linkNanosPerByte == 0 ? Runnable::run : task -> schedule(linkIdleNanos - environment.nanoTime(), task);
        return CompletableFuture.completedFuture(key)
                .thenComposeAsync(
                        ignored -> writeObject(() -> cluster.store.putIfAbsent(key, bytes)),
                        isSlowKey.test(key) ? task -> schedule(SLOW_KEY_DELAY_NANOS, task) : link);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        countMembershipWrite(key);
        return writeObject(() -> cluster.store.compareAndSwap(key, token, bytes));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, String continuation) {
        countMembershipWrite(prefix);
        return callStore(20, () -> cluster.store.list(prefix, continuation));
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return callStore(25, () -> cluster.store.delete(keys));
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public long nanoTime() {
        return process.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
        return environment.currentTimeMillis();
    }

    @Override
    public long getCpuNanosPerProcessor() {
        return cpuNanos;
    }

    @Override
    public RandomGenerator getRandom() {
        return environment.getRandom();
    }

    @Override
    public EventLoop newEventLoop() {
        return new EventLoop() {
            private long idleNanos;

            @Override
            public void execute(Runnable task) {
                idleNanos = Math.max(idleNanos, environment.nanoTime()) + taskNanos;
                schedule(idleNanos - environment.nanoTime(), () -> {
                    cpuNanos += taskNanos;
                    task.run();
                });
            }

            @Override
            public Cancellable schedule(long delayNanos, Runnable task) {
                return VirtualProcess.this.schedule(delayNanos, task);
            }
        };
    }

    @Override
    public Executor getBackgroundExecutor() {
        return this;
    }

    @Override
    public void close() {
        kill();
    }
}
