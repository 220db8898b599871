package io.varve.engine.index;

/** A Bloom filter over key hashes, encoded as the probe count in one byte followed by the bits. */
final class BloomFilter {
    /** Gives a false-positive rate of 9e-5. */
    static final int PRECISE_BITS_PER_KEY = 20;

    /** Gives a false-positive rate of 1e-2. */
    static final int DEFAULT_BITS_PER_KEY = 10;

    private static final long PROBE_MULTIPLIER = 0xd1342543de82ef95L;

    private BloomFilter() {}

    static byte[] buildFilter(long[] hashes, int hashCount, int bitsPerKey) {
        byte[] filter = new byte[1 + Long.BYTES + (int) ((long) hashCount * bitsPerKey / Byte.SIZE)];
        int probeCount = bitsPerKey / 2;
        filter[0] = (byte) probeCount;
        long bitCount = (filter.length - 1L) * Byte.SIZE;
        for (int index = 0; index < hashCount; index++) {
            long state = hashes[index];
            for (int probe = 0; probe < probeCount; probe++, state *= PROBE_MULTIPLIER) {
                int bit = selectBit(state, bitCount);
                filter[1 + (bit >>> 3)] |= (byte) (1 << (bit & 7));
            }
        }
        return filter;
    }

    /** Tests the filter that extends from {@code offset} to the end of {@code bytes}. */
    static boolean mayContain(byte[] bytes, int offset, long hash) {
        long bitCount = (bytes.length - offset - 1L) * Byte.SIZE;
        long state = hash;
        for (int probe = bytes[offset]; probe > 0; probe--, state *= PROBE_MULTIPLIER) {
            int bit = selectBit(state, bitCount);
            if ((bytes[offset + 1 + (bit >>> 3)] & (1 << (bit & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int selectBit(long state, long bitCount) {
        return (int) (((state >>> Integer.SIZE) * bitCount) >>> Integer.SIZE);
    }
}
