package io.varve.protocol;

/** The version of the protocol between clients and nodes, and between nodes. Releases 0.1.0 to 0.4.0 speak version 1. */
public final class ProtocolVersion {
    public static final int CURRENT = 2;

    private ProtocolVersion() {}
}
