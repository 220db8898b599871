package io.varve.verify.simulation;

import io.varve.engine.store.ObjectFormat;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** Makes a process act like one of the previous format version: it writes that version, and refuses the current one. */
final class OldReleaseStore extends ForwardingObjectStore {
    private static final int MAGIC = 0x56525645;
    private static final int VERSION_DISTANCE_FROM_END = 6;

    OldReleaseStore(ObjectStore delegate) {
        super(delegate);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return super.get(key, range)
                .thenApply(stored -> stored.map(object ->
                        new StoredObject(addToVersion(object.bytes(), 1), object.token(), object.objectSize())));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return super.putIfAbsent(key, addToVersion(bytes, -1));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return super.compareAndSwap(key, token, addToVersion(bytes, -1));
    }

    /** Returns {@code bytes} with another format version and a valid checksum, if they end with a trailer. */
    static ByteBuffer addToVersion(ByteBuffer bytes, int increment) {
        int size = bytes.remaining();
        if (size < ObjectFormat.TRAILER_BYTES || bytes.getInt(bytes.limit() - Integer.BYTES) != MAGIC) {
            return bytes;
        }
        ByteBuffer copy = ByteBuffer.allocate(size).put(bytes.duplicate()).flip();
        ByteBuffer end = copy.slice(size - VERSION_DISTANCE_FROM_END, VERSION_DISTANCE_FROM_END);
        // A CRC is linear, so its change does not depend on the bytes before the version.
        int checksum = copy.getInt(size - ObjectFormat.TRAILER_BYTES) ^ computeChecksum(end);
        end.putShort(0, (short) (end.getShort(0) + increment));
        return copy.putInt(size - ObjectFormat.TRAILER_BYTES, checksum ^ computeChecksum(end));
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }
}
