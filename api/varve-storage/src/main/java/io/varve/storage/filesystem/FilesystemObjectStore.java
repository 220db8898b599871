package io.varve.storage.filesystem;

import io.varve.storage.ByteRange;
import io.varve.storage.CancellableStore;
import io.varve.storage.DeleteResult;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ReplaceableStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A durable store in one directory of a local POSIX filesystem, which any number of processes may share. */
public final class FilesystemObjectStore implements CancellableStore, FingerprintedStore, ReplaceableStore {
    private static final int THREAD_COUNT = 32;
    private static final int MAX_QUEUED_OPERATIONS = 16_384;
    private static final int TIMEOUT_SECONDS = 60;

    private final Path root;
    private final RootIdentity identity;
    private final ObjectFiles files;
    private final DirectoryLister lister;
    private final ThreadPoolExecutor executor;

    /** Opens the store in {@code directory}, which the first write creates. */
    public FilesystemObjectStore(Path directory) {
        root = directory.toAbsolutePath();
        identity = new RootIdentity(root);
        files = new ObjectFiles(root, identity);
        lister = new DirectoryLister(root);
        executor = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_OPERATIONS),
                task -> {
                    Thread thread = new Thread(task, "varve-filesystem-store");
                    thread.setDaemon(true);
                    return thread;
                });
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        StoreKeys.checkKey(key);
        return submitOperation("get of " + key, () -> files.readObject(key, range), context);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return submitWrite(key, null, body, context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return submitWrite(key, token, ObjectBody.of(bytes), new RequestContext());
    }

    private CompletableFuture<WriteResult> submitWrite(
            String key, @Nullable String expectedToken, ObjectBody body, RequestContext context) {
        StoreKeys.checkKey(key);
        return runOperation(() -> files.writeObject(key, expectedToken, body), context)
                .exceptionally(
                        failure -> describeFailure("write of " + key, failure).toWriteResult());
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        return submitOperation("list of " + prefix, () -> {
            // An erasure ends with listings, and must not leave the temporary file of a killed process.
            files.deleteAbandonedFiles();
            return lister.listPage(prefix, continuation);
        });
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        List<String> copy = List.copyOf(keys);
        return submitOperation("delete of " + copy.size() + " keys", () -> files.deleteObjects(copy));
    }

    @Override
    public CompletableFuture<String> readFingerprint(String key) {
        return submitOperation("read of the inode numbers", () -> identity.readFingerprint(key));
    }

    /** A tool can keep a file's modification time, but not its change time. */
    @Override
    public CompletableFuture<Optional<Instant>> readWriteTime(String key) {
        StoreKeys.checkKey(key);
        return submitOperation(
                "read of the change time of " + key,
                () -> Optional.of(((FileTime) Files.getAttribute(root.resolve(key), "unix:ctime")).toInstant()));
    }

    @Override
    public void allowReplacement() {
        identity.allowReplacement();
    }

    interface Operation<T> {
        T run() throws IOException;
    }

    private <T> CompletableFuture<T> submitOperation(String description, Operation<T> operation) {
        return submitOperation(description, operation, new RequestContext());
    }

    private <T> CompletableFuture<T> submitOperation(
            String description, Operation<T> operation, RequestContext context) {
        return runOperation(operation, context).exceptionally(failure -> {
            throw describeFailure(description, failure);
        });
    }

    // An error from a local filesystem, such as ENOSPC or EACCES, rarely ends without an operator.
    private static StorageException describeFailure(String description, Throwable failure) {
        WriteResult.Reason reason =
                failure instanceof IOException ? WriteResult.Reason.REFUSED : WriteResult.Reason.OTHER;
        return new StorageException("Filesystem " + description + " failed: " + failure, failure, reason, 0);
    }

    /** Cancellation ends only an operation that is still queued. */
    private <T> CompletableFuture<T> runOperation(Operation<T> operation, RequestContext context) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable task = () -> {
            try {
                // The first check protects another store at this path, and the second one validates the result.
                identity.verifyRoot();
                T value = operation.run();
                identity.verifyRoot();
                result.complete(value);
            } catch (IOException | RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        };
        try {
            executor.execute(task);
            context.addCancellationListener(() -> {
                if (executor.remove(task)) {
                    result.completeExceptionally(new CancellationException("the request was cancelled"));
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(new RejectedExecutionException(
                    executor.isShutdown() ? "the store is closed" : MAX_QUEUED_OPERATIONS + " operations are queued",
                    e));
        }
        // Its retry replaces an operation that has timed out in the queue.
        result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).whenComplete((value, failure) -> {
            if (failure instanceof TimeoutException) {
                executor.remove(task);
            }
        });
        return result;
    }

    /** Waits up to 5 seconds for submitted operations, so that the caller can then remove the directory. */
    @Override
    public void close() {
        executor.shutdown();
        try {
            executor.awaitTermination(5, TimeUnit.SECONDS);
            identity.closeFiles();
            identity.getWriteCounter().deleteFiles();
        } catch (IOException e) {
            // No process reads the file that remains.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
