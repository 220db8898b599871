package io.varve.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decoded values of a {@link SectionedFrame} that are not expanded to Arrow's layout, which takes longer than decoding them. */
@SuppressWarnings("ArrayRecordComponent") // Values are never compared.
public sealed interface BufferValues {
    /** Returns the Arrow buffers that follow the validity bitmap. */
    List<ByteBuffer> toBuffers();

    /** Values of {@code width} bytes. {@code words} has an array for each 64 bits of them, the lowest first. */
    record Words(int width, List<long[]> words) implements BufferValues {
        @Override
        public List<ByteBuffer> toBuffers() {
            ByteBuffer buffer = allocateBuffer(width * words.get(0).length);
            writeValues(buffer);
            return List.of(buffer.rewind());
        }

        /** Writes the values to the start of a little-endian {@code buffer}. */
        public void writeValues(ByteBuffer buffer) {
            // Without values, the buffer ends before the position of the second word.
            for (int index = 0; index < words.size() && words.get(index).length > 0; index++) {
                IntegerCodec.writeValues(
                        words.get(index), buffer.position(index * Long.BYTES), Math.min(width, Long.BYTES), width);
            }
        }
    }

    /**
     * Strings in {@code text}, whose {@code offsets} ascend from zero.
     *
     * @param codes the index of each value's string, or null if each value has its own
     */
    record Strings(byte[] text, int[] offsets, long @Nullable [] codes) implements BufferValues {
        private static final VarHandle WORD =
                MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
        private static final int SHORT_STRING_BYTES = 2 * Long.BYTES;

        @Override
        public List<ByteBuffer> toBuffers() {
            Strings direct = removeCodes();
            ByteBuffer offsetBuffer = allocateBuffer(Integer.BYTES * direct.offsets.length);
            offsetBuffer.asIntBuffer().put(direct.offsets);
            return List.of(offsetBuffer, ByteBuffer.wrap(direct.text).order(ByteOrder.LITTLE_ENDIAN));
        }

        /** Returns the same values, each with its own string. */
        Strings removeCodes() {
            if (codes == null) {
                return this;
            }
            int size = 0;
            for (long code : codes) {
                size = Math.addExact(size, offsets[(int) code + 1] - offsets[(int) code]);
            }
            byte[] output = new byte[size];
            return new Strings(output, copyStrings(codes, ByteBuffer.wrap(output)), null);
        }

        /** Appends the strings at {@code indexes} to {@code output}, and returns their offsets. It may overwrite the rest of {@code output}. */
        int[] copyStrings(long[] indexes, ByteBuffer output) {
            byte[] source = text.length < indexes.length ? Arrays.copyOf(text, text.length + SHORT_STRING_BYTES) : text;
            byte[] target = output.array();
            int targetStart = output.arrayOffset() + output.position();
            int capacity = output.remaining();
            int[] targetOffsets = new int[indexes.length + 1];
            int size = 0;
            for (int row = 0; row < indexes.length; row++) {
                int start = offsets[(int) indexes[row]];
                int length = offsets[(int) indexes[row] + 1] - start;
                // Two words are several times faster than a copy of variable length.
                if (length <= SHORT_STRING_BYTES
                        && size <= capacity - SHORT_STRING_BYTES
                        && start <= source.length - SHORT_STRING_BYTES) {
                    WORD.set(target, targetStart + size, (long) WORD.get(source, start));
                    WORD.set(target, targetStart + size + Long.BYTES, (long) WORD.get(source, start + Long.BYTES));
                } else {
                    output.put(output.position() + size, source, start, length);
                }
                size += length;
                targetOffsets[row + 1] = size;
            }
            output.position(output.position() + size);
            return targetOffsets;
        }
    }

    private static ByteBuffer allocateBuffer(int size) {
        return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    }
}
