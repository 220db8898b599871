package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.BlockStore;
import io.varve.engine.block.PackReader;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ShardSnapshot;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.UnflushedBlocks;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Streams;
import io.varve.protocol.v1.BlockLocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads one state of a shard, from the cluster's store or from a backup. Confined to the event loop of {@code store}. */
final class ShardImage {
    final StoreClient store;
    final int shard;
    final Index index;
    final ShardSnapshot snapshot;
    private final BlockStore blockStore;
    private final Map<String, Supplier<CompletableFuture<ByteString>>> unflushedPackReaders = new HashMap<>();
    private int openPackSectionCount;

    /** Reads the index files of {@code snapshot} from {@code store}. */
    ShardImage(StoreClient store, IndexCache cache, int shard, ShardSnapshot snapshot) {
        this.store = store;
        this.shard = shard;
        this.blockStore = new BlockStore(store);
        this.snapshot = snapshot;
        this.index = new Index(store, cache, ShardLayout.getShardPrefix(shard), snapshot.getManifest());
        index.applyRecords(snapshot.getRecords());
    }

    static String getSnapshotKey(int shard, long run) {
        return ShardLayout.getObjectKey(shard, "snapshot/" + run);
    }

    static CompletableFuture<ShardImage> readBackup(StoreClient store, IndexCache cache, int shard, long run) {
        String key = getSnapshotKey(shard, run);
        return ObjectContent.readObject(store, key)
                .thenApply(content -> new ShardImage(
                        store, cache, shard, ObjectFormat.parseMessage(key, content.footer(), ShardSnapshot.parser())));
    }

    /** Returns a state of the source with every decision that is durable now. */
    static CompletableFuture<ShardImage> readLatest(Transfer transfer, Streams streams, int shard) {
        StoreClient store = transfer.source();
        LogReplica replica = new LogReplica(new ShardLog(store, shard), streams, transfer.cache());
        return replica.catchUp().thenApply(ignored -> {
            Root root = replica.getRoot();
            checkState(
                    root.legacyCheckpoint() == null,
                    "Shard %s still has a log of format version 1; a node of this release must write a checkpoint first",
                    shard);
            UnflushedBlocks blocks = replica.getUnflushedBlocks();
            ShardSnapshot.Builder snapshot = ShardSnapshot.newBuilder()
                    .setLogPosition(replica.getEndPosition())
                    .setManifest(root.manifest())
                    .setRecords(ByteString.copyFrom(Lists.transform(blocks.sections(), LogSection::getRecords))
                            .concat(BlockRegistry.registerOpenPacks(blocks).toRecords()));
            List<UnflushedBlocks.Pack> packs = blocks.listPacks();
            packs.stream()
                    .filter(pack -> !pack.isClosed())
                    .forEach(pack -> snapshot.putOpenPacks(ShardLayout.getPackName(pack.position()), ByteString.EMPTY));
            ShardImage image = new ShardImage(store, transfer.cache(), shard, snapshot.build());
            packs.forEach(pack -> image.unflushedPackReaders.put(
                    ShardLayout.getPackName(pack.position()),
                    Suppliers.memoize(() -> PackReader.readPackBody(store, root, pack.sections()))));
            image.openPackSectionCount = packs.stream()
                    .filter(pack -> !pack.isClosed())
                    .mapToInt(pack -> pack.sections().size())
                    .sum();
            return image;
        });
    }

    /** Returns the number of store reads that the open packs cost until the leader stores them. */
    int getOpenPackSectionCount() {
        return openPackSectionCount;
    }

    /** Like {@link #readObject}, but fails with {@code MissingObjectException} if {@code object} is still only in segments. */
    CompletableFuture<ObjectContent> readStoredObject(BlockObject object) {
        return ObjectContent.readAnyCopy(store, getKey(object.name()), object);
    }

    String getKey(String name) {
        return ShardLayout.getObjectKey(shard, name);
    }

    /** Returns {@code object} with verified blocks. */
    CompletableFuture<ObjectContent> readObject(BlockObject object) {
        String key = getKey(object.name());
        return readBlocks(
                object.name(),
                () -> readStoredObject(object),
                body -> ObjectContent.fromBlocks(body).retainBlocks(key, object));
    }

    CompletableFuture<ByteString> readBlock(BlockLocation location) {
        int offset = Math.toIntExact(location.getOffset());
        return readBlocks(
                location.getObject(),
                () -> blockStore.readBlock(shard, location),
                body -> body.substring(offset, offset + location.getSize()));
    }

    /** Applies {@code extractor} to the body of the pack {@code name} if that is not an object of its own. */
    private <T> CompletableFuture<T> readBlocks(
            String name, Supplier<CompletableFuture<T>> objectReader, Function<ByteString, T> extractor) {
        Supplier<CompletableFuture<ByteString>> segmentReader = unflushedPackReaders.get(name);
        if (segmentReader == null) {
            ByteString body = name.equals(snapshot.getOpenPackName())
                    ? snapshot.getOpenPackBody()
                    : snapshot.getOpenPacksMap().get(name);
            return body == null ? objectReader.get() : completedFuture(body).thenApply(extractor);
        }
        // A segment is trimmed only after its pack is stored (S5), so these three reads cannot all miss.
        // Until then, the object can also be one that a discarded run has left.
        return SnapshotRetry.recoverFrom(
                CorruptObjectException.class,
                objectReader.get(),
                unflushed -> SnapshotRetry.recoverMissing(
                        segmentReader.get().thenApply(extractor), trimmed -> objectReader.get()));
    }
}
