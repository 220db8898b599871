package io.varve.engine.stream;

/** How a leader trades store writes for commit latency. journal/write-policy.md has the comparison. */
public enum WritePolicy {
    /** Several segments in flight, each repeated to hide slow writes. The default. */
    HEDGED,
    /**
     * One write in flight and no hedges. It needs a tenth of the store writes, but triples p99. Choose it
     * if only the store bill matters.
     */
    SERIAL,
    /**
     * Several segments in flight and no hedges. It sends a third of the writes and bytes, but triples p99. Choose it if
     * bandwidth is scarce and only the median matters.
     */
    PIPELINED
}
