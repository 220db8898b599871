package io.varve.engine.fsck;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.catalog.Blocks;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexCache;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.UnflushedBlocks;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the state of a shard from the store, in bounded pages, while its leader may replace index files. */
final class ShardScanner {
    private static final int MAX_PAGE_ENTRIES = 16_384;
    private static final long MAX_PAGE_BYTES = 16 << 20;

    /** A check pins nothing, so nodes that delete their log or index files faster than it reads them make it repeat forever. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(30);

    /** Above every key: no name contains the byte 0xFF, and no number starts with it. */
    private static final byte[] END_KEY = Keys.getNamesEnd();

    record Entry(ByteString key, ByteString value) {}

    private final StoreClient store;
    private final int shard;
    private final String prefix;
    private final LogReplica replica;
    private @Nullable Index snapshot;
    private Set<String> snapshotFiles = new HashSet<>();
    private @Nullable UnflushedBlocks unflushedBlocks;
    private int snapshotCount;
    private long startPosition;
    private long startGeneration;

    ShardScanner(ShardLog log, Streams streams, IndexCache cache) {
        this.store = log.store();
        this.shard = log.shard();
        this.prefix = ShardLayout.getShardPrefix(log.shard());
        this.replica = new LogReplica(log, streams, cache);
    }

    /** Opens the first snapshot. */
    CompletableFuture<Void> startScans() {
        return limitDuration(openSnapshot())
                // The scans report an error of this read.
                .thenCompose(ignored ->
                        readSnapshot(ShardCounter.UPLOAD_GENERATION::get).exceptionally(error -> Long.MAX_VALUE))
                .thenAccept(generation -> {
                    startGeneration = generation;
                    startPosition = replica.getEndPosition();
                });
    }

    /** Returns whether the block object {@code name} is newer than the check. A check that read those could fall behind forever. */
    boolean isNewObject(String name) {
        return ShardLayout.parsePackPosition(name).orElse(0L) > startPosition
                || ShardLayout.parseGeneration(name).orElse(0L) > startGeneration;
    }

    /** Makes the latest durable state the one that scans read. */
    private CompletableFuture<Void> openSnapshot() {
        return replica.catchUp().thenRun(() -> {
            snapshot = replica.copyIndex();
            unflushedBlocks = replica.getUnflushedBlocks().copy();
            snapshot.applyBatch(BlockRegistry.registerOpenPacks(unflushedBlocks));
            snapshotFiles = IndexWriter.getFiles(getRoot().manifest());
            snapshotCount++;
        });
    }

    /** Returns whether all scans so far have read one state. */
    boolean isSingleSnapshot() {
        return snapshotCount == 1;
    }

    /** Passes each page of {@code family} to {@code visitor}. {@code weigher} gives the bytes that visiting a value needs. */
    CompletableFuture<Void> scanFamily(
            Family family, ToLongFunction<ByteString> weigher, Function<List<Entry>, CompletableFuture<?>> visitor) {
        AtomicReference<byte[]> fromKey = new AtomicReference<>(new byte[0]);
        return Futures.repeatWhile(
                () -> readSnapshot(view -> readPage(view.scan(family, requireNonNull(fromKey.get()), END_KEY), weigher))
                        .thenCompose(entries -> {
                            if (entries.isEmpty()) {
                                return CompletableFuture.completedFuture(false);
                            }
                            fromKey.set(getNextKey(family, entries.get(entries.size() - 1)));
                            return visitor.apply(entries).thenApply(ignored -> true);
                        }),
                store.getEventLoop());
    }

    /** A table's blocks are in the order of their addition, so a new one ends the scan of its table. */
    private byte[] getNextKey(Family family, Entry last) {
        if ((family == Family.BLOCKS || family == Family.REMOVED_BLOCKS)
                && isNewObject(
                        Blocks.decodeBlock(family, last.value()).getLocation().getObject())) {
            return Bytes.concat(
                    last.key().substring(0, last.key().size() - Long.BYTES).toByteArray(), END_KEY);
        }
        return Arrays.copyOf(last.key().toByteArray(), last.key().size() + 1);
    }

    /** Reads the snapshot, or a later one if its index files have been reclaimed. */
    <T> CompletableFuture<T> readSnapshot(Function<IndexView, T> reader) {
        return limitDuration(readWithRetries(reader));
    }

    private <T> CompletableFuture<T> readWithRetries(Function<IndexView, T> reader) {
        return requireNonNull(snapshot)
                .read(reader)
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException missing
                        ? openSnapshot()
                                .thenCompose(ignored -> snapshotFiles.contains(getName(missing.getKey()))
                                        ? CompletableFuture.failedFuture(error)
                                        : readWithRetries(reader))
                        : CompletableFuture.failedFuture(error));
    }

    /** Reads a state that includes everything that is durable now, and thus the cause of every deletion so far (R14). */
    <T> CompletableFuture<T> readLatest(Function<IndexView, T> reader) {
        return limitDuration(replica.readLatest(reader));
    }

    private <T> CompletableFuture<T> limitDuration(CompletableFuture<T> read) {
        if (read.isDone()) {
            return read;
        }
        CompletableFuture<T> result = read.copy();
        Cancellable timer = store.getEventLoop()
                .schedule(
                        READ_TIMEOUT.toNanos(),
                        () -> result.completeExceptionally(new StorageException(
                                "A read of shard " + shard + " did not end in " + READ_TIMEOUT.toMinutes()
                                        + " minutes. Its leader may delete objects faster than fsck reads them;"
                                        + " run fsck closer to the store, or raise the nodes' --checkpoint-interval and --sweep-interval",
                                null)));
        return result.whenComplete((value, error) -> timer.cancel());
    }

    /** Returns the blocks of the snapshot that may be only in their segments. */
    UnflushedBlocks getUnflushedBlocks() {
        return requireNonNull(unflushedBlocks);
    }

    /** Returns whether the latest state has blocks in the pack {@code name}, but has not registered it yet. */
    boolean isOpenPack(String name) {
        return replica.getUnflushedBlocks().listPacks().stream()
                .anyMatch(pack -> !pack.isClosed()
                        && ShardLayout.getPackName(pack.position()).equals(name));
    }

    Root getRoot() {
        return replica.getRoot();
    }

    StoreClient getStore() {
        return store;
    }

    String getKey(String name) {
        return ShardLayout.getObjectKey(shard, name);
    }

    String getName(String key) {
        return key.substring(prefix.length());
    }

    private static List<Entry> readPage(Cursor cursor, ToLongFunction<ByteString> weigher) {
        List<Entry> entries = new ArrayList<>();
        long byteCount = 0;
        while (entries.size() < MAX_PAGE_ENTRIES && byteCount < MAX_PAGE_BYTES && cursor.next()) {
            entries.add(new Entry(ByteString.copyFrom(cursor.getKey()), cursor.getValue()));
            byteCount += weigher.applyAsLong(cursor.getValue());
        }
        return entries;
    }
}
