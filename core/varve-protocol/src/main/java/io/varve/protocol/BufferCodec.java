package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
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
                IntegerCodec.writeValues(
                        IntegerCodec.decodeValues(input, count, width),
                        ByteCodec.takeBytes(buffer, count * width),
                        width,
                        width);
            case 16, 32 -> decodeWideValues(input, ByteCodec.takeBytes(buffer, count * width), width, count);
            default -> throw new IllegalArgumentException("The value width " + width + " is invalid");
        }
        Arrays.fill(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.arrayOffset() + size, (byte) 0);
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
            decodeDictionary(input, buffer, count);
            checkArgument(!buffer.hasRemaining());
            return;
        }
        for (int offset = 0; offset < width; offset += Long.BYTES) {
            IntegerCodec.writeValues(
                    IntegerCodec.decodeValues(input, count, Long.BYTES), buffer.position(offset), Long.BYTES, width);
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
        int[] offsets =
                input.get() == DICTIONARY ? decodeDictionary(input, buffer, count) : decodeText(input, buffer, count);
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

    /** Appends the strings to {@code output}, and returns their offsets. */
    private static int[] decodeText(ByteBuffer input, ByteBuffer output, int count) {
        long[] lengths = IntegerCodec.decodeValues(input, count, Integer.BYTES);
        int[] offsets = new int[count + 1];
        for (int index = 0; index < count; index++) {
            offsets[index + 1] = offsets[index] + (int) lengths[index];
        }
        ByteCodec.decodeBytes(input, ByteCodec.takeBytes(output, offsets[count]));
        return offsets;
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

    /** Like {@link #decodeText}. */
    private static int[] decodeDictionary(ByteBuffer input, ByteBuffer output, int count) {
        int entryCount = Objects.checkIndex(input.getInt(), count + 1);
        int[] entryOffsets = decodeText(input, output.slice(), entryCount);
        byte[] entries = new byte[entryOffsets[entryCount]];
        output.get(output.position(), entries);
        long[] codes = IntegerCodec.decodeValues(input, count, Integer.BYTES);
        int[] offsets = new int[count + 1];
        for (int index = 0; index < count; index++) {
            int start = entryOffsets[(int) codes[index]];
            int length = entryOffsets[(int) codes[index] + 1] - start;
            output.put(entries, start, length);
            offsets[index + 1] = offsets[index] + length;
        }
        return offsets;
    }
}
