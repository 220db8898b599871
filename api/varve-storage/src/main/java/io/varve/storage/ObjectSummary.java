package io.varve.storage;

import java.util.OptionalInt;

/**
 * What a store reports about an object without sending its bytes.
 *
 * @param token the opaque version token for {@link ObjectStore#compareAndSwap}
 * @param size the size of the object in bytes
 * @param checksum the CRC-32C of the whole object, if the store keeps it
 */
public record ObjectSummary(String token, long size, OptionalInt checksum) {}
