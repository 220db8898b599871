package io.varve.cli.command;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Reads from pipes and terminals, which ignore interrupts. Each method throws {@link CancellationException} on a signal. */
public final class BlockingInput {
    private static final long SIGNAL_DELAY_MILLIS = 200;

    private BlockingInput() {}

    /** Runs {@code read} on another thread, and abandons it on an interrupt. */
    public static <T> T readInterruptibly(Callable<T> read) throws IOException {
        FutureTask<T> task = new FutureTask<>(read);
        Thread reader = new Thread(task, "varve-input");
        reader.setDaemon(true);
        reader.start();
        try {
            return task.get();
        } catch (InterruptedException e) {
            throw new CancellationException(Invocation.SIGNAL_MESSAGE);
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause.getMessage(), e);
        }
    }

    /** Call it at the end of a pipe. Ctrl-C ends the producer too, and the JVM can see that before it handles the signal. */
    public static void awaitPendingSignal() {
        try {
            Thread.sleep(SIGNAL_DELAY_MILLIS);
        } catch (InterruptedException e) {
            throw new CancellationException(Invocation.SIGNAL_MESSAGE);
        }
    }
}
