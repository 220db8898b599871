package io.varve.client;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.client.internal.call.Operation;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A started read or mutation, from which the blocking and the asynchronous form of a method take their result. */
final class Call<T> {
    private final Operation operation;
    private final boolean isRead;
    private final Function<Response, T> decoder;
    private final Function<Failure, VarveException> exceptionFactory;
    private final Executor callbackExecutor;

    Call(
            Operation operation,
            boolean isRead,
            Function<Response, T> decoder,
            Function<Failure, VarveException> exceptionFactory,
            Executor callbackExecutor) {
        this.operation = operation;
        this.isRead = isRead;
        this.decoder = decoder;
        this.exceptionFactory = exceptionFactory;
        this.callbackExecutor = callbackExecutor;
    }

    /** Blocks for the result. It needs no callback thread, so a callback may call it. */
    T awaitResult() {
        try {
            return decodeResponse(operation.getResponse().get());
        } catch (InterruptedException e) {
            operation.abort("The calling thread was interrupted");
            Thread.currentThread().interrupt();
            return decodeResponse(operation.getResponse().join());
        } catch (ExecutionException e) {
            throw new IllegalStateException("Response future failed", e);
        }
    }

    /** Decodes the response on the callback executor. The returned supplier is equivalent to {@link #awaitResult}. */
    Supplier<T> decodeAhead() {
        // A failure is not memoized, so the supplier's caller gets it too.
        Supplier<T> result = Suppliers.memoize(this::awaitResult);
        operation.getResponse().thenApplyAsync(ignored -> result.get(), callbackExecutor);
        return result;
    }

    /** Returns the time from now until the response, however much later the caller takes the result. */
    CompletableFuture<Long> measureLatency(LongSupplier clock) {
        long startNanos = clock.getAsLong();
        return operation.getResponse().thenApply(ignored -> clock.getAsLong() - startNanos);
    }

    /** Waits at most {@code timeout} for the call to end, in spite of interrupts, and ignores its result. */
    void awaitQuietly(Duration timeout) {
        CountDownLatch completion = new CountDownLatch(1);
        operation.getResponse().thenRun(completion::countDown);
        boolean unused = Uninterruptibles.awaitUninterruptibly(completion, timeout);
    }

    CompletableFuture<T> toFuture() {
        ResultFuture future = new ResultFuture();
        operation.getResponse().thenAccept(response -> {
            try {
                callbackExecutor.execute(() -> future.deliverResponse(response));
            } catch (RejectedExecutionException e) {
                // An executor's error in place of the result would misreport a commit (P3).
                future.deliverResponse(response);
            }
        });
        return future;
    }

    private T decodeResponse(Response response) {
        if (response.hasFailure()) {
            throw exceptionFactory.apply(response.getFailure());
        }
        return decoder.apply(response);
    }

    private final class ResultFuture extends CompletableFuture<T> {
        /** A CancellationException would hide whether a mutation took effect, so it ends with its outcome (R11). */
        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            boolean isCancelled = isRead && super.cancel(mayInterruptIfRunning);
            operation.abort("The call was cancelled");
            if (!isDone()) {
                deliverResponse(operation.getResponse().join());
            }
            return isCancelled;
        }

        void deliverResponse(Response response) {
            try {
                complete(decodeResponse(response));
            } catch (RuntimeException | Error e) {
                completeExceptionally(e);
            }
        }
    }
}
