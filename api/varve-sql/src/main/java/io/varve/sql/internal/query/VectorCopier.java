package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.HexFormat;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.duckdb.DuckDBBindings;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;

/** Copies Arrow vectors to DuckDB vectors, whose memory layout is part of DuckDB's C API. Not thread-safe. */
final class VectorCopier {
    /** The driver's setters convert one object at a time, and cannot express every date and timestamp. */
    private static final VarHandle VECTOR_DATA = findBufferField("data");

    private static final VarHandle VECTOR_VALIDITY = findBufferField("validity");
    private static final VarHandle VECTOR_HANDLE = findBufferField("vectorRef");
    /** Takes concatenated strings, whereas the public setter needs an array for each. */
    private static final MethodHandle ASSIGN_STRINGS = findStringSetter();

    private static final int STRING_BYTES = 16;
    private static final int MAX_INLINE_STRING_BYTES = 12;

    // Reused, because new arrays for every vector were two thirds of a scan's allocation.
    private byte[] text = {};
    private byte[] inlineStrings = {};
    private int[] offsets = {};
    private long[] lengths = {};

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
        return column.type().isTextEncoded() && !column.type().equals(ColumnType.NULL)
                ? "cast_to_type(%s, %s) AS %s"
                        .formatted(name, SqlText.formatTypedNull(column.type().name()), name)
                : name;
    }

    /** {@code start} must be a multiple of 8. */
    void copyValues(FieldVector source, int start, int count, DuckDBWritableVector target) {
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

    private void copyStrings(FieldVector source, int start, int count, DuckDBWritableVector target, ByteBuffer data) {
        if (lengths.length != count) {
            inlineStrings = new byte[count * STRING_BYTES];
            offsets = new int[count + 1];
            lengths = new long[count];
        }
        source.getOffsetBuffer()
                .nioBuffer(4L * start, 4 * offsets.length)
                .order(ByteOrder.nativeOrder())
                .asIntBuffer()
                .get(offsets);

        int textBytes = offsets[count] - offsets[0];
        text = Bytes.ensureCapacity(text, textBytes, textBytes / 8);
        source.getDataBuffer().getBytes(offsets[0], text, 0, textBytes);
        boolean isText = source instanceof VarCharVector;
        if (isText && copyInlineStrings(data)) {
            return;
        }
        int expansion = isText ? 1 : 2;
        for (int row = 0; row < count; row++) {
            lengths[row] = (long) expansion * (offsets[row + 1] - offsets[row]);
            // Native code reads these lengths.
            checkState(offsets[row + 1] >= offsets[row], "A block has decreasing string offsets");
        }
        byte[] values =
                isText ? text : HexFormat.of().formatHex(text, 0, textBytes).getBytes(UTF_8);
        try {
            ASSIGN_STRINGS.invokeExact(
                    (ByteBuffer) VECTOR_HANDLE.get(target), 0L, values, lengths, expansion * textBytes);
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException("DuckDB refused the strings of column '" + source.getName() + "'", e);
        }
    }

    /** Returns false if a string is too long to be stored within the vector. */
    private boolean copyInlineStrings(ByteBuffer target) {
        // The driver has zeroed the vector, and DuckDB needs zeros after each string.
        target.get(0, inlineStrings);
        for (int row = 0; row < lengths.length; row++) {
            int length = offsets[row + 1] - offsets[row];
            if (length > MAX_INLINE_STRING_BYTES) {
                return false;
            }
            inlineStrings[row * STRING_BYTES] = (byte) length;
            System.arraycopy(
                    text, offsets[row] - offsets[0], inlineStrings, row * STRING_BYTES + Integer.BYTES, length);
        }
        target.put(inlineStrings);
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

    private static MethodHandle findStringSetter() {
        try {
            return MethodHandles.privateLookupIn(DuckDBBindings.class, MethodHandles.lookup())
                    .findStatic(
                            DuckDBBindings.class,
                            "duckdb_vector_assign_string_elements",
                            MethodType.methodType(
                                    void.class, ByteBuffer.class, long.class, byte[].class, long[].class, int.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This DuckDB driver cannot assign concatenated strings", e);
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
