package io.varve.engine.store;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One logical store operation, made of as many hedged and retried attempts as it needs. It decides when to start one, and its
 * {@link AttemptGroup} owns them. Runs on an event loop.
 */
abstract class StoreOperation<T> {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long CONGESTION_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_BACKOFF_DOUBLINGS = 8;
    private static final int MAX_OUTSTANDING_ATTEMPTS = 6;

    /** Only the budgeted hedges of the log and a {@link KeyRotation} exceed it, so a stall at most doubles the bytes in flight. */
    private static final int MAX_LARGE_ATTEMPTS = 2;

    private static final int MAX_ERROR_COUNT = 5;
    /** With the backoff, this many attempts span about 7 seconds. */
    private static final int MAX_THROTTLED_COUNT = 14;

    final StoreClient client;
    final HedgePolicy.RequestClass requestClass;
    final AttemptGroup attempts;
    private final CompletableFuture<T> result;

    private static final class Result<T> extends CompletableFuture<T> {
        final AttemptGroup attempts;

        Result(AttemptGroup attempts) {
            this.attempts = attempts;
        }
    }

    private Cancellable timer = () -> {};
    private int attemptCount;
    private int stallCount;
    private int failureCount;
    private int throttledCount;
    private long lastAttemptNanos;

    /** No timer runs meanwhile, because nothing could overtake the attempt. */
    private boolean isWaitingForPermit;

    /** When the reply that is being handled arrived. Its wait for the event loop is not the store's latency. */
    private long replyNanos;

    private @Nullable StorageException storageError;

    StoreOperation(StoreClient client, HedgePolicy.RequestClass requestClass) {
        this.client = client;
        this.requestClass = requestClass;
        attempts = new AttemptGroup(client, requestClass);
        result = new Result<>(attempts);
    }

    /** Like {@link AttemptGroup#trackTransfers}, if {@code future} is the result of an operation. */
    static BooleanSupplier trackTransfers(CompletableFuture<?> future) {
        return future instanceof Result<?> operationResult ? operationResult.attempts.trackTransfers() : () -> false;
    }

    /** Passes one attempt to {@link #submitAttempt}. It ends in {@link #completeOperation} or {@link #failAttempt}. */
    abstract void sendAttempt();

    /** Returns whether a key can take one more attempt. */
    boolean hasAvailableKey() {
        return true;
    }

    /** Returns whether an attempt is moving bytes, from which a repeat would only take bandwidth. */
    boolean isMakingProgress() {
        return false;
    }

    /** See {@link KeySource#blocksOtherWrites}. */
    boolean blocksOtherWrites() {
        return false;
    }

    /** Is called for a stalled operation that has its limit of attempts. */
    void resolveStall() {}

    /** Returns the size of what an attempt keeps in memory after the operation has ended. */
    long getRetainedBytes() {
        return requestClass.byteCount();
    }

    /** Returns whether so many attempts have failed that the operation fails. */
    boolean hasExhaustedAttempts() {
        return failureCount - throttledCount >= MAX_ERROR_COUNT || throttledCount >= MAX_THROTTLED_COUNT;
    }

    /** Returns whether an unanswered attempt is repeated. Otherwise the adapter's timeout ends it. */
    boolean isHedged() {
        return true;
    }

    final CompletableFuture<T> start() {
        result.whenComplete((value, error) -> attempts.abandonAttempts(getRetainedBytes()));
        client.getEventLoop().execute(this::startAttempt);
        return result;
    }

    /**
     * Sends {@code request} when its server has a permit. {@code handler} gets the reply and the time of sending, unless the attempt is
     * cancelled. {@code key} is null for a request to all servers.
     */
    final <R> void submitAttempt(
            @Nullable String key, Function<RequestContext, CompletableFuture<R>> request, ObjLongConsumer<R> handler) {
        attempts.submitAttempt(key, failureCount > 0, context -> {
            failIfClosed();
            if (result.isDone()) {
                return CompletableFuture.allOf();
            }
            long startNanos = client.getEnvironment().nanoTime();
            CompletableFuture<R> reply = sendRequest(request, context);
            awaitReply(reply, value -> handler.accept(value, startNanos), context::isCancelled);
            if (isWaitingForPermit) {
                isWaitingForPermit = false;
                scheduleHedge();
            }
            return reply;
        });
    }

    private static <R> CompletableFuture<R> sendRequest(
            Function<RequestContext, CompletableFuture<R>> request, RequestContext context) {
        try {
            return request.apply(context);
        } catch (RuntimeException | Error e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Passes the reply to {@code handler} on the event loop. A failed reply or handler fails the attempt. */
    final <R> void awaitReply(CompletableFuture<R> reply, Consumer<R> handler) {
        awaitReply(reply, handler, () -> false);
    }

    private <R> void awaitReply(CompletableFuture<R> reply, Consumer<R> handler, BooleanSupplier isCancelled) {
        reply.thenCompose(value -> {
                    long arrivalNanos = client.getEnvironment().nanoTime();
                    return CompletableFuture.runAsync(
                            () -> {
                                replyNanos = arrivalNanos;
                                client.getEnvironment()
                                        .getThreadPressure()
                                        .recordWait(
                                                ThreadPressure.Source.STORE,
                                                client.getEnvironment().nanoTime() - arrivalNanos);
                                if (!isCancelled.getAsBoolean()) {
                                    handler.accept(value);
                                }
                            },
                            client.getEventLoop());
                })
                .exceptionally(error -> {
                    client.getEventLoop().execute(() -> {
                        if (!isCancelled.getAsBoolean()) {
                            failAttempt(Futures.unwrapCause(error));
                        }
                    });
                    return null;
                });
    }

    final void recordLatency(long startNanos) {
        client.getHedgePolicy().recordLatency(requestClass, startNanos, replyNanos - startNanos);
    }

    /** Returns whether one more attempt would write a key that has an unanswered write. */
    boolean isNextAttemptOverlappingWrite() {
        return false;
    }

    /** Returns whether the next attempt goes to a key that has had none, and so is not limited by the unanswered ones. */
    boolean hasUnusedKey() {
        return false;
    }

    /** Returns whether a hedge would store an upload under a second name. That object stays until a sweep, so the hedge waits longer. */
    final boolean isNextAttemptUploadCopy() {
        return hasUnusedKey() && !blocksOtherWrites();
    }

    final boolean hasUnansweredAttempt() {
        return countUnansweredAttempts() > 0;
    }

    private int countUnansweredAttempts() {
        return attemptCount - failureCount - attempts.getReplacedCount();
    }

    final boolean isDone() {
        return result.isDone();
    }

    final void completeOperation(T value) {
        timer.cancel();
        if (result.complete(value)) {
            client.getSpeculationBudget().recordCompletion(requestClass);
            client.getRetryPacer().recordSuccess();
        }
    }

    final void failAttempt(Throwable error) {
        failureCount++;
        if (error instanceof StorageException exception) {
            storageError = exception;
            if (exception.getFailureReason() == WriteResult.Reason.THROTTLED) {
                throttledCount++;
                client.getSpeculationBudget().recordThrottling(requestClass);
            }
        }
        if (result.isDone() || hasUnansweredAttempt()) {
            return;
        }
        if (hasExhaustedAttempts()) {
            timer.cancel();
            // Corruption is not retried by callers, so it is reported only if every attempt read damaged bytes.
            result.completeExceptionally(storageError != null ? storageError : error);
            return;
        }
        long backoffNanos = MIN_BACKOFF_NANOS << Math.min(failureCount, MAX_BACKOFF_DOUBLINGS);
        setTimer(client.getEnvironment().getRandom().nextLong(backoffNanos / 2, backoffNanos), this::submitRetry);
    }

    private void submitRetry() {
        client.getRetryPacer()
                .submitRetry(
                        requestClass.priority(), () -> client.getEventLoop().execute(this::startRetry));
    }

    private void startRetry() {
        if (result.isDone() || client.isClosed()) {
            client.getRetryPacer().returnToken();
        }
        startAttempt();
    }

    final void abortOperation(StorageException error) {
        result.completeExceptionally(error);
    }

    private void failIfClosed() {
        if (client.isClosed()) {
            abortOperation(new StorageException("The store client is closed", null));
        }
    }

    final void startAttempt() {
        failIfClosed();
        if (result.isDone()) {
            return;
        }
        long nowNanos = client.getEnvironment().nanoTime();
        if (hasUnansweredAttempt()
                && nowNanos - lastAttemptNanos < client.getSpeculationBudget().getMinRepeatAgeNanos(requestClass)) {
            setTimer(CONGESTION_CHECK_NANOS, this::startAttempt);
            return;
        }
        if ((countUnansweredAttempts() < MAX_OUTSTANDING_ATTEMPTS || hasUnusedKey())
                && hasAvailableKey()
                && !hasExhaustedAttempts()) {
            attemptCount++;
            lastAttemptNanos = nowNanos;
            try {
                sendAttempt();
            } catch (RuntimeException e) {
                client.getEventLoop().execute(() -> failAttempt(e));
            }
        }
        isWaitingForPermit = !hasUnusedKey() && attempts.isWaitingForPermit();
        if (!isWaitingForPermit) {
            scheduleHedge();
        }
    }

    private void scheduleHedge() {
        if (!isHedged()) {
            return;
        }
        long delayNanos = client.getHedgePolicy().getHedgeDelayNanos(requestClass, attemptCount);
        if (isNextAttemptUploadCopy()) {
            delayNanos = Math.max(delayNanos, client.getHedgePolicy().getPromptLatencyNanos(requestClass));
        }
        if (delayNanos == 0) {
            startHedge();
        } else {
            setTimer(delayNanos, this::startHedge);
        }
    }

    /** Starts one more attempt if the hedge budget allows it. */
    final boolean tryStartHedge() {
        boolean isAllowed = (attemptCount < requestClass.priority().copyCount || !isMakingProgress())
                && hasCapacity(blocksOtherWrites() ? Integer.MAX_VALUE : MAX_LARGE_ATTEMPTS)
                && client.getHedgePolicy().tryAcquireHedge(requestClass, isNextAttemptOverlappingWrite());
        if (isAllowed) {
            startAttempt();
        }
        return isAllowed;
    }

    private void startHedge() {
        if (!tryStartHedge()) {
            scheduleStallCheck();
        }
    }

    private boolean hasCapacity(int maxLargeAttemptCount) {
        return !isWaitingForPermit
                && hasAvailableKey()
                && (!requestClass.isLarge() || countUnansweredAttempts() < maxLargeAttemptCount);
    }

    private void scheduleStallCheck() {
        setTimer(
                client.getHedgePolicy().getStallTimeoutNanos(requestClass, attemptCount + stallCount),
                this::checkStall);
    }

    /** Repeats a stalled attempt even without credit. */
    private void checkStall() {
        failIfClosed();
        if (result.isDone()) {
            return;
        }
        attempts.markSlowTransfers();
        if (!isMakingProgress()) {
            if (!hasCapacity(MAX_LARGE_ATTEMPTS)) {
                resolveStall();
            }
            if (hasCapacity(MAX_LARGE_ATTEMPTS)) {
                startAttempt();
                return;
            }
            stallCount++;
        }
        scheduleStallCheck();
    }

    private void setTimer(long delayNanos, Runnable task) {
        timer.cancel();
        timer = client.getEventLoop().schedule(delayNanos, task);
    }
}
