package io.varve.engine.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexFiles;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.Keys;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Enumerates the objects that a state of a shard needs. */
final class ShardObjects {
    private static final int MAX_BATCH_OBJECT_COUNT = 256;

    private static final int PARALLEL_INDEX_FILE_COUNT = 4;
    private static final int PARALLEL_OBJECT_COUNT = 32;
    private static final int MAX_SMALL_OBJECT_BYTES = 128 << 10;

    /**
     * One immutable object. Both readers verify it.
     *
     * @param contentHash a hash of what they verify it against
     * @param copyReader reads it from another store than the image's
     */
    record Item(
            String key,
            long contentHash,
            boolean mayBeLarge,
            Supplier<CompletableFuture<ObjectContent>> originalReader,
            Function<StoreClient, CompletableFuture<ObjectContent>> copyReader) {
        CompletableFuture<ObjectContent> readOriginal() {
            return originalReader.get();
        }
    }

    /** Several calls are in progress at a time. */
    interface Visitor {
        CompletableFuture<Void> visitObject(Item object);
    }

    private ShardObjects() {}

    static CompletableFuture<Void> visitIndexFiles(ShardImage image, Visitor visitor) {
        IndexFiles files = new IndexFiles(image.snapshot.getManifest());
        return visitFiles(
                image,
                files.getNames(),
                files::hashLayouts,
                (store, name) -> ObjectContent.readObject(
                        store, image.getKey(name), body -> files.verifyFile(name, image.getKey(name), body)),
                visitor);
    }

    /** Visits the seals and the block objects that {@code index} registers, except {@code excludedNames}. */
    static CompletableFuture<Void> visitRegisteredObjects(
            ShardImage image, Index index, Set<String> excludedNames, Visitor visitor) {
        EventLoop eventLoop = image.store.getEventLoop();
        return index.read(ShardObjects::listSeals)
                .thenCompose(names -> visitFiles(
                        image,
                        names,
                        name -> 0,
                        (store, name) -> ObjectContent.readObject(store, image.getKey(name)),
                        visitor))
                .thenCompose(ignored -> visitBlockObjects(index, eventLoop, objects -> {
                    objects.removeIf(object -> excludedNames.contains(object.name()));
                    return Futures.runConcurrently(
                            objects,
                            PARALLEL_OBJECT_COUNT,
                            object -> visitor.visitObject(describeBlockObject(image, object)),
                            eventLoop);
                }));
    }

    private static Item describeBlockObject(ShardImage image, BlockObject object) {
        String key = image.getKey(object.name());
        int bodySize = object.computeBodySize();
        return new Item(
                key,
                (long) bodySize << Integer.SIZE
                        | Integer.toUnsignedLong(object.entry().getChecksumSum()),
                bodySize > MAX_SMALL_OBJECT_BYTES,
                () -> image.readObject(object),
                store -> ObjectContent.readAnyCopy(store, key, object));
    }

    private static CompletableFuture<Void> visitFiles(
            ShardImage image,
            List<String> names,
            ToLongFunction<String> contentHasher,
            BiFunction<StoreClient, String, CompletableFuture<ObjectContent>> reader,
            Visitor visitor) {
        return Futures.runConcurrently(
                names,
                PARALLEL_INDEX_FILE_COUNT,
                name -> visitor.visitObject(new Item(
                        image.getKey(name),
                        contentHasher.applyAsLong(name),
                        /* mayBeLarge= */ true,
                        () -> reader.apply(image.store, name),
                        store -> reader.apply(store, name))),
                image.store.getEventLoop());
    }

    /** Passes the name of each index file, seal and block object of {@code image} to {@code visitor}. */
    static CompletableFuture<Void> visitNames(ShardImage image, Consumer<String> visitor) {
        IndexWriter.getFiles(image.snapshot.getManifest()).forEach(visitor);
        return image.index.read(ShardObjects::listSeals).thenCompose(seals -> {
            seals.forEach(visitor);
            return visitBlockObjects(image.index, image.store.getEventLoop(), objects -> {
                objects.forEach(object -> visitor.accept(object.name()));
                return completedFuture(null);
            });
        });
    }

    /** Passes the block objects that {@code index} registers to {@code visitor}, one batch at a time. */
    private static CompletableFuture<Void> visitBlockObjects(
            Index index, EventLoop eventLoop, Function<List<BlockObject>, CompletableFuture<Void>> visitor) {
        AtomicReference<byte[]> nextKey = new AtomicReference<>(Keys.encode(""));
        return Futures.repeatWhile(
                () -> index.read(view -> listBlockObjects(view, requireNonNull(nextKey.get())))
                        .thenCompose(objects -> {
                            if (objects.isEmpty()) {
                                return completedFuture(false);
                            }
                            nextKey.set(Keys.getPrefixEnd(
                                    Keys.encode(objects.get(objects.size() - 1).name())));
                            return visitor.apply(objects).thenApply(ignored -> true);
                        }),
                eventLoop);
    }

    private static List<String> listSeals(IndexView view) {
        Cursor cursor = view.scan(Family.SEALS, Keys.encode(""), Keys.getNamesEnd());
        List<String> names = new ArrayList<>();
        while (cursor.next()) {
            names.addAll(LogRetention.getSealNames(cursor.getKey(), cursor.getValue()));
        }
        return names;
    }

    private static List<BlockObject> listBlockObjects(IndexView view, byte[] startKey) {
        Cursor cursor = view.scan(Family.OBJECTS, startKey, Keys.getNamesEnd());
        List<BlockObject> objects = new ArrayList<>();
        while (objects.size() < MAX_BATCH_OBJECT_COUNT && cursor.next()) {
            objects.add(BlockRegistry.decodeObject(cursor.getKey(), cursor.getValue()));
        }
        return objects;
    }
}
