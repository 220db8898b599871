package io.varve.engine.index;

import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.storage.ListPage;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.FaultRules;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.StoreRequest;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A leader's index on a virtual store. */
final class IndexFixture {
    static final String SHARD_PREFIX = "shards/7/";

    /** Below the minimum hedge delay, so that request counts are exact. A write takes twice as long. */
    static final long LATENCY_NANOS = 1_000_000;

    final VirtualEnvironment environment;
    final MemoryObjectStore objects;
    final StoreConnection store;
    final StoreClient client;
    IndexCache cache;
    Index index;
    IndexWriter writer;
    double faultProbability;
    long jitterNanos;
    boolean failsReads;

    /** Creates the disk cache of each leader from the next failover on. */
    Supplier<DiskCache> diskCacheFactory = () -> null;

    private final IndexOptions options;
    private int epoch;

    IndexFixture(long seed, IndexOptions options, long cacheBytes) {
        this.options = options;
        environment = new VirtualEnvironment(seed);
        Testbed testbed = Testbed.create(
                environment, request -> sampleLatencyNanos() + (request.isCreation() ? sampleLatencyNanos() : 0));
        objects = testbed.store().getObjects();
        store = testbed.connectStore("leader");
        addFaultRules(testbed.store().getFaults());
        client = new StoreClient(store, new ObjectFormat(1), environment);
        cache = new IndexCache(cacheBytes, environment);
        index = new Index(client, cache, SHARD_PREFIX, IndexManifest.getDefaultInstance());
        writer = new IndexWriter(index, "index/0/", options);
    }

    /** Continues from the current manifest with an empty cache and an empty memory table, like a new leader. */
    void failOver() {
        writer.close();
        epoch++;
        cache = new IndexCache(cache.getMaxBytes(), diskCacheFactory.get(), environment);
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
        List<String> deadFiles = listKeys().stream()
                .map(key -> key.substring(SHARD_PREFIX.length()))
                .filter(file -> !liveFiles.contains(file))
                .toList();
        deadFiles.forEach(file -> objects.delete(List.of(SHARD_PREFIX + file)));
        return deadFiles;
    }

    List<String> listKeys() {
        List<String> keys = new ArrayList<>();
        String continuation = null;
        do {
            ListPage page = objects.list(SHARD_PREFIX, continuation).join();
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    private long sampleLatencyNanos() {
        return LATENCY_NANOS + environment.getRandom().nextLong(jitterNanos + 1);
    }

    private void addFaultRules(FaultRules<StoreRequest, FaultKind> faults) {
        Predicate<StoreRequest> isRead = request -> request.operation() == Operation.GET;
        Predicate<StoreRequest> isSampled = request -> environment.getRandom().nextDouble() < faultProbability;
        faults.addRule(FaultKind.OUTAGE, request -> 0, isRead.and(request -> failsReads));
        for (FaultKind kind : List.of(FaultKind.INTERNAL_ERROR, FaultKind.CORRUPT_READ, FaultKind.TRUNCATED_READ)) {
            faults.addRule(kind, request -> 0, isRead.and(isSampled));
        }
        faults.addRule(FaultKind.REPLY_LOST, request -> 0, isSampled.and(StoreRequest::isCreation));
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
