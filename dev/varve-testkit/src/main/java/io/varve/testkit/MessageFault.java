package io.varve.testkit;

/** What the network does to a message. */
public enum MessageFault {
    /** The message is lost, and the call times out. */
    DROP,
    /** The message is lost, and the caller sees its connection close after the delay. */
    RESET,
    /** The message arrives after the delay, even if its sender has died. */
    DELAY,
    /** A copy of a request arrives after the delay, as from a proxy that retries. */
    DUPLICATE,
    /** A listing request asks for few entries, so that small databases span several pages as large ones do. */
    SHORT_PAGE
}
