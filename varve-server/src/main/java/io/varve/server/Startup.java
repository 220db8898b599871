package io.varve.server;

import com.google.common.base.Throwables;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.StorageException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** What the blocking entry points share. */
final class Startup {
    private static final int MAX_THREAD_COUNT = 16;

    private static final long TIMEOUT_SECONDS = 120;

    private Startup() {}

    static SystemEnvironment newEnvironment(String name) {
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        return new SystemEnvironment(name, threadCount, threadCount);
    }

    /** Waits for a start-up step, and throws its own exception instead of a wrapper. */
    static <T> T awaitResult(CompletableFuture<T> step) {
        try {
            return step.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            Throwable cause = Futures.unwrapCause(e);
            if (cause instanceof TimeoutException) {
                throw new StorageException(
                        "The store did not complete start-up requests in " + TIMEOUT_SECONDS + " s", e);
            }
            Throwables.throwIfUnchecked(cause);
            throw e;
        }
    }
}
