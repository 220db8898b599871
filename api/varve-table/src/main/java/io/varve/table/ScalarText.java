package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.varve.protocol.runtime.WorkMeter;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Parses the SQL or ISO 8601 text of one value, exactly, to the bytes that its Arrow vector holds. */
final class ScalarText {
    private static final String CLOCK = "(?<hour>\\d{2,10}):(?<minute>[0-5]\\d)(:(?<second>[0-5]\\d(\\.\\d{1,18})?))?";
    private static final Pattern TIME = Pattern.compile(CLOCK);
    private static final Pattern DATE_TIME =
            Pattern.compile("(?<year>\\d{4,7})-(?<month>\\d\\d)-(?<day>\\d\\d)(?<era> \\(BC\\))?([T ]" + CLOCK
                    + "(?<offset>Z|[-+]\\d\\d(:?\\d\\d){0,2})?)?");
    private static final Pattern INTERVAL = Pattern.compile(
            "(?=.)((?<years>-?\\d+) years? ?)?((?<months>-?\\d+) months? ?)?((?<days>-?\\d+) days? ?)?((?<sign>-)?"
                    + CLOCK + ")?");
    private static final Pattern NUMBER =
            Pattern.compile("-?((0|[1-9]\\d{0,400})(\\.\\d{1,400})?|\\.\\d{1,400})([eE][-+]?\\d{1,3})?");
    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private static final CharMatcher INTEGER_CHARACTER = CharMatcher.anyOf("-0123456789");

    private ScalarText() {}

    /** Throws {@link IllegalArgumentException}, {@link ArithmeticException} or {@link DateTimeException} if it is inexact. */
    static byte[] parseValue(String text, ColumnType type) {
        WorkMeter.recordWork(text.length());
        WorkMeter.reserveTemporaryBytes(TextFormats.COPY_BYTES_PER_CHARACTER * text.length());
        return switch (type.getKind()) {
            case BOOLEAN -> {
                checkArgument(text.equals("true") || text.equals("false"));
                yield new byte[] {(byte) (text.equals("true") ? 1 : 0)};
            }
            case INTEGER, DECIMAL -> type.getFixedPoint().encodeValue(parseNumber(text));
            case FLOATING_POINT -> encodeFloatingPoint(parseFloatingPoint(text, type), type);
            case BLOB -> parseBlob(text);
            case UUID ->
                HexFormat.of().parseHex(matchText(UUID_TEXT, text).group().replace("-", ""));
            case TIME -> encodeSeconds(getSecondOfDay(matchText(TIME, text)), type);
            case DATE, TIMESTAMP -> parseDateTime(text, type);
            case INTERVAL -> parseInterval(text, /* mayCarryHours= */ false);
            default -> {
                checkArgument(UTF_8.newEncoder().canEncode(text) && TextFormats.isValidText(text, type));
                yield text.getBytes(UTF_8);
            }
        };
    }

    static byte[] encodeFloatingPoint(double value, ColumnType type) {
        return (type.equals(ColumnType.DOUBLE)
                        ? allocateBytes(8).putDouble(value)
                        : allocateBytes(4).putFloat((float) value))
                .array();
    }

    /** Encodes the date, time or timestamp that is {@code seconds} after its epoch. */
    static byte[] encodeSeconds(BigDecimal seconds, ColumnType type) {
        BigDecimal unitSeconds = BigDecimal.valueOf(ArrowTypes.getUnitNanos(type.getArrowType()), 9);
        long count = seconds.divide(unitSeconds, 0, RoundingMode.UNNECESSARY).longValueExact();
        if (Math.abs(count) == getInfinity(type)) {
            throw new ArithmeticException("SQL would read the finite time as an infinity");
        }
        return encodeUnits(count, type);
    }

    private static long getInfinity(ColumnType type) {
        return type.equals(ColumnType.DATE) ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    static byte[] encodeInterval(int months, int days, BigDecimal seconds) {
        long nanos = Math.multiplyExact(seconds.movePointRight(6).longValueExact(), 1000);
        return allocateBytes(16).putInt(months).putInt(days).putLong(nanos).array();
    }

    private static byte[] encodeUnits(long count, ColumnType type) {
        return (type.equals(ColumnType.DATE)
                        ? allocateBytes(4).putInt(Math.toIntExact(count))
                        : allocateBytes(8).putLong(count))
                .array();
    }

    private static BigDecimal parseNumber(String text) {
        return new BigDecimal(matchText(NUMBER, text).group());
    }

    /** The result must agree with {@code text} in every significant digit. */
    private static double parseFloatingPoint(String text, ColumnType type) {
        return switch (Ascii.toLowerCase(text)) {
            case "nan", "-nan" -> Double.NaN;
            case "inf", "infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                BigDecimal written = parseNumber(text).stripTrailingZeros();
                double value = roundToType(text, type);
                BigDecimal error = new BigDecimal(value).subtract(written).abs();
                // At a power of two, the nearest text of this length may belong to the previous value.
                BigDecimal nearest = new BigDecimal(value).setScale(written.scale(), RoundingMode.HALF_EVEN);
                checkArgument(error.add(error).compareTo(written.ulp()) <= 0
                        || roundToType(nearest.toString(), type) != value);
                // The last zeros of an integer are significant, unless they pad the shortest text of the value.
                checkArgument(error.signum() == 0
                        || !INTEGER_CHARACTER.matchesAllOf(text)
                        || isShortest(written, value, type));
                yield value;
            }
        };
    }

    private static boolean isShortest(BigDecimal written, double value, ColumnType type) {
        return Stream.of(RoundingMode.FLOOR, RoundingMode.CEILING)
                .noneMatch(mode ->
                        roundToType(written.setScale(written.scale() - 1, mode).toString(), type) == value);
    }

    private static double roundToType(String text, ColumnType type) {
        return type.equals(ColumnType.DOUBLE) ? Double.parseDouble(text) : (double) Float.parseFloat(text);
    }

    private static byte[] parseBlob(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int index = 0;
        while (index < text.length()) {
            if (text.startsWith("\\x", index) && index + 4 <= text.length()) {
                bytes.write(HexFormat.fromHexDigits(text, index + 2, index + 4));
                index += 4;
            } else {
                checkArgument(text.charAt(index) != '\\' && text.charAt(index) < 128);
                bytes.write(text.charAt(index++));
            }
        }
        return bytes.toByteArray();
    }

    private static byte[] parseDateTime(String text, ColumnType type) {
        if (text.equals("infinity") || text.equals("-infinity")) {
            long infinity = getInfinity(type);
            return encodeUnits(text.startsWith("-") ? -infinity : infinity, type);
        }
        Matcher parts = matchText(DATE_TIME, text);
        int year = getNumber(parts, "year");
        LocalDate date = LocalDate.of(
                parts.group("era") == null ? year : 1 - year, getNumber(parts, "month"), getNumber(parts, "day"));
        String offset = parts.group("offset");
        boolean hasTimeZone =
                type.getArrowType() instanceof ArrowType.Timestamp timestamp && timestamp.getTimezone() != null;
        checkArgument(hasTimeZone == (offset != null));
        long seconds = 86_400 * date.toEpochDay()
                - (offset == null ? 0 : ZoneOffset.of(offset).getTotalSeconds());
        return encodeSeconds(getSecondOfDay(parts).add(BigDecimal.valueOf(seconds)), type);
    }

    /** With {@code mayCarryHours}, hours beyond Arrow's 292 years become days, which SQL finds equal. */
    static byte[] parseInterval(String text, boolean mayCarryHours) {
        Matcher parts = matchText(INTERVAL, text);
        BigDecimal seconds = parts.group("sign") == null
                ? getClockSeconds(parts)
                : getClockSeconds(parts).negate();
        long carriedDays =
                mayCarryHours && seconds.movePointRight(9).toBigInteger().bitLength() >= Long.SIZE
                        ? seconds.longValue() / 86_400
                        : 0;
        return encodeInterval(
                Math.toIntExact(12L * getNumber(parts, "years") + getNumber(parts, "months")),
                Math.toIntExact(getNumber(parts, "days") + carriedDays),
                seconds.subtract(BigDecimal.valueOf(86_400 * carriedDays)));
    }

    private static BigDecimal getSecondOfDay(Matcher parts) {
        BigDecimal seconds = getClockSeconds(parts);
        checkArgument(seconds.compareTo(BigDecimal.valueOf(86_400)) <= 0);
        return seconds;
    }

    private static BigDecimal getClockSeconds(Matcher parts) {
        return new BigDecimal(Objects.requireNonNullElse(parts.group("second"), "0"))
                .add(BigDecimal.valueOf(3600L * getNumber(parts, "hour") + 60L * getNumber(parts, "minute")));
    }

    private static int getNumber(Matcher parts, String group) {
        return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
    }

    private static Matcher matchText(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        checkArgument(matcher.matches());
        return matcher;
    }

    private static ByteBuffer allocateBytes(int size) {
        return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    }
}
