package io.varve.engine.backup;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** Creates or updates the backup in a store. See docs/backup.md. */
public final class Backup {
    private Backup() {}

    /** Copies what {@code destination} lacks, and then replaces its previous backup. Nodes may write meanwhile. */
    public static CompletableFuture<BackupReport> createBackup(
            ObjectStore source, ObjectStore destination, Environment environment, BackupProgress progress) {
        long startTimeMillis = environment.currentTimeMillis();
        return ClusterIdentity.read(source, environment)
                .thenCompose(stored -> {
                    ClusterIdentity identity = stored.orElseThrow(() -> new IllegalStateException(
                            "The source store holds no Varve cluster: the object 'cluster' does not exist"));
                    return Transfer.runTransfer(
                            new StoreClient(source, identity.format(), environment),
                            new StoreClient(destination, identity.format(), environment),
                            progress,
                            transfer -> BackupHead.beginRun(transfer, "").thenCompose(head -> {
                                Streams streams =
                                        new Streams(transfer.source(), StreamOptions.READ_ONLY, new StoredRoots());
                                BackupFooter.Builder next = head.footer().toBuilder()
                                        .setStartTimeMs(startTimeMillis)
                                        .setShardCount(identity.shardCount());
                                return new ClusterBackup(streams, head).runBackup(transfer, next);
                            }));
                })
                .thenApply(progress::toReport);
    }
}
