package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MigrationMark;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One version of the object {@code cluster}, which holds the shard count and the {@link StoreIdentity}.
 *
 * @param token the store's version token of the object
 */
public record ClusterIdentity(ObjectFormat format, ClusterFooter footer, String token) {
    public static final int MAX_SHARD_COUNT = 4096;

    public static final String KEY = MigrationMark.CLUSTER_KEY;

    /** The object that marks a backup. */
    public static final String BACKUP_KEY = "backup";

    /** The object that marks a store into which a cluster is being restored. */
    public static final String RESTORE_KEY = "restore";

    public int shardCount() {
        return footer.getShardCount();
    }

    /** Returns the id that nodes report. After a fork, it differs from the one in {@link #format}. */
    public long clusterId() {
        return footer.hasIdentity() ? footer.getIdentity().getClusterId() : format.clusterId();
    }

    /** Returns a client that knows this identity, for a process without a node. */
    public StoreClient newClient(ObjectStore store, Environment environment) {
        return new StoreClient(
                store, format, environment, ZoneOpener.forStore(store, StoreLocation.forReader(footer.getIdentity())));
    }

    /** Returns the footer of a new cluster, whose location its first node records. */
    public static ClusterFooter.Builder newFooter(ObjectFormat format, int shardCount) {
        return ClusterFooter.newBuilder()
                .setShardCount(shardCount)
                .setMigratedFormatVersion(ObjectFormat.FORMAT_VERSION)
                .setIdentity(StoreIdentity.newBuilder().setClusterId(format.clusterId()));
    }

    /**
     * Replaces the footer with the result of {@code update}, unless that is unchanged, and returns the stored version. After a
     * concurrent swap, {@code update} runs again. It must accept its own result, because a swap can apply unconfirmed.
     */
    public static CompletableFuture<ClusterIdentity> updateFooter(
            StoreClient store, Function<ClusterFooter, CompletableFuture<ClusterFooter>> update) {
        return readExisting(store)
                .thenCompose(current -> update.apply(current.footer)
                        .thenCompose(next -> next.equals(current.footer)
                                ? CompletableFuture.completedFuture(current)
                                : current.swapFooter(store, next)
                                        .thenCompose(swapped -> swapped.map(CompletableFuture::completedFuture)
                                                .orElseGet(() -> updateFooter(store, update)))));
    }

    private CompletableFuture<Optional<ClusterIdentity>> swapFooter(StoreClient store, ClusterFooter next) {
        ByteBuffer object = format.encodeObject(KEY, ObjectType.CLUSTER, List.of(), next.toByteString());
        return store.swapObject(KEY, token, object, Priority.FOREGROUND)
                .thenApply(swapped -> swapped.map(newToken -> new ClusterIdentity(format, next, newToken)));
    }

    /** Reads the identity. The result is empty if the store is not initialized. */
    public static CompletableFuture<Optional<ClusterIdentity>> read(ObjectStore store, Environment environment) {
        return new StoreClient(store, new ObjectFormat(0), environment)
                .readObject(KEY, ByteRange.all(), Priority.BACKGROUND, ClusterIdentity::decodeIdentity);
    }

    static CompletableFuture<ClusterIdentity> readExisting(StoreClient store) {
        return store.readObject(KEY, ByteRange.all(), Priority.BACKGROUND, ClusterIdentity::decodeIdentity)
                .thenApply(identity -> identity.orElseThrow(() -> new MissingObjectException(KEY)));
    }

    /** Reads the identity, after initializing the store if needed. Any number of processes may do so at once. */
    public static CompletableFuture<ClusterIdentity> readOrCreate(
            ObjectStore store, Environment environment, int shardCountIfNew) {
        checkArgument(
                isValidShardCount(shardCountIfNew),
                "Shard count %s is not between 1 and %s",
                shardCountIfNew,
                MAX_SHARD_COUNT);
        return read(store, environment)
                .thenCompose(existing -> existing.map(
                                identity -> checkNoBackup(store, environment).thenApply(ignored -> identity))
                        .orElseGet(() -> isUsedByCluster(new StoreClient(store, new ObjectFormat(0), environment))
                                .thenCompose(isUsed -> isUsed
                                        ? CompletableFuture.completedFuture(null)
                                        : initializeStore(store, environment, shardCountIfNew))
                                .thenCompose(ignored ->
                                        readExisting(new StoreClient(store, new ObjectFormat(0), environment)))));
    }

    /** Fails if the store is a backup or the destination of a restore, which a new cluster would make unusable. */
    private static CompletableFuture<Boolean> isUsedByCluster(StoreClient client) {
        return CompletableFuture.allOf(
                        checkNoBackup(client.getStore(), client.getEnvironment()),
                        requireAbsent(
                                client,
                                RESTORE_KEY,
                                "The store holds an unfinished restore; run 'varve backup restore' again to finish it"))
                .thenCompose(ignored -> hasShardData(client));
    }

    /** A backup command would delete the objects of a cluster in its destination. */
    public static CompletableFuture<Void> checkNoBackup(ObjectStore store, Environment environment) {
        return requireAbsent(
                new StoreClient(store, new ObjectFormat(0), environment),
                BACKUP_KEY,
                "The store holds a backup; use 'varve backup restore' to copy it to an empty store."
                        + " If a cluster was moved into it, direct the backups to another URI and delete the object 'backup'");
    }

    private static CompletableFuture<Void> requireAbsent(StoreClient client, String key, String message) {
        return client.readObject(key, ByteRange.all(), Priority.BACKGROUND, StoredObject::token)
                .thenAccept(token -> checkState(token.isEmpty(), "%s", message));
    }

    /** Returns whether a leader has written to the store, in which case a missing identity or root is a loss. */
    private static CompletableFuture<Boolean> hasShardData(StoreClient client) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Futures.propagateResult(
                Futures.collectResults(Stream.of("shards/", StreamLayout.RECORD_PREFIX)
                                .map(prefix -> client.listPages(prefix, page -> {
                                    if (page.entries().stream()
                                            .anyMatch(entry -> !entry.key().endsWith("/root"))) {
                                        result.complete(true);
                                        client.close();
                                    }
                                    return CompletableFuture.completedFuture(null);
                                }))
                                .toList())
                        .thenApply(ignored -> false),
                result);
        return result;
    }

    /**
     * The first root of shard 0 decides the cluster id. Once that shard has had a leader, the identity was written, and
     * another one with a different shard count would hide existing databases.
     */
    private static CompletableFuture<Void> initializeStore(ObjectStore store, Environment environment, int shardCount) {
        StoreClient client =
                new StoreClient(store, new ObjectFormat(environment.getRandom().nextLong()), environment);
        String key = ShardLayout.getRootKey(0);
        return new ShardLog(client, 0)
                .createRoot()
                .thenCompose(ignored -> client.readObject(key, ByteRange.all(), Priority.BACKGROUND, object -> {
                    ObjectFormat format = ObjectFormat.detectFormat(key, object);
                    RootFooter footer = format.decodeFooter(key, object).parse(ObjectType.ROOT, RootFooter.parser());
                    return new FirstRoot(format, footer.getEpoch().getNumber() > 0);
                }))
                .thenApply(root -> root.orElseThrow(() -> new MissingObjectException(key)))
                .thenCompose(root -> root.hasHadLeader()
                        ? CompletableFuture.completedFuture(null)
                        : createObjects(new StoreClient(store, root.format(), environment), shardCount));
    }

    /** Roots and revision records are created first, so that the absence of one in an initialized store is an error. */
    private static CompletableFuture<Void> createObjects(StoreClient client, int shardCount) {
        ByteString footer = newFooter(client.getFormat(), shardCount).build().toByteString();
        ByteBuffer object = client.getFormat().encodeObject(KEY, ObjectType.CLUSTER, List.of(), footer);
        return Futures.collectResults(IntStream.range(0, shardCount)
                        .mapToObj(shard -> new ShardLog(client, shard).createShard())
                        .toList())
                .thenCompose(ignored -> client.createObject(KEY, object, Priority.FOREGROUND))
                .thenAccept(token -> {});
    }

    private static ClusterIdentity decodeIdentity(StoredObject object) {
        ObjectFormat format = ObjectFormat.detectFormat(KEY, object);
        ClusterFooter footer = format.decodeFooter(KEY, object).parse(ObjectType.CLUSTER, ClusterFooter.parser());
        int shardCount = footer.getShardCount();
        if (!isValidShardCount(shardCount)) {
            throw new CorruptObjectException(KEY, "has the invalid shard count " + shardCount);
        }
        return new ClusterIdentity(format, footer, object.token());
    }

    private static boolean isValidShardCount(int shardCount) {
        return shardCount >= 1 && shardCount <= MAX_SHARD_COUNT;
    }

    private record FirstRoot(ObjectFormat format, boolean hasHadLeader) {}
}
