package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.ShardSnapshot;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.state.Keys;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Streams;
import io.varve.engine.transaction.OpenTransactions;
import io.varve.protocol.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One run of a backup of all shards. It only reads the source, and needs no node. */
final class ClusterBackup {
    // Each section of an open pack costs a read. Above either limit, the pack is copied once it is stored
    // (journal/backup.md).
    private static final int MAX_PACK_SECTION_COUNT = 256;
    private static final int MAX_TOTAL_SECTION_COUNT = 16_384;

    /** The leader of a busy stream stores each open pack within this time. */
    private static final long PACK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long PACK_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A snapshot whose objects are copied, except {@code openPacks}. It is confined to the event loop of {@code transfer}. */
    private record CopiedState(
            Transfer transfer, ShardImage image, ShardSnapshot snapshot, List<BlockObject> openPacks, long timeNanos) {}

    private final Streams streams;
    private final BackupHead head;
    private final BackupOptions options;
    private final int maxSectionCount;
    private final Map<Integer, CopiedState> deferredStates = new ConcurrentHashMap<>();

    ClusterBackup(Streams streams, BackupHead head, int shardCount, BackupOptions options) {
        this.options = options;
        this.maxSectionCount = Math.min(MAX_PACK_SECTION_COUNT, MAX_TOTAL_SECTION_COUNT / shardCount);
        this.streams = streams;
        this.head = head;
    }

    CompletableFuture<BackupHead> runBackup(Transfer transfer, BackupFooter.Builder next) {
        return transfer.forEachShard(
                        next.getShardCount(), (child, shard) -> backUpShard(child, shard, /* mayDefer= */ true))
                .thenCompose(ignored ->
                        transfer.forEachShard(next.getShardCount(), (child, shard) -> finishDeferredShard(shard)))
                .thenCompose(ignored -> head.publishRun(transfer, next));
    }

    private CompletableFuture<Void> backUpShard(Transfer transfer, int shard, boolean mayDefer) {
        return PreviousBackup.readShard(transfer, head.footer(), shard)
                .thenCompose(previous -> BackupSweep.listShardObjects(transfer, shard)
                        .thenCompose(stored -> {
                            Inventory inventory = new Inventory(
                                    transfer,
                                    stored,
                                    previous.filter(image -> options.trustsDestination())
                                            .map(image -> image.snapshot.getObjectFingerprintsList())
                                            .orElse(List.of()));
                            return SnapshotRetry.runAttempts(
                                    transfer.source(),
                                    () -> ShardImage.readLatest(transfer, streams, shard)
                                            // BackupSweep relies on this check.
                                            .thenCompose(image -> head.checkNotSuperseded(transfer)
                                                    .thenCompose(ignored -> PreviousBackup.checkShard(previous, image))
                                                    .thenCompose(ignored -> copyState(transfer, image, inventory)))
                                            .thenCompose(state -> finishOrDefer(state, mayDefer)));
                        }));
    }

    private CompletableFuture<Void> finishOrDefer(CopiedState state, boolean mayDefer) {
        if (mayDefer && state.image.getOpenPackSectionCount() > maxSectionCount) {
            deferredStates.put(state.image.shard, state);
            return completedFuture(null);
        }
        return writeSnapshot(state, state.image::readObject);
    }

    /** Starts again if the leader has meanwhile reclaimed an open pack. */
    private CompletableFuture<Void> finishDeferredShard(int shard) {
        CopiedState state = deferredStates.remove(shard);
        return state == null
                ? completedFuture(null)
                : completedFuture(state)
                        .thenComposeAsync(
                                ignored -> SnapshotRetry.recoverMissing(
                                        writeSnapshot(state, pack -> awaitStoredPack(state, pack)),
                                        missing -> backUpShard(state.transfer, shard, /* mayDefer= */ false)),
                                state.image.store.getEventLoop());
    }

    private static CompletableFuture<ObjectContent> awaitStoredPack(CopiedState state, BlockObject pack) {
        StoreClient store = state.image.store;
        return store.getEnvironment().nanoTime() - state.timeNanos > PACK_TIMEOUT_NANOS
                ? state.image.readObject(pack)
                : SnapshotRetry.recoverFrom(
                        CorruptObjectException.class,
                        state.image.readStoredObject(pack),
                        unflushed -> completedFuture(pack)
                                .thenComposeAsync(
                                        ignored -> awaitStoredPack(state, pack),
                                        task -> store.getEventLoop().schedule(PACK_POLL_NANOS, task)));
    }

    private CompletableFuture<CopiedState> copyState(Transfer transfer, ShardImage image, Inventory inventory) {
        long timeNanos = image.store.getEnvironment().nanoTime();
        ShardCopier copier = new ShardCopier(transfer, image, inventory);
        // No merge deletes the copies of the index files.
        Index index = new ShardImage(transfer.destination(), transfer.cache(), image.shard, image.snapshot).index;
        ShardSnapshot.Builder snapshot = image.snapshot.toBuilder();
        CompletableFuture<CopiedState> state = copier.copyIndexFiles()
                .thenCompose(ignored -> OpenTransactions.forgetAll(index, snapshot, transfer.destination()))
                .thenCompose(ignored -> {
                    IndexWriter.getFiles(snapshot.getManifest())
                            .forEach(name -> transfer.requiredKeys().addKey(image.getKey(name)));
                    return copier.copyRegisteredObjects(
                            index, snapshot.getOpenPacksMap().keySet());
                })
                .thenCompose(ignored -> index.read(view -> new CopiedState(
                        transfer,
                        image,
                        snapshot.clearObjectFingerprints()
                                .addAllObjectFingerprints(inventory.listFingerprints())
                                .build(),
                        snapshot.getOpenPacksMap().keySet().stream()
                                .map(name -> getPack(view, name))
                                .toList(),
                        timeNanos)));
        return SnapshotRetry.recoverMissing(state, missing -> {
            // An object that has been copied is read only from the destination.
            checkState(
                    !inventory.isVerified(missing.getKey()),
                    "The destination has lost the object '%s' during the run; run the command again",
                    missing.getKey());
            throw missing;
        });
    }

    private static BlockObject getPack(IndexView view, String name) {
        byte[] key = Keys.encode(name);
        return BlockRegistry.decodeObject(key, requireNonNull(view.get(Family.OBJECTS, key)));
    }

    private CompletableFuture<Void> writeSnapshot(
            CopiedState state, Function<BlockObject, CompletableFuture<ObjectContent>> packReader) {
        ShardSnapshot.Builder snapshot = state.snapshot.toBuilder();
        return Futures.collectResults(state.openPacks.stream().map(packReader).toList())
                .thenCompose(contents -> {
                    for (int index = 0; index < contents.size(); index++) {
                        snapshot.putOpenPacks(
                                state.openPacks.get(index).name(),
                                contents.get(index).body());
                    }
                    return state.transfer.writeObject(
                            ShardImage.getSnapshotKey(
                                    state.image.shard, head.footer().getStartedRun()),
                            ObjectContent.fromMessage(snapshot.build()));
                })
                .thenAccept(token -> {});
    }
}
