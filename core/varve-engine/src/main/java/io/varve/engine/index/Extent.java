package io.varve.engine.index;

/** The location and CRC-32C of a page or a section footer. It is also the cache key. */
record Extent(String objectKey, int offset, int size, int checksum) {
    int getEnd() {
        return offset + size;
    }
}
