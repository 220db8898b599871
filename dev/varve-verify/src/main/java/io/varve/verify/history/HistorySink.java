package io.varve.verify.history;

/** Receives events. Implementations are thread-safe. */
public interface HistorySink {
    /** Returns once {@code event} would survive the death of the recording worker. */
    void addEvent(Event event);
}
