package io.varve.storage.s3;

import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends signed requests to one bucket. For a directory bucket, it signs them with a session that it keeps renewed. */
final class BucketClient implements AutoCloseable {
    // S3 ends a session after five minutes. The margin covers a request that is signed and then delayed.
    private static final Duration SESSION_LIFETIME = Duration.ofSeconds(270);
    private static final Duration SESSION_RENEWAL_DELAY = Duration.ofMinutes(3);

    private final S3Requests requests;
    private final RequestSigner signer;
    private final HttpTransport transport;
    private final boolean usesSessions;
    private final CredentialCache identity;
    private final CredentialCache signingCredentials;
    private final @Nullable ConnectionLease lease;

    BucketClient(
            S3Location location,
            BucketEndpoint endpoint,
            HttpResources resources,
            CredentialCache identity,
            Duration requestTimeout) {
        this.requests = new S3Requests(location);
        this.usesSessions = location.isDirectoryBucket();
        this.signer = new RequestSigner(endpoint, usesSessions ? "s3express" : "s3");
        this.transport = new HttpTransport(endpoint.url(), resources, requestTimeout);
        this.identity = identity;
        this.signingCredentials = usesSessions ? new CredentialCache(this::createSession, System::nanoTime) : identity;
        this.lease = null;
    }

    private BucketClient(BucketClient parent, ConnectionLease lease) {
        this.requests = parent.requests;
        this.usesSessions = parent.usesSessions;
        this.signer = parent.signer;
        this.transport = parent.transport;
        this.identity = parent.identity;
        this.signingCredentials = parent.signingCredentials;
        this.lease = lease;
    }

    /** Sends the request that {@code factory} builds on an event loop, at most once. */
    CompletableFuture<S3Reply> sendRequest(Function<S3Requests, S3Requests.Unsigned> factory) {
        return sendRequest(RequestKind.OTHER, new RequestContext(), factory);
    }

    /** Gives {@code steps} a client whose consecutive requests use one connection. */
    <T> CompletableFuture<T> leaseConnection(Function<BucketClient, CompletableFuture<T>> steps) {
        return transport.leaseConnection(newLease -> steps.apply(new BucketClient(this, newLease)));
    }

    CompletableFuture<S3Reply> sendRequest(
            RequestKind kind, RequestContext context, Function<S3Requests, S3Requests.Unsigned> factory) {
        return signingCredentials
                .getCredentials()
                .thenCompose(credentials -> transport.sendRequest(
                        kind,
                        lease,
                        context,
                        () -> signer.signRequest(factory.apply(requests), credentials, usesSessions)))
                .thenApply(response -> {
                    // S3 reports revoked or expired credentials with either status.
                    if (response.status() == 400 || response.status() == 403) {
                        signingCredentials.renewCredentials();
                    }
                    return response;
                });
    }

    private CompletableFuture<CredentialCache.Lease> createSession() {
        return identity.getCredentials()
                .thenCompose(credentials -> transport.sendRequest(
                        RequestKind.OTHER,
                        null,
                        new RequestContext(),
                        () -> signer.signRequest(requests.createSession(), credentials, false)))
                .thenApply(response -> new CredentialCache.Lease(
                        S3Responses.parseSession(response), SESSION_RENEWAL_DELAY, SESSION_LIFETIME))
                .exceptionally(failure -> {
                    throw StorageException.wrapFailure("CreateSession", failure);
                });
    }

    /** Returns an executor for work that would delay the other requests of an event loop. */
    Executor getWorkerExecutor() {
        return transport.getWorkerExecutor();
    }

    @Override
    public void close() {
        transport.close();
    }
}
