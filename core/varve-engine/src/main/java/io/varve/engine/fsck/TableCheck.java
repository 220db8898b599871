package io.varve.engine.fsck;

import com.google.protobuf.ByteString;

/**
 * Checks the table metadata and block content of a latest version, which are opaque to the engine. Each method throws {@link
 * IllegalArgumentException} for invalid data, and must be thread-safe.
 */
public interface TableCheck {
    /** Accepts everything. */
    TableCheck NONE = new TableCheck() {};

    default void checkMetadata(ByteString tableMetadata) {}

    default void checkBlock(ByteString tableMetadata, byte[] content, ByteString blockMetadata) {}
}
