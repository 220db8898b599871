package io.varve.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Keeps each body in the slabs that received it. Requests run on the calling thread, under a lock striped by key. */
final class MemoryObjectTable extends ObjectTable {
    private final Object[] locks = Stream.generate(Object::new).limit(4_096).toArray();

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
    void putObject(String path, SlabBody body, long contentHash) {
        body.retain();
        setEntry(path, new StoredObject(body, contentHash, System.currentTimeMillis()));
    }

    @Override
    void deleteObject(String path) {
        synchronized (getLock(path.substring(path.indexOf('/') + 1))) {
            setEntry(path, null);
        }
    }

    private Object getLock(String key) {
        return locks[Math.floorMod(key.hashCode(), locks.length)];
    }

    @Override
    public void close() {
        // The garbage collector frees the slabs together with their allocator.
    }
}
