package io.varve.server;

import com.github.luben.zstd.util.Native;
import com.google.common.base.Throwables;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** What the entry points share. */
public final class Startup {
    private static final int MAX_THREAD_COUNT = 16;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Startup() {}

    static SystemEnvironment newEnvironment(String name) {
        HeapLimits.checkHeap(HeapLimits.MIN_HEAP_BYTES);
        loadZstd();
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        return new SystemEnvironment(name, threadCount, threadCount);
    }

    /** The JVM never repeats a failed class initializer, so a failure at the first use of zstd would last until a restart. */
    private static void loadZstd() {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IllegalStateException(
                    "Cannot load the native library of zstd. The directory java.io.tmpdir=%s must be writable, have free space and not be mounted noexec: %s"
                            .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
                    e);
        }
    }

    /** Outlasts a brief store outage, and still reports a misconfigured store within seconds. */
    static <T> CompletableFuture<T> retryStep(
            EventLoop loop, Supplier<CompletableFuture<T>> step, int maxAttemptCount) {
        return retryStep(loop, step, maxAttemptCount, 1);
    }

    private static <T> CompletableFuture<T> retryStep(
            EventLoop loop, Supplier<CompletableFuture<T>> step, int maxAttemptCount, int attemptCount) {
        return step.get().exceptionallyCompose(error -> {
            if (attemptCount == maxAttemptCount || !(Futures.unwrapCause(error) instanceof StorageException)) {
                return CompletableFuture.failedFuture(error);
            }
            CompletableFuture<Void> delay = new CompletableFuture<>();
            loop.schedule(attemptCount * RETRY_NANOS, () -> delay.complete(null));
            return delay.thenCompose(ignored -> retryStep(loop, step, maxAttemptCount, attemptCount + 1));
        });
    }

    public static <T> T awaitResult(CompletableFuture<T> step) {
        return awaitResult(step, TIMEOUT);
    }

    /** Waits for a start-up step, and throws its own exception instead of a wrapper. */
    public static <T> T awaitResult(CompletableFuture<T> step, Duration timeout) {
        try {
            return step.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            Throwable cause = Futures.unwrapCause(e);
            if (cause instanceof TimeoutException) {
                throw new StorageException(
                        "The store did not complete start-up requests in " + timeout.toMillis() + " ms", e);
            }
            Throwables.throwIfUnchecked(cause);
            throw e;
        }
    }
}
