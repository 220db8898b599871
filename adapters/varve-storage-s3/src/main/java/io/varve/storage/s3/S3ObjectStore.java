package io.varve.storage.s3;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The S3 adapter for one endpoint. It sends each request once; retries are the caller's (R1). */
final class S3ObjectStore implements ObjectStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final String storePrefix;
    private final S3Requests requests;
    private final HttpTransport transport;

    S3ObjectStore(String storePrefix, S3Requests requests, HttpTransport transport) {
        this.storePrefix = storePrefix;
        this.requests = requests;
        this.transport = transport;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        StoreKeys.checkKey(key);
        return describeFailure(
                "get", key, fetchRange(key, range).thenApply(response -> S3Responses.parseGet(response, range)));
    }

    // Status 416 carries no token, so ask for the last byte instead. If there is none, the object is empty.
    private CompletableFuture<HttpReply> fetchRange(String key, ByteRange range) {
        return transport
                .sendRequest(() -> requests.createGet(storePrefix + key, range))
                .thenCompose(response -> response.status() != RANGE_NOT_SATISFIABLE || range instanceof ByteRange.All
                        ? CompletableFuture.completedFuture(response)
                        : fetchRange(
                                key, range instanceof ByteRange.Slice ? new ByteRange.Suffix(1) : ByteRange.all()));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return putObject(key, "If-None-Match", "*", bytes.slice());
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return putObject(key, "If-Match", '"' + token + '"', bytes.slice());
    }

    private CompletableFuture<WriteResult> putObject(
            String key, String conditionHeader, String conditionValue, ByteBuffer bytes) {
        StoreKeys.checkKey(key);
        return transport
                .sendRequest(() -> requests.createPut(storePrefix + key, conditionHeader, conditionValue, bytes))
                .thenApply(response -> S3Responses.parsePut(response, key))
                .exceptionally(failure ->
                        new WriteResult.Unknown(WriteResult.Reason.OTHER, formatFailure("write", key, failure)));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        return describeFailure(
                "list",
                prefix,
                transport
                        .sendRequest(() -> requests.createList(storePrefix + prefix, continuation))
                        .thenApplyAsync(
                                response -> S3Responses.parseList(response, storePrefix),
                                transport.getWorkerExecutor()));
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(new DeleteResult(Map.of()));
        }
        List<String> copy = List.copyOf(keys);
        return describeFailure(
                "delete",
                copy.size() + " keys starting with " + copy.get(0),
                transport
                        .sendRequest(() -> requests.createDelete(storePrefix, copy))
                        .thenApply(response -> S3Responses.parseDelete(response, storePrefix)));
    }

    private static <T> CompletableFuture<T> describeFailure(
            String operation, String subject, CompletableFuture<T> result) {
        return result.exceptionally(failure -> {
            throw new StorageException(formatFailure(operation, subject, failure), failure.getCause());
        });
    }

    private static String formatFailure(String operation, String subject, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return "S3 " + operation + " of " + subject + " failed: "
                + (cause instanceof StorageException ? cause.getMessage() : cause);
    }

    @Override
    public void close() {
        transport.close();
    }
}
