package io.varve.protocol.runtime;

import java.util.concurrent.Executor;

/** Runs tasks one at a time, in submission order and never inside the submitting call. Tasks must not block. */
public interface EventLoop extends Executor {
    /** Runs {@code task} after at least {@code delayNanos}. */
    Cancellable schedule(long delayNanos, Runnable task);
}
