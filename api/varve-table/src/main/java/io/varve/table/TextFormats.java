package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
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

    private static final Pattern BIT = Pattern.compile("[01]+");
    private static final Pattern BIGNUM = Pattern.compile("-?\\d+");
    private static final Pattern TIME_WITH_OFFSET =
            Pattern.compile("(24:00:00|([01]\\d|2[0-3])(:[0-5]\\d){2}(\\.\\d{1,6})?)[-+](0\\d|1[0-5])(:[0-5]\\d){0,2}");

    private TextFormats() {}

    static boolean isValidText(String text, ColumnType type) {
        return switch (type.getKind()) {
            case NULL -> false;
            case ENUM -> type.getEnumValues().contains(text);
            case JSON -> isJson(text) || isJson(NON_FINITE_NUMBER.matcher(text).replaceAll("0"));
            case FORMATTED_TEXT -> getPattern(type).matcher(text).matches();
            default -> true;
        };
    }

    private static Pattern getPattern(ColumnType type) {
        return switch (type.toSql()) {
            case "BIT" -> BIT;
            case "BIGNUM" -> BIGNUM;
            default -> TIME_WITH_OFFSET;
        };
    }

    private static boolean isJson(String text) {
        boolean mayEscapeSurrogate = text.contains("\\ud") || text.contains("\\uD");
        try (JsonParser parser = JSON.createParser(text)) {
            do {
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
