package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.log.ShardLayout;
import io.varve.storage.ListPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Deletes the objects of a destination that its published backup does not need.
 *
 * <p>A run that was paused can write data that the cluster has erased since. So every run sweeps after its last write: a run that
 * publishes, and also a failed one that finds a later backup. A late write is then either listed by the sweep of the later run, or
 * followed by the sweep of its own.
 *
 * <p>Invariant: a deleted key is never needed again, however late the deletion is applied (R2). A run copies only from snapshots that it
 * took before the next run began. So if the published run is still the latest one after a listing, each listed object is at most as
 * new as that run's snapshot, and one that this snapshot does not need has lost its last reference.
 *
 * <p>Example: run 1 reads a block, and is paused. The block is erased, and run 2 publishes a backup without it. Run 1 resumes, writes
 * the block, finds that run 2 has superseded it, and deletes the block.
 */
final class BackupSweep {
    /** The keys that a backup writes. No key of a store under a deeper prefix has one of these forms. */
    private static final Pattern SHARD_KEY = Pattern.compile(
            "shards/\\d+/(snapshot/\\d+|pack/\\d+/\\d+|data/\\d+/(shared-)?[0-9a-f]{32,}|index/\\d+-[0-9a-f]{16}/\\d+|log/\\d+-[0-9a-f]{16}/\\d+/\\d+(-\\d)?)");

    private BackupSweep() {}

    /** Returns the objects that backups have written for {@code shard}, by key. */
    static CompletableFuture<Map<String, ListPage.Entry>> listShardObjects(Transfer transfer, int shard) {
        return transfer.listDestination(ShardLayout.getShardPrefix(shard)).thenApply(objects -> {
            Set<String> keys = objects.keySet();
            BackupHead.checkNoCluster(keys.contains(ShardLayout.getRootKey(shard)), ShardLayout.getRootKey(shard));
            keys.removeIf(key -> !SHARD_KEY.matcher(key).matches());
            return objects;
        });
    }

    /** Sweeps for the backup that {@code head} names. For a cluster, fails if a later run begins first. */
    static CompletableFuture<Void> sweepDestination(Transfer transfer, BackupHead head) {
        BackupFooter backup = head.footer();
        return backup.getDatabase().isEmpty()
                ? transfer.forEachShard(backup.getShardCount(), (child, shard) -> sweepShard(child, head, shard))
                : sweepPages(transfer, backup);
    }

    /** Deletes what the failed run {@code failed} has written after the sweep of a later backup. A run in progress will do that itself. */
    static CompletableFuture<Void> sweepAfterFailure(Transfer transfer, BackupHead failed) {
        return BackupHead.readDestinationHead(transfer)
                .thenCompose(stored -> stored.filter(head -> head.succeeds(failed))
                        .map(head -> sweepDestination(transfer, head))
                        .orElse(completedFuture(null)));
    }

    private static CompletableFuture<Void> sweepShard(Transfer transfer, BackupHead head, int shard) {
        long run = head.footer().getPublishedRun();
        return listShardObjects(transfer, shard)
                .thenApply(Map::keySet)
                .thenCompose(keys -> head.checkNotSuperseded(transfer)
                        .thenCompose(
                                ignored -> ShardImage.readBackup(transfer.destination(), transfer.cache(), shard, run))
                        .thenCompose(image -> {
                            keys.remove(ShardImage.getSnapshotKey(shard, run));
                            return ShardObjects.visitNames(image, name -> keys.remove(image.getKey(name)));
                        })
                        .thenCompose(ignored -> transfer.deleteObjects(List.copyOf(keys))));
    }

    /** A page's key names its run, and a later run reuses only published pages and those of later runs. */
    private static CompletableFuture<Void> sweepPages(Transfer transfer, BackupFooter backup) {
        return DatabaseBackup.listPages(transfer).thenApply(Map::keySet).thenCompose(keys -> {
            backup.getPageKeysList().forEach(keys::remove);
            keys.removeIf(key -> DatabaseBackup.parseRun(key) > backup.getPublishedRun());
            return transfer.deleteObjects(List.copyOf(keys));
        });
    }
}
