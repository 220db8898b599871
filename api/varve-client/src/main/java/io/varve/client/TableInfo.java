package io.varve.client;

import com.google.protobuf.ByteString;
import io.varve.protocol.v1.TableDescriptor;

/** A table in one version. */
public final class TableInfo {
    private final TableDescriptor descriptor;

    private final ByteString generation;

    TableInfo(TableDescriptor descriptor) {
        this(descriptor, ByteString.EMPTY);
    }

    TableInfo(TableDescriptor descriptor, ByteString generation) {
        this.descriptor = descriptor;
        this.generation = generation;
    }

    /**
     * Returns whether it is proven that no truncation, drop or restore has removed a block of the table since {@code earlier}. It
     * needs none of the versions in between. Both must come from {@link Snapshot#getTable}.
     */
    public boolean continuesFrom(TableInfo earlier) {
        return !generation.isEmpty() && generation.equals(earlier.generation);
    }

    public String getName() {
        return descriptor.getName();
    }

    /** Returns a copy of the table's metadata, which is empty if none was set. */
    public byte[] getMetadata() {
        return descriptor.getMetadata().toByteArray();
    }

    @Override
    public String toString() {
        return "table '" + getName() + "'";
    }
}
