package io.varve.engine.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.storage.ObjectBody;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the direct memory of a leader's latest inline blocks after their pack is stored, because most reads are of recent blocks.
 * It copies nothing on the commit path. Thread-safe. See journal/steady-state.md.
 *
 * <p>A key names content and not a location, so an entry is never outdated, even if its commit was lost.
 */
public final class RecentBlocks {
    /** {@code checksum} is the CRC-32C of the stored bytes. A trusted caller's {@code contentHash} is unverified, so it counts only in its database. */
    public record Key(String database, ByteString contentHash, int size, int checksum) {}

    private final long capacityBytes;

    @GuardedBy("this")
    private final Map<Key, ObjectBody> bodies = new LinkedHashMap<>();

    /** The blocks that another node has received. */
    @GuardedBy("this")
    private final Set<Key> sentKeys = new HashSet<>();

    @GuardedBy("this")
    private long sizeBytes;

    /** Each lookup renews it, so a node that serves no reads retains nothing. */
    @GuardedBy("this")
    private long allowanceBytes;

    RecentBlocks(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Takes its own reference to {@code body}, to which the caller must hold one. */
    public synchronized void addBlock(Key key, ObjectBody body) {
        allowanceBytes = Math.max(0, allowanceBytes - estimateBytes(body));
        if (allowanceBytes > 0 && !bodies.containsKey(key) && body.tryRetain()) {
            bodies.put(key, body);
            sizeBytes += estimateBytes(body);
        }
        for (Iterator<Map.Entry<Key, ObjectBody>> oldest = bodies.entrySet().iterator();
                sizeBytes > Math.min(capacityBytes, allowanceBytes); ) {
            Map.Entry<Key, ObjectBody> entry = oldest.next();
            ObjectBody evicted = entry.getValue();
            sentKeys.remove(entry.getKey());
            oldest.remove();
            sizeBytes -= estimateBytes(evicted);
            evicted.release();
        }
    }

    /**
     * Returns a copy of the stored bytes of a block. Only one call {@code isForPeer} finds each block, so that any number of readers
     * add at most the payload to the leader's link.
     */
    public Optional<ByteString> findBlock(Key key, boolean isForPeer) {
        return retainBody(key, isForPeer).map(body -> {
            try {
                return UnsafeByteOperations.unsafeWrap(body.copySuffix(body.getSize()));
            } finally {
                body.release();
            }
        });
    }

    private synchronized Optional<ObjectBody> retainBody(Key key, boolean isForPeer) {
        allowanceBytes = 2 * capacityBytes;
        return Optional.ofNullable(bodies.get(key))
                .filter(body -> (!isForPeer || sentKeys.add(key)) && body.tryRetain());
    }

    /** Neighbors in a pack share their chunks, but a block that is alone in its pack retains at least one. */
    private static long estimateBytes(ObjectBody body) {
        return Math.max(ChunkPool.CHUNK_BYTES, body.getSize());
    }
}
