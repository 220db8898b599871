package io.varve.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates column types, and SQL expressions for their values that favor limits and special characters. */
record RandomValues(Random random) {
    private static final ImmutableList<String> STRINGS = ImmutableList.of(
            "",
            " a ",
            "NULL",
            "null",
            "a,b",
            "it's",
            "\"q\"",
            "\\",
            "[1]",
            "{\"f0\":1}",
            "x=y:z",
            "two\nlines",
            "東京😀",
            "=1+1",
            "007",
            "longer than twelve bytes");
    private static final ImmutableMap<String, String> SCALARS = ImmutableMap.<String, String>builder()
            .put("BOOLEAN", "true|false")
            .put("TINYINT", "-128|127")
            .put("USMALLINT", "0|65535")
            .put("INTEGER", "-2147483648|7")
            .put("BIGINT", "-9223372036854775808|9007199254740993")
            .put("UBIGINT", "0|18446744073709551615")
            .put("HUGEINT", "9007199254740993|-99999999999999999999999999999999999999")
            .put("UHUGEINT", "0|99999999999999999999999999999999999999")
            .put("BIGNUM", "-1|123456789012345678901234567890123456789012345")
            .put("DECIMAL(2,2)", "0.5|-0.99|0")
            .put("DECIMAL(9,1)", "-99999999.9|1")
            .put("DECIMAL(38,20)", "123456789012345678.12345678901234567891|-1")
            .put("FLOAT", "0.1|123456792|3.4028235e38|1e-45|nan|-inf|-0.0")
            .put("DOUBLE", "0.30000000000000004|5e-324|1.7976931348623157e308|1e23|nan|inf|-0.0")
            .put("VARCHAR", String.join("|", STRINGS))
            .put("BLOB", "|\\x00\\xFF|a,\\x5C\\x27\\x22|\\xFF longer than twelve bytes")
            .put("DATE", "2027-01-08|0044-03-15 (BC)|12345-01-01|-infinity")
            .put("TIME", "00:00:00|23:59:59.999999")
            .put("TIME_NS", "00:00:00|12:00:00.123456789")
            .put("TIME WITH TIME ZONE", "12:00:00.5+02|01:02:03-09:30")
            .put("TIMESTAMP_S", "2027-01-08 12:00:01|0001-01-01 00:00:00")
            .put("TIMESTAMP_MS", "1969-12-31 23:59:59.999|infinity")
            .put("TIMESTAMP", "9999-12-31 23:59:59.999999|0044-03-15 (BC) 10:00:00|infinity")
            .put("TIMESTAMP_NS", "1969-12-31 23:59:59.999999999|2262-01-01 00:00:00")
            .put("TIMESTAMP WITH TIME ZONE", "2027-01-08 12:00:00.000001+02|1500-01-01 00:00:00+00|-infinity")
            .put("TIMESTAMPTZ_NS", "2027-01-08 12:00:00.123456789+02|1969-12-31 23:59:59.999999999+00")
            .put("INTERVAL", "00:00:00.0015|-14 months 3 days -100:00:00.000001|0 days|1 year")
            .put("UUID", "00000000-0000-0000-0000-000000000001|f81d4fae-7dec-11d0-a765-00a0c91e6bf6")
            .put("JSON", "{\"a\":[1.2345678901234567890123,null]}|\"it's, \\\"x\\\"]\"|1.10|[]")
            .put("BIT", "0|010110011")
            .put("ENUM('a', 'it''s', 'x, y')", "a|it's|x, y")
            .buildOrThrow();

    static List<ColumnType> listScalarTypes() {
        return SCALARS.keySet().stream().map(ColumnType::new).toList();
    }

    /** Returns a type that contains {@code leaf} within {@code depth} levels of nesting. */
    ColumnType nestType(ColumnType leaf, int depth) {
        if (depth == 0) {
            return leaf;
        }
        ColumnType inner = nestType(leaf, depth - 1);
        ColumnType other = selectElement(listScalarTypes());
        return new ColumnType(
                switch (random.nextInt(5)) {
                    case 0 -> inner + "[]";
                    case 1 -> inner + "[2]";
                    case 2 -> "STRUCT(\"it's \"\"a\"\"\" %s, \"select\" %s)".formatted(inner, other);
                    case 3 -> "MAP(%s, %s)".formatted(other, inner);
                    default -> "UNION(f0 %s, f1 %s)".formatted(inner, other);
                });
    }

    String formatValue(ColumnType type) {
        return "CAST(" + (random.nextInt(5) == 0 ? "NULL" : formatNonNull(type)) + " AS " + type.toSql() + ")";
    }

    private String formatNonNull(ColumnType type) {
        return switch (type.getKind()) {
            case LIST, ARRAY -> formatList(type.getChildType(0), type.getKind() == Kind.ARRAY ? 2 : random.nextInt(4));
            case MAP -> {
                ColumnType keyType = type.getChildType(0).getChildType(0);
                List<String> keys = listTexts(keyType).stream()
                        .filter(key -> random.nextBoolean())
                        .map(key -> key + "::" + keyType)
                        .toList();
                yield "map(%s, %s)"
                        .formatted(keys, formatList(type.getChildType(0).getChildType(1), keys.size()));
            }
            case STRUCT ->
                type.getChildren().stream()
                        .map(this::formatField)
                        .collect(Collectors.joining(", ", "struct_pack(", ")"));
            case UNION -> "union_value(" + formatField(type.getChildren().get(1 + random.nextInt(2))) + ")";
            default -> selectElement(listTexts(type));
        };
    }

    private String formatField(Column field) {
        return SqlText.quoteName(field.name()) + " := " + formatValue(field.type());
    }

    private String formatList(ColumnType elementType, int size) {
        return Stream.generate(() -> formatValue(elementType))
                .limit(size)
                .toList()
                .toString();
    }

    private static List<String> listTexts(ColumnType type) {
        return Splitter.on('|')
                .splitToStream(requireNonNull(SCALARS.get(type.name())))
                .map(SqlText::quoteString)
                .toList();
    }

    private <T> T selectElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
