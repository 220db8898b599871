package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compresses fixed-width values of up to 64 bits, with whichever encoding makes a sample of them smallest. */
final class IntegerCodec {
    /** The values' own bytes. */
    private static final byte PLAIN = 0;

    /** The differences from the minimum, in byte planes. */
    private static final byte OFFSET = 1;

    /** The zigzag-encoded differences from the previous value, in byte planes. */
    private static final byte DELTA = 2;

    private static final byte DICTIONARY = 3;

    private static final int SAMPLE_RUN_COUNT = 4;
    private static final int SAMPLE_RUN_LENGTH = 1024;

    private IntegerCodec() {}

    static ByteString encodeValues(long[] values, int width) {
        ByteString direct = encodeBySample(values, width, OFFSET, DELTA, PLAIN);
        // A dictionary is worth its time only if its codes are one bit shorter than the encoded values.
        int maxEntryCount = (int) Math.pow(2, 8.0 * direct.size() / values.length - 1);
        ValueDictionary dictionary = maxEntryCount < 2
                ? null
                : ValueDictionary.createDictionary(values.length, maxEntryCount, index -> values[index]);
        if (dictionary == null) {
            return direct;
        }
        long[] entries = Arrays.stream(dictionary.firstIndexes)
                .mapToLong(index -> values[index])
                .toArray();
        return ByteCodec.selectSmaller(
                direct,
                ByteCodec.encodeHeader(DICTIONARY, entries.length)
                        .concat(encodeBySample(entries, width, OFFSET, DELTA, PLAIN))
                        .concat(encodeSmallValues(dictionary.codes)));
    }

    /** Encodes lengths or dictionary codes. */
    static ByteString encodeSmallValues(long[] values) {
        return encodeBySample(values, Integer.BYTES, OFFSET, DELTA);
    }

    /** Returns the values at the ascending {@code indexes}, or all {@code count} if that is null. */
    static long[] decodeValues(ByteBuffer input, int count, int width, int @Nullable [] indexes) {
        byte encoding = input.get();
        if (encoding != DICTIONARY) {
            return decodeAs(encoding, input, count, width, indexes);
        }
        int entryCount = Objects.checkIndex(input.getInt(), count + 1);
        long[] entries = decodeAs(input.get(), input, entryCount, width, null);
        long[] values = decodeAs(input.get(), input, count, Integer.BYTES, indexes);
        for (int index = 0; index < values.length; index++) {
            values[index] = entries[(int) values[index]];
        }
        return values;
    }

    /** Reads signed values that start at the position of {@code buffer} and are {@code stride} bytes apart. */
    static long[] readValues(ByteBuffer buffer, int width, int stride, int count) {
        long[] values = new long[count];
        if (stride == Long.BYTES) {
            buffer.asLongBuffer().get(values);
            return values;
        }
        for (int index = 0, offset = buffer.position(); index < count; index++, offset += stride) {
            values[index] = switch (width) {
                case 1 -> buffer.get(offset);
                case 2 -> buffer.getShort(offset);
                case 4 -> buffer.getInt(offset);
                default -> buffer.getLong(offset);
            };
        }
        return values;
    }

    /** The inverse of {@link #readValues}. Single bytes are adjacent. */
    static void writeValues(long[] values, ByteBuffer buffer, int width, int stride) {
        if (stride == Long.BYTES) {
            buffer.asLongBuffer().put(values);
            return;
        }
        int start = buffer.position();
        // A loop for each width is twice as fast as one with the choice inside.
        if (width == Long.BYTES) {
            for (int index = 0; index < values.length; index++) {
                buffer.putLong(start + index * stride, values[index]);
            }
        } else if (width == Integer.BYTES) {
            for (int index = 0; index < values.length; index++) {
                buffer.putInt(start + index * stride, (int) values[index]);
            }
        } else if (width == Short.BYTES) {
            for (int index = 0; index < values.length; index++) {
                buffer.putShort(start + index * stride, (short) values[index]);
            }
        } else {
            byte[] bytes = buffer.array();
            int offset = buffer.arrayOffset() + start;
            Objects.checkFromIndexSize(start, values.length, buffer.limit());
            for (int index = 0; index < values.length; index++) {
                bytes[offset + index] = (byte) values[index];
            }
        }
    }

    private static ByteString encodeBySample(long[] values, int width, byte... encodings) {
        long[] sample = values;
        if (values.length > SAMPLE_RUN_COUNT * SAMPLE_RUN_LENGTH) {
            sample = new long[SAMPLE_RUN_COUNT * SAMPLE_RUN_LENGTH];
            for (int run = 0; run < SAMPLE_RUN_COUNT; run++) {
                System.arraycopy(
                        values,
                        values.length / SAMPLE_RUN_COUNT * run,
                        sample,
                        run * SAMPLE_RUN_LENGTH,
                        SAMPLE_RUN_LENGTH);
            }
        }
        ByteString smallest = encodeAs(encodings[0], sample, width);
        for (int index = 1; index < encodings.length; index++) {
            smallest = ByteCodec.selectSmaller(smallest, encodeAs(encodings[index], sample, width));
        }
        return sample.length == values.length ? smallest : encodeAs(smallest.byteAt(0), values, width);
    }

    private static ByteString encodeAs(byte encoding, long[] values, int width) {
        if (encoding == PLAIN) {
            ByteBuffer bytes = ByteBuffer.allocate(values.length * width).order(ByteOrder.LITTLE_ENDIAN);
            writeValues(values, bytes, width, width);
            return ByteCodec.encodeHeader(PLAIN).concat(ByteCodec.encodeBytes(bytes));
        }
        long base = encoding == OFFSET ? Longs.min(values) : values[0];
        long[] differences = new long[values.length];
        long previous = base;
        long usedBits = 0;
        for (int index = 0; index < values.length; index++) {
            long difference = values[index] - previous;
            if (encoding == DELTA) {
                previous = values[index];
                difference = (difference << 1) ^ (difference >> 63);
            }
            differences[index] = difference;
            usedBits |= difference;
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        ByteString encoded = ByteCodec.encodeHeader(encoding, (int) base, (int) (base >> 32))
                .concat(ByteCodec.encodeHeader(bitCount));
        for (int shift = 0; shift < bitCount; shift += Byte.SIZE) {
            encoded = encoded.concat(ByteCodec.encodeBytes(
                    ByteBuffer.wrap(extractPlane(differences, shift, getPlaneBits(bitCount - shift)))));
        }
        return encoded;
    }

    private static long[] decodeAs(byte encoding, ByteBuffer input, int count, int width, int @Nullable [] indexes) {
        if (encoding == PLAIN) {
            ByteBuffer bytes = ByteCodec.readBytes(input, count * width);
            return selectValues(readValues(bytes, width, width, count), indexes);
        }
        long base = input.getLong();
        int bitCount = input.get();
        checkArgument((encoding == OFFSET || encoding == DELTA) && bitCount <= Long.SIZE);
        // Each delta depends on all earlier ones.
        int[] decodedIndexes = encoding == OFFSET ? indexes : null;
        long[] values = new long[decodedIndexes == null ? count : decodedIndexes.length];
        if (encoding == OFFSET && base != 0) {
            Arrays.fill(values, base);
        }
        for (int shift = 0; shift < bitCount; shift += Byte.SIZE) {
            int planeBits = getPlaneBits(bitCount - shift);
            addPlane(ByteCodec.readBytes(input, (count * planeBits + 7) / 8), planeBits, shift, decodedIndexes, values);
        }
        if (encoding == OFFSET) {
            return values;
        }
        for (int index = 0; index < count; index++) {
            base += (values[index] >>> 1) ^ -(values[index] & 1);
            values[index] = base;
        }
        return selectValues(values, indexes);
    }

    private static long[] selectValues(long[] values, int @Nullable [] indexes) {
        if (indexes == null) {
            return values;
        }
        long[] selected = new long[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            selected[index] = values[indexes[index]];
        }
        return selected;
    }

    /** The last plane packs 1, 2 or 4 bits for each value, because zstd compresses bytes with so few bits poorly. */
    private static int getPlaneBits(int remainingBitCount) {
        return Math.min(Byte.SIZE, Integer.highestOneBit(2 * remainingBitCount - 1));
    }

    private static byte[] extractPlane(long[] values, int shift, int planeBits) {
        byte[] plane = new byte[(values.length * planeBits + 7) / 8];
        for (int index = 0, bit = 0; index < values.length; index++, bit += planeBits) {
            plane[bit >> 3] |= (byte) ((values[index] >>> shift) << (bit & 7));
        }
        return plane;
    }

    private static void addPlane(ByteBuffer plane, int planeBits, int shift, int @Nullable [] indexes, long[] values) {
        byte[] bytes = plane.array();
        int start = plane.arrayOffset();
        long mask = (1L << planeBits) - 1;
        int index = 0;
        if (indexes == null && planeBits == Byte.SIZE) {
            for (; index < values.length; index++) {
                values[index] += (bytes[start + index] & 0xffL) << shift;
            }
        } else if (indexes == null) {
            int groupCount = Long.SIZE / planeBits;
            for (int offset = 0; index + groupCount <= values.length; offset += Long.BYTES) {
                long word = plane.getLong(offset);
                for (int end = index + groupCount; index < end; index++, word >>>= planeBits) {
                    values[index] += (word & mask) << shift;
                }
            }
        }
        for (; index < values.length; index++) {
            int bit = (indexes == null ? index : indexes[index]) * planeBits;
            values[index] += ((bytes[start + (bit >> 3)] >> (bit & 7)) & mask) << shift;
        }
    }
}
