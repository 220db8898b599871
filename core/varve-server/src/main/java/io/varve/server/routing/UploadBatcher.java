package io.varve.server.routing;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.engine.catalog.SteppedCommitter;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** Groups concurrent commits of one database, so that their blocks share an upload. See journal/shared-uploads.md. Thread-safe. */
final class UploadBatcher {
    private static final int FULL_BATCH_BYTES = 512 << 10;

    /** Each commit rewrites the index entry of the object, which lists all its blocks. */
    private static final int FULL_BATCH_BLOCK_COUNT = 64;

    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private final EventLoop eventLoop;
    private final BiFunction<ShardRoute, List<Request>, CompletableFuture<List<Request>>> uploader;

    @GuardedBy("this")
    private final Map<String, Batch> batchesByDatabase = new HashMap<>();

    /** {@code uploader} stores the blocks of a batch, and returns its requests with locations in place of them. */
    UploadBatcher(
            Environment environment, BiFunction<ShardRoute, List<Request>, CompletableFuture<List<Request>>> uploader) {
        this.uploader = uploader;
        eventLoop = environment.newEventLoop();
    }

    /** Returns {@code request} with locations in place of its blocks, once they are stored. */
    CompletableFuture<Request> uploadBlocks(ShardRoute route, Request request) {
        if (Requests.countBlockBytes(request) >= FULL_BATCH_BYTES || !canShare(request)) {
            return uploader.apply(route, List.of(request)).thenApply(uploaded -> uploaded.get(0));
        }
        Batch batch;
        CompletableFuture<Request> result;
        synchronized (this) {
            batch = batchesByDatabase.computeIfAbsent(request.getDatabase(), database -> openBatch(route, database));
            result = batch.addRequest(request);
            if (batch.byteCount < FULL_BATCH_BYTES && batch.blockCount < FULL_BATCH_BLOCK_COUNT) {
                return result;
            }
            batchesByDatabase.remove(request.getDatabase());
        }
        batch.closed.complete(null);
        return result;
    }

    /** Journals and stepped commits own whole objects. */
    private static boolean canShare(Request request) {
        return request.hasCommit()
                && !request.getCommit().hasTransaction()
                && !SteppedCommitter.mayNeedSteps(request, /* isUploaded= */ true);
    }

    private Batch openBatch(ShardRoute route, String database) {
        Batch batch = new Batch(route);
        eventLoop.schedule(MAX_WAIT_NANOS, () -> {
            synchronized (this) {
                batchesByDatabase.remove(database, batch);
            }
            batch.closed.complete(null);
        });
        return batch;
    }

    private final class Batch {
        final List<Request> requests = new ArrayList<>();
        final CompletableFuture<Void> closed = new CompletableFuture<>();
        final CompletableFuture<List<Request>> upload;
        long byteCount;
        int blockCount;

        Batch(ShardRoute route) {
            upload = closed.thenCompose(ignored -> uploader.apply(route, requests));
        }

        CompletableFuture<Request> addRequest(Request request) {
            int index = requests.size();
            requests.add(request);
            byteCount += Requests.countBlockBytes(request);
            blockCount += Requests.getChanges(request).stream()
                    .mapToInt(TableChange::getAddedBlocksCount)
                    .sum();
            return upload.thenApply(uploaded -> uploaded.get(index));
        }
    }
}
