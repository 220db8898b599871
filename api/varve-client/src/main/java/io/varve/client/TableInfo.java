package io.varve.client;

import io.varve.protocol.v1.TableDescriptor;

/** A table in one version. */
public final class TableInfo {
    private final TableDescriptor descriptor;

    TableInfo(TableDescriptor descriptor) {
        this.descriptor = descriptor;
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
