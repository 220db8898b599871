package io.varve.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;

/** Copies Arrow vectors to DuckDB vectors, whose memory layout is part of DuckDB's C API. */
final class VectorCopier {
    /** The driver's setters convert one object at a time, and cannot express every date and timestamp. */
    private static final VarHandle VECTOR_DATA = findBufferField("data");

    private static final VarHandle VECTOR_VALIDITY = findBufferField("validity");

    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_STRING_BYTES = 12;

    private VectorCopier() {}

    static DuckDBLogicalType createVectorType(ColumnType type) throws SQLException {
        if (type.getArrowType() instanceof ArrowType.Decimal decimal) {
            return DuckDBLogicalType.decimal(decimal.getPrecision(), decimal.getScale());
        }
        boolean isText = type.isTextEncoded() || type.equals(ColumnType.BLOB);
        return DuckDBLogicalType.of(
                isText
                        ? DuckDBColumnType.VARCHAR
                        : DuckDBColumnType.valueOf(type.name().replace(' ', '_')));
    }

    /** Returns the select list entry that gives the copied values their column's type. */
    static String formatDecoder(Column column) {
        String name = SqlText.quoteName(column.name());
        if (column.type().equals(ColumnType.BLOB)) {
            return "unhex(" + name + ") AS " + name;
        }
        // The type comes from the store, so it is passed as a string and never as SQL.
        return column.type().isTextEncoded()
                ? "cast_to_type(%s, %s) AS %s"
                        .formatted(name, SqlText.formatTypedNull(column.type().name()), name)
                : name;
    }

    /** {@code start} must be a multiple of 8. */
    static void copyValues(FieldVector source, int start, int count, DuckDBWritableVector target) {
        ByteBuffer data = ((ByteBuffer) VECTOR_DATA.get(target)).duplicate().order(ByteOrder.nativeOrder());
        if (source instanceof BaseVariableWidthVector) {
            copyStrings(source, start, count, target, data);
        } else if (source instanceof BitVector) {
            for (int row = 0; row < count; row++) {
                data.put(row, (byte) BitVectorHelper.get(source.getDataBuffer(), start + row));
            }
        } else if (source instanceof DecimalVector decimals && decimals.getPrecision() <= 18) {
            copyShortDecimals(decimals, start, count, data);
        } else {
            int width = ((BaseFixedWidthVector) source).getTypeWidth();
            data.put(source.getDataBuffer().nioBuffer((long) start * width, count * width));
        }
        ((ByteBuffer) VECTOR_VALIDITY.get(target))
                .duplicate()
                .put(source.getValidityBuffer().nioBuffer(start / 8, (count + 7) / 8));
    }

    private static void copyStrings(
            FieldVector source, int start, int count, DuckDBWritableVector target, ByteBuffer data) {
        int[] offsets = new int[count + 1];
        source.getOffsetBuffer()
                .nioBuffer(4L * start, 4 * offsets.length)
                .order(ByteOrder.nativeOrder())
                .asIntBuffer()
                .get(offsets);

        byte[] text = new byte[offsets[count] - offsets[0]];
        source.getDataBuffer().getBytes(offsets[0], text);
        boolean isText = source instanceof VarCharVector;
        if (isText && copyInlineStrings(text, offsets, data)) {
            return;
        }
        byte[][] values = new byte[count][];
        for (int row = 0; row < count; row++) {
            byte[] value = Arrays.copyOfRange(text, offsets[row] - offsets[0], offsets[row + 1] - offsets[0]);
            values[row] = isText ? value : HexFormat.of().formatHex(value).getBytes(UTF_8);
        }
        target.setStringUtf8Batch(0, values);
    }

    /** Returns false if a string is too long to be stored within the vector. */
    private static boolean copyInlineStrings(byte[] text, int[] offsets, ByteBuffer target) {
        int count = offsets.length - 1;
        byte[] entries = new byte[count * STRING_BYTES];
        for (int row = 0; row < count; row++) {
            int length = offsets[row + 1] - offsets[row];
            if (length > MAX_INLINE_STRING_BYTES) {
                return false;
            }
            entries[row * STRING_BYTES] = (byte) length;
            System.arraycopy(text, offsets[row] - offsets[0], entries, row * STRING_BYTES + Integer.BYTES, length);
        }
        target.put(entries);
        return true;
    }

    private static void copyShortDecimals(DecimalVector source, int start, int count, ByteBuffer target) {
        for (long row = start; row < (long) start + count; row++) {
            long unscaled = source.getDataBuffer().getLong(row * DecimalVector.TYPE_WIDTH);
            if (source.getPrecision() > 9) {
                target.putLong(unscaled);
            } else if (source.getPrecision() > 4) {
                target.putInt((int) unscaled);
            } else {
                target.putShort((short) unscaled);
            }
        }
    }

    private static VarHandle findBufferField(String name) {
        try {
            return MethodHandles.privateLookupIn(DuckDBWritableVector.class, MethodHandles.lookup())
                    .findVarHandle(DuckDBWritableVector.class, name, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This DuckDB driver has no DuckDBWritableVector." + name, e);
        }
    }
}
