package io.varve.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each body in the slabs that received it. Requests run on the calling thread, under a lock striped by key. */
final class MemoryObjectTable extends ObjectTable {
    private final Object[] locks = Stream.generate(Object::new).limit(4_096).toArray();
    private final BodySampling sampling;

    MemoryObjectTable(BodySampling sampling) {
        this.sampling = sampling;
    }

    @Override
    CompletableFuture<Response> executeRequest(S3Request request, FaultPlan plan) {
        return CompletableFuture.supplyAsync(() -> executeLocked(request, plan), Runnable::run);
    }

    private Response executeLocked(S3Request request, FaultPlan plan) {
        // A list reads no bodies, and deleteObject locks each key itself.
        if (request.operation() == Operation.LIST || request.operation() == Operation.DELETE) {
            return request.executeOn(this, plan);
        }
        synchronized (getLock(request.keys().get(0))) {
            return request.executeOn(this, plan);
        }
    }

    @Override
    void putObject(String path, SlabBody body, long contentHash, @Nullable String checksum) {
        body.retain();
        StoredObject object = new StoredObject(body, contentHash, System.currentTimeMillis(), checksum);
        setEntry(path, object);
        if (sampling.discardsBody(path, contentHash)) {
            CompletableFuture.delayedExecutor(sampling.delay().toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> discardBody(path, object));
        }
    }

    private void discardBody(String path, StoredObject object) {
        synchronized (getPathLock(path)) {
            if (object.equals(getObject(path))) {
                Body discarded = new DiscardedBody(object.body());
                setEntry(
                        path,
                        new StoredObject(discarded, object.contentHash(), object.modifiedMillis(), object.checksum()));
            }
        }
    }

    @Override
    void deleteObject(String path) {
        synchronized (getPathLock(path)) {
            setEntry(path, null);
        }
    }

    private Object getPathLock(String path) {
        return getLock(path.substring(path.indexOf('/') + 1));
    }

    private Object getLock(String key) {
        return locks[Math.floorMod(key.hashCode(), locks.length)];
    }

    @Override
    public void close() {
        // The garbage collector frees the slabs together with their allocator.
    }
}
