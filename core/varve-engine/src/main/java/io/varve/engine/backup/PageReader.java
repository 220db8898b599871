package io.varve.engine.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.format.BackupPage;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockLocation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one database from a state of its shard. Confined to the image's event loop. */
final class PageReader {
    private static final int PARALLEL_BLOCK_COUNT = 64;

    private final ShardImage image;
    private final String database;
    private BackupPage.@Nullable Entry lastEntry;

    PageReader(ShardImage image, String database) {
        this.image = image;
        this.database = database;
    }

    /** Passes each page, without its blocks, to {@code visitor}, in order and with up to {@code parallelCount} visits in progress. */
    CompletableFuture<Void> visitPages(int parallelCount, Function<BackupPage, CompletableFuture<Void>> visitor) {
        Queue<CompletableFuture<Void>> visits = new ArrayDeque<>();
        return Futures.repeatWhile(
                        () -> image.index
                                .read(view -> DatabaseExport.readPage(view, database, lastEntry))
                                .thenCompose(page -> {
                                    if (page.getEntriesCount() == 0) {
                                        return completedFuture(false);
                                    }
                                    lastEntry = page.getEntries(page.getEntriesCount() - 1);
                                    visits.add(visitor.apply(page));
                                    return visits.size() < parallelCount
                                            ? completedFuture(true)
                                            : visits.remove().thenApply(ignored -> true);
                                }),
                        image.store.getEventLoop())
                // No visit may outlast a failure, because the caller can start again.
                .exceptionally(error -> {
                    visits.add(CompletableFuture.failedFuture(error));
                    return null;
                })
                .thenCompose(ignored -> CompletableFuture.allOf(visits.toArray(CompletableFuture<?>[]::new)));
    }

    CompletableFuture<BackupPage> addBlocks(BackupPage page) {
        Map<BlockLocation, ByteString> blocks = new HashMap<>();
        return image.index
                .read(view -> DatabaseExport.locateBlocks(view, database, page))
                .thenCompose(locations -> Futures.runConcurrently(
                                locations,
                                PARALLEL_BLOCK_COUNT,
                                location -> image.readBlock(location).thenAccept(block -> blocks.put(location, block)),
                                image.store.getEventLoop())
                        .thenApply(ignored -> page.toBuilder()
                                .addAllBlocks(
                                        locations.stream().map(blocks::get).toList())
                                .build()));
    }
}
