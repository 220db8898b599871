package io.varve.client;

import io.varve.protocol.v1.OffsetDescriptor;

/** The value of a consumer offset in a snapshot, and the version whose commit set it. */
public record OffsetInfo(String name, long value, long changedVersion) {
    static OffsetInfo fromDescriptor(OffsetDescriptor offset) {
        return new OffsetInfo(offset.getName(), offset.getValue(), offset.getChangedVersion());
    }
}
