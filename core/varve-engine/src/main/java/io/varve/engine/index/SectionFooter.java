package io.varve.engine.index;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The page index and the Bloom filter of a section. It is searched in its encoded form. */
final class SectionFooter {
    private static final int CHECKSUM_FIELD = 4;
    private static final int KEY_END_FIELD = 8;
    private static final int MAX_VERSION_FIELD = 12;
    private static final int MIN_VERSION_FIELD = 20;
    private static final int DESCRIPTOR_BYTES = 20;

    /** Set in the page count if each descriptor is followed by its page's minimum version. */
    private static final int MIN_VERSIONS_FLAG = 1 << 31;

    private final byte[] bytes;
    private final int pageCount;
    private final boolean hasMinVersions;

    SectionFooter(byte[] bytes) {
        this.bytes = bytes;
        this.pageCount = ByteArrays.getInt(bytes, 0) & ~MIN_VERSIONS_FLAG;
        this.hasMinVersions = (ByteArrays.getInt(bytes, 0) & MIN_VERSIONS_FLAG) != 0;
    }

    /** Returns the offset of a page in its section. For the page count it returns the end of the last page. */
    int getPageOffset(int pageIndex) {
        return pageIndex == 0 ? 0 : ByteArrays.getInt(bytes, getDescriptorOffset(pageIndex - 1));
    }

    int getPageSize(int pageIndex) {
        return getPageOffset(pageIndex + 1) - getPageOffset(pageIndex);
    }

    int getChecksum(int pageIndex) {
        return ByteArrays.getInt(bytes, getDescriptorOffset(pageIndex) + CHECKSUM_FIELD);
    }

    long getMinVersion(int pageIndex) {
        return hasMinVersions ? ByteArrays.getLong(bytes, getDescriptorOffset(pageIndex) + MIN_VERSION_FIELD) : 0;
    }

    long getMaxVersion(int pageIndex) {
        return ByteArrays.getLong(bytes, getDescriptorOffset(pageIndex) + MAX_VERSION_FIELD);
    }

    byte[] copyLastKey(int pageIndex) {
        return Arrays.copyOfRange(bytes, getKeyOffset(pageIndex), getKeyOffset(pageIndex + 1));
    }

    /** Returns the index of the first page whose last key is at least {@code key}, or the page count. */
    int findPage(byte[] key) {
        int low = 0;
        int high = pageCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(bytes, getKeyOffset(middle), getKeyOffset(middle + 1), key, 0, key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the number of leading pages that may hold a key below {@code endKey}. */
    int findEndPage(byte[] endKey) {
        return Math.min(pageCount, findPage(endKey) + 1);
    }

    boolean mayContain(long keyHash) {
        return BloomFilter.mayContain(bytes, getKeyOffset(pageCount), keyHash);
    }

    private int getKeyOffset(int pageIndex) {
        return getDescriptorOffset(pageCount)
                + (pageIndex == 0 ? 0 : ByteArrays.getInt(bytes, getDescriptorOffset(pageIndex - 1) + KEY_END_FIELD));
    }

    private int getDescriptorOffset(int pageIndex) {
        return Integer.BYTES + pageIndex * (DESCRIPTOR_BYTES + (hasMinVersions ? Long.BYTES : 0));
    }

    /** Encodes one footer. */
    static final class Encoder {
        private final ByteWriter descriptors = new ByteWriter(256);
        private final ByteWriter lastKeys = new ByteWriter(256);
        private final boolean hasMinVersions;
        private int pageCount;
        private int pagesSize;

        Encoder(boolean hasMinVersions) {
            this.hasMinVersions = hasMinVersions;
        }

        void addPage(byte[] page, byte[] lastKey, long minVersion, long maxVersion) {
            pageCount++;
            pagesSize += page.length;
            lastKeys.writeBytes(lastKey, 0, lastKey.length);
            descriptors.writeInt(pagesSize);
            descriptors.writeInt(ByteArrays.computeChecksum(page));
            descriptors.writeInt(lastKeys.getSize());
            descriptors.writeLong(maxVersion);
            if (hasMinVersions) {
                descriptors.writeLong(minVersion);
            }
        }

        int getPagesSize() {
            return pagesSize;
        }

        byte[] encodeFooter(byte[] filter) {
            return ByteBuffer.allocate(Integer.BYTES + descriptors.getSize() + lastKeys.getSize() + filter.length)
                    .putInt(pageCount | (hasMinVersions ? MIN_VERSIONS_FLAG : 0))
                    .put(descriptors.getArray(), 0, descriptors.getSize())
                    .put(lastKeys.getArray(), 0, lastKeys.getSize())
                    .put(filter)
                    .array();
        }
    }
}
