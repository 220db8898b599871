package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.protocol.BufferValues.Strings;
import io.varve.protocol.BufferValues.Words;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compresses one buffer of a {@link SectionedFrame}. Decoding throws a {@link RuntimeException} for malformed input. */
final class BufferCodec {
    private static final byte DIRECT = 0;
    private static final byte DICTIONARY = 1;

    private BufferCodec() {}

    static ByteString encodeBuffer(ByteBuffer buffer, BufferLayout layout) {
        int count = layout.count();
        ByteString values = switch (layout.width()) {
            case BufferLayout.OPAQUE -> ByteCodec.encodeBytes(buffer.slice(0, count));
            case BufferLayout.STRINGS -> encodeStrings(buffer, count);
            case 1, 2, 4, 8 ->
                IntegerCodec.encodeValues(
                        IntegerCodec.readValues(buffer, layout.width(), layout.width(), count), layout.width());
            default -> encodeWideValues(buffer, layout.width(), count);
        };
        return ByteCodec.encodeHeader(layout.width(), layout.size(), count).concat(values);
    }

    static void decodeBuffer(ByteBuffer input, ByteBuffer content) {
        int width = input.get();
        int size = input.getInt();
        int count = input.getInt();
        checkArgument(count >= 0 && count <= size / (width < 0 ? Integer.BYTES : Math.max(1, width)));
        ByteBuffer buffer = ByteCodec.takeBytes(content, size);
        switch (width) {
            case BufferLayout.OPAQUE -> ByteCodec.decodeBytes(input, ByteCodec.takeBytes(buffer, count));
            case BufferLayout.STRINGS -> decodeStrings(input, buffer, count);
            case 1, 2, 4, 8 ->
                decodeWords(input, width, count, null).writeValues(ByteCodec.takeBytes(buffer, count * width));
            case 16, 32 -> decodeWideValues(input, ByteCodec.takeBytes(buffer, count * width), width, count);
            default -> throw new IllegalArgumentException("The value width " + width + " is invalid");
        }
        Arrays.fill(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.arrayOffset() + size, (byte) 0);
    }

    /** Returns the bytes of the next buffer, or null unless it has the opaque {@code layout}. */
    static @Nullable ByteBuffer decodeBytes(ByteBuffer input, BufferLayout layout) {
        return hasLayout(input, layout) ? ByteCodec.readBytes(input, layout.count()) : null;
    }

    /**
     * Returns the values of the next buffer at the ascending {@code indexes}, or all if that is null. The result is null if the buffer has
     * another {@code layout}, or is a dictionary of wide values.
     */
    static @Nullable BufferValues decodeValues(ByteBuffer input, BufferLayout layout, int @Nullable [] indexes) {
        if (!hasLayout(input, layout)) {
            return null;
        }
        if (layout.width() != BufferLayout.STRINGS) {
            return layout.width() > Long.BYTES && input.get() == DICTIONARY
                    ? null
                    : decodeWords(input, layout.width(), layout.count(), indexes);
        }
        if (input.get() == DICTIONARY) {
            Strings strings = decodeDictionary(input, layout.count(), layout.size(), indexes);
            return indexes != null && indexes.length < strings.offsets().length ? strings.removeCodes() : strings;
        }
        int[] offsets = decodeOffsets(input, layout.count(), layout.size());
        long[] codes =
                indexes == null ? null : Arrays.stream(indexes).asLongStream().toArray();
        return new Strings(decodeText(input, offsets), offsets, codes).removeCodes();
    }

    private static boolean hasLayout(ByteBuffer input, BufferLayout layout) {
        return input.get() == layout.width() && input.getInt() == layout.size() && input.getInt() == layout.count();
    }

    private static Words decodeWords(ByteBuffer input, int width, int count, int @Nullable [] indexes) {
        List<long[]> words = new ArrayList<>();
        for (int offset = 0; offset < width; offset += Long.BYTES) {
            words.add(IntegerCodec.decodeValues(input, count, Math.min(width, Long.BYTES), indexes));
        }
        return new Words(width, words);
    }

    /** Without a dictionary, encodes each 64-bit word of the values separately. */
    private static ByteString encodeWideValues(ByteBuffer buffer, int width, int count) {
        ByteString direct = ByteCodec.encodeHeader(DIRECT);
        int maxWordSize = 0;
        for (int offset = 0; offset < width; offset += Long.BYTES) {
            ByteString word = IntegerCodec.encodeValues(
                    IntegerCodec.readValues(buffer.position(offset), Long.BYTES, width, count), Long.BYTES);
            maxWordSize = Math.max(maxWordSize, word.size());
            direct = direct.concat(word);
        }
        // Most decimals vary in one word, which has had its own dictionary attempt.
        if (4L * maxWordSize > 3L * direct.size()) {
            return direct;
        }
        int[] offsets = new int[count + 1];
        Arrays.setAll(offsets, index -> index * width);
        return ByteCodec.selectSmaller(direct, encodeDictionary(buffer, offsets));
    }

    private static void decodeWideValues(ByteBuffer input, ByteBuffer buffer, int width, int count) {
        if (input.get() == DICTIONARY) {
            expandDictionary(input, buffer, count);
            checkArgument(!buffer.hasRemaining());
        } else {
            decodeWords(input, width, count, null).writeValues(buffer);
        }
    }

    private static ByteString encodeStrings(ByteBuffer buffer, int count) {
        int[] offsets = new int[count + 1];
        ByteCodec.takeBytes(buffer, getOffsetsSize(count)).asIntBuffer().get(offsets);
        ByteBuffer text = buffer.slice();
        ByteString dictionary = encodeDictionary(text, offsets);
        // zstd spends at least a byte on each repeated string, so a dictionary of this size needs no comparison.
        return dictionary != null && dictionary.size() <= 2 * count
                ? dictionary
                : ByteCodec.selectSmaller(ByteCodec.encodeHeader(DIRECT).concat(encodeText(text, offsets)), dictionary);
    }

    private static void decodeStrings(ByteBuffer input, ByteBuffer buffer, int count) {
        IntBuffer offsetBuffer =
                ByteCodec.takeBytes(buffer, getOffsetsSize(count)).asIntBuffer();
        int[] offsets;
        if (input.get() == DICTIONARY) {
            offsets = expandDictionary(input, buffer, count);
        } else {
            offsets = decodeOffsets(input, count, buffer.remaining());
            ByteCodec.decodeBytes(input, ByteCodec.takeBytes(buffer, offsets[count]));
        }
        offsetBuffer.put(offsetBuffer.limit() - 1, 0).put(offsets);
    }

    private static int getOffsetsSize(int count) {
        return (count + 2) / 2 * Long.BYTES;
    }

    private static ByteString encodeText(ByteBuffer text, int[] offsets) {
        long[] lengths = new long[offsets.length - 1];
        for (int index = 0; index < lengths.length; index++) {
            lengths[index] = (long) offsets[index + 1] - offsets[index];
        }
        return IntegerCodec.encodeSmallValues(lengths)
                .concat(ByteCodec.encodeBytes(text.slice(0, offsets[lengths.length])));
    }

    /** Returns the offsets of {@code count} strings, which have at most {@code maxSize} bytes together. */
    private static int[] decodeOffsets(ByteBuffer input, int count, int maxSize) {
        long[] lengths = IntegerCodec.decodeValues(input, count, Integer.BYTES, null);
        int[] offsets = new int[count + 1];
        long size = 0;
        for (int index = 0; index < count; index++) {
            size += lengths[index] & 0xffff_ffffL;
            offsets[index + 1] = (int) size;
        }
        checkArgument(size <= maxSize);
        return offsets;
    }

    private static byte[] decodeText(ByteBuffer input, int[] offsets) {
        byte[] text = new byte[offsets[offsets.length - 1]];
        ByteCodec.decodeBytes(input, ByteBuffer.wrap(text));
        return text;
    }

    /** Returns null if too many values are distinct, or two of them have the same hash. */
    private static @Nullable ByteString encodeDictionary(ByteBuffer text, int[] offsets) {
        byte[] bytes = text.array();
        int base = text.arrayOffset();
        ValueDictionary dictionary = ValueDictionary.createDictionary(
                offsets.length - 1,
                Integer.MAX_VALUE,
                index -> Hashing.xxh3_64()
                        .hashBytesToLong(bytes, base + offsets[index], offsets[index + 1] - offsets[index]));
        if (dictionary == null) {
            return null;
        }
        int[] firstIndexes = dictionary.firstIndexes;
        for (int index = 0; index < dictionary.codes.length; index++) {
            int first = firstIndexes[(int) dictionary.codes[index]];
            if (!Arrays.equals(
                    bytes,
                    base + offsets[index],
                    base + offsets[index + 1],
                    bytes,
                    base + offsets[first],
                    base + offsets[first + 1])) {
                return null;
            }
        }
        int[] entryOffsets = new int[firstIndexes.length + 1];
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        for (int code = 0; code < firstIndexes.length; code++) {
            int first = firstIndexes[code];
            entries.write(bytes, base + offsets[first], offsets[first + 1] - offsets[first]);
            entryOffsets[code + 1] = entries.size();
        }
        return ByteCodec.encodeHeader(DICTIONARY, firstIndexes.length)
                .concat(encodeText(ByteBuffer.wrap(entries.toByteArray()), entryOffsets))
                .concat(IntegerCodec.encodeSmallValues(dictionary.codes));
    }

    /** Appends the strings to {@code output}, and returns their offsets. */
    private static int[] expandDictionary(ByteBuffer input, ByteBuffer output, int count) {
        Strings strings = decodeDictionary(input, count, output.remaining(), null);
        return strings.copyStrings(Objects.requireNonNull(strings.codes()), output);
    }

    private static Strings decodeDictionary(ByteBuffer input, int count, int maxSize, int @Nullable [] indexes) {
        int[] offsets = decodeOffsets(input, Objects.checkIndex(input.getInt(), count + 1), maxSize);
        return new Strings(
                decodeText(input, offsets), offsets, IntegerCodec.decodeValues(input, count, Integer.BYTES, indexes));
    }
}
