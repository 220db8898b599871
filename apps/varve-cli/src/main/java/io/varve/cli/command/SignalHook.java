package io.varve.cli.command;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A shutdown hook that interrupts the command on a signal, and exits with its code instead of the signal's (P3). */
public final class SignalHook extends Thread {
    private static final long INTERRUPT_TIMEOUT_SECONDS = 10;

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
            exitCode.completeOnTimeout(invocation.getFailureExitCode(), INTERRUPT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            Runtime.getRuntime().halt(exitCode.join());
        }
    }
}
