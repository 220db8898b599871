package io.varve.engine.fsck;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.index.IndexCache;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.Priority;
import io.varve.engine.store.ShardConcurrency;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Checks every reference and checksum in a store. It only reads, needs no node, and may run while nodes write. */
public final class Fsck {
    private static final long INDEX_CACHE_BYTES = 64 << 20;

    private Fsck() {}

    /** Returns the report. The future fails if the store is unavailable or has no readable {@code cluster} object. */
    public static CompletableFuture<FsckReport> checkStore(ObjectStore store, Environment environment) {
        return checkStore(store, environment, TableCheck.NONE);
    }

    /** Also applies {@code tableCheck} to the latest version of every table. */
    public static CompletableFuture<FsckReport> checkStore(
            ObjectStore store, Environment environment, TableCheck tableCheck) {
        return ClusterIdentity.read(store, environment).thenCompose(stored -> {
            ClusterIdentity identity = stored.orElseThrow(() ->
                    new IllegalStateException("The store holds no Varve cluster: the object 'cluster' does not exist"));
            StoreClient client = new StoreClient(store, identity.format(), environment);
            return CompletableFuture.completedFuture(identity)
                    .thenComposeAsync(cluster -> checkCluster(client, cluster, tableCheck), client.getEventLoop())
                    .whenComplete((report, error) -> client.close());
        });
    }

    private static CompletableFuture<FsckReport> checkCluster(
            StoreClient store, ClusterIdentity cluster, TableCheck tableCheck) {
        ReportBuilder report = new ReportBuilder();
        IndexCache cache = new IndexCache(INDEX_CACHE_BYTES, store.getEnvironment());
        Streams streams = new Streams(store, StreamOptions.READ_ONLY, new StoredRoots());
        return Futures.runConcurrently(
                        IntStream.range(0, cluster.shardCount()).boxed().toList(),
                        ShardConcurrency.computeShardCount(),
                        shard -> checkShard(
                                new ShardScanner(new ShardLog(store, shard), streams, cache), report, tableCheck),
                        store.getEventLoop())
                .thenCompose(ignored -> new StreamCheck(store, report).checkStreams())
                .thenCompose(ignored -> checkFingerprintExists(store, cluster, report))
                .thenCompose(ignored -> store.listPages(RevisionRecord.KEY_PREFIX, page -> {
                    report.objectCount += page.entries().size();
                    report.objectBytes += page.entries().stream()
                            .mapToLong(ListPage.Entry::size)
                            .sum();
                    return CompletableFuture.completedFuture(null);
                }))
                .thenApply(ignored -> report.build());
    }

    /** The fingerprint itself is not compared, because an intact copy of the store has another. */
    private static CompletableFuture<Void> checkFingerprintExists(
            StoreClient store, ClusterIdentity cluster, ReportBuilder report) {
        if (cluster.footer().getIdentity().getFingerprint().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        String key = FingerprintedStore.FINGERPRINT_KEY;
        return store.readObject(key, ByteRange.all(), Priority.BACKGROUND, StoredObject::token)
                .thenAccept(token -> {
                    if (token.isEmpty()) {
                        report.addDamage(
                                new MissingObjectException(key, "no node starts until you run 'varve store adopt'"));
                    }
                });
    }

    private static CompletableFuture<Void> checkShard(
            ShardScanner scanner, ReportBuilder report, TableCheck tableCheck) {
        return report.catchDamage(scanner.startScans()
                .thenCompose(ignored -> new ReferenceCheck(scanner, report, tableCheck).checkFamilies())
                .thenCompose(ignored -> new ListingCheck(scanner, report).checkListing()));
    }
}
