package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The Spark types in which the values of a table are read. */
final class ReadTypes {
    private ReadTypes() {}

    static List<StructField> mapColumns(List<Column> columns) {
        return columns.stream()
                .map(column -> DataTypes.createStructField(column.name(), mapType(column.type()), true))
                .toList();
    }

    /** Throws {@link IllegalArgumentException} unless {@link ColumnVectors} can give the values of {@code column} the type of {@code field}. */
    static void checkReadable(Column column, StructField field) {
        DataType requested = field.dataType();
        // Spark would read a null of such a column as 0.
        checkArgument(
                field.nullable(),
                "Column '%s' is declared NOT NULL, but every column of a table can hold nulls",
                column.name());
        checkArgument(
                isReadable(column.type(), requested),
                "Column '%s' has the type %s, which cannot be read as %s; expected %s",
                column.name(),
                column.type(),
                requested.sql(),
                mapType(column.type()).sql());
    }

    private static DataType mapType(ColumnType type) {
        ArrowType arrowType = type.getArrowType();
        return switch (type.getKind()) {
            case NULL -> DataTypes.NullType;
            case BOOLEAN -> DataTypes.BooleanType;
            case INTEGER ->
                arrowType instanceof ArrowType.Int integer
                        ? mapInteger(integer.getBitWidth() * (integer.getIsSigned() ? 1 : 2))
                        : new DecimalType(DecimalType.MAX_PRECISION(), 0);
            case DECIMAL ->
                new DecimalType(
                        ((ArrowType.Decimal) arrowType).getPrecision(), ((ArrowType.Decimal) arrowType).getScale());
            case FLOATING_POINT -> type.equals(ColumnType.FLOAT) ? DataTypes.FloatType : DataTypes.DoubleType;
            case VARCHAR, JSON, ENUM, FORMATTED_TEXT, UNSUPPORTED, UUID, TIME, INTERVAL -> DataTypes.StringType;
            case BLOB -> DataTypes.BinaryType;
            case DATE -> DataTypes.DateType;
            case TIMESTAMP ->
                ((ArrowType.Timestamp) arrowType).getTimezone() == null
                        ? DataTypes.TimestampNTZType
                        : DataTypes.TimestampType;
            case LIST, ARRAY -> DataTypes.createArrayType(mapType(type.getChildType(0)));
            case MAP ->
                DataTypes.createMapType(
                        mapType(type.getChildType(0).getChildType(0)),
                        mapType(type.getChildType(0).getChildType(1)));
            case STRUCT, UNION -> DataTypes.createStructType(mapColumns(type.getChildren()));
        };
    }

    private static DataType mapInteger(int signedBitCount) {
        return switch (signedBitCount) {
            case 8 -> DataTypes.ByteType;
            case 16 -> DataTypes.ShortType;
            case 32 -> DataTypes.IntegerType;
            case 64 -> DataTypes.LongType;
            default -> new DecimalType(20, 0);
        };
    }

    /** A type whose usual mapping refuses some values has a second one, which holds all. */
    private static boolean isReadable(ColumnType type, DataType requested) {
        return requested.equals(mapType(type))
                || switch (type.getKind()) {
                    case INTEGER ->
                        type.getArrowType() instanceof ArrowType.Decimal && requested.equals(DataTypes.StringType);
                    case DATE -> requested.equals(DataTypes.IntegerType);
                    case TIMESTAMP -> requested.equals(DataTypes.LongType);
                    case LIST, ARRAY ->
                        requested instanceof ArrayType array
                                && array.containsNull()
                                && isReadable(type.getChildType(0), array.elementType());
                    case MAP ->
                        requested instanceof MapType map
                                && map.valueContainsNull()
                                && isReadable(type.getChildType(0).getChildType(0), map.keyType())
                                && isReadable(type.getChildType(0).getChildType(1), map.valueType());
                    case STRUCT, UNION ->
                        requested instanceof StructType struct
                                && struct.size() == type.getChildren().size()
                                && IntStream.range(0, struct.size())
                                        .allMatch(index ->
                                                isReadable(type.getChildren().get(index), struct.fields()[index]));
                    default -> false;
                };
    }

    private static boolean isReadable(Column field, StructField requested) {
        return requested.nullable()
                && Column.NAME_ORDER.compare(field.name(), requested.name()) == 0
                && isReadable(field.type(), requested.dataType());
    }
}
