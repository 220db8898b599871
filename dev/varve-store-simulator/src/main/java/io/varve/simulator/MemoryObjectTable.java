package io.varve.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each body in the slabs that received it. Requests run on the calling thread, under a lock striped by key. */
final class MemoryObjectTable extends ObjectTable {
    private static final Set<KeyClass> DEDUPLICATED_CLASSES = EnumSet.of(KeyClass.LOG, KeyClass.PACK, KeyClass.DATA);

    private final Object[] locks = Stream.generate(Object::new).limit(4_096).toArray();
    private final BodySampling sampling;

    private final boolean deduplicatesBodies;

    /** Confined to the thread of {@link #deduplicator}. */
    private final ChunkDictionary dictionary = new ChunkDictionary();

    private final ExecutorService deduplicator =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("simulator-deduplicator", true));

    MemoryObjectTable(BodySampling sampling, boolean deduplicatesBodies) {
        this.deduplicatesBodies = deduplicatesBodies;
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
                    .execute(() -> replaceBody(path, object, () -> new DiscardedBody(body)));
        } else if (deduplicatesBodies
                && body.getSize() >= SlabAllocator.PAGE_BYTES
                && DEDUPLICATED_CLASSES.contains(KeyClass.classifyKey(path))) {
            ByteBuf content = body.readRange(0, body.getSize());
            deduplicator.execute(() -> {
                Body deduplicated = dictionary.deduplicateBody(content);
                content.release();
                replaceBody(path, object, () -> deduplicated);
            });
        }
    }

    private void replaceBody(String path, StoredObject object, Supplier<Body> newBody) {
        synchronized (getPathLock(path)) {
            if (object.equals(getObject(path))) {
                setEntry(
                        path,
                        new StoredObject(
                                newBody.get(), object.contentHash(), object.modifiedMillis(), object.checksum()));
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
        deduplicator.shutdownNow();
    }
}
