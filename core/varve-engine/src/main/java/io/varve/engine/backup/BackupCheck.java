package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads and verifies every object of a published backup. It writes nothing, and needs neither the source nor a node. */
public final class BackupCheck {
    private static final int PARALLEL_PAGE_COUNT = 8;

    private BackupCheck() {}

    /** Fails with the key of the first object that is missing or damaged. The report counts the objects as copied. */
    public static CompletableFuture<BackupReport> verifyBackup(
            ObjectStore store, Environment environment, BackupProgress progress) {
        return BackupHead.readPublished(store, environment).thenCompose(head -> {
            StoreClient client = new StoreClient(store, head.format(), environment);
            return Transfer.runTransfer(client, client, progress, transfer -> verifyObjects(transfer, head))
                    .thenApply(ignored -> progress.toReport(head.footer()));
        });
    }

    private static CompletableFuture<Void> verifyObjects(Transfer transfer, BackupHead head) {
        BackupFooter backup = head.footer();
        CompletableFuture<Void> check = backup.getDatabase().isEmpty()
                ? transfer.forEachShard(backup.getShardCount(), (child, shard) -> verifyShard(child, backup, shard))
                : Futures.runConcurrently(
                        backup.getPageKeysList(),
                        PARALLEL_PAGE_COUNT,
                        key -> countObject(transfer, ObjectContent.readObject(transfer.source(), key)),
                        transfer.source().getEventLoop());
        return SnapshotRetry.recoverFrom(
                CorruptObjectException.class,
                check,
                damage -> BackupHead.readDestinationHead(transfer).thenAccept(latest -> {
                    checkState(
                            latest.isEmpty() || latest.get().footer().getPublishedRun() == backup.getPublishedRun(),
                            "Another backup has replaced this one during the check; run the command again");
                    throw new IllegalStateException(
                            damage.getMessage()
                                    + ". To repair the backup, delete that object if it exists, and run 'varve backup create'",
                            damage);
                }));
    }

    private static CompletableFuture<Void> verifyShard(Transfer transfer, BackupFooter backup, int shard) {
        return ShardImage.readBackup(transfer.source(), transfer.cache(), shard, backup.getPublishedRun())
                .thenCompose(image -> {
                    ShardObjects.Visitor visitor = object ->
                            transfer.runCopy(object.mayBeLarge(), () -> countObject(transfer, object.readOriginal()));
                    return ShardObjects.visitIndexFiles(image, visitor)
                            .thenCompose(ignored ->
                                    ShardObjects.visitRegisteredObjects(image, image.index, Set.of(), visitor));
                });
    }

    private static CompletableFuture<Void> countObject(Transfer transfer, CompletableFuture<ObjectContent> read) {
        return read.thenAccept(content -> transfer.progress().recordCopy(content.computeSize()));
    }
}
