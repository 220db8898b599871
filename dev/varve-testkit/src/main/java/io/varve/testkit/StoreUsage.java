package io.varve.testkit;

/** Counts the requests of a {@link StoreConnection}. A test may reset any field. */
public final class StoreUsage {
    public long requestCount;
    public long readCount;
    public long readBytes;

    /** Creations only, without swaps. */
    public long writeCount;

    public long writtenBytes;
    public int maxObjectSize;

    /** The part of the read and written bytes that belongs to index files. */
    public long indexBytes;

    void recordReadBytes(String key, int byteCount) {
        readBytes += byteCount;
        recordIndexBytes(key, byteCount);
    }

    void recordWrite(String key, int byteCount) {
        writeCount++;
        writtenBytes += byteCount;
        maxObjectSize = Math.max(maxObjectSize, byteCount);
        recordIndexBytes(key, byteCount);
    }

    private void recordIndexBytes(String key, int byteCount) {
        indexBytes += key.contains("/index/") ? byteCount : 0;
    }
}
