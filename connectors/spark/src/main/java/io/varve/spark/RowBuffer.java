package io.varve.spark;

import io.varve.table.TableException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.YearMonthIntervalType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** Copies Spark's rows into the Arrow vectors of the types that {@link WriteTypes} gives them. */
final class RowBuffer implements AutoCloseable {
    private static final int MAX_ROW_COUNT = 4000;
    private static final int MAX_VARIABLE_BYTES = 1 << 20;
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    private final VectorSchemaRoot rows;
    private final ValueWriter[] writers;
    private int rowCount;

    /** Estimates the size of the strings and the elements. */
    private long variableBytes;

    /** Writes the value at {@code ordinal} of {@code source}, which is not null, to {@code index} of one vector. */
    private interface ValueWriter {
        void writeValue(SpecializedGetters source, int ordinal, int index);
    }

    /** Closing the buffer closes {@code rows}. */
    RowBuffer(StructType sparkSchema, VectorSchemaRoot rows) {
        this.rows = rows;
        writers = IntStream.range(0, sparkSchema.size())
                .mapToObj(index -> createWriter(
                        rows.getVector(index),
                        sparkSchema.fields()[index].dataType(),
                        sparkSchema.fields()[index].name()))
                .toArray(ValueWriter[]::new);
    }

    void addRow(InternalRow row) {
        writeFields(writers, row, rowCount++);
    }

    boolean isFull() {
        return rowCount >= MAX_ROW_COUNT || variableBytes >= MAX_VARIABLE_BYTES;
    }

    /** The result is valid until {@link #clearRows}. */
    VectorSchemaRoot getRows() {
        rows.setRowCount(rowCount);
        return rows;
    }

    void clearRows() {
        rows.getFieldVectors().forEach(FieldVector::reset);
        rowCount = 0;
        variableBytes = 0;
    }

    @Override
    public void close() {
        rows.close();
    }

    /** A value that is not written is null. */
    private static void writeFields(ValueWriter[] fields, InternalRow row, int index) {
        for (int ordinal = 0; ordinal < fields.length; ordinal++) {
            if (!row.isNullAt(ordinal)) {
                fields[ordinal].writeValue(row, ordinal, index);
            }
        }
    }

    private void writeElements(ValueWriter writer, ArrayData elements, int startIndex) {
        variableBytes += 8L * elements.numElements();
        for (int ordinal = 0; ordinal < elements.numElements(); ordinal++) {
            if (!elements.isNullAt(ordinal)) {
                writer.writeValue(elements, ordinal, startIndex + ordinal);
            }
        }
    }

    private ValueWriter createWriter(FieldVector vector, DataType declaredType, String column) {
        DataType type = WriteTypes.getStorageType(declaredType);
        return switch (vector.getMinorType()) {
            case NULL -> (source, ordinal, index) -> {};
            case BIT ->
                (source, ordinal, index) -> ((BitVector) vector).setSafe(index, source.getBoolean(ordinal) ? 1 : 0);
            case TINYINT ->
                (source, ordinal, index) -> ((TinyIntVector) vector).setSafe(index, source.getByte(ordinal));
            case SMALLINT ->
                (source, ordinal, index) -> ((SmallIntVector) vector).setSafe(index, source.getShort(ordinal));
            case INT -> (source, ordinal, index) -> ((IntVector) vector).setSafe(index, source.getInt(ordinal));
            case BIGINT -> (source, ordinal, index) -> ((BigIntVector) vector).setSafe(index, source.getLong(ordinal));
            case FLOAT4 -> (source, ordinal, index) -> ((Float4Vector) vector).setSafe(index, source.getFloat(ordinal));
            case FLOAT8 ->
                (source, ordinal, index) -> ((Float8Vector) vector).setSafe(index, source.getDouble(ordinal));
            case DECIMAL -> createDecimalWriter((DecimalVector) vector, (DecimalType) type);
            case VARCHAR -> (source, ordinal, index) -> writeBytes(vector, index, source.getUTF8String(ordinal));
            case VARBINARY ->
                (source, ordinal, index) -> writeBytes(vector, index, UTF8String.fromBytes(source.getBinary(ordinal)));
            case DATEDAY ->
                (source, ordinal, index) -> ((DateDayVector) vector)
                        .setSafe(index, (int) checkFinite(source.getInt(ordinal), Integer.MAX_VALUE, column));
            case TIMESTAMPMICRO, TIMESTAMPMICROTZ ->
                (source, ordinal, index) -> ((TimeStampVector) vector)
                        .setSafe(index, checkFinite(source.getLong(ordinal), Long.MAX_VALUE, column));
            case INTERVALMONTHDAYNANO -> createIntervalWriter((IntervalMonthDayNanoVector) vector, type);
            case LIST -> createListWriter((ListVector) vector, (ArrayType) type, column);
            case MAP -> createMapWriter((ListVector) vector, (MapType) type, column);
            case STRUCT -> createStructWriter((StructVector) vector, (StructType) type, column);
            default -> throw new AssertionError("WriteTypes mapped " + type + " to " + vector.getField());
        };
    }

    private void writeBytes(FieldVector vector, int index, UTF8String bytes) {
        variableBytes += bytes.numBytes();
        BaseVariableWidthVector target = (BaseVariableWidthVector) vector;
        if (bytes.getBaseObject() instanceof byte[] array) {
            target.setSafe(index, array, (int) (bytes.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET), bytes.numBytes());
        } else {
            target.setSafe(index, bytes.getBytes());
        }
    }

    private static long checkFinite(long unitCount, long infinity, String column) {
        if (Math.abs(unitCount) == infinity) {
            throw new TableException(
                    "Column '%s' has a date or timestamp at the end of Spark's range, which Varve's SQL would read as an infinity"
                            .formatted(column));
        }
        return unitCount;
    }

    private static ValueWriter createDecimalWriter(DecimalVector vector, DecimalType type) {
        int precision = type.precision();
        int scale = type.scale();
        return (source, ordinal, index) -> {
            Decimal value = source.getDecimal(ordinal, precision, scale);
            if (precision <= Decimal.MAX_LONG_DIGITS() && value.scale() == scale) {
                vector.setSafe(index, value.toUnscaledLong());
            } else {
                vector.setSafe(index, value.toJavaBigDecimal().setScale(scale));
            }
        };
    }

    private static ValueWriter createIntervalWriter(IntervalMonthDayNanoVector vector, DataType type) {
        if (type instanceof YearMonthIntervalType) {
            return (source, ordinal, index) -> vector.setSafe(index, source.getInt(ordinal), 0, 0);
        }
        return (source, ordinal, index) -> {
            long micros = source.getLong(ordinal);
            vector.setSafe(index, 0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY * 1000);
        };
    }

    private ValueWriter createListWriter(ListVector vector, ArrayType type, String column) {
        ValueWriter elementWriter = createWriter(vector.getDataVector(), type.elementType(), column);
        return (source, ordinal, index) -> {
            ArrayData elements = source.getArray(ordinal);
            writeElements(elementWriter, elements, vector.startNewValue(index));
            vector.endValue(index, elements.numElements());
        };
    }

    private ValueWriter createMapWriter(ListVector vector, MapType type, String column) {
        StructVector entries = (StructVector) vector.getDataVector();
        ValueWriter keyWriter = createWriter(entries.getChildrenFromFields().get(0), type.keyType(), column);
        ValueWriter valueWriter = createWriter(entries.getChildrenFromFields().get(1), type.valueType(), column);
        return (source, ordinal, index) -> {
            MapData map = source.getMap(ordinal);
            int startIndex = vector.startNewValue(index);
            for (int entry = 0; entry < map.numElements(); entry++) {
                entries.setIndexDefined(startIndex + entry);
            }
            writeElements(keyWriter, map.keyArray(), startIndex);
            writeElements(valueWriter, map.valueArray(), startIndex);
            vector.endValue(index, map.numElements());
        };
    }

    private ValueWriter createStructWriter(StructVector vector, StructType type, String column) {
        ValueWriter[] fields = IntStream.range(0, type.size())
                .mapToObj(index -> createWriter(
                        vector.getChildrenFromFields().get(index), type.fields()[index].dataType(), column))
                .toArray(ValueWriter[]::new);
        return (source, ordinal, index) -> {
            vector.setIndexDefined(index);
            writeFields(fields, source.getStruct(ordinal, fields.length), index);
        };
    }
}
