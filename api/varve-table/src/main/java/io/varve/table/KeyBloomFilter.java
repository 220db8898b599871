package io.varve.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.protocol.runtime.WorkMeter;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * A Bloom filter of an upsert's keys, with one probe. An upsert of 1,000 random keys tests every key of its table, and this excludes almost all
 * of them without an allocation. With far more keys than {@link #BIT_COUNT} it excludes none. Concurrent lookups are safe.
 */
final class KeyBloomFilter {
    /** 128 KiB stay in a core's cache. */
    private static final int BIT_COUNT = 1 << 20;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long[] words = new long[BIT_COUNT / Long.SIZE];

    /** Each of {@code arrays} is a key column in which equal values have equal bytes. */
    void addKeys(List<ArrowArray> arrays, int rowCount) {
        for (int hash : hashRows(arrays, rowCount)) {
            words[(hash & (BIT_COUNT - 1)) >>> 6] |= 1L << hash;
        }
    }

    /** Returns the indexes of the rows that may have one of the keys. */
    BitSet selectRows(List<ArrowArray> arrays, int rowCount) {
        int[] hashes = hashRows(arrays, rowCount);
        BitSet rows = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            if ((words[(hashes[row] & (BIT_COUNT - 1)) >>> 6] & (1L << hashes[row])) != 0) {
                rows.set(row);
            }
        }
        return rows;
    }

    private static int[] hashRows(List<ArrowArray> arrays, int rowCount) {
        // The hashes, and a copy of one column.
        WorkMeter.reserveTemporaryBytes(2L * Integer.BYTES * rowCount
                + arrays.stream()
                        .mapToLong(
                                array -> rowCount == 0 ? 0 : array.getValues().limit())
                        .max()
                        .orElse(0));
        int[] hashes = new int[rowCount];
        for (ArrowArray array : arrays) {
            if (rowCount > 0 && !(array.getType() instanceof ArrowType.Bool)) {
                addColumn(hashes, array);
            }
        }
        return hashes;
    }

    private static void addColumn(int[] hashes, ArrowArray array) {
        ByteBuffer buffer = array.getValues();
        if (!array.isVariableWidth() && ArrowTypes.getBitWidth(array.getType()) == Long.SIZE) {
            // The commonest key. A general hash would be most of the lookup's time.
            long[] numbers = new long[hashes.length];
            buffer.asLongBuffer().get(0, numbers);
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = 31 * hashes[row] + (int) ((numbers[row] * GOLDEN_RATIO) >>> 44);
            }
            return;
        }
        byte[] values = new byte[buffer.limit()];
        buffer.get(0, values);
        if (array.isVariableWidth()) {
            int[] offsets = array.copyOffsets();
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] =
                        31 * hashes[row] + HASHER.hashBytesToInt(values, offsets[row], offsets[row + 1] - offsets[row]);
            }
        } else {
            int width = ArrowTypes.getBitWidth(array.getType()) / Byte.SIZE;
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = 31 * hashes[row] + HASHER.hashBytesToInt(values, row * width, width);
            }
        }
    }
}
