package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import io.varve.table.ColumnType.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;

/** Maps between columns and Arrow fields. */
final class ArrowTypes {
    static final String TYPE_KEY = "varve.type";

    /** Marks a struct field that some of a client's dictionaries lacked. See rows.proto. */
    static final String ABSENT_KEY = "varve.absent";

    private static final ColumnType HUGEINT = new ColumnType("HUGEINT");

    private ArrowTypes() {}

    static Field createField(Column column, Map<String, String> extraMetadata) {
        Map<String, String> metadata = new TreeMap<>(extraMetadata);
        metadata.put(TYPE_KEY, column.type().name());
        return createField(column, metadata, true, false);
    }

    /** Arrow requires that the entries and the keys of a map are not nullable. */
    private static Field createField(
            Column column, Map<String, String> metadata, boolean isNullable, boolean isMapEntry) {
        ColumnType type = column.type();
        boolean isMap = type.getKind() == Kind.MAP;
        List<Field> children = new ArrayList<>();
        for (Column child : type.getChildren()) {
            boolean isKey = isMapEntry && children.isEmpty();
            children.add(createField(child, new TreeMap<>(), !isMap && !isKey, isMap));
        }
        if (type.getKind() == Kind.UUID) {
            metadata.put(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME, "arrow.uuid");
        }
        return new Field(column.name(), new FieldType(isNullable, type.getArrowType(), null, metadata), children);
    }

    /** Returns whether the vectors of {@code field} have the layout of {@code type}. */
    static boolean hasLayout(Field field, ColumnType type) {
        List<Field> children = field.getChildren();
        if (field.getDictionary() != null
                || !getStorageType(field).equals(type.getArrowType())
                || children.size() != type.getChildren().size()) {
            return false;
        }
        for (int index = 0; index < children.size(); index++) {
            Column expected = type.getChildren().get(index);
            if ((type.getArrowType() instanceof ArrowType.Struct
                            && !expected.name().equals(children.get(index).getName()))
                    || !hasLayout(children.get(index), expected.type())) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code field} holds the SQL text of values whose vectors have another layout. */
    static boolean holdsSqlText(Field field, ColumnType type) {
        return type.allowsTextBlocks() && !type.isTextEncoded() && hasLayout(field, ColumnType.VARCHAR);
    }

    /** Throws {@link IllegalArgumentException} unless a block may store values of {@code type} as {@code field}. */
    static void checkField(Field field, ColumnType type) {
        if (!hasLayout(field, type) && !holdsSqlText(field, type)) {
            throw new IllegalArgumentException("column '%s' is the Arrow field <%s>; expected <%s> for the type %s"
                    .formatted(field.getName(), field, new Column(field.getName(), type).toField(), type));
        }
    }

    /** Returns the type that holds the values of {@code field}, or throws {@link IllegalArgumentException}. */
    static ColumnType inferType(Field field, DictionaryProvider dictionaries) {
        String declaredName = field.getMetadata().get(TYPE_KEY);
        ColumnType declared = declaredName == null ? null : new ColumnType(declaredName);
        if (declared != null && (hasLayout(field, declared) || holdsSqlText(field, declared))) {
            return declared;
        }
        if (field.getDictionary() != null) {
            return inferType(getDictionary(field, dictionaries).getField(), dictionaries);
        }
        List<ColumnType> children = field.getChildren().stream()
                .map(child -> inferType(child, dictionaries))
                .toList();
        String extension = field.getMetadata().getOrDefault(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME, "");
        ArrowType arrowType = getStorageType(field);
        checkArgument(
                hasValidChildren(arrowType, children), "the Arrow field <%s> has the wrong number of children", field);
        ColumnType type = switch (arrowType.getTypeID()) {
            case Null -> ColumnType.NULL;
            case Utf8, LargeUtf8, Utf8View -> extension.equals("arrow.json") ? ColumnType.JSON : ColumnType.VARCHAR;
            case Binary, LargeBinary, BinaryView -> ColumnType.BLOB;
            case FixedSizeBinary -> extension.equals("arrow.uuid") ? new ColumnType("UUID") : ColumnType.BLOB;
            case List, LargeList, ListView -> ColumnType.ofList(children.get(0));
            case FixedSizeList ->
                new ColumnType(children.get(0) + "[" + ((ArrowType.FixedSizeList) arrowType).getListSize() + "]");
            case Map ->
                new ColumnType("MAP(%s, %s)"
                        .formatted(
                                children.get(0).getChildType(0), children.get(0).getChildType(1)));
            case Struct ->
                ColumnType.ofStruct(IntStream.range(0, children.size())
                        .mapToObj(index -> new Column(
                                Objects.toString(field.getChildren().get(index).getName(), ""), children.get(index)))
                        .toList());
            case RunEndEncoded -> children.get(1);
            default -> inferScalarType(arrowType);
        };
        checkArgument(type.getKind() != Kind.UNSUPPORTED, "no column type holds the Arrow field <%s>", field);
        return type;
    }

    private static boolean hasValidChildren(ArrowType type, List<ColumnType> children) {
        return switch (type.getTypeID()) {
            case List, LargeList, ListView, FixedSizeList -> children.size() == 1;
            case Map -> children.size() == 1 && children.get(0).getChildren().size() == 2;
            case RunEndEncoded -> children.size() == 2;
            default -> true;
        };
    }

    private static ColumnType inferScalarType(ArrowType type) {
        if (type.equals(HUGEINT.getArrowType())) {
            return HUGEINT;
        }
        if (type instanceof ArrowType.Decimal decimal) {
            return new ColumnType("DECIMAL(" + decimal.getPrecision() + "," + decimal.getScale() + ")");
        }
        if (type instanceof ArrowType.Timestamp timestamp && timestamp.getTimezone() != null) {
            return timestamp.getUnit() == TimeUnit.NANOSECOND
                    ? ColumnType.TIMESTAMPTZ_NS
                    : ColumnType.TIMESTAMP_WITH_TIME_ZONE;
        }
        return TypeParser.findScalarType(type).orElseGet(() -> switch (type.getTypeID()) {
            case FloatingPoint -> ColumnType.FLOAT;
            case Date -> ColumnType.DATE;
            case Time -> new ColumnType("TIME");
            case Duration, Interval -> new ColumnType("INTERVAL");
            default -> new ColumnType(type.toString());
        });
    }

    static FieldVector getDictionary(Field field, DictionaryProvider dictionaries) {
        Dictionary dictionary = dictionaries.lookup(field.getDictionary().getId());
        checkArgument(dictionary != null, "the Arrow field <%s> is dictionary-encoded; expected plain values", field);
        return dictionary.getVector();
    }

    static ArrowType getStorageType(Field field) {
        return field.getType() instanceof ArrowType.ExtensionType extension ? extension.storageType() : field.getType();
    }

    /** Returns the size of a value of the fixed-width {@code type}. */
    static int getBitWidth(ArrowType type) {
        return TypeLayout.getTypeLayout(type).getBufferLayouts().get(1).getTypeBitWidth();
    }

    /** Returns the nanoseconds in one unit of a date, time, timestamp or duration. */
    static long getUnitNanos(ArrowType type) {
        if (type instanceof ArrowType.Date date) {
            return date.getUnit() == DateUnit.DAY ? 86_400_000_000_000L : 1_000_000;
        }
        TimeUnit unit = switch (type.getTypeID()) {
            case Time -> ((ArrowType.Time) type).getUnit();
            case Timestamp -> ((ArrowType.Timestamp) type).getUnit();
            default -> ((ArrowType.Duration) type).getUnit();
        };
        return switch (unit) {
            case SECOND -> 1_000_000_000;
            case MILLISECOND -> 1_000_000;
            case MICROSECOND -> 1000;
            case NANOSECOND -> 1;
        };
    }
}
