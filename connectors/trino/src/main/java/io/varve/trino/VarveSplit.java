package io.varve.trino;

import io.airlift.slice.SizeOf;
import io.trino.spi.connector.ConnectorSplit;

/** Carries the result of {@link io.varve.table.ScanSplit#toBytes} to a worker. */
@SuppressWarnings("ArrayRecordComponent") // Splits are never compared.
public record VarveSplit(byte[] bytes) implements ConnectorSplit {
    @Override
    public long getRetainedSizeInBytes() {
        return SizeOf.sizeOf(bytes);
    }
}
