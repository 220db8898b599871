package io.varve.testkit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.protocol.runtime.Futures;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An object store in virtual time, with the kinds of fault of the store simulator. */
public final class VirtualStore {
    /** Sees each change at the time when it takes effect. */
    public interface Observer {
        default void checkWrite(String key, StoredObject object) {}

        /** Runs before the deletion. */
        default void checkDeletion(String key) {}
    }

    private static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);

    private final VirtualEnvironment environment;
    private final RandomGenerator random;
    private final Trace trace;
    private final ToLongFunction<StoreRequest> latencyNanos;
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final Multiset<String> unansweredWrites = HashMultiset.create();
    private final FaultRules<StoreRequest, FaultKind> faults;
    private Observer observer = new Observer() {};
    private List<VirtualServer> servers = List.of();
    private boolean hidesServers;

    public VirtualStore(VirtualEnvironment environment, Trace trace, ToLongFunction<StoreRequest> latencyNanos) {
        this.environment = environment;
        this.trace = trace;
        this.latencyNanos = latencyNanos;
        random = environment.getRandom();
        faults = new FaultRules<>(trace, "store_fault");
    }

    public FaultRules<StoreRequest, FaultKind> getFaults() {
        return faults;
    }

    public void setObserver(Observer newObserver) {
        observer = newObserver;
    }

    /**
     * Divides the keys among {@code newServers}, whose bandwidth all bodies then need. If {@code isHidden}, the connections report one
     * server, like Amazon S3. Call it before any process uses the store.
     */
    public void setServers(List<VirtualServer> newServers, boolean isHidden) {
        servers = List.copyOf(newServers);
        hidesServers = isHidden;
    }

    public VirtualServer getServer(String key) {
        return servers.get(selectServer(key));
    }

    private int selectServer(String key) {
        return (int) ((Integer.toUnsignedLong(key.hashCode() * 0x9E3779B9) * servers.size()) >>> Integer.SIZE);
    }

    int getVisibleServerCount() {
        return hidesServers ? 1 : Math.max(1, servers.size());
    }

    int getVisibleServerIndex(String key) {
        return hidesServers ? 0 : selectServer(key);
    }

    /** Calls {@code next} in the process of {@code connection} once the server of {@code key} has transferred {@code size} bytes. */
    <T> CompletableFuture<T> transferBody(
            StoreConnection connection,
            String key,
            @Nullable ByteRange readRange,
            int size,
            RequestContext context,
            Supplier<CompletableFuture<T>> next) {
        return servers.isEmpty()
                ? next.get()
                : getServer(key)
                        .transferBody(key + " " + readRange, size, readRange == null, context)
                        .whenCompleteAsync((ignored, error) -> {}, connection.getProcess())
                        .thenCompose(ignored -> next.get());
    }

    /** Returns the objects, without latency or faults. */
    public MemoryObjectStore getObjects() {
        return objects;
    }

    public StoreConnection connect(SimulatedProcess process) {
        return new StoreConnection(this, process, latencyNanos);
    }

    /** Returns the error that replaces the reply, or null if the caller receives a reply. */
    private static WriteResult.@Nullable Reason getError(@Nullable FaultKind kind) {
        return kind == null
                ? null
                : switch (kind) {
                    case CONFLICT, OVERLAP_CONFLICT -> WriteResult.Reason.CONFLICT;
                    case THROTTLE, PREFIX_RATE_LIMIT, KEY_RATE_LIMIT -> WriteResult.Reason.THROTTLED;
                    case REQUEST_LOST, REPLY_LOST, APPLIED_THEN_500, APPLIED_LATE, INTERNAL_ERROR, OUTAGE ->
                        WriteResult.Reason.OTHER;
                    case APPLIED_THEN_412,
                            HANG,
                            SLOW,
                            PARTIAL_DELETE,
                            SHORT_LIST,
                            SHUFFLED_LIST,
                            CORRUPT_READ,
                            TRUNCATED_READ -> null;
                };
    }

    private StoredObject damageObject(StoredObject object, @Nullable FaultKind kind) {
        int size = object.bytes().remaining();
        if (size == 0 || (kind != FaultKind.CORRUPT_READ && kind != FaultKind.TRUNCATED_READ)) {
            return object;
        }
        ByteBuffer copy =
                ByteBuffer.allocate(size).put(object.bytes().duplicate()).flip();
        int index = random.nextInt(size);
        if (kind == FaultKind.CORRUPT_READ) {
            copy.put(index, (byte) (copy.get(index) ^ (1 << random.nextInt(Byte.SIZE))));
        } else {
            copy.limit(index);
        }
        return new StoredObject(copy, object.token(), object.objectSize());
    }

    private ListPage alterPage(ListPage page, String startKey, @Nullable FaultKind kind) {
        List<ListPage.Entry> entries = new ArrayList<>(page.entries());
        if (kind == FaultKind.SHORT_LIST && !entries.isEmpty()) {
            int size = random.nextInt(entries.size() + 1);
            return new ListPage(
                    entries.subList(0, size),
                    size == 0 ? startKey : entries.get(size - 1).key());
        }
        if (kind == FaultKind.SHUFFLED_LIST) {
            Collections.shuffle(entries, new Random(random.nextLong()));
        }
        return new ListPage(entries, page.continuation());
    }

    private DeleteResult deleteKeys(List<String> keys, @Nullable FaultKind kind) {
        Map<String, String> failures = new TreeMap<>();
        for (String key : keys) {
            if (kind == FaultKind.PARTIAL_DELETE && random.nextBoolean()) {
                failures.put(key, "Injected " + kind);
            } else {
                observer.checkDeletion(key);
                objects.delete(List.of(key)).join();
            }
        }
        return new DeleteResult(failures);
    }

    CompletableFuture<Optional<StoredObject>> readObject(StoreConnection connection, String key, ByteRange range) {
        return sendRequest(
                connection,
                Operation.GET,
                key,
                NO_BODY,
                false,
                kind -> objects.get(key, range).join().map(object -> damageObject(object, kind)));
    }

    CompletableFuture<ListPage> listObjects(StoreConnection connection, String prefix, @Nullable String continuation) {
        String startKey = continuation == null ? prefix : continuation;
        return sendRequest(
                connection,
                Operation.LIST,
                prefix,
                NO_BODY,
                false,
                kind -> alterPage(objects.list(prefix, continuation).join(), startKey, kind));
    }

    CompletableFuture<DeleteResult> deleteObjects(StoreConnection connection, List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        return sendRequest(
                connection,
                Operation.DELETE,
                keys.isEmpty() ? "" : keys.get(0),
                NO_BODY,
                false,
                kind -> deleteKeys(keys, kind));
    }

    CompletableFuture<WriteResult> writeObject(
            StoreConnection connection,
            String key,
            ByteBuffer bytes,
            boolean isCreation,
            Supplier<CompletableFuture<WriteResult>> write) {
        return this.<WriteResult>sendRequest(connection, Operation.PUT, key, bytes, isCreation, kind -> {
                    WriteResult result = write.get().join();
                    if (result instanceof WriteResult.Applied applied) {
                        observer.checkWrite(key, new StoredObject(bytes, applied.token(), bytes.remaining()));
                    }
                    return kind == FaultKind.APPLIED_THEN_412 ? new WriteResult.ConditionFailed() : result;
                })
                .exceptionally(error -> new WriteResult.Unknown(((InjectedException) error).reason, "Injected fault"));
    }

    private <T> CompletableFuture<T> sendRequest(
            StoreConnection connection,
            Operation operation,
            String key,
            ByteBuffer body,
            boolean isCreation,
            Function<@Nullable FaultKind, T> effect) {
        return connection.runUnlessHeld(
                operation, key, () -> executeRequest(connection, operation, key, body, isCreation, effect));
    }

    /** The request takes effect at a random point of its latency, even if the sender dies or pauses meanwhile. */
    private <T> CompletableFuture<T> executeRequest(
            StoreConnection connection,
            Operation operation,
            String key,
            ByteBuffer body,
            boolean isCreation,
            Function<@Nullable FaultKind, T> effect) {
        SimulatedProcess process = connection.getProcess();
        boolean isWrite = operation == Operation.PUT;
        boolean isOverlapping = isWrite && unansweredWrites.add(key, 1) > 0;
        StoreRequest request =
                new StoreRequest(process, operation, key, KeyClass.classifyKey(key), body, isCreation, isOverlapping);
        FaultRules.Injection<FaultKind> fault = faults.selectFault(request);
        FaultKind kind = fault.kind();
        WriteResult.Reason error = getError(kind);
        trace.recordEvent(key.hashCode(), () -> request + (kind == null ? "" : " " + fault));

        boolean isLate = kind == FaultKind.APPLIED_LATE;
        long latencyNanos = connection.sampleLatencyNanos(request) + (isLate ? 0 : fault.delayNanos());
        CompletableFuture<T> result = new CompletableFuture<>();
        if (error == null || isLate || kind == FaultKind.REPLY_LOST || kind == FaultKind.APPLIED_THEN_500) {
            long earliestNanos = kind == FaultKind.HANG ? fault.delayNanos() : 0;
            long effectNanos =
                    isLate ? latencyNanos + fault.delayNanos() : random.nextLong(earliestNanos, latencyNanos + 1);
            environment.schedule(effectNanos, () -> {
                result.complete(effect.apply(kind));
                trace.recordEvent(0, () -> "store: " + request + " -> " + result.join());
            });
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        environment.schedule(latencyNanos, () -> {
            unansweredWrites.remove(key, isWrite ? 1 : 0);
            process.execute(() -> Futures.propagateResult(
                    error == null ? result : CompletableFuture.failedFuture(new InjectedException(request, error)),
                    reply));
        });
        return reply;
    }

    private static final class InjectedException extends StorageException {
        private final WriteResult.Reason reason;

        InjectedException(StoreRequest request, WriteResult.Reason reason) {
            super("Injected failure of " + request, null);
            this.reason = reason;
        }
    }
}
