package io.varve.protocol;

/**
 * Describes {@code size} bytes of a block's content: {@code count} values, and then zeros.
 *
 * @param width the bytes in each little-endian value: 1, 2, 4, 8, 16 or 32; or {@link #OPAQUE} or {@link #STRINGS}
 */
public record BufferLayout(int size, int width, int count) {
    /** The values are bytes without a known structure. */
    public static final int OPAQUE = 0;

    /** There are {@code count + 1} offsets of 32 bits from zero, zeros up to a multiple of 8 bytes, and the strings' bytes. */
    public static final int STRINGS = -1;
}
