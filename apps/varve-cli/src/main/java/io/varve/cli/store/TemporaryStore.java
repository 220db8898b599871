package io.varve.cli.store;

import com.google.common.collect.Lists;
import io.varve.engine.store.PrefixedStore;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.PartitionedObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A random prefix of a store, presented as an empty store, with counts of the requests that are billed. */
final class TemporaryStore implements ObjectStore {
    /** {@code writeCount} includes listings. */
    record Usage(long writeCount, long readCount, long writtenBytes, long readBytes) {}

    private final ObjectStore store;
    private final String prefix = "probe/check-" + UUID.randomUUID() + "/";
    private final LongAdder writeCount = new LongAdder();
    private final LongAdder readCount = new LongAdder();
    private final LongAdder writtenBytes = new LongAdder();
    private final LongAdder readBytes = new LongAdder();

    /** Null unless a node would keep markers on the store (R30). */
    private final @Nullable PartitionedObjectStore markedStore;

    private long takenMarkerWriteCount;
    private long takenMarkerReadCount;

    TemporaryStore(ObjectStore store) {
        this.markedStore =
                store instanceof PartitionedObjectStore partitioned && partitioned.usesMarkers() ? partitioned : null;
        this.store = new PrefixedStore(store, prefix);
    }

    String getPrefix() {
        return prefix;
    }

    boolean needsMarkers() {
        return markedStore != null;
    }

    /** Makes later requests check a marker. A node under the prefix does not start that by itself. */
    void createMarkers() {
        Objects.requireNonNull(markedStore).createMarkers().join();
    }

    /** Returns the usage since the previous call, including that of the markers. */
    Usage takeUsage() {
        if (markedStore != null) {
            long markerWriteCount = markedStore.countMarkerWrites();
            long markerReadCount = markedStore.countMarkerReads();
            writeCount.add(markerWriteCount - takenMarkerWriteCount);
            readCount.add(markerReadCount - takenMarkerReadCount);
            takenMarkerWriteCount = markerWriteCount;
            takenMarkerReadCount = markerReadCount;
        }
        return new Usage(
                writeCount.sumThenReset(),
                readCount.sumThenReset(),
                writtenBytes.sumThenReset(),
                readBytes.sumThenReset());
    }

    void deleteAll() {
        String continuation = null;
        do {
            ListPage page = list("", continuation).join();
            Lists.partition(Lists.transform(page.entries(), ListPage.Entry::key), MAX_DELETE_KEYS)
                    .forEach(keys -> delete(keys).join().checkConfirmed());
            continuation = page.continuation();
        } while (continuation != null);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        readCount.increment();
        return store.get(key, range).thenApply(result -> {
            result.ifPresent(object -> readBytes.add(object.bytes().remaining()));
            return result;
        });
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        readCount.increment();
        return store.head(key);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return store.putIfAbsent(key, countWrite(bytes));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return store.compareAndSwap(key, token, countWrite(bytes));
    }

    @Override
    public CompletableFuture<ListPage> list(String keyPrefix, @Nullable String continuation) {
        writeCount.increment();
        return store.list(keyPrefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return store.delete(keys);
    }

    /** Leaves the underlying store open. */
    @Override
    public void close() {}

    private ByteBuffer countWrite(ByteBuffer bytes) {
        writeCount.increment();
        writtenBytes.add(bytes.remaining());
        return bytes;
    }
}
