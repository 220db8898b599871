package io.varve.spark;

import io.varve.table.ColumnType;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.complex.BaseListVector;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Gives Spark the vectors of a block without a copy. {@link FixedWidthColumns} has the types that need a conversion. */
final class ColumnVectors {
    private ColumnVectors() {}

    /** {@link ReadTypes} must accept {@code sparkType}. Errors name {@code columnName}. */
    static ColumnVector wrapVector(FieldVector vector, ColumnType type, DataType sparkType, String columnName) {
        if (vector instanceof NullVector) {
            return new ArrowColumn(vector, sparkType);
        }
        if (vector instanceof BaseVariableWidthVector) {
            return new BytesColumn(vector, sparkType);
        }
        if (sparkType instanceof ArrayType array) {
            return wrapList(
                    (BaseListVector) vector, array, wrapChild(vector, type, 0, array.elementType(), columnName));
        }
        if (sparkType instanceof MapType map) {
            FieldVector entries = vector.getChildrenFromFields().get(0);
            return wrapMap(
                    (BaseListVector) vector,
                    map,
                    wrapChild(entries, type.getChildType(0), 0, map.keyType(), columnName),
                    wrapChild(entries, type.getChildType(0), 1, map.valueType(), columnName));
        }
        if (sparkType instanceof StructType struct) {
            ColumnVector[] fields = IntStream.range(0, struct.size())
                    .mapToObj(index -> wrapChild(vector, type, index, struct.fields()[index].dataType(), columnName))
                    .toArray(ColumnVector[]::new);
            return new ArrowColumn(vector, sparkType) {
                @Override
                public ColumnVector getChild(int ordinal) {
                    return fields[ordinal];
                }
            };
        }
        return new FixedWidthColumns(vector, type, sparkType, columnName).createColumn();
    }

    private static ColumnVector wrapChild(
            FieldVector parent, ColumnType parentType, int index, DataType sparkType, String columnName) {
        return wrapVector(
                parent.getChildrenFromFields().get(index), parentType.getChildType(index), sparkType, columnName);
    }

    private static ColumnVector wrapList(BaseListVector lists, ArrayType sparkType, ColumnVector elements) {
        return new ArrowColumn(lists, sparkType) {
            @Override
            public @Nullable ColumnarArray getArray(int index) {
                int start = lists.getElementStartIndex(index);
                return isNullAt(index)
                        ? null
                        : new ColumnarArray(elements, start, lists.getElementEndIndex(index) - start);
            }
        };
    }

    private static ColumnVector wrapMap(
            BaseListVector maps, MapType sparkType, ColumnVector keys, ColumnVector values) {
        return new ArrowColumn(maps, sparkType) {
            @Override
            public @Nullable ColumnarMap getMap(int index) {
                int start = maps.getElementStartIndex(index);
                return isNullAt(index)
                        ? null
                        : new ColumnarMap(keys, values, start, maps.getElementEndIndex(index) - start);
            }
        };
    }

    private static final class BytesColumn extends ArrowColumn {
        private final long offsetAddress;
        private final long dataAddress;

        BytesColumn(FieldVector vector, DataType sparkType) {
            super(vector, sparkType);
            offsetAddress = vector.getOffsetBufferAddress();
            dataAddress = vector.getDataBufferAddress();
        }

        @Override
        public @Nullable UTF8String getUTF8String(int index) {
            if (isNullAt(index)) {
                return null;
            }
            int start = Platform.getInt(null, offsetAddress + 4L * index);
            int end = Platform.getInt(null, offsetAddress + 4L * index + 4);
            return UTF8String.fromAddress(null, dataAddress + start, end - start);
        }

        @Override
        public byte @Nullable [] getBinary(int index) {
            UTF8String bytes = getUTF8String(index);
            return bytes == null ? null : bytes.getBytes();
        }
    }
}
