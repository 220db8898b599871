package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.ColumnType.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Parses and formats canonical type names. */
final class TypeParser {
    /** Bounds the recursion over types, and stays within the 64 levels that other Arrow libraries read. */
    static final int MAX_DEPTH = 30;

    private static final int MAX_ARRAY_SIZE = 100_000;
    private static final int MAX_UNION_MEMBER_COUNT = 255;
    private static final Pattern TYPE_NAME = Pattern.compile("\"NULL\"|[A-Z_]+( WITH TIME ZONE)?");
    private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[A-Za-z_]\\w*");
    private static final Pattern UNQUOTED_IDENTIFIER = Pattern.compile("[^ \"(),]+");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,6}");
    private static final ImmutableMap<String, ParsedType> SCALAR_TYPES = listScalarTypes();

    private final String text;
    private final boolean acceptsQueryTypes;
    private int position;

    record ParsedType(String sql, Kind kind, ArrowType arrowType, List<Column> children, Set<String> enumValues) {
        ParsedType(String sql, Kind kind, ArrowType arrowType) {
            this(sql, kind, arrowType, List.of(), Set.of());
        }
    }

    private TypeParser(String text, boolean acceptsQueryTypes) {
        this.text = text;
        this.acceptsQueryTypes = acceptsQueryTypes;
    }

    /** With {@code acceptsQueryTypes}, a tuple is a struct, and a VARIANT or a GEOMETRY is an unsupported part. */
    static ParsedType parseType(String name, boolean acceptsQueryTypes) {
        ParsedType scalar = SCALAR_TYPES.get(name);
        if (scalar != null) {
            return scalar;
        }
        try {
            TypeParser parser = new TypeParser(name, acceptsQueryTypes);
            ParsedType type = parser.readType(0);
            checkArgument(parser.position == name.length());
            return type;
        } catch (IllegalArgumentException e) {
            return new ParsedType(name, Kind.UNSUPPORTED, ArrowType.Utf8.INSTANCE);
        }
    }

    /** Estimates the memory of one type with its names and enum values, but without its children. */
    static int estimateHeapBytes(String sql) {
        return 512 + (sql.startsWith("ENUM") ? 24 : 4) * sql.length();
    }

    /** Returns the first type without parameters whose vectors have {@code arrowType}. */
    static Optional<ColumnType> findScalarType(ArrowType arrowType) {
        return SCALAR_TYPES.values().stream()
                .filter(type -> type.arrowType().equals(arrowType))
                .findFirst()
                .map(type -> new ColumnType(type.sql(), type));
    }

    static String formatNestedType(Kind kind, List<Column> children, int arraySize, boolean quotesAllNames) {
        Function<Column, String> typeName =
                child -> quotesAllNames ? child.type().toSql() : child.type().name();
        return switch (kind) {
            case LIST -> typeName.apply(children.get(0)) + "[]";
            case ARRAY -> typeName.apply(children.get(0)) + "[" + arraySize + "]";
            case MAP ->
                children.get(0).type().getChildren().stream()
                        .map(typeName)
                        .collect(Collectors.joining(", ", "MAP(", ")"));
            default ->
                children.stream()
                        .skip(kind == Kind.UNION ? 1 : 0)
                        .map(child -> formatName(child.name(), quotesAllNames) + " " + typeName.apply(child))
                        .collect(Collectors.joining(", ", kind + "(", ")"));
        };
    }

    private static String formatName(String name, boolean isAlwaysQuoted) {
        return !isAlwaysQuoted && PLAIN_IDENTIFIER.matcher(name).matches() ? name : quoteText(name, "\"");
    }

    private static String quoteText(String value, String quote) {
        return quote + value.replace(quote, quote + quote) + quote;
    }

    private ParsedType readType(int depth) {
        checkArgument(depth <= MAX_DEPTH);
        int start = position;
        String name = readToken(TYPE_NAME);
        ParsedType type = SCALAR_TYPES.get(name);
        if (acceptsQueryTypes && name.matches("VARIANT|GEOMETRY")) {
            if (skipSymbol("('")) {
                readQuoted("'");
                checkArgument(skipSymbol(")"));
            }
            type = new ParsedType(name, Kind.UNSUPPORTED, ArrowType.Utf8.INSTANCE);
        } else if (type == null) {
            checkArgument(skipSymbol("("));
            type = switch (name) {
                case "DECIMAL" -> readDecimal();
                case "ENUM" -> readEnum();
                case "MAP" -> readMap(depth);
                case "TUPLE" -> readTuple(depth);
                case "STRUCT", "UNION" -> readFields(Kind.valueOf(name), depth);
                default -> throw new IllegalArgumentException(name);
            };
            checkArgument(skipSymbol(")"));
        }
        for (int end = position; skipSymbol("["); end = position) {
            List<Column> element = List.of(
                    new Column("item", new ColumnType(text.substring(start, end).strip(), type)));
            if (skipSymbol("]")) {
                type = createNestedType(Kind.LIST, ArrowType.List.INSTANCE, element);
            } else {
                int size = Integer.parseInt(readToken(NUMBER));
                checkArgument(size > 0 && size <= MAX_ARRAY_SIZE && skipSymbol("]"));
                type = createNestedType(Kind.ARRAY, new ArrowType.FixedSizeList(size), element);
            }
        }
        return type;
    }

    private Column readChild(String name, int depth) {
        int start = position;
        ParsedType type = readType(depth + 1);
        return new Column(name, new ColumnType(text.substring(start, position).strip(), type));
    }

    private ParsedType readDecimal() {
        int precision = Integer.parseInt(readToken(NUMBER));
        checkArgument(skipSymbol(","));
        int scale = Integer.parseInt(readToken(NUMBER));
        checkArgument(precision >= 1 && precision <= 38 && scale <= precision);
        return new ParsedType(
                "DECIMAL(" + precision + "," + scale + ")", Kind.DECIMAL, new ArrowType.Decimal(precision, scale, 128));
    }

    private ParsedType readEnum() {
        Set<String> values = new LinkedHashSet<>();
        do {
            checkArgument(skipSymbol("'") && values.add(readQuoted("'")));
        } while (skipSymbol(","));
        String sql =
                values.stream().map(value -> quoteText(value, "'")).collect(Collectors.joining(", ", "ENUM(", ")"));
        checkArgument(sql.indexOf(0) < 0);
        return new ParsedType(sql, Kind.ENUM, ArrowType.Utf8.INSTANCE, List.of(), values);
    }

    private ParsedType readMap(int depth) {
        Column key = readChild("key", depth);
        checkArgument(skipSymbol(","));
        ParsedType entry =
                createNestedType(Kind.STRUCT, ArrowType.Struct.INSTANCE, List.of(key, readChild("value", depth)));
        return createNestedType(
                Kind.MAP, new ArrowType.Map(false), List.of(new Column("entries", new ColumnType(entry.sql(), entry))));
    }

    private ParsedType readTuple(int depth) {
        checkArgument(acceptsQueryTypes);
        List<Column> fields = new ArrayList<>();
        do {
            fields.add(readChild(Integer.toString(fields.size() + 1), depth));
        } while (skipSymbol(","));
        return createNestedType(Kind.STRUCT, ArrowType.Struct.INSTANCE, List.copyOf(fields));
    }

    private ParsedType readFields(Kind kind, int depth) {
        List<Column> fields = new ArrayList<>();
        // An Arrow union cannot be null, and the Java library allows one member of each type, so a union is a tagged
        // struct.
        if (kind == Kind.UNION) {
            fields.add(new Column("varve_tag", new ColumnType("UTINYINT")));
        }
        do {
            fields.add(readChild(skipSymbol("\"") ? readQuoted("\"") : readToken(UNQUOTED_IDENTIFIER), depth));
        } while (skipSymbol(","));
        checkArgument(fields.stream()
                        .map(field -> Ascii.toLowerCase(field.name()))
                        .distinct()
                        .count()
                == fields.size());
        checkArgument(kind == Kind.STRUCT || fields.size() <= MAX_UNION_MEMBER_COUNT + 1);
        return createNestedType(kind, ArrowType.Struct.INSTANCE, List.copyOf(fields));
    }

    private static ParsedType createNestedType(Kind kind, ArrowType arrowType, List<Column> children) {
        checkArgument(computeDepth(children) <= MAX_DEPTH);
        int arraySize = arrowType instanceof ArrowType.FixedSizeList array ? array.getListSize() : 0;
        String sql = formatNestedType(kind, children, arraySize, true);
        WorkMeter.reserveBytes(estimateHeapBytes(sql));
        WorkMeter.recordWork(sql.length());
        return new ParsedType(sql, kind, arrowType, children, Set.of());
    }

    private static int computeDepth(List<Column> children) {
        return children.stream()
                .mapToInt(child -> 1 + computeDepth(child.type().getChildren()))
                .max()
                .orElse(0);
    }

    private String readQuoted(String quote) {
        int end = text.indexOf(quote, position);
        while (end >= 0 && text.startsWith(quote, end + 1)) {
            end = text.indexOf(quote, end + 2);
        }
        checkArgument(end >= 0);
        String value = text.substring(position, end).replace(quote + quote, quote);
        position = end + 1;
        return value;
    }

    private String readToken(Pattern pattern) {
        skipSpaces();
        Matcher token = pattern.matcher(text).region(position, text.length());
        checkArgument(token.lookingAt());
        position = token.end();
        return token.group();
    }

    private boolean skipSymbol(String symbol) {
        skipSpaces();
        boolean isPresent = text.startsWith(symbol, position);
        position += isPresent ? symbol.length() : 0;
        return isPresent;
    }

    private void skipSpaces() {
        while (text.startsWith(" ", position)) {
            position++;
        }
    }

    private static ImmutableMap<String, ParsedType> listScalarTypes() {
        return Stream.of(
                        new ParsedType("BOOLEAN", Kind.BOOLEAN, ArrowType.Bool.INSTANCE),
                        new ParsedType("TINYINT", Kind.INTEGER, new ArrowType.Int(8, true)),
                        new ParsedType("SMALLINT", Kind.INTEGER, new ArrowType.Int(16, true)),
                        new ParsedType("INTEGER", Kind.INTEGER, new ArrowType.Int(32, true)),
                        new ParsedType("BIGINT", Kind.INTEGER, new ArrowType.Int(64, true)),
                        new ParsedType("HUGEINT", Kind.INTEGER, new ArrowType.Decimal(39, 0, 256)),
                        new ParsedType("UTINYINT", Kind.INTEGER, new ArrowType.Int(8, false)),
                        new ParsedType("USMALLINT", Kind.INTEGER, new ArrowType.Int(16, false)),
                        new ParsedType("UINTEGER", Kind.INTEGER, new ArrowType.Int(32, false)),
                        new ParsedType("UBIGINT", Kind.INTEGER, new ArrowType.Int(64, false)),
                        new ParsedType("UHUGEINT", Kind.INTEGER, new ArrowType.Decimal(39, 0, 256)),
                        new ParsedType(
                                "FLOAT",
                                Kind.FLOATING_POINT,
                                new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE)),
                        new ParsedType(
                                "DOUBLE",
                                Kind.FLOATING_POINT,
                                new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)),
                        new ParsedType("VARCHAR", Kind.VARCHAR, ArrowType.Utf8.INSTANCE),
                        new ParsedType("BLOB", Kind.BLOB, ArrowType.Binary.INSTANCE),
                        new ParsedType("DATE", Kind.DATE, new ArrowType.Date(DateUnit.DAY)),
                        new ParsedType("TIME", Kind.TIME, new ArrowType.Time(TimeUnit.MICROSECOND, 64)),
                        new ParsedType("TIME_NS", Kind.TIME, new ArrowType.Time(TimeUnit.NANOSECOND, 64)),
                        new ParsedType("TIMESTAMP_S", Kind.TIMESTAMP, new ArrowType.Timestamp(TimeUnit.SECOND, null)),
                        new ParsedType(
                                "TIMESTAMP_MS", Kind.TIMESTAMP, new ArrowType.Timestamp(TimeUnit.MILLISECOND, null)),
                        new ParsedType(
                                "TIMESTAMP", Kind.TIMESTAMP, new ArrowType.Timestamp(TimeUnit.MICROSECOND, null)),
                        new ParsedType(
                                "TIMESTAMP_NS", Kind.TIMESTAMP, new ArrowType.Timestamp(TimeUnit.NANOSECOND, null)),
                        new ParsedType(
                                "TIMESTAMP WITH TIME ZONE",
                                Kind.TIMESTAMP,
                                new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC")),
                        new ParsedType(
                                "TIMESTAMPTZ_NS", Kind.TIMESTAMP, new ArrowType.Timestamp(TimeUnit.NANOSECOND, "UTC")),
                        new ParsedType("INTERVAL", Kind.INTERVAL, new ArrowType.Interval(IntervalUnit.MONTH_DAY_NANO)),
                        new ParsedType("UUID", Kind.UUID, new ArrowType.FixedSizeBinary(16)),
                        new ParsedType("JSON", Kind.JSON, ArrowType.Utf8.INSTANCE),
                        new ParsedType("BIT", Kind.FORMATTED_TEXT, ArrowType.Utf8.INSTANCE),
                        new ParsedType("BIGNUM", Kind.FORMATTED_TEXT, ArrowType.Utf8.INSTANCE),
                        new ParsedType("TIME WITH TIME ZONE", Kind.FORMATTED_TEXT, ArrowType.Utf8.INSTANCE),
                        new ParsedType("\"NULL\"", Kind.NULL, ArrowType.Utf8.INSTANCE))
                .collect(ImmutableMap.toImmutableMap(ParsedType::sql, type -> type));
    }
}
