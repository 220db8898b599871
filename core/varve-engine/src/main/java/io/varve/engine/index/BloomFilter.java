package io.varve.engine.index;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;

/** A Bloom filter over key hashes, encoded as the probe count in one byte followed by the bits. */
final class BloomFilter {
    /** Gives a false-positive rate of 9e-5. */
    static final int PRECISE_BITS_PER_KEY = 20;

    /** Gives a false-positive rate of 1e-2. */
    static final int DEFAULT_BITS_PER_KEY = 10;

    private static final long PROBE_MULTIPLIER = 0xd1342543de82ef95L;

    private BloomFilter() {}

    /** Returns a filter without probes, which accepts every hash. */
    static byte[] buildAcceptingFilter() {
        return new byte[1];
    }

    /** Returns filters of equal size and about {@code maxPartBytes} at most. Each has the hashes that {@link #selectPart} gives it. */
    static List<byte[]> buildParts(long[] hashes, int hashCount, int bitsPerKey, int maxPartBytes) {
        int byteCount = (int) ((long) hashCount * bitsPerKey / Byte.SIZE);
        int partCount = Math.max(1, IntMath.divide(byteCount, maxPartBytes, RoundingMode.CEILING));
        List<byte[]> parts = Stream.generate(() -> new byte[1 + Long.BYTES + byteCount / partCount])
                .limit(partCount)
                .toList();
        int probeCount = bitsPerKey / 2;
        parts.forEach(part -> part[0] = (byte) probeCount);
        long bitCount = (parts.get(0).length - 1L) * Byte.SIZE;
        for (int index = 0; index < hashCount; index++) {
            long state = hashes[index];
            byte[] filter = parts.get(selectPart(state, partCount));
            for (int probe = 0; probe < probeCount; probe++, state *= PROBE_MULTIPLIER) {
                int bit = selectBit(state, bitCount);
                filter[1 + (bit >>> 3)] |= (byte) (1 << (bit & 7));
            }
        }
        return parts;
    }

    /** Uses the low half of {@code hash}, because the first probe uses the high half. */
    static int selectPart(long hash, int partCount) {
        return selectBit(hash << Integer.SIZE, partCount);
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
