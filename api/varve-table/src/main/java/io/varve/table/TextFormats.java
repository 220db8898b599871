package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.node.TextNode;
import io.varve.protocol.runtime.WorkMeter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax of the types whose vectors hold text. */
final class TextFormats {
    static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_TRAILING_COMMA)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** DuckDB accepts these in JSON, in more spellings than Jackson does. */
    private static final Pattern NON_FINITE_NUMBER =
            Pattern.compile("(?i)(?<![^\\s\\[,:])-?(nan|inf(inity)?)(?![^\\s\\],}])");

    private static final Pattern JSON_STRING_OR_SPACE = Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\")|\\s+");
    private static final Pattern BIT = Pattern.compile("[01]+");
    private static final Pattern BIGNUM = Pattern.compile("-?\\d+");
    private static final Pattern TIME_WITH_OFFSET =
            Pattern.compile("(24:00:00|([01]\\d|2[0-3])(:[0-5]\\d){2}(\\.\\d{1,6})?)[-+](0\\d|1[0-5])(:[0-5]\\d){0,2}");

    /** Measuring a shorter text would cost more than an exact reservation saves. */
    private static final int MAX_SHORT_TEXT_BYTES = 64 << 10;

    /** A parser or a replacement copies text to a growing buffer of two bytes for each character, and then to a string. */
    static final long COPY_BYTES_PER_CHARACTER = 6;

    private TextFormats() {}

    /** Passes the text of the UTF-8 {@code bytes} to {@code reader}, within a reservation for the string. */
    static <T> T applyToText(ByteBuffer bytes, Function<String, T> reader) {
        int size = bytes.remaining();
        long reservedBytes = (size > MAX_SHORT_TEXT_BYTES && ArrayValidator.isAscii(bytes, 0, size) ? 1L : 4L) * size;
        WorkMeter.recordWork(size);
        WorkMeter.reserveBytes(reservedBytes);
        T result = reader.apply(
                bytes.hasArray()
                        ? new String(bytes.array(), bytes.arrayOffset(), size, UTF_8)
                        : UTF_8.decode(bytes).toString());
        WorkMeter.releaseBytes(reservedBytes);
        return result;
    }

    static boolean isValidText(String text, ColumnType type) {
        return switch (type.getKind()) {
            case NULL -> false;
            case ENUM -> type.getEnumValues().contains(text);
            case JSON -> isJson(text) || isJson(replaceNonFiniteNumbers(text));
            case FORMATTED_TEXT -> getPattern(type).matcher(text).matches();
            default -> true;
        };
    }

    /** Returns one spelling for all valid texts of a value of a {@link ColumnType.Kind#FORMATTED_TEXT} type, or of JSON. */
    static String normalizeText(String text, ColumnType type) {
        return switch (type.toSql()) {
            case "BIT" -> text;
            case "JSON" ->
                JSON_STRING_OR_SPACE
                        .matcher(text)
                        .replaceAll(match -> match.group(1) == null
                                ? ""
                                : Matcher.quoteReplacement(normalizeJsonString(match.group())));
            case "BIGNUM" -> text.replaceFirst("^(-?)0+(?=\\d)", "$1").replaceFirst("^-0$", "0");
            default ->
                text.replaceFirst("([.]\\d*[1-9])0*|[.]0+", "$1")
                        .replaceFirst("(:00)+$", "")
                        .replaceFirst("-00$", "+00");
        };
    }

    /** Returns the content of the JSON string {@code literal}, or throws {@link IllegalArgumentException}. */
    static String parseJsonString(String literal) {
        try (JsonParser parser = JSON.createParser(literal)) {
            return parser.nextTextValue();
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private static String normalizeJsonString(String literal) {
        return literal.contains("\\") ? new TextNode(parseJsonString(literal)).toString() : literal;
    }

    private static Pattern getPattern(ColumnType type) {
        return switch (type.toSql()) {
            case "BIT" -> BIT;
            case "BIGNUM" -> BIGNUM;
            default -> TIME_WITH_OFFSET;
        };
    }

    private static String replaceNonFiniteNumbers(String text) {
        WorkMeter.reserveTemporaryBytes(COPY_BYTES_PER_CHARACTER * text.length());
        return NON_FINITE_NUMBER.matcher(text).replaceAll(match -> {
            WorkMeter.recordWork(0);
            return "0";
        });
    }

    private static boolean isJson(String text) {
        boolean mayEscapeSurrogate = text.contains("\\ud") || text.contains("\\uD");
        // The parser copies names and numbers, and skips the other strings unless they are read.
        WorkMeter.reserveTemporaryBytes((mayEscapeSurrogate ? COPY_BYTES_PER_CHARACTER : 2) * text.length());
        try (JsonParser parser = JSON.createParser(text)) {
            do {
                WorkMeter.recordWork(0);
                if (parser.nextToken() == null
                        || (mayEscapeSurrogate && !UTF_8.newEncoder().canEncode(parser.getText()))) {
                    return false;
                }
            } while (!parser.getParsingContext().inRoot());
            return parser.nextToken() == null;
        } catch (IOException e) {
            return false;
        }
    }
}
