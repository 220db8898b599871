package io.varve.testkit;

import io.varve.protocol.runtime.Futures;
import io.varve.simulator.Operation;
import io.varve.storage.ByteRange;
import io.varve.storage.CancellableStore;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectSummary;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One process's connection to a {@link VirtualStore}, with hooks that count, delay, hold or misreport its requests. */
public final class StoreConnection implements CancellableStore {
    private record HeldRequest(String description, Runnable sender) {}

    public final StoreUsage usage = new StoreUsage();

    private final VirtualStore store;
    private final SimulatedProcess process;
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private @Nullable Pattern heldPattern;
    private UnaryOperator<WriteResult> replyMapper = UnaryOperator.identity();
    private BiConsumer<String, StoredObject> readObserver = (key, object) -> {};
    private ToLongFunction<StoreRequest> latencyNanos;

    StoreConnection(VirtualStore store, SimulatedProcess process, ToLongFunction<StoreRequest> latencyNanos) {
        this.store = store;
        this.process = process;
        this.latencyNanos = latencyNanos;
    }

    /** Holds the requests whose description, such as {@code put shards/0/root}, matches {@code regex}. */
    public void holdRequests(String regex) {
        heldPattern = Pattern.compile(regex);
    }

    public void releaseRequests() {
        releaseRequests(".*");
    }

    /** Holds no further request, and sends those of the held ones that match {@code regex}. */
    public void releaseRequests(String regex) {
        heldPattern = null;
        List<HeldRequest> released = heldRequests.stream()
                .filter(held -> held.description().matches(regex))
                .toList();
        heldRequests.removeIf(held -> held.description().matches(regex));
        released.forEach(held -> process.execute(held.sender()));
    }

    /** Makes elapsed virtual time count sequential round trips. */
    public void setFixedLatency(Duration latency) {
        latencyNanos = request -> latency.toNanos();
    }

    public void mapWriteReplies(UnaryOperator<WriteResult> mapper) {
        replyMapper = mapper;
    }

    /** Passes the key and the result of each successful read to {@code observer}. */
    public void observeReads(BiConsumer<String, StoredObject> observer) {
        readObserver = observer;
    }

    /** Returns the bytes of all created objects and all reads. */
    public long getByteCount() {
        return usage.readBytes + usage.writtenBytes;
    }

    public long getIndexByteCount() {
        return usage.indexBytes;
    }

    public int getRequestCount() {
        return Math.toIntExact(usage.requestCount);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        usage.readCount++;
        CompletableFuture<Optional<StoredObject>> reply = store.readObject(this, key, range)
                .thenCompose(stored -> store.transferBody(
                        this,
                        key,
                        range,
                        stored.map(object -> object.bytes().remaining()).orElse(0),
                        context,
                        () -> CompletableFuture.completedFuture(stored)));
        return failOnCancellation(reply, context).thenApply(stored -> {
            stored.ifPresent(object -> readObserver.accept(key, object));
            stored.ifPresent(object -> usage.recordReadBytes(key, object.bytes().remaining()));
            return stored;
        });
    }

    /** Hooks and faults see it as a read. */
    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        usage.readCount++;
        return store.readObject(this, key, ByteRange.all())
                .thenApply(stored -> stored.map(object -> new ObjectSummary(
                        object.token(),
                        object.objectSize(),
                        OptionalInt.of(ObjectBody.of(object.bytes()).getChecksum()))));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        ByteBuffer bytes = body.toByteBuffer();
        usage.recordWrite(key, bytes.remaining());
        CompletableFuture<WriteResult> reply = store.transferBody(
                this,
                key,
                null,
                bytes.remaining(),
                context,
                () -> store.writeObject(
                        this,
                        key,
                        bytes,
                        true,
                        () -> store.getObjects().putIfAbsent(key, bytes).thenApply(replyMapper)));
        return failOnCancellation(reply, context)
                .exceptionally(error ->
                        StorageException.wrapFailure("Write of " + key, error).toWriteResult());
    }

    /** A request that has reached the store still takes effect. */
    private <T> CompletableFuture<T> failOnCancellation(CompletableFuture<T> reply, RequestContext context) {
        CompletableFuture<T> result = reply.copy();
        context.addCancellationListener(() -> process.execute(
                () -> result.completeExceptionally(new StorageException("the request was cancelled", null))));
        return result;
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return store.writeObject(
                this,
                key,
                bytes,
                false,
                () -> store.getObjects().compareAndSwap(key, token, bytes).thenApply(replyMapper));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return store.listObjects(this, prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return store.deleteObjects(this, keys);
    }

    @Override
    public int getServerCount() {
        return store.getVisibleServerCount();
    }

    @Override
    public int getServerIndex(String key) {
        return store.getVisibleServerIndex(key);
    }

    @Override
    public void close() {}

    SimulatedProcess getProcess() {
        return process;
    }

    long sampleLatencyNanos(StoreRequest request) {
        return latencyNanos.applyAsLong(request);
    }

    private static String describeRequest(Operation operation, String key) {
        return operation.name().toLowerCase(Locale.ROOT) + " " + key;
    }

    <T> CompletableFuture<T> runUnlessHeld(Operation operation, String key, Supplier<CompletableFuture<T>> request) {
        usage.requestCount++;
        if (heldPattern == null
                || !heldPattern.matcher(describeRequest(operation, key)).matches()) {
            return request.get();
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        heldRequests.add(
                new HeldRequest(describeRequest(operation, key), () -> Futures.propagateResult(request.get(), reply)));
        return reply;
    }
}
