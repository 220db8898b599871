package io.varve.spark;

import io.varve.client.VarveException;
import io.varve.protocol.v1.FailureCode;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;

/** Spark stops a stream by an interrupt, and reports a failure unless the exception is one of the JDK's for an interrupt. */
final class Interrupts {
    private Interrupts() {}

    /** The client restores the interrupt status, but Spark's thread ignores that while the interrupt of {@code stop()} has not returned. */
    static RuntimeException convertException(RuntimeException exception) {
        boolean isAborted = exception instanceof VarveException failure && failure.getCode() == FailureCode.ABORTED;
        if (!isAborted && !Thread.currentThread().isInterrupted()) {
            return exception;
        }
        InterruptedIOException interruption = new InterruptedIOException(exception.getMessage());
        interruption.initCause(exception);
        return new UncheckedIOException(interruption);
    }
}
