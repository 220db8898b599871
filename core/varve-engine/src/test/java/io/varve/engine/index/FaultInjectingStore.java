package io.varve.engine.index;

import com.google.protobuf.ByteString;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A memory store in virtual time that counts requests and injects faults. */
public final class FaultInjectingStore implements ObjectStore {
    /** Below the minimum hedge delay, so that request counts are exact. */
    static final long LATENCY_NANOS = 1_000_000;

    final MemoryObjectStore objects = new MemoryObjectStore();
    final Set<String> keys = new TreeSet<>();
    double faultProbability;
    long jitterNanos;
    boolean failsReads;
    public long readCount;
    long readBytes;
    long writeCount;
    long writtenBytes;
    int maxObjectSize;

    private final VirtualEnvironment environment;

    public FaultInjectingStore(VirtualEnvironment environment) {
        this.environment = environment;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        readCount++;
        return awaitLatency().thenCompose(ignored -> objects.get(key, range)).thenApply(result -> {
            if (failsReads || drawFault()) {
                throw new StorageException("Injected read failure", null);
            }
            readBytes += result.map(object -> object.bytes().remaining()).orElse(0);
            return drawFault() ? result.map(this::corruptObject) : result;
        });
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        writeCount++;
        writtenBytes += bytes.remaining();
        maxObjectSize = Math.max(maxObjectSize, bytes.remaining());
        return awaitLatency().thenCompose(ignored -> {
            keys.add(key);
            WriteResult result = objects.putIfAbsent(key, bytes).join();
            return awaitLatency()
                    .thenApply(replied -> drawFault()
                            ? new WriteResult.Unknown(WriteResult.Reason.OTHER, "Injected reply loss")
                            : result);
        });
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return objects.compareAndSwap(key, token, bytes);
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return objects.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> deletedKeys) {
        deletedKeys.forEach(keys::remove);
        return objects.delete(deletedKeys);
    }

    @Override
    public void close() {}

    private StoredObject corruptObject(StoredObject object) {
        byte[] bytes = ByteString.copyFrom(object.bytes().duplicate()).toByteArray();
        int offset = environment.getRandom().nextInt(bytes.length);
        bytes[offset] ^= 1;
        int size = environment.getRandom().nextBoolean() ? offset : bytes.length;
        return new StoredObject(ByteBuffer.wrap(bytes, 0, size), object.token(), object.objectSize());
    }

    private boolean drawFault() {
        return environment.getRandom().nextDouble() < faultProbability;
    }

    private CompletableFuture<Void> awaitLatency() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        environment.schedule(
                LATENCY_NANOS + environment.getRandom().nextLong(jitterNanos + 1), () -> future.complete(null));
        return future;
    }
}
