package io.varve.storage;

import java.nio.ByteBuffer;

/**
 * The result of a read.
 *
 * @param bytes the requested range, in a heap buffer whose content nobody may modify
 * @param token the opaque version token for {@link ObjectStore#compareAndSwap}
 * @param objectSize the size of the whole object in bytes
 */
public record StoredObject(ByteBuffer bytes, String token, long objectSize) {}
