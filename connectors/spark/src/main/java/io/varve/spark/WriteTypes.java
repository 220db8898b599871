package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.Arrays;
import java.util.Map;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/** The column types that hold the values of a DataFrame. A new table gets them, and an existing one converts from them. */
final class WriteTypes {
    private static final Map<DataType, ColumnType> PLAIN_TYPES = Map.ofEntries(
            Map.entry(DataTypes.NullType, ColumnType.NULL),
            Map.entry(DataTypes.BooleanType, ColumnType.BOOLEAN),
            Map.entry(DataTypes.ByteType, new ColumnType("TINYINT")),
            Map.entry(DataTypes.ShortType, new ColumnType("SMALLINT")),
            Map.entry(DataTypes.IntegerType, new ColumnType("INTEGER")),
            Map.entry(DataTypes.LongType, ColumnType.BIGINT),
            Map.entry(DataTypes.FloatType, ColumnType.FLOAT),
            Map.entry(DataTypes.DoubleType, ColumnType.DOUBLE),
            Map.entry(DataTypes.BinaryType, ColumnType.BLOB),
            Map.entry(DataTypes.DateType, ColumnType.DATE),
            Map.entry(DataTypes.TimestampNTZType, ColumnType.TIMESTAMP),
            Map.entry(DataTypes.TimestampType, ColumnType.TIMESTAMP_WITH_TIME_ZONE));

    private WriteTypes() {}

    /** Throws {@link TableException} or {@link IllegalArgumentException}, which names the column, if no table can have {@code schema}. */
    static TableSchema mapSchema(StructType schema) {
        return new TableSchema(
                Arrays.stream(schema.fields()).map(WriteTypes::mapColumn).toList());
    }

    /** Returns the type of the values in a row. */
    static DataType getStorageType(DataType type) {
        return type instanceof UserDefinedType<?> defined ? getStorageType(defined.sqlType()) : type;
    }

    private static Column mapColumn(StructField field) {
        try {
            return mapField(field);
        } catch (IllegalArgumentException e) {
            throw new TableException(
                    "Column '%s' of type %s cannot be stored: %s"
                            .formatted(field.name(), field.dataType().sql(), e.getMessage()),
                    e);
        }
    }

    private static Column mapField(StructField field) {
        return new Column(field.name(), mapType(field.dataType()));
    }

    private static ColumnType mapType(DataType declaredType) {
        DataType type = getStorageType(declaredType);
        if (type instanceof StringType) {
            return ColumnType.VARCHAR;
        }
        if (type instanceof DecimalType decimal) {
            return ColumnType.ofDecimal(decimal.precision(), decimal.scale());
        }
        if (type instanceof YearMonthIntervalType || type instanceof DayTimeIntervalType) {
            return new ColumnType("INTERVAL");
        }
        if (type instanceof ArrayType array) {
            return checkNestedType(ColumnType.ofList(mapType(array.elementType())));
        }
        if (type instanceof MapType map) {
            return checkNestedType(
                    new ColumnType("MAP(%s, %s)".formatted(mapType(map.keyType()), mapType(map.valueType()))));
        }
        if (type instanceof StructType struct) {
            return checkNestedType(ColumnType.ofStruct(
                    Arrays.stream(struct.fields()).map(WriteTypes::mapField).toList()));
        }
        ColumnType plain = PLAIN_TYPES.get(type);
        if (plain == null) {
            throw new IllegalArgumentException("no column type holds " + type.sql() + "; convert it to a string first");
        }
        return plain;
    }

    private static ColumnType checkNestedType(ColumnType type) {
        checkArgument(
                type.getKind() != ColumnType.Kind.UNSUPPORTED,
                "a type has at most 30 levels, and a struct has at least one field and names that differ in more than case");
        return type;
    }
}
