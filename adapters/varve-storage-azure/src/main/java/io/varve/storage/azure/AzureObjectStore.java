package io.varve.storage.azure;

import com.azure.core.http.HttpHeaderName;
import com.azure.core.http.rest.PagedResponse;
import com.azure.core.util.DateTimeRfc1123;
import com.azure.storage.blob.BlobContainerAsyncClient;
import com.azure.storage.blob.BlobServiceAsyncClient;
import com.azure.storage.blob.models.BlobErrorCode;
import com.azure.storage.blob.models.BlobItem;
import com.azure.storage.blob.models.BlobListDetails;
import com.azure.storage.blob.models.BlobRequestConditions;
import com.azure.storage.blob.models.ListBlobsOptions;
import com.azure.storage.blob.options.BlockBlobSimpleUploadOptions;
import com.azure.storage.blob.specialized.BlockBlobAsyncClient;
import io.varve.storage.ByteRange;
import io.varve.storage.CancellableStore;
import io.varve.storage.DeleteResult;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.InspectableStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.TokenReader;
import io.varve.storage.WriteResult;
import io.varve.storage.internal.BodySlicer;
import io.varve.storage.internal.ErrorPages;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;

/** The Azure Blob Storage adapter. An object is a block blob, and its version token is the ETag. */
final class AzureObjectStore implements CancellableStore, InspectableStore, FingerprintedStore, TokenReader {
    /** With soft delete or versioning, a listing also scans the deleted blobs under its prefix. */
    private static final int LIST_TIMEOUT_FACTOR = 3;

    private static final int PAGE_SIZE = 1000;
    private static final int MAX_CONCURRENT_DELETES = 32;

    private final BlobContainerAsyncClient container;
    private final String storePrefix;
    private final Duration requestTimeout;
    private volatile boolean isClosed;

    AzureObjectStore(AzureLocation location, BlobServiceAsyncClient service, Duration requestTimeout) {
        this.container = service.getBlobContainerAsyncClient(location.container());
        this.storePrefix = location.prefix();
        this.requestTimeout = requestTimeout;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        StoreKeys.checkKey(key);
        return startOperation(() -> new BlobReader(getBlob(key), range, requestTimeout, context).readRange())
                .map(Optional::of)
                .onErrorReturn(failure -> AzureErrors.hasCode(failure, BlobErrorCode.BLOB_NOT_FOUND), Optional.empty())
                .onErrorMap(failure -> AzureErrors.describeFailure("Azure get of " + key, failure))
                .toFuture();
    }

    @Override
    public CompletableFuture<Optional<String>> readToken(String key) {
        StoreKeys.checkKey(key);
        return startOperation(() -> AzureErrors.limitDuration(getBlob(key).getProperties(), requestTimeout))
                .map(properties -> {
                    ErrorPages.checkObjectType(properties.getContentType());
                    return Optional.of(AzureErrors.requireToken(properties.getETag()));
                })
                .onErrorReturn(failure -> AzureErrors.hasCode(failure, BlobErrorCode.BLOB_NOT_FOUND), Optional.empty())
                .onErrorMap(failure -> AzureErrors.describeFailure("Azure head of " + key, failure))
                .toFuture();
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return putBlob(key, new BlobRequestConditions().setIfNoneMatch("*"), body, context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return putBlob(
                key,
                new BlobRequestConditions().setIfMatch('"' + token + '"'),
                ObjectBody.of(bytes),
                new RequestContext());
    }

    private CompletableFuture<WriteResult> putBlob(
            String key, BlobRequestConditions conditions, ObjectBody body, RequestContext context) {
        StoreKeys.checkKey(key);
        return startOperation(() -> uploadBlob(key, conditions, body, context))
                .onErrorReturn(AzureObjectStore::isConditionFailure, new WriteResult.ConditionFailed())
                .onErrorResume(failure -> Mono.just(AzureErrors.describeFailure("Azure write of " + key, failure)
                        .toWriteResult()))
                .toFuture();
    }

    private Mono<WriteResult> uploadBlob(
            String key, BlobRequestConditions conditions, ObjectBody body, RequestContext context)
            throws NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("MD5");
        body.getParts().forEach(digest::update);
        return AzureErrors.monitorTransfer(
                        requestTimeout,
                        context,
                        progressListener -> getBlob(key)
                                .uploadWithResponse(new BlockBlobSimpleUploadOptions(
                                                copySlices(body).doOnNext(progressListener), body.getSize())
                                        .setContentMd5(digest.digest())
                                        .setRequestConditions(conditions)))
                .map(response -> new WriteResult.Applied(
                        AzureErrors.requireToken(response.getValue().getETag()),
                        parseDateMillis(response.getHeaders().getValue(HttpHeaderName.DATE))));
    }

    /** The slices are copies, because the HTTP client can read one after the body is released. */
    private static Flux<ByteBuffer> copySlices(ObjectBody body) {
        return Flux.generate(() -> new BodySlicer(body), (slicer, sink) -> {
            if (slicer.hasRemaining()) {
                sink.next(slicer.copyNextSlice());
            } else {
                sink.complete();
            }
            return slicer;
        });
    }

    private static OptionalLong parseDateMillis(@Nullable String date) {
        return date == null
                ? OptionalLong.empty()
                : OptionalLong.of(
                        new DateTimeRfc1123(date).getDateTime().toInstant().toEpochMilli());
    }

    // A lost create has status 409, and status 412 also reports a lease.
    private static boolean isConditionFailure(Throwable failure) {
        return Stream.of(
                        BlobErrorCode.BLOB_ALREADY_EXISTS,
                        BlobErrorCode.CONDITION_NOT_MET,
                        BlobErrorCode.BLOB_NOT_FOUND)
                .anyMatch(code -> AzureErrors.hasCode(failure, code));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        ListBlobsOptions options = new ListBlobsOptions()
                .setPrefix(storePrefix.isEmpty() && prefix.isEmpty() ? null : storePrefix + prefix)
                .setDetails(new BlobListDetails().setRetrieveMetadata(true))
                .setMaxResultsPerPage(PAGE_SIZE);
        // The SDK would prefetch the following page for a subscriber that requests more than one.
        return startOperation(() -> AzureErrors.limitDuration(
                        container
                                .listBlobs(options, continuation)
                                .byPage()
                                .take(1, true)
                                .single(),
                        requestTimeout.multipliedBy(LIST_TIMEOUT_FACTOR)))
                .map(this::convertPage)
                .onErrorMap(failure -> AzureErrors.describeFailure("Azure list of " + prefix, failure))
                .toFuture();
    }

    private ListPage convertPage(PagedResponse<BlobItem> page) {
        List<ListPage.Entry> entries = page.getValue().stream()
                // An account with a hierarchical namespace lists its directories too.
                .filter(blob ->
                        blob.getMetadata() == null || !blob.getMetadata().containsKey("hdi_isfolder"))
                .map(blob -> new ListPage.Entry(
                        blob.getName().substring(storePrefix.length()),
                        blob.getProperties().getContentLength(),
                        Objects.requireNonNullElse(blob.getProperties().getETag(), "")))
                .filter(entry -> StoreKeys.isValidKey(entry.key()))
                .toList();
        String marker = page.getContinuationToken();
        return new ListPage(entries, marker == null || marker.isEmpty() ? null : marker);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        return Flux.fromIterable(List.copyOf(keys))
                .flatMap(key -> deleteBlob(key).map(error -> Map.entry(key, error)), MAX_CONCURRENT_DELETES)
                .collectMap(Map.Entry::getKey, Map.Entry::getValue)
                .map(DeleteResult::fromErrors)
                .toFuture();
    }

    /** Returns the error, or nothing if the deletion is confirmed. */
    private Mono<StorageException> deleteBlob(String key) {
        return startOperation(() -> AzureErrors.limitDuration(getBlob(key).delete(), requestTimeout))
                .then(Mono.<StorageException>empty())
                .onErrorComplete(failure -> AzureErrors.hasCode(failure, BlobErrorCode.BLOB_NOT_FOUND))
                .onErrorResume(failure -> Mono.just(AzureErrors.describeFailure("Azure delete of " + key, failure)));
    }

    /** Azure's ETag depends on the write, and not on the content. */
    @Override
    public CompletableFuture<String> readFingerprint(String key) {
        return get(key, ByteRange.all())
                .thenApply(stored -> stored.orElseThrow(
                                () -> new StorageException("The blob '" + key + "' does not exist", null))
                        .token());
    }

    @Override
    public CompletableFuture<Optional<Instant>> readServerTime(String key) {
        return startOperation(
                        () -> AzureErrors.limitDuration(getBlob(key).getPropertiesWithResponse(null), requestTimeout))
                .map(response -> parseDateMillis(response.getHeaders().getValue(HttpHeaderName.DATE)).stream()
                        .mapToObj(Instant::ofEpochMilli)
                        .findFirst())
                .onErrorMap(failure -> AzureErrors.describeFailure("Azure get of " + key, failure))
                .toFuture();
    }

    @Override
    public CompletableFuture<List<StoreFinding>> inspectSettings() {
        return AccountSettings.inspectSettings(getBlob("probe/settings-" + UUID.randomUUID()), requestTimeout)
                .toFuture();
    }

    /** Keeps checksums, signing and token requests off the caller's thread. */
    private <T> Mono<T> startOperation(Callable<Mono<T>> operation) {
        return isClosed
                ? Mono.error(new StorageException("the store is closed", null))
                : Mono.fromCallable(operation)
                        .subscribeOn(Schedulers.boundedElastic())
                        .flatMap(Function.identity());
    }

    private BlockBlobAsyncClient getBlob(String key) {
        return container.getBlobAsyncClient(storePrefix + key).getBlockBlobAsyncClient();
    }

    /** Refuses further operations. The connections belong to the process, and close when they are idle. */
    @Override
    public void close() {
        isClosed = true;
    }
}
