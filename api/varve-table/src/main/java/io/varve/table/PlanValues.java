package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.google.common.primitives.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** The types and constants of a {@link DuckDbPlan}. A value is a {@link String}, or a {@link BigDecimal}, which for a time counts seconds since 1970. */
final class PlanValues {
    private static final Set<String> EXACT_NUMBER_TYPES = Set.of(
            "TINYINT",
            "SMALLINT",
            "INTEGER",
            "BIGINT",
            "HUGEINT",
            "UTINYINT",
            "USMALLINT",
            "UINTEGER",
            "UBIGINT",
            "UHUGEINT",
            "DECIMAL");
    private static final Map<String, BigDecimal> TIME_UNIT_SECONDS = Map.of(
            "DATE", BigDecimal.valueOf(86_400),
            "TIMESTAMP_S", BigDecimal.ONE,
            "TIMESTAMP_MS", new BigDecimal("1e-3"),
            "TIMESTAMP", new BigDecimal("1e-6"),
            "TIMESTAMP WITH TIME ZONE", new BigDecimal("1e-6"),
            "TIMESTAMP_NS", new BigDecimal("1e-9"));
    private static final int MAX_SCALE = 38;
    private static final BigDecimal MAX_SECONDS = BigDecimal.valueOf(Instant.MAX.getEpochSecond() / 2);

    /** The types whose values compare with each other like the numbers or the UTF-8 bytes that represent them here. */
    enum Domain {
        NUMBER,
        TIME,
        TEXT,
        /** As the signed number of 128 bits that DuckDB stores, whose highest bit is inverted. */
        UUID,
        OTHER
    }

    private PlanValues() {}

    static JsonNode getType(JsonNode expression) {
        return expression.has("return_type") ? expression.path("return_type") : expression.at("/value/type");
    }

    static String getTypeName(JsonNode expression) {
        return getType(expression).path("id").asText();
    }

    static Domain getDomain(JsonNode expression) {
        String name = getTypeName(expression);
        if (EXACT_NUMBER_TYPES.contains(name) || isFloatingPoint(expression)) {
            return Domain.NUMBER;
        }
        if (TIME_UNIT_SECONDS.containsKey(name)) {
            return Domain.TIME;
        }
        if (name.equals("UUID")) {
            return Domain.UUID;
        }
        // A collation or the alias JSON is in the type's info.
        return name.equals("VARCHAR") && !getType(expression).hasNonNull("type_info") ? Domain.TEXT : Domain.OTHER;
    }

    static boolean isFloatingPoint(JsonNode expression) {
        return getTypeName(expression).equals("FLOAT")
                || getTypeName(expression).equals("DOUBLE");
    }

    /** Returns whether a cast of one number to another never rounds. */
    static boolean isExactCast(JsonNode source, JsonNode target) {
        return isFloatingPoint(source)
                ? getTypeName(target).equals("DOUBLE")
                : !isFloatingPoint(target) && getScale(target) >= getScale(source);
    }

    /** Returns null unless {@code constant} is a finite constant of the type of {@code compared}. */
    static @Nullable Object parseConstant(JsonNode constant, JsonNode compared) {
        JsonNode value = constant.at("/value/value");
        if (!DuckDbPlan.hasType(constant, "VALUE_CONSTANT")
                || !getType(constant).equals(getType(compared))) {
            return null;
        }
        return switch (getDomain(constant)) {
            case TEXT -> value.textValue();
            case NUMBER ->
                isFloatingPoint(constant) ? parseFloatingPoint(constant, value) : parseExactNumber(constant, value);
            case TIME -> parseTime(getTypeName(constant), value);
            case UUID -> value.has("upper") ? parseExactNumber(constant, value) : null;
            case OTHER -> null;
        };
    }

    /** Returns the non-null value at {@code row}, or null if it is not finite or has no {@link Domain}. */
    static @Nullable Object readValue(ArrowArray array, int row) {
        ArrowType type = array.getType();
        if (type instanceof ArrowType.Utf8) {
            return new String(array.getBytes(row), UTF_8);
        }
        if (UuidKeys.isUuid(type)) {
            byte[] bytes = array.getBytes(row);
            bytes[0] ^= Byte.MIN_VALUE;
            return new BigDecimal(new BigInteger(bytes));
        }
        if (!(type instanceof ArrowType.Int
                || type instanceof ArrowType.Decimal
                || type instanceof ArrowType.FloatingPoint
                || type instanceof ArrowType.Date
                || type instanceof ArrowType.Timestamp)) {
            return null;
        }
        byte[] bytes = array.getBytes(row);
        Bytes.reverse(bytes);
        BigInteger bits = type instanceof ArrowType.Int integer && !integer.getIsSigned()
                ? new BigInteger(1, bytes)
                : new BigInteger(bytes);
        if (type instanceof ArrowType.FloatingPoint) {
            double number = bytes.length == Float.BYTES
                    ? Float.intBitsToFloat(bits.intValue())
                    : Double.longBitsToDouble(bits.longValue());
            return Double.isFinite(number) ? new BigDecimal(number) : null;
        }
        if (type instanceof ArrowType.Date) {
            return parseTime("DATE", BigIntegerNode.valueOf(bits));
        }
        if (type instanceof ArrowType.Timestamp) {
            BigDecimal seconds = parseTime("TIMESTAMP_NS", BigIntegerNode.valueOf(bits));
            return seconds == null ? null : seconds.multiply(BigDecimal.valueOf(ArrowTypes.getUnitNanos(type)));
        }
        return new BigDecimal(bits, type instanceof ArrowType.Decimal decimal ? decimal.getScale() : 0);
    }

    /** Compares two values of one {@link Domain}. */
    static int compareValues(Object first, Object second) {
        return first instanceof String text
                ? Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) second).getBytes(UTF_8))
                : ((BigDecimal) first).compareTo((BigDecimal) second);
    }

    /** Returns {@code value} as the bound of a {@link ColumnRange}. */
    static @Nullable Object toBound(@Nullable Object value, Domain domain) {
        if (domain == Domain.UUID && value instanceof BigDecimal number) {
            BigInteger bits = number.toBigInteger();
            return new UUID(bits.shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE, bits.longValue());
        }
        if (domain != Domain.TIME || !(value instanceof BigDecimal time)) {
            return value;
        }
        BigDecimal seconds = time.setScale(0, RoundingMode.FLOOR);
        return seconds.abs().compareTo(MAX_SECONDS) > 0
                ? null
                : Instant.ofEpochSecond(
                        seconds.longValue(),
                        time.subtract(seconds).movePointRight(9).longValue());
    }

    private static int getScale(JsonNode expression) {
        return getType(expression).at("/type_info/scale").asInt();
    }

    private static @Nullable BigDecimal parseFloatingPoint(JsonNode constant, JsonNode value) {
        double number = getTypeName(constant).equals("FLOAT") ? (float) value.asDouble() : value.asDouble();
        return value.isNumber() && Double.isFinite(number) ? new BigDecimal(number) : null;
    }

    private static @Nullable BigDecimal parseExactNumber(JsonNode constant, JsonNode value) {
        int scale = getScale(constant);
        boolean hasHalves =
                value.path("upper").isIntegralNumber() && value.path("lower").isIntegralNumber();
        if (scale < 0
                || scale > MAX_SCALE
                || !(hasHalves || value.isIntegralNumber())
                || (getTypeName(constant).equals("DECIMAL")
                        && getType(constant).at("/type_info/width").isMissingNode())) {
            return null;
        }
        BigInteger unscaled = hasHalves
                ? value.path("upper")
                        .bigIntegerValue()
                        .shiftLeft(Long.SIZE)
                        .add(value.path("lower").bigIntegerValue())
                : value.bigIntegerValue();
        return new BigDecimal(unscaled, scale);
    }

    /** The greatest value of the type and its negation are the infinities. */
    private static @Nullable BigDecimal parseTime(String typeName, JsonNode value) {
        long infinity = typeName.equals("DATE") ? Integer.MAX_VALUE : Long.MAX_VALUE;
        return value.isIntegralNumber()
                        && value.canConvertToLong()
                        && value.asLong() > -infinity
                        && value.asLong() < infinity
                ? BigDecimal.valueOf(value.asLong()).multiply(TIME_UNIT_SECONDS.get(typeName))
                : null;
    }
}
