package io.varve.client.internal.flow;

/** What the credit of an attempt shows about its node. */
public enum CreditWait {
    /** The attempt needed no credit. */
    NONE,
    /** The node had capacity, so a larger window would raise the throughput. */
    PROMPT,
    /** The node had a queue, in which the calls of a larger window would only wait. */
    QUEUED
}
