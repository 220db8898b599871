package io.varve.sql.internal.query;

import com.google.common.primitives.Bytes;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.duckdb.NativeVector;

/** Copies validated Arrow vectors to DuckDB vectors, whose memory layout is part of DuckDB's C API. Not thread-safe. */
final class VectorCopier {
    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_STRING_BYTES = 12;
    private static final long[] PREFIX_MASKS = createMasks(0, Integer.BYTES);
    private static final long[] SUFFIX_MASKS = createMasks(Integer.BYTES, Long.BYTES);

    // Reused, because new arrays for every vector were two thirds of a scan's allocation.
    private byte[] text = {};
    private long[] inlineStrings = {};
    private int[] offsets = {};
    private long[] lengths = {};

    /** Returns the type of the DuckDB vectors that receive values of {@code type}. */
    static ColumnType getVectorType(ColumnType type) {
        return type.mapTypes(part -> part.isTextEncoded() && part.getKind() != Kind.JSON ? ColumnType.VARCHAR : part);
    }

    /** Returns the select list entry that gives {@code value}, which has the vector type, the type of {@code column}. */
    static String formatDecoder(String value, Column column) {
        ColumnType type = ValueSql.replaceNullType(column.type());
        // An unsupported type's name comes from the store unparsed, so it is passed as a string and never as SQL.
        return (type.equals(getVectorType(type))
                        ? value
                        : "cast_to_type(%s, %s)".formatted(value, SqlText.formatTypedNull(type.toSql())))
                + " AS " + SqlText.quoteName(column.name());
    }

    void copyValues(FieldVector source, ColumnType type, int start, int count, NativeVector target) {
        if (count == 0) {
            return;
        }
        if (source instanceof NullVector) {
            writeNulls(type, count, target);
            return;
        }
        if (type.isNested()) {
            copyChildren(source, type, start, count, target);
        } else if (source instanceof BaseVariableWidthVector) {
            copyStrings(source, start, count, target);
        } else {
            copyFixedWidthValues((BaseFixedWidthVector) source, start, count, target);
        }
        copyValidity(source.getValidityBuffer(), start, count, target);
    }

    private static void writeNulls(ColumnType type, int count, NativeVector target) {
        target.getValidity(count).put(new byte[(count + 7) / 8]);
        if (type.getArrowType() instanceof ArrowType.FixedSizeList array) {
            writeNulls(type.getChildType(0), Math.multiplyExact(count, array.getListSize()), target.getArrayElements());
        } else if (type.hasElements()) {
            target.getValues(16L * count).put(new byte[16 * count]);
        } else {
            for (int index = 0; index < type.getChildren().size(); index++) {
                writeNulls(type.getChildType(index), count, target.getField(index));
            }
        }
    }

    private static void copyValidity(ArrowBuf bitmap, int start, int count, NativeVector target) {
        int shift = start % 8;
        BitSet validity = BitSet.valueOf(bitmap.nioBuffer(start / 8, (shift + count + 7) / 8))
                .get(shift, shift + count);
        if (validity.nextClearBit(0) < count) {
            target.getValidity(count).put(Arrays.copyOf(validity.toByteArray(), (count + 7) / 8));
        }
    }

    private void copyChildren(FieldVector source, ColumnType type, int start, int count, NativeVector target) {
        List<FieldVector> children = source.getChildrenFromFields();
        if (source instanceof FixedSizeListVector array) {
            int size = array.getListSize();
            copyValues(children.get(0), type.getChildType(0), start * size, count * size, target.getArrayElements());
        } else if (source instanceof ListVector list) {
            int firstElement = list.getElementStartIndex(start);
            int elementCount = list.getElementStartIndex(start + count) - firstElement;
            copyValues(
                    children.get(0),
                    type.getChildType(0),
                    firstElement,
                    elementCount,
                    target.allocateElements(elementCount));
            ByteBuffer entries = target.getValues(16L * count);
            for (int row = start; row < start + count; row++) {
                int offset = list.getElementStartIndex(row);
                entries.putLong((long) offset - firstElement).putLong((long) list.getElementEndIndex(row) - offset);
            }
        } else {
            for (int index = 0; index < children.size(); index++) {
                copyValues(children.get(index), type.getChildType(index), start, count, target.getField(index));
            }
        }
    }

    private static void copyFixedWidthValues(BaseFixedWidthVector source, int start, int count, NativeVector target) {
        if (source instanceof BitVector) {
            ByteBuffer output = target.getValues(count);
            for (int row = 0; row < count; row++) {
                output.put((byte) BitVectorHelper.get(source.getDataBuffer(), start + row));
            }
            return;
        }
        int width = source.getTypeWidth();
        ByteBuffer input = source.getDataBuffer()
                .nioBuffer((long) start * width, count * width)
                .order(ByteOrder.LITTLE_ENDIAN);
        if (source instanceof DecimalVector decimals && decimals.getPrecision() <= 18) {
            copyShortDecimals(input, decimals.getPrecision(), count, target);
        } else if (width >= 16 && !(source instanceof DecimalVector)) {
            copyWideValues(source, input, target.getValues(16L * count));
        } else {
            target.getValues(input.limit()).put(input);
        }
    }

    private static void copyWideValues(BaseFixedWidthVector source, ByteBuffer input, ByteBuffer output) {
        for (int offset = 0; offset < input.limit(); offset += source.getTypeWidth()) {
            long first = input.getLong(offset);
            long second = input.getLong(offset + 8);
            if (source instanceof FixedSizeBinaryVector) {
                // A UUID is a 128-bit integer whose sign bit is inverted.
                output.putLong(Long.reverseBytes(second)).putLong(Long.reverseBytes(first) ^ Long.MIN_VALUE);
            } else {
                // An interval has microseconds, and a HUGEINT the low half of its Arrow decimal.
                output.putLong(first).putLong(source instanceof IntervalMonthDayNanoVector ? second / 1000 : second);
            }
        }
    }

    private static void copyShortDecimals(ByteBuffer input, int precision, int count, NativeVector target) {
        int width = precision > 9 ? Long.BYTES : precision > 4 ? Integer.BYTES : Short.BYTES;
        ByteBuffer output = target.getValues((long) width * count);
        if (width == Long.BYTES) {
            for (int row = 0; row < count; row++) {
                output.putLong(Long.BYTES * row, input.getLong(row * DecimalVector.TYPE_WIDTH));
            }
        } else if (width == Integer.BYTES) {
            for (int row = 0; row < count; row++) {
                output.putInt(Integer.BYTES * row, input.getInt(row * DecimalVector.TYPE_WIDTH));
            }
        } else {
            for (int row = 0; row < count; row++) {
                output.putShort(Short.BYTES * row, input.getShort(row * DecimalVector.TYPE_WIDTH));
            }
        }
    }

    private void copyStrings(FieldVector source, int start, int count, NativeVector target) {
        if (lengths.length != count) {
            lengths = new long[count];
        }
        if (offsets.length <= count) {
            offsets = new int[count + 1];
            inlineStrings = new long[2 * count];
        }
        source.getOffsetBuffer()
                .nioBuffer(4L * start, 4 * (count + 1))
                .order(ByteOrder.nativeOrder())
                .asIntBuffer()
                .get(offsets, 0, count + 1);
        int textBytes = offsets[count] - offsets[0];
        text = Bytes.ensureCapacity(text, textBytes + STRING_BYTES, textBytes / 8);
        source.getDataBuffer().getBytes(offsets[0], text, 0, textBytes);
        int maxLength = 0;
        for (int row = 0; row < count; row++) {
            int length = offsets[row + 1] - offsets[row];
            lengths[row] = length;
            maxLength = Math.max(maxLength, length);
        }
        if (maxLength <= MAX_INLINE_STRING_BYTES) {
            copyInlineStrings(target);
        } else if (source instanceof VarCharVector) {
            target.setStrings(text, lengths, textBytes);
        } else {
            for (int row = 0; row < count; row++) {
                target.setBlob(row, Arrays.copyOfRange(text, offsets[row] - offsets[0], offsets[row + 1] - offsets[0]));
            }
        }
    }

    /** A short string is its length in 4 bytes, its own bytes, and zeros. */
    private void copyInlineStrings(NativeVector target) {
        ByteBuffer input = ByteBuffer.wrap(text).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = 0; row < lengths.length; row++) {
            int start = offsets[row] - offsets[0];
            int length = (int) lengths[row];
            inlineStrings[2 * row] = length | ((input.getInt(start) & PREFIX_MASKS[length]) << Integer.SIZE);
            inlineStrings[2 * row + 1] = input.getLong(start + Integer.BYTES) & SUFFIX_MASKS[length];
        }
        target.getValues((long) lengths.length * STRING_BYTES).asLongBuffer().put(inlineStrings, 0, 2 * lengths.length);
    }

    /** Returns, for each length of a short string, a mask of its bytes among the {@code size} from {@code offset} on. */
    private static long[] createMasks(int offset, int size) {
        return IntStream.rangeClosed(0, MAX_INLINE_STRING_BYTES)
                .map(length -> Byte.SIZE * Math.min(size, length - offset))
                .mapToLong(bitCount -> bitCount <= 0 ? 0 : -1L >>> (Long.SIZE - bitCount))
                .toArray();
    }
}
