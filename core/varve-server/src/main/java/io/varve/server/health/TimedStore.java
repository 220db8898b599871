package io.varve.server.health;

import io.varve.server.membership.ControlLoop;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures a node's single store writes for its {@link HealthMonitor}. */
public final class TimedStore implements ObjectStore {
    /** A write of this size may take twice as long as an empty one. A node with large segments is not slow. */
    private static final long DOUBLING_BYTES = 1 << 20;

    private final ObjectStore store;
    private final ControlLoop loop;
    private final RecentSamples writeMillis = new RecentSamples();

    public TimedStore(ObjectStore store, ControlLoop loop) {
        this.store = store;
        this.loop = loop;
    }

    RecentSamples getWriteMillis() {
        return writeMillis;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return store.get(key, range);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return timeWrite(bytes.remaining(), store.putIfAbsent(key, bytes));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return timeWrite(bytes.remaining(), store.compareAndSwap(key, token, bytes));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return store.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return store.delete(keys);
    }

    @Override
    public void close() {
        store.close();
    }

    private CompletableFuture<WriteResult> timeWrite(int byteCount, CompletableFuture<WriteResult> write) {
        long startMillis = loop.getUptimeMillis();
        write.thenRun(() -> {
            long nowMillis = loop.getUptimeMillis();
            writeMillis.addSample(nowMillis, (nowMillis - startMillis) * DOUBLING_BYTES / (DOUBLING_BYTES + byteCount));
        });
        return write;
    }
}
