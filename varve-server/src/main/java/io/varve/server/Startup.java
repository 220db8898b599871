package io.varve.server;

import com.google.common.base.Throwables;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** What the blocking entry points share. */
final class Startup {
    private static final int MAX_THREAD_COUNT = 16;

    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Startup() {}

    static SystemEnvironment newEnvironment(String name) {
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        return new SystemEnvironment(name, threadCount, threadCount);
    }

    static <T> T awaitResult(CompletableFuture<T> step) {
        return awaitResult(step, TIMEOUT);
    }

    /** Waits for a start-up step, and throws its own exception instead of a wrapper. */
    static <T> T awaitResult(CompletableFuture<T> step, Duration timeout) {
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
