package io.varve.engine.store;

/** Who waits for a store operation, which decides how much its latency is worth. */
public enum Urgency {
    /** Every later commit of the shard waits: log writes and the steps of a takeover. */
    CRITICAL,
    /** One request waits. */
    FOREGROUND,
    /** No request waits. */
    BACKGROUND
}
