package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a server's replies after a silence, until a check shows that it still has the store's data. A server that restarts
 * without its disk accepts every create and denies every key, and each restart is a silence. Thread-safe.
 */
final class VerifiedServer extends StoreDecorator {
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Bounds the loss if a gateway switches to another server without a silence. */
    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A caller's hedge starts another check, which hides a slow one. */
    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Supplier<CompletableFuture<?>> check;
    private final LongSupplier nanoClock;

    // Guarded by this.
    private CompletableFuture<Void> verification = CompletableFuture.allOf();
    private long lastReplyNanos;
    private long lastCheckNanos;
    private boolean isReplaced;

    /** The server answered, and lacks the store's data. */
    static final class ReplacedServerException extends StorageException {
        ReplacedServerException(String key) {
            super(
                    "The object '" + key
                            + "' has disappeared or changed; the store's server may have lost its data, or have an old copy of it",
                    null,
                    WriteResult.Reason.REFUSED,
                    0);
        }
    }

    VerifiedServer(ObjectStore server, Supplier<CompletableFuture<?>> check, LongSupplier nanoClock) {
        super(server);
        this.check = check;
        this.nanoClock = nanoClock;
        lastReplyNanos = nanoClock.getAsLong();
        lastCheckNanos = lastReplyNanos;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return sendRequest(() -> super.get(key, range, context)).thenCompose(this::releaseReply);
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return sendRequest(() -> super.head(key)).thenCompose(this::releaseReply);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return sendWrite(key, () -> super.putIfAbsent(key, body, context));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return sendWrite(key, () -> super.compareAndSwap(key, token, bytes));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return sendRequest(() -> super.list(prefix, continuation)).thenCompose(this::releaseReply);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return sendRequest(() -> super.delete(keys)).thenCompose(this::releaseReply);
    }

    private CompletableFuture<WriteResult> sendWrite(String key, Supplier<CompletableFuture<WriteResult>> write) {
        return sendRequest(write)
                .thenCompose(result -> result instanceof WriteResult.Unknown
                        ? CompletableFuture.completedFuture(result)
                        : releaseReply(result))
                .exceptionally(failure ->
                        StorageException.wrapFailure("Write of " + key, failure).toWriteResult());
    }

    /** The request runs beside the check, unless the last check has found another server. */
    private <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> request) {
        CompletableFuture<Void> result = verifyServer(/* isReply= */ false);
        return isReplaced() ? result.thenCompose(ignored -> request.get()) : request.get();
    }

    private <T> CompletableFuture<T> releaseReply(T reply) {
        return verifyServer(/* isReply= */ true).thenApply(ignored -> reply);
    }

    private synchronized boolean isReplaced() {
        return isReplaced;
    }

    private CompletableFuture<Void> verifyServer(boolean isReply) {
        CompletableFuture<Void> result;
        boolean startsCheck;
        synchronized (this) {
            long nowNanos = nanoClock.getAsLong();
            boolean isInterrupted = verification.isCompletedExceptionally()
                    || (verification.isDone() && nowNanos - lastReplyNanos > MAX_IDLE_NANOS);
            if (isInterrupted) {
                verification = new CompletableFuture<>();
            }
            result = verification;
            startsCheck = isInterrupted
                    || nowNanos - lastCheckNanos
                            > (result.isDone() || isReply ? MAX_CHECK_INTERVAL_NANOS : MIN_CHECK_INTERVAL_NANOS);
            lastCheckNanos = startsCheck ? nowNanos : lastCheckNanos;
            lastReplyNanos = isReply ? nowNanos : lastReplyNanos;
        }
        if (startsCheck) {
            check.get().whenComplete((ignored, failure) -> finishCheck(result, failure));
        }
        return result;
    }

    private void finishCheck(CompletableFuture<Void> result, @Nullable Throwable failure) {
        CompletableFuture<Void> current = result;
        synchronized (this) {
            if (failure == null && result == verification) {
                lastReplyNanos = nanoClock.getAsLong();
                isReplaced = false;
            } else if (failure != null && failure.getCause() instanceof ReplacedServerException) {
                current = verification;
                verification = CompletableFuture.failedFuture(failure);
                isReplaced = true;
            }
        }
        if (failure == null) {
            result.complete(null);
        } else {
            current.completeExceptionally(failure);
        }
    }
}
