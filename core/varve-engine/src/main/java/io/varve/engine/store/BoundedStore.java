package io.varve.engine.store;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreDecorator;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Fails requests while too many are unanswered. No caller waits for a silent zone, so nothing else bounds its connections and buffers. */
final class BoundedStore extends StoreDecorator {
    private static final int MAX_WRITE_COUNT = 128;
    private static final int MAX_READ_COUNT = 1024;
    private static final String MESSAGE = "The zonal store has too many unanswered requests";

    private final Semaphore writePermits = new Semaphore(MAX_WRITE_COUNT);
    /** By top-level directory, so that a burst of block reads cannot fail the marker reads that confirm the writer's segments. */
    private final Map<String, Semaphore> readPermitsByDirectory = new ConcurrentHashMap<>();

    BoundedStore(ObjectStore store) {
        super(store);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        Semaphore readPermits = readPermitsByDirectory.computeIfAbsent(
                key.substring(0, key.indexOf('/') + 1), directory -> new Semaphore(MAX_READ_COUNT));
        return readPermits.tryAcquire()
                ? super.get(key, range, context).whenComplete((result, error) -> readPermits.release())
                : CompletableFuture.failedFuture(new StorageException(MESSAGE, null));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return writePermits.tryAcquire()
                ? super.putIfAbsent(key, body, context).whenComplete((result, error) -> writePermits.release())
                : CompletableFuture.completedFuture(new WriteResult.Unknown(WriteResult.Reason.THROTTLED, MESSAGE));
    }
}
