package io.varve.client.internal.flow;

/** Work that waits for a timer, a permit or another event. Both methods are called without a lock. */
public interface Waiter {
    /** Does whatever is due now. It may be called when nothing is. */
    void wakeUp();

    /** Ends the work early, as when the client is closed. */
    default void abort(String reason) {}
}
