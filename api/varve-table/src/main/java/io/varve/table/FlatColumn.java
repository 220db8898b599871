package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.varve.protocol.BufferLayout;
import io.varve.protocol.BufferValues;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.SectionedFrame.Section;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Some rows of a column without children, in the form of their decoded section. A dictionary is not expanded. */
record FlatColumn(int length, BitSet nulls, BufferValues values) {
    /**
     * Decodes the ascending {@code rows} of {@code array}, or all if that is null, without reading its buffers. The result is empty unless
     * the section has the layout that {@link BlockSections} gives a flat column.
     */
    static Optional<FlatColumn> decodeSection(
            ArrowArray array, Section section, ByteString stored, int @Nullable [] rows) {
        List<BufferLayout> layouts = BlockSections.describeFlatColumn(array, section.contentOffset());
        if (layouts.isEmpty()) {
            return Optional.empty();
        }
        return SectionedFrame.decodeValues(section, stored, layouts.get(0), layouts.get(1), rows)
                .map(decoded -> new FlatColumn(
                        rows == null ? array.length() : rows.length,
                        findNulls(array, decoded.bitmap(), rows),
                        decoded.values()));
    }

    /** {@code array} is valid, and has strings, booleans or numbers. Of a number, the result has only the lowest 64 bits. */
    static FlatColumn ofArray(ArrowArray array) {
        BitSet nulls = findNulls(array, array.buffers().get(0), null);
        ByteBuffer data = array.getValues();
        if (array.isVariableWidth()) {
            int[] offsets = array.copyOffsets();
            int start = offsets[0];
            Arrays.setAll(offsets, index -> offsets[index] - start);
            byte[] text = new byte[offsets[array.length()]];
            data.get(start, text);
            return new FlatColumn(array.length(), nulls, new BufferValues.Strings(text, offsets, null));
        }
        int bitWidth = ArrowTypes.getBitWidth(array.getType());
        long[] values = new long[array.length()];
        Arrays.setAll(values, row -> switch (bitWidth) {
            case 1 -> (data.get(row >> 3) >> (row & 7)) & 1;
            case Byte.SIZE -> data.get(row);
            case Short.SIZE -> data.getShort(Short.BYTES * row);
            case Integer.SIZE -> data.getInt(Integer.BYTES * row);
            default -> data.getLong(bitWidth / Byte.SIZE * row);
        });
        return new FlatColumn(array.length(), nulls, new BufferValues.Words(Long.BYTES, List.of(values)));
    }

    static FlatColumn ofNulls(ColumnType type, int length) {
        BitSet nulls = new BitSet();
        nulls.set(0, length);
        return new FlatColumn(
                length,
                nulls,
                hasStrings(type)
                        ? new BufferValues.Strings(new byte[0], new int[2], new long[length])
                        : new BufferValues.Words(Long.BYTES, List.of(new long[length])));
    }

    static boolean hasStrings(ColumnType type) {
        return type.getArrowType() instanceof ArrowType.Utf8 || type.getArrowType() instanceof ArrowType.Binary;
    }

    /** {@code field} is that of the array from whose section this was decoded. */
    ArrowArray toArray(Field field) {
        BitSet validity = (BitSet) nulls.clone();
        validity.flip(0, length);
        List<ByteBuffer> buffers = new ArrayList<>();
        buffers.add(ByteBuffer.wrap(Arrays.copyOf(validity.toByteArray(), (length + 7) / 8))
                .order(ByteOrder.LITTLE_ENDIAN));
        buffers.addAll(values.toBuffers());
        return new ArrowArray(field, length, nulls.cardinality(), buffers, List.of());
    }

    /** Like {@link #toArray}, but keeps a dictionary of strings, to which it adds a null. It checks the result's buffers. */
    ColumnArray toColumnArray(Field field) {
        ColumnArray result = values instanceof BufferValues.Strings strings && strings.codes() != null
                ? keepDictionary(strings, strings.codes(), field)
                : new ColumnArray(toArray(field), null);
        ArrayValidator.checkBuffers(result.values());
        return result;
    }

    private ColumnArray keepDictionary(BufferValues.Strings strings, long[] storedCodes, Field field) {
        int entryCount = strings.offsets().length - 1;
        int[] codes = new int[length];
        for (int row = 0; row < length; row++) {
            codes[row] = (int) storedCodes[row];
            checkArgument(codes[row] >= 0 && codes[row] < entryCount, "a dictionary code is out of range");
        }
        nulls.stream().forEach(row -> codes[row] = entryCount);
        int[] offsets = Arrays.copyOf(strings.offsets(), entryCount + 2);
        offsets[entryCount + 1] = offsets[entryCount];
        BitSet nullEntries = new BitSet();
        nullEntries.set(entryCount);
        // Without a null row, the result has no null either, which spares an engine its checks for them.
        FlatColumn entries = nulls.isEmpty()
                ? new FlatColumn(entryCount, nulls, new BufferValues.Strings(strings.text(), strings.offsets(), null))
                : new FlatColumn(entryCount + 1, nullEntries, new BufferValues.Strings(strings.text(), offsets, null));
        return new ColumnArray(entries.toArray(field), codes);
    }

    private static BitSet findNulls(ArrowArray array, ByteBuffer bitmap, int @Nullable [] rows) {
        if (array.nullCount() == 0) {
            return new BitSet();
        }
        BitSet nulls = BitSet.valueOf(bitmap).get(0, array.length());
        nulls.flip(0, array.length());
        if (rows == null) {
            return nulls;
        }
        BitSet selected = new BitSet();
        for (int index = 0; index < rows.length; index++) {
            selected.set(index, nulls.get(rows[index]));
        }
        return selected;
    }
}
