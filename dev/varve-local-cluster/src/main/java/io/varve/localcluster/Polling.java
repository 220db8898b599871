package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for the state of another process. */
public final class Polling {
    private static final long INTERVAL_MILLIS = 25;

    private Polling() {}

    /** Throws {@link IllegalStateException}, naming {@code description}, after {@code timeout} or an interrupt. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            checkState(
                    System.nanoTime() - startNanos < timeout.toNanos(),
                    "Timed out after %s s waiting for %s",
                    timeout.toSeconds(),
                    description);
            try {
                Thread.sleep(INTERVAL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("Interrupted while waiting for " + description, e);
            }
        }
    }
}
