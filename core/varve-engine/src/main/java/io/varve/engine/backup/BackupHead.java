package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One version of the object that names the complete backup of a store. {@code format} has the source's cluster id. */
record BackupHead(ObjectFormat format, int formatVersion, BackupFooter footer, String token) {
    private static final String KEY = ClusterIdentity.BACKUP_KEY;
    private static final String SUPERSEDED_MESSAGE = "Another backup to the same destination has superseded this one";

    static CompletableFuture<Optional<BackupHead>> readHead(ObjectStore store, Environment environment, String key) {
        StoreClient client = new StoreClient(store, new ObjectFormat(0), environment);
        return client.readObject(key, ByteRange.all(), Priority.BACKGROUND, object -> {
                    ObjectFormat format = ObjectFormat.detectFormat(key, object);
                    return new BackupHead(
                            format,
                            ObjectFormat.getFormatVersion(key, object),
                            format.decodeFooter(key, object).parse(ObjectType.BACKUP, BackupFooter.parser()),
                            object.token());
                })
                .whenComplete((head, error) -> client.close());
    }

    static CompletableFuture<Optional<BackupHead>> readDestinationHead(Transfer transfer) {
        StoreClient store = transfer.destination();
        return readHead(store.getStore(), store.getEnvironment(), KEY)
                .thenApplyAsync(head -> head, store.getEventLoop());
    }

    static CompletableFuture<BackupHead> readPublished(ObjectStore store, Environment environment) {
        return readHead(store, environment, KEY).thenApply(head -> {
            checkState(head.isPresent(), "The store holds no backup: the object '%s' does not exist", KEY);
            checkState(
                    head.get().footer.getPublishedRun() > 0,
                    "The store holds no complete backup: its first run has not finished");
            return head.get();
        });
    }

    /** Takes the next run number, after which no earlier run can publish. {@code database} is empty for the cluster. */
    static CompletableFuture<BackupHead> beginRun(
            Transfer transfer, String database, BackupSource source, boolean adoptsBackup) {
        StoreClient store = transfer.destination();
        return readDestinationHead(transfer).thenCompose(previous -> {
            BackupFooter.Builder next = previous.map(head -> head.footer.toBuilder())
                    .orElseGet(() -> source.recordIn(BackupFooter.newBuilder().setDatabase(database)));
            next.setStartedRun(next.getStartedRun() + 1)
                    .setNonce(store.getEnvironment().getRandom().nextLong());
            if (previous.isEmpty()) {
                return transfer.requireEmptyDestination()
                        .thenCompose(ignored -> writeHead(transfer, null, ObjectFormat.FORMAT_VERSION, next.build()));
            }
            checkState(
                    previous.get().format.equals(store.getFormat()),
                    "The destination holds a backup of another cluster; use another URI");
            checkState(
                    next.getDatabase().equals(database),
                    "The destination holds a backup of %s; use another URI",
                    next.getDatabase().isEmpty() ? "the whole cluster" : "database '" + next.getDatabase() + "'");
            if (!adoptsBackup) {
                source.checkContinues(previous.get().footer);
            }
            return store.readObject(ClusterIdentity.KEY, ByteRange.all(), Priority.BACKGROUND, StoredObject::token)
                    .thenCompose(identity -> {
                        checkNoCluster(identity.isPresent(), ClusterIdentity.KEY);
                        // The release that made the published backup must be able to restore it until this run replaces
                        // it.
                        return writeHead(transfer, previous.get().token, previous.get().formatVersion, next.build());
                    });
        });
    }

    /** A run would delete the objects of that cluster, whose names it cannot tell from its own. */
    static void checkNoCluster(boolean isPresent, String key) {
        checkState(!isPresent, "The destination holds a cluster, as its object '%s' shows; use another URI", key);
    }

    /** Returns whether this names a backup of the same data by a later run than {@code earlier}, and no run has begun since. */
    boolean succeeds(BackupHead earlier) {
        return format.equals(earlier.format)
                && footer.getDatabase().equals(earlier.footer.getDatabase())
                && footer.getPublishedRun() > earlier.footer.getStartedRun()
                && footer.getPublishedRun() == footer.getStartedRun();
    }

    /** Fails unless the destination still holds this version of the head. */
    CompletableFuture<Void> checkNotSuperseded(Transfer transfer) {
        return transfer.destination()
                .readObject(KEY, ByteRange.all(), Priority.BACKGROUND, StoredObject::token)
                .thenAccept(stored -> {
                    checkState(
                            stored.isPresent(),
                            "The destination's object '%s' was deleted during the backup; empty the destination, and run the command again",
                            KEY);
                    checkState(stored.get().equals(token), SUPERSEDED_MESSAGE);
                });
    }

    /** Atomically replaces the previous backup with this run's. */
    CompletableFuture<BackupHead> publishRun(Transfer transfer, BackupFooter.Builder next) {
        // MinIO applies a swap to an absent key, so the swap alone would not notice an emptied destination.
        return checkNotSuperseded(transfer)
                .thenCompose(ignored -> transfer.requiredKeys().verifyStored(transfer.destination()))
                .thenCompose(ignored -> {
                    transfer.progress().recordEffect();
                    return writeHead(
                            transfer,
                            token,
                            ObjectFormat.FORMAT_VERSION,
                            next.setPublishedRun(footer.getStartedRun()).build());
                });
    }

    private static CompletableFuture<BackupHead> writeHead(
            Transfer transfer, @Nullable String token, int formatVersion, BackupFooter footer) {
        ObjectFormat format = transfer.destination().getFormat();
        return transfer.tryWriteBytes(
                        KEY,
                        token,
                        format.encodeInFormatVersion(KEY, ObjectType.BACKUP, footer.toByteString(), formatVersion))
                .thenApply(newToken -> new BackupHead(
                        format,
                        formatVersion,
                        footer,
                        newToken.orElseThrow(() -> new IllegalStateException(SUPERSEDED_MESSAGE))));
    }
}
