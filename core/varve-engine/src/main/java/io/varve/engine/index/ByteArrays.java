package io.varve.engine.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Key comparison, hashing and big-endian access on byte arrays. */
final class ByteArrays {
    static final byte[] EMPTY = {};

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private ByteArrays() {}

    static int getInt(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    static void setInt(byte[] bytes, int offset, int value) {
        INT.set(bytes, offset, value);
    }

    static long getLong(byte[] bytes, int offset) {
        return (long) LONG.get(bytes, offset);
    }

    /** Returns the hash of a key. Bloom filters make it part of the storage format. */
    static long hashKey(byte[] bytes, int offset, int length) {
        return HASHER.hashBytesToLong(bytes, offset, length);
    }

    static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    static boolean isLess(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, right) < 0;
    }

    static byte[] min(byte[] left, byte[] right) {
        return isLess(left, right) ? left : right;
    }

    static byte[] max(byte[] left, byte[] right) {
        return isLess(left, right) ? right : left;
    }

    /** Returns the smallest key that is greater than {@code key}. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
