package io.varve.spark;

import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * A view of an Arrow vector, which it does not own. A subclass overrides the getter of its type, and this class alone represents a
 * vector of only nulls. Spark's own view cannot be used, because this jar has its own copy of Arrow.
 *
 * <p>The getters read native memory without a bounds check: the table library has validated the buffers.
 */
class ArrowColumn extends ColumnVector {
    private final int nullCount;
    private final boolean hasOnlyNulls;
    private final long validityAddress;

    ArrowColumn(FieldVector vector, DataType type) {
        super(type);
        nullCount = vector.getNullCount();
        hasOnlyNulls = vector instanceof NullVector;
        validityAddress = hasOnlyNulls ? 0 : vector.getValidityBufferAddress();
    }

    static boolean readBit(long address, int index) {
        return (Platform.getByte(null, address + (index >>> 3)) >> (index & 7) & 1) != 0;
    }

    @Override
    public final boolean isNullAt(int index) {
        return nullCount > 0 && (hasOnlyNulls || !readBit(validityAddress, index));
    }

    @Override
    public final boolean hasNull() {
        return nullCount > 0;
    }

    @Override
    public final int numNulls() {
        return nullCount;
    }

    @Override
    public boolean getBoolean(int index) {
        return false;
    }

    @Override
    public byte getByte(int index) {
        return 0;
    }

    @Override
    public short getShort(int index) {
        return 0;
    }

    @Override
    public int getInt(int index) {
        return 0;
    }

    @Override
    public long getLong(int index) {
        return 0;
    }

    @Override
    public float getFloat(int index) {
        return 0;
    }

    @Override
    public double getDouble(int index) {
        return 0;
    }

    @Override
    public @Nullable Decimal getDecimal(int index, int precision, int scale) {
        return null;
    }

    @Override
    public @Nullable UTF8String getUTF8String(int index) {
        return null;
    }

    @Override
    public byte @Nullable [] getBinary(int index) {
        return null;
    }

    @Override
    public @Nullable ColumnarArray getArray(int index) {
        return null;
    }

    @Override
    public @Nullable ColumnarMap getMap(int index) {
        return null;
    }

    @Override
    public ColumnVector getChild(int ordinal) {
        return this;
    }

    @Override
    public final void close() {}
}
