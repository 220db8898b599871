package io.varve.engine.index;

import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A leader's index on a {@link FaultInjectingStore}. */
final class IndexFixture {
    static final String SHARD_PREFIX = "shards/7/";

    final VirtualEnvironment environment;
    final FaultInjectingStore store;
    final StoreClient client;
    IndexCache cache;
    Index index;
    IndexWriter writer;

    private final IndexOptions options;
    private int epoch;

    IndexFixture(long seed, IndexOptions options, long cacheBytes) {
        this.options = options;
        environment = new VirtualEnvironment(seed);
        store = new FaultInjectingStore(environment);
        client = new StoreClient(store, new ObjectFormat(1), environment);
        cache = new IndexCache(cacheBytes, environment);
        index = new Index(client, cache, SHARD_PREFIX, IndexManifest.getDefaultInstance());
        writer = new IndexWriter(index, "index/0/", options);
    }

    /** Continues from the current manifest with an empty cache and an empty memory table, like a new leader. */
    void failOver() {
        writer.close();
        epoch++;
        cache = new IndexCache(cache.getMaxBytes(), environment);
        index = new Index(client, cache, SHARD_PREFIX, index.getManifest());
        writer = new IndexWriter(index, "index/" + epoch + "/", options);
    }

    void put(Family family, byte[] key, byte[] value) {
        WriteBatch batch = new WriteBatch();
        batch.put(family, key, value);
        index.applyRecords(batch.toRecords());
    }

    Optional<ByteString> get(Family family, byte[] key) {
        return read(view -> Optional.ofNullable(view.get(family, key)));
    }

    <T> T read(Function<IndexView, T> reader) {
        return environment.await(index.read(reader));
    }

    void flushAndMerge() {
        writer.freezeMemoryTable();
        environment.await(writer.flushFrozenTable());
        environment.runFor(Duration.ofSeconds(5));
    }

    /** Deletes the files that are not live, and returns their relative keys. */
    List<String> deleteDeadFiles() {
        Set<String> liveFiles = writer.getLiveFiles();
        List<String> deadFiles = store.keys.stream()
                .map(key -> key.substring(SHARD_PREFIX.length()))
                .filter(file -> !liveFiles.contains(file))
                .toList();
        deadFiles.forEach(file -> store.delete(List.of(SHARD_PREFIX + file)));
        return deadFiles;
    }

    static byte[] encodeLong(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    static int countEntries(Cursor cursor) {
        int count = 0;
        while (cursor.next()) {
            count++;
        }
        return count;
    }
}
