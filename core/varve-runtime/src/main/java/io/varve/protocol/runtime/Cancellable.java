package io.varve.protocol.runtime;

/** A scheduled task. */
public interface Cancellable {
    /** Prevents the task from running, unless it has started. */
    void cancel();
}
