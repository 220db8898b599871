package io.varve.engine.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes index keys so that byte order is component order. A name ends with a zero byte, which no name contains. */
public final class Keys {
    private Keys() {}

    public static byte[] encode(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Arrays.copyOf(bytes, bytes.length + 1);
    }

    /** Maps numbers from -1 upwards to numbers that sort in the opposite order. It is its own inverse. */
    public static long invertOrder(long number) {
        return Long.MAX_VALUE - number;
    }

    /** Encodes a number that sorts as unsigned. */
    public static byte[] encode(long number) {
        return append(new byte[0], number);
    }

    public static byte[] append(byte[] prefix, String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        byte[] key = Arrays.copyOf(prefix, prefix.length + bytes.length + 1);
        System.arraycopy(bytes, 0, key, prefix.length, bytes.length);
        return key;
    }

    public static byte[] append(byte[] prefix, long number) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(number)
                .array();
    }

    /** Returns the name that starts at {@code offset} of {@code key}. */
    public static String decodeName(byte[] key, int offset) {
        int end = offset;
        while (key[end] != 0) {
            end++;
        }
        return new String(key, offset, end - offset, StandardCharsets.UTF_8);
    }

    /** Returns the lowest key above all keys that start with {@code prefix}, which ends in a name. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1] = 1;
        return end;
    }

    /** Returns a key above all keys that start with a name: UTF-8 has no byte 0xFF. */
    public static byte[] getNamesEnd() {
        return new byte[] {(byte) 0xFF};
    }
}
