package io.varve.engine.shard;

import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One process's connection to a shared store, with latency, and with hooks that hold or misreport its requests. */
final class ScriptedStore implements ObjectStore {
    private final ObjectStore store;
    private final VirtualEnvironment environment;
    private final List<Runnable> heldRequests = new ArrayList<>();
    private Predicate<String> isHeld = request -> false;
    private UnaryOperator<WriteResult> replyMapper = UnaryOperator.identity();
    private Duration fixedLatency;
    private int requestCount;
    private long byteCount;
    private long indexByteCount;

    ScriptedStore(ObjectStore store, VirtualEnvironment environment) {
        this.store = store;
        this.environment = environment;
    }

    /** Holds the requests whose description, such as {@code put shards/0/root}, matches {@code regex}. */
    void holdRequests(String regex) {
        isHeld = request -> request.matches(regex);
    }

    void releaseRequests() {
        isHeld = request -> false;
        heldRequests.forEach(environment::execute);
        heldRequests.clear();
    }

    /** Makes elapsed virtual time count sequential round trips. */
    void setFixedLatency(Duration latency) {
        fixedLatency = latency;
    }

    void mapWriteReplies(UnaryOperator<WriteResult> mapper) {
        replyMapper = mapper;
    }

    /** Returns the bytes of all created objects and all reads. */
    long getByteCount() {
        return byteCount;
    }

    long getIndexByteCount() {
        return indexByteCount;
    }

    int getRequestCount() {
        return requestCount;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return sendRequest(
                "get " + key,
                () -> store.get(key, range)
                        .whenComplete((stored, error) -> stored.ifPresent(object -> countBytes(key, object.bytes()))));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        countBytes(key, bytes);
        return sendRequest("put " + key, () -> store.putIfAbsent(key, bytes).thenApply(replyMapper));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return sendRequest(
                "put " + key, () -> store.compareAndSwap(key, token, bytes).thenApply(replyMapper));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, String continuation) {
        return sendRequest("list " + prefix, () -> store.list(prefix, continuation));
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return sendRequest("delete " + keys, () -> store.delete(keys));
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<T> sendRequest(String description, Supplier<CompletableFuture<T>> request) {
        requestCount++;
        CompletableFuture<T> reply = new CompletableFuture<>();
        Runnable delivery = () -> Futures.propagateResult(request.get(), reply);
        if (isHeld.test(description)) {
            heldRequests.add(delivery);
        } else {
            environment.schedule(
                    fixedLatency != null
                            ? fixedLatency.toNanos()
                            : TimeUnit.MILLISECONDS.toNanos(
                                    environment.getRandom().nextInt(10, 60)),
                    delivery);
        }
        return reply;
    }

    private void countBytes(String key, ByteBuffer bytes) {
        byteCount += bytes.remaining();
        indexByteCount += key.contains("/index/") ? bytes.remaining() : 0;
    }
}
