package io.varve.storage.s3;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.varve.storage.ByteRange;
import io.varve.storage.CancellableStore;
import io.varve.storage.ConnectionAffinity;
import io.varve.storage.DeleteResult;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.InspectableStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.TokenReader;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The S3 adapter for one endpoint. It sends each request once; retries are the caller's (R1). */
final class S3ObjectStore
        implements CancellableStore, InspectableStore, ConnectionAffinity, FingerprintedStore, TokenReader {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final S3Location location;
    private final BucketClient client;
    private final AtomicBoolean hasEchoedChecksum;
    private final KeyPacer pacer;

    S3ObjectStore(S3Location location, BucketClient client) {
        this(location, client, new AtomicBoolean(), new KeyPacer(System::nanoTime));
    }

    private S3ObjectStore(S3Location location, BucketClient client, AtomicBoolean hasEchoedChecksum, KeyPacer pacer) {
        this.pacer = pacer;
        this.location = location;
        this.client = client;
        this.hasEchoedChecksum = hasEchoedChecksum;
    }

    @Override
    public <T> CompletableFuture<T> runOnOneConnection(Function<ObjectStore, CompletableFuture<T>> requests) {
        return client.leaseConnection(
                leased -> requests.apply(new S3ObjectStore(location, leased, hasEchoedChecksum, pacer)));
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        StoreKeys.checkKey(key);
        return describeFailure(
                "get",
                key,
                fetchRange(key, range, context).thenApply(response -> S3Responses.parseGet(response, range)));
    }

    @Override
    public CompletableFuture<Optional<String>> readToken(String key) {
        StoreKeys.checkKey(key);
        return describeFailure(
                "head",
                key,
                client.sendRequest(requests -> requests.createHead(key)).thenApply(S3Responses::parseHead));
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        StoreKeys.checkKey(key);
        return describeFailure(
                "head",
                key,
                client.sendRequest(requests -> requests.createChecksumHead(key)).thenApply(S3Responses::parseSummary));
    }

    // Status 416 carries no token, so ask for the last byte instead. If there is none, the object is empty.
    private CompletableFuture<S3Reply> fetchRange(String key, ByteRange range, RequestContext context) {
        return client.sendRequest(RequestKind.OTHER, context, requests -> requests.createGet(key, range))
                .thenCompose(response -> response.status() != RANGE_NOT_SATISFIABLE || range instanceof ByteRange.All
                        ? CompletableFuture.completedFuture(response)
                        : fetchRange(
                                key,
                                range instanceof ByteRange.Slice ? new ByteRange.Suffix(1) : ByteRange.all(),
                                context));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return putObject(key, "If-None-Match", "*", body, context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return putObject(key, "If-Match", '"' + token + '"', ObjectBody.of(bytes), new RequestContext());
    }

    private CompletableFuture<WriteResult> putObject(
            String key, String conditionHeader, String conditionValue, ObjectBody body, RequestContext context) {
        StoreKeys.checkKey(key);
        Supplier<CompletableFuture<S3Reply>> put = () -> client.sendRequest(
                RequestKind.classifyPut(body.getSize()),
                context,
                requests -> requests.createPut(key, conditionHeader, conditionValue, body));
        long delayNanos = pacer.getDelayNanos(key);
        CompletableFuture<S3Reply> reply = delayNanos == 0
                ? put.get()
                : CompletableFuture.supplyAsync(
                                put, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run))
                        .thenCompose(Function.identity());
        return reply.thenApply(response -> {
                    WriteResult result = S3Responses.parsePut(response);
                    if (result instanceof WriteResult.Applied) {
                        checkEchoedChecksum(response, S3Requests.encodeChecksum(body));
                    }
                    return result;
                })
                .exceptionally(failure -> StorageException.wrapFailure("S3 write of " + key, failure)
                        .toWriteResult())
                .whenComplete((result, failure) -> pacer.recordResult(key, result));
    }

    /** Some compatible servers echo no checksum. Once this one has, a reply without it is not from the store. */
    private void checkEchoedChecksum(S3Reply response, String expected) {
        String actual = response.headers().get(S3Requests.CHECKSUM_HEADER);
        if (actual == null ? hasEchoedChecksum.get() : !actual.equals(expected)) {
            throw new StorageException("the response has the checksum " + actual + "; expected " + expected, null);
        }
        if (actual != null) {
            hasEchoedChecksum.set(true);
        }
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        return describeFailure(
                "list",
                prefix,
                client.sendRequest(
                                RequestKind.LIST,
                                new RequestContext(),
                                requests -> requests.createList(prefix, continuation))
                        .thenApplyAsync(
                                response -> S3Responses.parseList(response, location.prefix()),
                                client.getWorkerExecutor()));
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
                client.sendRequest(requests -> requests.createDelete(copy))
                        .thenApply(response -> S3Responses.parseDelete(response, location.prefix())));
    }

    private static <T> CompletableFuture<T> describeFailure(
            String operation, String subject, CompletableFuture<T> result) {
        return result.exceptionally(failure -> {
            throw StorageException.wrapFailure("S3 " + operation + " of " + subject, failure);
        });
    }

    @Override
    public CompletableFuture<String> readFingerprint(String key) {
        return readWriteTime(key).thenApply(time -> time.map(Instant::toString).orElse(""));
    }

    @Override
    public CompletableFuture<Optional<Instant>> readWriteTime(String key) {
        return readDateHeader(key, HttpHeaderNames.LAST_MODIFIED);
    }

    @Override
    public CompletableFuture<Optional<Instant>> readServerTime(String key) {
        return readDateHeader(key, HttpHeaderNames.DATE);
    }

    private CompletableFuture<Optional<Instant>> readDateHeader(String key, CharSequence header) {
        return describeFailure(
                "get",
                key,
                fetchRange(key, ByteRange.all(), new RequestContext()).thenApply(response -> {
                    if (S3Responses.parseGet(response, ByteRange.all()).isEmpty()) {
                        throw new StorageException("the object does not exist", null);
                    }
                    Date date = DateFormatter.parseHttpDate(response.headers().get(header, ""));
                    return Optional.ofNullable(date).map(Date::toInstant);
                }));
    }

    @Override
    public CompletableFuture<List<StoreFinding>> inspectSettings() {
        return new BucketSettings(location, client).inspectSettings();
    }

    @Override
    public void close() {
        client.close();
    }
}
