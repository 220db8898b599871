package io.varve.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A shutdown hook that interrupts the command on a signal, and exits with its code instead of the signal's (P3). */
public final class SignalHook extends Thread {
    private static final long INTERRUPT_TIMEOUT_SECONDS = 10;
    private static final long REPORT_TIMEOUT_SECONDS = 2;

    private final Thread mainThread = currentThread();
    private final Invocation invocation;
    private final CompletableFuture<Integer> exitCode;

    public SignalHook(Invocation invocation, CompletableFuture<Integer> exitCode) {
        this.invocation = invocation;
        this.exitCode = exitCode;
    }

    /** Runs on the thread that began the shutdown. A completed {@code exitCode} does not exclude a signal. */
    @Override
    public synchronized void start() {
        // A normal exit must not halt, which would skip the deletion of temporary files.
        if (!currentThread().equals(mainThread)) {
            super.start();
        }
    }

    @Override
    public void run() {
        if (invocation.recordSignal()) {
            mainThread.interrupt();
            exitCode.copy()
                    .completeOnTimeout(0, INTERRUPT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            if (!exitCode.isDone()) {
                reportUnfinishedCommand();
            }
            Runtime.getRuntime().halt(exitCode.getNow(invocation.getFailureExitCode()));
        }
    }

    /** The command may be blocked on a full pipe, so the report has a timeout too. */
    private void reportUnfinishedCommand() {
        Thread reporter = new Thread(
                () -> new ErrorReporter(invocation).reportError(new CancellationException(Invocation.SIGNAL_MESSAGE)));
        reporter.start();
        Uninterruptibles.joinUninterruptibly(reporter, REPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
