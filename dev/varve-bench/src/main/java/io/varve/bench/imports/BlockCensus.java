package io.varve.bench.imports;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the copies of the imports' blocks in all objects of a store. It searches their bytes, and trusts no index. */
final class BlockCensus {
    private static final int ZSTD_MAGIC = 0xFD2FB528;

    private final ObjectStore store;

    /** The id of the imports' generator, with which each of their blocks starts. */
    private final byte[] contentPrefix;

    /** An object with blocks is never replaced by one of the same size. */
    private final Map<ListPage.Entry, Long> countsByObject = new ConcurrentHashMap<>();

    BlockCensus(ObjectStore store, ImportSpec spec) {
        this.store = store;
        this.contentPrefix = Arrays.copyOf(spec.createBlock(spec.newGenerator(), 0, 0), Long.BYTES);
    }

    long countBlocks() {
        long blockCount = 0;
        String continuation = null;
        do {
            ListPage page = store.list("", continuation).join();
            blockCount +=
                    page.entries().parallelStream().mapToLong(this::countBlocks).sum();
            continuation = page.continuation();
        } while (continuation != null);
        return blockCount;
    }

    private long countBlocks(ListPage.Entry object) {
        Long knownCount = countsByObject.get(object);
        if (knownCount != null) {
            return knownCount;
        }
        // A late write can bring back an object that was deleted after the listing.
        StoredObject stored =
                store.get(object.key(), new ByteRange.All()).join().orElse(null);
        if (stored == null) {
            return 0;
        }
        long blockCount = countFrames(stored.bytes());
        countsByObject.put(object, blockCount);
        return blockCount;
    }

    private long countFrames(ByteBuffer body) {
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long frameCount = 0;
        for (int offset = 0; offset + Integer.BYTES <= bytes.length; offset++) {
            if (words.getInt(offset) == ZSTD_MAGIC && isImportBlock(bytes, offset)) {
                frameCount++;
            }
        }
        return frameCount;
    }

    private boolean isImportBlock(byte[] bytes, int offset) {
        try (InputStream content = new ZstdInputStreamNoFinalizer(
                new ByteArrayInputStream(bytes, offset, bytes.length - offset), RecyclingBufferPool.INSTANCE)) {
            return Arrays.equals(content.readNBytes(contentPrefix.length), contentPrefix);
        } catch (IOException e) {
            // Other data can contain the magic number.
            return false;
        }
    }
}
