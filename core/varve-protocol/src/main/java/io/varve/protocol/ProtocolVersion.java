package io.varve.protocol;

/**
 * The versions of the protocol between clients and nodes, and between nodes. A node serves the clients of every version up to its
 * own, and only the peers of its own version. A client uses no node of an earlier version, which would ignore the conditions that
 * it does not know.
 */
public final class ProtocolVersion {
    /** That of releases 0.1.0 to 0.4.0, and of any caller that states none. */
    public static final int FIRST = 1;

    public static final int CURRENT = 2;

    private ProtocolVersion() {}
}
