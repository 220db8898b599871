package io.varve.spark;

import java.io.InterruptedIOException;
import java.io.UncheckedIOException;

/** Spark stops a stream by an interrupt, and reports a failure unless the exception is one of the JDK's for an interrupt. */
final class Interrupts {
    private Interrupts() {}

    /** The client keeps the thread's interrupt status when it ends a call. */
    static RuntimeException convertException(RuntimeException exception) {
        if (!Thread.currentThread().isInterrupted()) {
            return exception;
        }
        InterruptedIOException interruption = new InterruptedIOException(exception.getMessage());
        interruption.initCause(exception);
        return new UncheckedIOException(interruption);
    }
}
