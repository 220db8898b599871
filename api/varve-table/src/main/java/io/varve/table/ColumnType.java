package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.LazyInit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** The type of a column, by its canonical SQL name, such as {@code BIGINT} or {@code STRUCT(a DECIMAL(18,2))[]}. */
public final class ColumnType {
    /** What Parquet and Arrow files declare for a column that has only nulls. */
    public static final ColumnType NULL = new ColumnType("\"NULL\"");

    public static final ColumnType BOOLEAN = new ColumnType("BOOLEAN");
    public static final ColumnType BIGINT = new ColumnType("BIGINT");
    public static final ColumnType FLOAT = new ColumnType("FLOAT");
    public static final ColumnType DOUBLE = new ColumnType("DOUBLE");
    public static final ColumnType VARCHAR = new ColumnType("VARCHAR");
    public static final ColumnType BLOB = new ColumnType("BLOB");
    public static final ColumnType JSON = new ColumnType("JSON");
    public static final ColumnType DATE = new ColumnType("DATE");
    public static final ColumnType TIMESTAMP = new ColumnType("TIMESTAMP");
    public static final ColumnType TIMESTAMP_NS = new ColumnType("TIMESTAMP_NS");
    public static final ColumnType TIMESTAMP_WITH_TIME_ZONE = new ColumnType("TIMESTAMP WITH TIME ZONE");
    public static final ColumnType TIMESTAMPTZ_NS = new ColumnType("TIMESTAMPTZ_NS");

    /** The types that share a representation. */
    public enum Kind {
        NULL,
        BOOLEAN,
        /** Signed or unsigned, with 8 to 128 bits. */
        INTEGER,
        DECIMAL,
        FLOATING_POINT,
        VARCHAR,
        BLOB,
        DATE,
        TIME,
        TIMESTAMP,
        INTERVAL,
        UUID,
        JSON,
        ENUM,
        /** {@code BIT}, {@code BIGNUM} and {@code TIME WITH TIME ZONE}, for which Arrow has no type. */
        FORMATTED_TEXT,
        LIST,
        ARRAY,
        MAP,
        STRUCT,
        UNION,
        /** Any other name. A new column cannot have it, and an existing one holds SQL text. */
        UNSUPPORTED
    }

    private final String name;
    private final TypeParser.ParsedType parsed;

    @LazyInit
    private @Nullable FixedPoint fixedPoint;

    @LazyInit
    private @Nullable ImmutableMap<String, Integer> childIndexes;

    public ColumnType(String name) {
        this(name, TypeParser.parseType(name, /* acceptsQueryTypes= */ false));
    }

    ColumnType(String name, TypeParser.ParsedType parsed) {
        this.name = name;
        this.parsed = parsed;
    }

    /**
     * Returns the structure of a query's type that no column can have. A {@code TUPLE} within it is a struct whose field names
     * count from 1, and a {@code VARIANT} or a {@code GEOMETRY} is a child of the kind {@link Kind#UNSUPPORTED}.
     */
    public static ColumnType parseQueryType(String name) {
        return new ColumnType(name, TypeParser.parseType(name, /* acceptsQueryTypes= */ true));
    }

    public static ColumnType ofDecimal(int precision, int scale) {
        checkArgument(precision >= 1 && precision <= 38, "precision is %s; expected 1 to 38", precision);
        checkArgument(scale >= 0 && scale <= precision, "scale is %s; expected 0 to %s", scale, precision);
        return new ColumnType("DECIMAL(" + precision + "," + scale + ")");
    }

    public static ColumnType ofList(ColumnType elementType) {
        return new ColumnType(elementType + "[]");
    }

    public static ColumnType ofStruct(List<Column> fields) {
        return new ColumnType(TypeParser.formatNestedType(Kind.STRUCT, fields, 0, false));
    }

    public String name() {
        return name;
    }

    public Kind getKind() {
        return parsed.kind();
    }

    /** Returns the type of the vectors that hold the values. */
    public ArrowType getArrowType() {
        return parsed.arrowType();
    }

    /**
     * Returns the child vectors' names and types: the element of a list or an array, the entry struct of a map, the fields of
     * a struct, or a union's tag and then its members.
     */
    public List<Column> getChildren() {
        return parsed.children();
    }

    public ColumnType getChildType(int index) {
        return getChildren().get(index).type();
    }

    public boolean isNested() {
        return !getChildren().isEmpty();
    }

    /** Returns whether this is a list, an array or a map. */
    public boolean hasElements() {
        return isNested() && !(getArrowType() instanceof ArrowType.Struct);
    }

    /** Returns whether vectors hold the text of values that are not strings. */
    public boolean isTextEncoded() {
        return getKind() != Kind.VARCHAR && getArrowType() instanceof ArrowType.Utf8;
    }

    /** Returns whether this type or any type within it satisfies {@code predicate}. */
    public boolean containsType(Predicate<ColumnType> predicate) {
        return predicate.test(this)
                || getChildren().stream().anyMatch(child -> child.type().containsType(predicate));
    }

    /** Applies {@code mapper} to every type within this one, innermost first, and then to the result. */
    public ColumnType mapTypes(UnaryOperator<ColumnType> mapper) {
        return mapper.apply(withChildTypes(index -> getChildType(index).mapTypes(mapper)));
    }

    /** Returns this type with the child types that {@code childTypes} gives for each index. */
    public ColumnType withChildTypes(IntFunction<ColumnType> childTypes) {
        List<Column> children = IntStream.range(0, getChildren().size())
                .mapToObj(index -> new Column(getChildren().get(index).name(), childTypes.apply(index)))
                .toList();
        return children.equals(getChildren())
                ? this
                : new ColumnType(TypeParser.formatNestedType(getKind(), children, getArraySize(), false));
    }

    /** Returns whether {@code target} holds every value of this type exactly. */
    public boolean canWidenTo(ColumnType target) {
        return TypeWidening.canWiden(this, target);
    }

    /** Returns the name with every identifier quoted. It is valid SQL unless the type is {@link Kind#UNSUPPORTED}. */
    public String toSql() {
        return parsed.sql();
    }

    /** This type must be an integer or a decimal. */
    FixedPoint getFixedPoint() {
        FixedPoint result = fixedPoint;
        if (result == null) {
            result = FixedPoint.ofType(this);
            fixedPoint = result;
        }
        return result;
    }

    /** Returns the index of the child whose name differs from {@code name} in ASCII case at most, or -1. */
    int findChildIndex(String name) {
        ImmutableMap<String, Integer> indexes = childIndexes;
        if (indexes == null) {
            indexes = Maps.uniqueIndex(
                    IntStream.range(0, getChildren().size()).boxed().toList(),
                    index -> Ascii.toLowerCase(getChildren().get(index).name()));
            childIndexes = indexes;
        }
        return requireNonNullElse(indexes.get(Ascii.toLowerCase(name)), -1);
    }

    /** Returns the type of the child with exactly this {@code name}. */
    Optional<ColumnType> findChildType(String name) {
        int index = findChildIndex(name);
        return index >= 0 && getChildren().get(index).name().equals(name)
                ? Optional.of(getChildType(index))
                : Optional.empty();
    }

    Set<String> getEnumValues() {
        return parsed.enumValues();
    }

    /** Returns the element count of an array, or zero. */
    int getArraySize() {
        return getArrowType() instanceof ArrowType.FixedSizeList array ? array.getListSize() : 0;
    }

    /** Returns whether a block may hold SQL text in place of {@link #getArrowType}, as those of release 0.1.0 do. */
    boolean allowsTextBlocks() {
        return switch (getKind()) {
            case BOOLEAN, DECIMAL, FLOATING_POINT, VARCHAR, BLOB, DATE -> false;
            case INTEGER -> getArrowType() instanceof ArrowType.Decimal;
            case TIMESTAMP -> equals(TIMESTAMPTZ_NS);
            default -> true;
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ColumnType type && toSql().equals(type.toSql());
    }

    @Override
    public int hashCode() {
        return toSql().hashCode();
    }

    @Override
    public String toString() {
        return name;
    }
}
