package io.varve.cli.command;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a pipe ended because its process group got a signal, as on Ctrl-C. The JVM handles its own after an unbounded
 * delay, but a child process cannot exit normally while one is pending. Thread-safe.
 */
public final class SignalProbe implements AutoCloseable {
    private final @Nullable Process child;

    // Guarded by this.
    private boolean hasPassed;

    /** Create it before the first read of {@code fileNames} or of a producer. It does nothing for regular files. */
    public SignalProbe(List<String> fileNames, boolean hasProducer) throws IOException {
        // A producer can handle Ctrl-C and exit with 0.
        boolean hasPipe =
                hasProducer || fileNames.stream().anyMatch(name -> name.equals("-") || !new File(name).isFile());
        // The launcher needs this shell too. Its read ends when checkNoSignal closes the input.
        child = hasPipe ? new ProcessBuilder("/bin/sh", "-c", "read -r line; exit 0").start() : null;
    }

    /** Call it after the end of all files. Throws {@link CancellationException} if a signal preceded that. */
    public synchronized void checkNoSignal() {
        if (child == null || hasPassed) {
            return;
        }
        // A signal for this process alone does not reach the child.
        BlockingInput.awaitPendingSignal();
        try {
            child.getOutputStream().close();
            hasPassed = child.waitFor() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            hasPassed = false;
        }
        if (!hasPassed) {
            throw new CancellationException(Invocation.SIGNAL_MESSAGE);
        }
    }

    @Override
    public void close() {
        if (child != null) {
            child.destroy();
        }
    }
}
