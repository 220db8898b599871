package io.varve.engine.index;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.store.StoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard's state: memory tables over immutable sorted files. Confined to the event loop of its store client. */
public final class Index {
    /** The input pages, the output pages and the file. */
    private static final int REWRITE_COPY_COUNT = 3;

    final StoreClient store;
    final IndexCache cache;
    final MemoryPool memoryPool;
    final String shardPrefix;
    final ExtentLoader loader;
    final RunSet runs;
    MemoryTable activeTable = new MemoryTable();

    @Nullable
    MemoryTable frozenTable;

    /** Opens the state that {@code manifest} describes, without reading from the store. */
    public Index(StoreClient store, IndexCache cache, String shardPrefix, IndexManifest manifest) {
        this(store, cache, new MemoryPool(Long.MAX_VALUE), shardPrefix, manifest);
    }

    /** Also charges reads and merges to {@code memoryPool}. */
    public Index(
            StoreClient store, IndexCache cache, MemoryPool memoryPool, String shardPrefix, IndexManifest manifest) {
        this.memoryPool = memoryPool;
        this.store = store;
        this.cache = cache;
        this.shardPrefix = shardPrefix;
        this.loader = new ExtentLoader(store, cache);
        this.runs = new RunSet(shardPrefix, manifest);
    }

    /**
     * Applies records that {@link WriteBatch} encoded.
     *
     * @throws IllegalArgumentException if they are malformed; none is applied then
     */
    public void applyRecords(ByteString records) {
        activeTable.applyRecords(records.toByteArray(), records.size());
    }

    /** Applies the records of {@code batch}, without an intermediate copy. */
    public void applyBatch(WriteBatch batch) {
        activeTable.applyRecords(batch.getArray(), batch.getSize());
    }

    /**
     * Runs {@code reader} at once. If it needs a page that is not in memory, it is aborted, and runs again from the start
     * on the then-current state when the page has loaded. It must therefore have no side effect before its last read.
     * The future completes directly after the successful attempt, before the state can change. It fails with the
     * exception of the reader or of a page read: a failed read is never reported as an absent key (R8).
     */
    public <T> CompletableFuture<T> read(Function<IndexView, T> reader) {
        return read(reader, null);
    }

    /**
     * Like {@link #read(Function)}, for a reader that repeats most reads of the finished {@code previousView}, and
     * keeps its pages.
     */
    public <T> CompletableFuture<T> read(Function<IndexView, T> reader, @Nullable IndexView previousView) {
        return new IndexRead<>(this, reader, (IndexRead<?>) previousView).start();
    }

    /** Runs {@code step}, which reads {@code inputBytes} and may rewrite them, when the node has memory for it. */
    public <T> CompletableFuture<T> runRewriteStep(long inputBytes, Supplier<CompletableFuture<T>> step) {
        return memoryPool
                .getQueue(MemoryPool.Stage.MAINTENANCE)
                .runStep(REWRITE_COPY_COUNT * inputBytes, store.getEventLoop(), step);
    }

    /** Returns the approximate heap size of the active and the frozen memory table: zero if both are empty. */
    public long getMemoryTableBytes() {
        return activeTable.getSizeBytes() + (frozenTable == null ? 0 : frozenTable.getSizeBytes());
    }

    /** Returns the files now in use, which hold the state at the last freeze that was flushed. */
    public IndexManifest getManifest() {
        return runs.toManifest();
    }

    /** Loads the filters and resident pages that commits need, as far as the cache has room for them. */
    public CompletableFuture<Void> warmCache() {
        return new CacheWarmer(this, CacheWarmer.URGENT_SECTION_COUNT).loadSections();
    }

    /** Like {@link #warmCache}, with few requests at a time. */
    public CompletableFuture<Void> warmCacheSlowly() {
        return new CacheWarmer(this, CacheWarmer.BACKGROUND_SECTION_COUNT).loadSections();
    }

    public MemoryPool getMemoryPool() {
        return memoryPool;
    }
}
