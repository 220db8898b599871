package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.block.BlockObject;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexFiles;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Copies the immutable objects of a shard that the destination lacks. Confined to the transfer's event loop. */
final class ShardCopier {
    private static final int PARALLEL_INDEX_FILE_COUNT = 4;
    private static final int PARALLEL_OBJECT_COUNT = 32;
    private static final int MAX_SMALL_OBJECT_BYTES = 128 << 10;

    private final Transfer transfer;
    private final ShardImage image;
    private final IndexFiles indexFiles;
    private final Set<String> storedKeys;
    private final Set<String> verifiedKeys;

    /** {@code storedKeys} holds the shard's keys in the destination, and receives those of the copies. {@code verifiedKeys} holds those that this run has written or read. */
    ShardCopier(Transfer transfer, ShardImage image, Set<String> storedKeys, Set<String> verifiedKeys) {
        this.verifiedKeys = verifiedKeys;
        this.transfer = transfer;
        this.image = image;
        this.indexFiles = new IndexFiles(image.snapshot.getManifest());
        this.storedKeys = storedKeys;
    }

    CompletableFuture<Void> copyIndexFiles() {
        return copyNames(indexFiles.getNames(), this::readIndexFile);
    }

    private CompletableFuture<ObjectContent> readIndexFile(StoreClient store, String name) {
        String key = image.getKey(name);
        return ObjectContent.readObject(store, key, body -> indexFiles.verifyFile(name, key, body));
    }

    /** Copies the seals and the block objects that {@code index} registers, except {@code excludedNames}. */
    CompletableFuture<Void> copyRegisteredObjects(Index index, Set<String> excludedNames) {
        EventLoop eventLoop = image.store.getEventLoop();
        return index.read(ShardObjects::listSeals)
                .thenCompose(
                        names -> copyNames(names, (store, name) -> ObjectContent.readObject(store, image.getKey(name))))
                .thenCompose(ignored -> ShardObjects.visitBlockObjects(index, eventLoop, objects -> {
                    objects.removeIf(object -> excludedNames.contains(object.name()));
                    return Futures.runConcurrently(objects, PARALLEL_OBJECT_COUNT, this::copyBlockObject, eventLoop);
                }));
    }

    private CompletableFuture<Void> copyBlockObject(BlockObject object) {
        String key = image.getKey(object.name());
        return copyObject(
                key,
                object.computeBodySize() > MAX_SMALL_OBJECT_BYTES,
                () -> image.readObject(object),
                () -> ObjectContent.readAnyCopy(transfer.destination(), key, object));
    }

    private CompletableFuture<Void> copyNames(
            List<String> names, BiFunction<StoreClient, String, CompletableFuture<ObjectContent>> reader) {
        return Futures.runConcurrently(
                names,
                PARALLEL_INDEX_FILE_COUNT,
                name -> copyObject(
                        image.getKey(name),
                        /* mayBeLarge= */ true,
                        () -> reader.apply(image.store, name),
                        () -> reader.apply(transfer.destination(), name)),
                image.store.getEventLoop());
    }

    private CompletableFuture<Void> copyObject(
            String key,
            boolean mayBeLarge,
            Supplier<CompletableFuture<ObjectContent>> reader,
            Supplier<CompletableFuture<ObjectContent>> copyReader) {
        if (verifiedKeys.contains(key)) {
            transfer.recordReuse(key);
            return completedFuture(null);
        }
        Supplier<CompletableFuture<Void>> copy = () -> storedKeys.contains(key)
                ? awaitVerification(key, copyReader.get())
                : reader.get().thenCompose(content -> transfer.writeObject(key, content));
        return (mayBeLarge ? transfer.runLargeCopy(copy) : copy.get()).thenRun(() -> {
            storedKeys.add(key);
            verifiedKeys.add(key);
        });
    }

    /** An object with other content is not replaced, because the published backup may need it as it is. */
    private CompletableFuture<Void> awaitVerification(String key, CompletableFuture<ObjectContent> read) {
        return ObjectContent.findIntact(read).thenAccept(content -> {
            checkState(
                    content.isPresent(),
                    "The destination's object '%s' differs from the source's. If it is damaged, delete it there and run the command again; if it is from another copy of the store, use another URI",
                    key);
            transfer.recordReuse(key);
        });
    }
}
