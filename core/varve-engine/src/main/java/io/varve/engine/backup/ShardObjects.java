package io.varve.engine.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.Keys;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** Enumerates the objects that a state of a shard needs. */
final class ShardObjects {
    private static final int MAX_BATCH_OBJECT_COUNT = 256;

    private ShardObjects() {}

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
    static CompletableFuture<Void> visitBlockObjects(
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

    static List<String> listSeals(IndexView view) {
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
