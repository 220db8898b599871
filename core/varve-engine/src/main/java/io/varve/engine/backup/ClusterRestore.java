package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.StreamFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.state.RestoredDatabases;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Turns an empty store into a new cluster with the state of a backup. No node starts before its last write, the identity. */
public final class ClusterRestore {
    /** Names the backup and holds the new cluster id, so that an interrupted restore can continue. */
    private static final String MARKER_KEY = ClusterIdentity.RESTORE_KEY;
    /** The empty stream that the restored roots name. The first takeover seals it. */
    private static final long STREAM_ID = 1;

    private static final long EPOCH_NUMBER = 1;
    /** Exceeds the decisions that the source made after the backup, so that a new fence supersedes their runs too (R10). */
    private static final long SKIPPED_POSITION_COUNT = 1L << 40;

    private ClusterRestore() {}

    public static CompletableFuture<BackupReport> restoreCluster(
            ObjectStore backupStore, ObjectStore destination, Environment environment, BackupProgress progress) {
        return BackupHead.readPublished(backupStore, environment).thenCompose(head -> {
            checkState(
                    head.footer().getDatabase().isEmpty(),
                    "The backup holds only database '%s', and not a cluster",
                    head.footer().getDatabase());
            BackupFooter backup = head.footer().toBuilder()
                    .clearStartedRun()
                    .setNonce(head.format().clusterId())
                    .build();
            return ClusterIdentity.read(destination, environment)
                    .thenCombine(BackupHead.readHead(destination, environment, MARKER_KEY), (identity, marker) -> {
                        if (marker.isEmpty()
                                && identity.filter(cluster -> isRestoredFrom(cluster, backup))
                                        .isPresent()) {
                            return Transfer.runTransfer(
                                            new StoreClient(backupStore, head.format(), environment),
                                            new StoreClient(
                                                    destination, identity.get().format(), environment),
                                            progress,
                                            transfer -> transfer.forEachShard(
                                                    backup.getShardCount(), ClusterRestore::requireRoot))
                                    .thenRun(progress::recordReplay);
                        }
                        boolean isResumed =
                                marker.isPresent() && marker.get().footer().equals(backup);
                        checkState(
                                identity.isEmpty()
                                        || (isResumed
                                                && identity.get()
                                                        .format()
                                                        .equals(marker.get().format())),
                                "The destination store already holds a cluster; a restore needs an empty store");
                        checkState(
                                marker.isEmpty() || isResumed,
                                "The destination holds an unfinished restore of another backup; a restore needs an empty store");
                        ObjectFormat format = marker.map(BackupHead::format)
                                .orElseGet(() ->
                                        new ObjectFormat(environment.getRandom().nextLong()));
                        return Transfer.runTransfer(
                                new StoreClient(backupStore, head.format(), environment),
                                new StoreClient(destination, format, environment),
                                progress,
                                transfer -> continueRestore(transfer, backup, isResumed, identity.isPresent()));
                    })
                    .thenCompose(restore -> restore.thenApply(ignored -> progress.toReport(backup)));
        });
    }

    private static boolean isRestoredFrom(ClusterIdentity cluster, BackupFooter backup) {
        return cluster.footer().hasRestoredBackupId()
                && cluster.footer().getRestoredBackupId() == computeBackupId(backup);
    }

    /** The nonce of {@code backup} is the id in its objects. */
    private static long computeBackupId(BackupFooter backup) {
        return Hashing.xxh3_64()
                .hashLongLongLongToLong(backup.getNonce(), backup.getPublishedRun(), backup.getStartTimeMs());
    }

    private static CompletableFuture<Void> continueRestore(
            Transfer transfer, BackupFooter backup, boolean hasMarker, boolean hasIdentity) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        return (hasMarker ? done : transfer.requireEmptyDestination())
                .thenCompose(ignored -> {
                    transfer.progress().recordEffect();
                    return hasIdentity ? done : writeCluster(transfer, backup);
                })
                .thenCompose(ignored -> transfer.deleteObjects(List.of(MARKER_KEY)));
    }

    private static CompletableFuture<Void> writeCluster(Transfer transfer, BackupFooter backup) {
        return transfer.writeObject(MARKER_KEY, ObjectContent.fromMessage(backup))
                .thenCompose(ignored -> claimStore(transfer))
                .thenCompose(ignored -> transfer.writeObject(
                        StreamLayout.getRecordKey(STREAM_ID),
                        new ObjectContent(
                                ObjectType.STREAM,
                                ByteString.EMPTY,
                                StreamFooter.getDefaultInstance().toByteString())))
                .thenCompose(ignored -> forEachImage(transfer, backup, ClusterRestore::copyShard))
                .thenCompose(ignored -> forEachImage(transfer, backup, ClusterRestore::writeCheckpoint))
                // If the destination has lost objects, the next run needs the marker to continue.
                .thenCompose(ignored -> transfer.tryWriteObject(MARKER_KEY, null, ObjectContent.fromMessage(backup)))
                .thenCompose(ignored -> transfer.requiredKeys().verifyStored(transfer.destination()))
                .thenCompose(ignored -> transfer.writeObject(
                        ClusterIdentity.KEY,
                        new ObjectContent(
                                ObjectType.CLUSTER,
                                ByteString.EMPTY,
                                ClusterIdentity.newFooter(transfer.destination().getFormat(), backup.getShardCount())
                                        .setRestoredBackupId(computeBackupId(backup))
                                        .build()
                                        .toByteString())))
                .thenCompose(ignored -> requireRoot(transfer, 0));
    }

    /** Nodes may have replaced the other restored objects, but they never delete a root. */
    private static CompletableFuture<Void> requireRoot(Transfer transfer, int shard) {
        String key = ShardLayout.getRootKey(shard);
        return transfer.destination()
                .readObject(key, ByteRange.all(), Priority.BACKGROUND, StoredObject::token)
                .thenAccept(root -> checkState(
                        root.isPresent(),
                        "The destination has lost the object '%s'; restore into an empty store",
                        key));
    }

    /** A node initializes a store with the same create, and stops at a root that has an epoch. So only one of the two continues. */
    private static CompletableFuture<Void> claimStore(Transfer transfer) {
        String key = ShardLayout.getRootKey(0);
        RootFooter.Builder footer = RootFooter.newBuilder();
        footer.getEpochBuilder().setNumber(EPOCH_NUMBER);
        return transfer.tryWriteObject(
                        key,
                        null,
                        new ObjectContent(
                                ObjectType.ROOT,
                                ByteString.EMPTY,
                                footer.build().toByteString()))
                .thenCompose(ignored -> transfer.destination()
                        .readObject(
                                key,
                                ByteRange.all(),
                                Priority.BACKGROUND,
                                root -> ObjectFormat.detectFormat(key, root)))
                .thenCompose(format ->
                        format.equals(Optional.of(transfer.destination().getFormat()))
                                ? CompletableFuture.completedFuture(null)
                                : transfer.deleteObjects(List.of(MARKER_KEY)).thenRun(() -> {
                                    throw new IllegalStateException(
                                            "A node has created a cluster in the destination store; stop the nodes, and restore into an empty store");
                                }));
    }

    private static CompletableFuture<Void> forEachImage(
            Transfer transfer, BackupFooter backup, BiFunction<Transfer, ShardImage, CompletableFuture<Void>> action) {
        return transfer.forEachShard(
                backup.getShardCount(),
                (child, shard) -> ShardImage.readBackup(child.source(), child.cache(), shard, backup.getPublishedRun())
                        .thenCompose(image -> action.apply(child, image)));
    }

    private static CompletableFuture<Void> copyShard(Transfer transfer, ShardImage image) {
        return transfer.listDestination(image.getKey("")).thenCompose(stored -> {
            ShardCopier copier = new ShardCopier(transfer, image, new Inventory(transfer, stored, List.of()));
            return copier.copyIndexFiles().thenCompose(ignored -> copier.copyRegisteredObjects(image.index, Set.of()));
        });
    }

    private static CompletableFuture<Void> writeCheckpoint(Transfer transfer, ShardImage image) {
        StoreClient store = transfer.destination();
        Index index = new ShardImage(store, transfer.cache(), image.shard, image.snapshot).index;
        EpochId epoch =
                new EpochId(EPOCH_NUMBER, store.getEnvironment().getRandom().nextLong());
        IndexWriter writer = new IndexWriter(index, ShardLayout.getIndexDirectory(epoch), IndexOptions.DEFAULT);
        return index.read(view -> {
                    WriteBatch batch = new WriteBatch();
                    RestoredDatabases.recordRestore(view, batch, RestoredDatabases.ALL_DATABASES, 0, 0);
                    return batch;
                })
                .thenCompose(batch -> {
                    index.applyBatch(batch);
                    writer.freezeMemoryTable();
                    return writer.flushFrozenTable();
                })
                .whenComplete((ignored, error) -> writer.close())
                .thenRun(() -> {
                    IndexWriter.getFiles(index.getManifest())
                            .forEach(name -> transfer.requiredKeys().addKey(image.getKey(name)));
                    transfer.requiredKeys().addKey(ShardLayout.getRootKey(image.shard));
                    transfer.requiredKeys().addKey(RevisionRecord.getKey(image.shard));
                })
                .thenCompose(ignored -> writeRoot(
                        new ShardLog(store, image.shard),
                        epoch,
                        image.snapshot.getLogPosition() + SKIPPED_POSITION_COUNT,
                        index.getManifest()));
    }

    private static CompletableFuture<Void> writeRoot(
            ShardLog log, EpochId epoch, long position, IndexManifest manifest) {
        LogExtent extent = LogExtent.newBuilder()
                .setEpoch(epoch.number())
                .setStreamId(STREAM_ID)
                .setFirstPosition(position)
                .build();
        return log.createRoot()
                .thenCompose(ignored -> log.readRoot())
                .thenCompose(root -> {
                    checkState(
                            root.epoch().number() <= EPOCH_NUMBER,
                            "Shard %s of the destination already has a leader",
                            log.shard());
                    return log.swapRoot(root.withRestoredState(epoch, extent, manifest), Priority.BACKGROUND);
                })
                .thenCompose(swapped -> swapped.map(root -> RevisionRecord.recordRoot(log, root, Priority.BACKGROUND))
                        .orElseGet(() -> CompletableFuture.completedFuture(false)))
                .thenAccept((Boolean isRecorded) -> checkState(
                        isRecorded,
                        "Another process is writing '%s' in the destination",
                        ShardLayout.getRootKey(log.shard())));
    }
}
