package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.varve.table.ColumnType.Kind;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the text of a value, exactly. A nested value is SQL text, such as <code>{'a': [x, NULL]}</code>, or JSON. DuckDB's
 * casts from both round numbers and drop fields, and cannot read all the text that DuckDB prints.
 *
 * <p>A parsed value is null, the bytes of a scalar, or a list of the values that the child vectors get.
 */
final class ValueParser {
    /** Bounds the backtracking among the members of nested unions, in attempts for each character. */
    private static final int MAX_ATTEMPT_FACTOR = 256;

    private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\u000b");

    private final String text;
    private int position;
    private long attemptCount;
    private boolean isJsonText;

    private ValueParser(String text, boolean isJsonText) {
        this.text = text;
        this.isJsonText = isJsonText;
    }

    /** Throws {@link InexactValueException} unless {@code text} is a value of the type of {@code column}. */
    static Object parseValue(String text, Column column) {
        boolean isJsonText = text.startsWith(ArrowRows.JSON_TEXT_PREFIX);
        ValueParser parser = new ValueParser(text.substring(isJsonText ? 1 : 0), isJsonText);
        try {
            return parser.readWholeText(column.type());
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw new InexactValueException(column, parser.text);
        }
    }

    /** SQL text does not quote the elements of a JSON list, so only their case tells JSON's null from SQL's. */
    private @Nullable Object readNullable(ColumnType type, String delimiters) {
        skipSpaces();
        int start = position;
        boolean isJsonElement = type.getKind() == Kind.JSON && delimiters.contains("]") && !isJsonText;
        if (text.regionMatches(!isJsonElement, position, "NULL", 0, 4)) {
            position += 4;
            if (isAtDelimiter(delimiters)) {
                return null;
            }
        }
        position = start;
        return readValue(type, delimiters);
    }

    /** Reads up to one of {@code delimiters}, of which the outermost value has none. */
    private Object readValue(ColumnType type, String delimiters) {
        return switch (type.getKind()) {
            case LIST, ARRAY -> readList(type);
            case MAP -> readMap(type.getChildType(0));
            case STRUCT -> readFields(type);
            case UNION -> readUnion(type, delimiters);
            default -> ScalarText.parseValue(readScalar(delimiters, type.getKind() == Kind.JSON), type);
        };
    }

    private List<@Nullable Object> readList(ColumnType type) {
        List<@Nullable Object> elements = new ArrayList<>();
        readSequence('[', ']', () -> elements.add(readNullable(type.getChildType(0), ",]")));
        checkArgument(type.getKind() == Kind.LIST || elements.size() == type.getArraySize());
        return elements;
    }

    private List<Object> readMap(ColumnType entryType) {
        List<Object> entries = new ArrayList<>();
        Set<String> keyTexts = new HashSet<>();
        ColumnType keyType = entryType.getChildType(0);
        readSequence('{', '}', () -> {
            int start = position;
            // A JSON key is a string with the text of a value of any type.
            boolean isJson = text.startsWith("\"", position);
            Object key = isJson
                    ? new ValueParser(readScalar(":", false), false).readWholeText(keyType)
                    : readNullable(keyType, "=");
            checkArgument(key != null
                    && keyTexts.add(text.substring(start, position).strip())
                    && skipSymbol(isJson ? ':' : '='));
            entries.add(Arrays.asList(key, readNullable(entryType.getChildType(1), ",}")));
        });
        return entries;
    }

    private Object readWholeText(ColumnType type) {
        Object value = readValue(type, "");
        checkArgument(isAtDelimiter(""));
        return value;
    }

    /** Fields match by name, regardless of case and order. An absent field is null, and a union has one field. */
    private List<@Nullable Object> readFields(ColumnType type) {
        List<Column> fields = type.getChildren();
        List<@Nullable Object> values = createNulls(fields.size());
        BitSet present = new BitSet();
        readSequence('{', '}', () -> {
            String name = readScalar(":", false);
            int index = Iterables.indexOf(fields, field -> Ascii.equalsIgnoreCase(field.name(), name));
            checkArgument(index >= 0 && !present.get(index) && skipSymbol(':'));
            present.set(index);
            values.set(index, readNullable(type.getChildType(index), ",}"));
        });
        if (type.getKind() == Kind.UNION) {
            checkArgument(present.cardinality() == 1 && !present.get(0));
            values.set(0, new byte[] {(byte) (present.nextSetBit(0) - 1)});
        }
        return values;
    }

    /** Reads an object whose key names the member. Any other value goes to the string member, or the first that holds it. */
    private Object readUnion(ColumnType type, String delimiters) {
        Optional<Object> tagged = tryRead(() -> readFields(type), delimiters);
        if (tagged.isPresent()) {
            return tagged.get();
        }
        int stringIndex =
                Iterables.indexOf(type.getChildren(), member -> member.type().equals(ColumnType.VARCHAR));
        for (int index = Math.max(1, stringIndex); index < type.getChildren().size(); index++) {
            ColumnType memberType = type.getChildType(index);
            Optional<Object> member = tryRead(() -> readValue(memberType, delimiters), delimiters);
            if (member.isPresent()) {
                List<@Nullable Object> values = createNulls(type.getChildren().size());
                values.set(0, new byte[] {(byte) (index - 1)});
                values.set(index, member.get());
                return values;
            }
        }
        throw new IllegalArgumentException("No member of " + type + " holds the value");
    }

    private Optional<Object> tryRead(Supplier<Object> reader, String delimiters) {
        checkArgument(attemptCount++ <= MAX_ATTEMPT_FACTOR * (text.length() + 1L));
        int start = position;
        try {
            Object value = reader.get();
            checkArgument(isAtDelimiter(delimiters));
            return Optional.of(value);
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            position = start;
            return Optional.empty();
        }
    }

    private void readSequence(char opening, char closing, Runnable elementReader) {
        checkArgument(skipSymbol(opening));
        if (!skipSymbol(closing)) {
            do {
                skipSpaces();
                elementReader.run();
            } while (skipSymbol(','));
            checkArgument(skipSymbol(closing));
        }
    }

    /** Returns the text without its quotes, except that a JSON value keeps double quotes. */
    private String readScalar(String delimiters, boolean isJson) {
        if (delimiters.isEmpty()) {
            position = text.length();
            return text;
        }
        int start = position;
        if (text.startsWith("'", start)) {
            skipQuoted();
            return text.substring(start + 1, position - 1).replaceAll("(?s)\\\\(.)", "$1");
        }
        if (text.startsWith("\"", start) && !isJson) {
            isJsonText = true;
            skipQuoted();
            try (JsonParser parser = TextFormats.JSON.createParser(text.substring(start, position))) {
                return parser.nextTextValue();
            } catch (IOException e) {
                throw new IllegalArgumentException(e);
            }
        }
        skipUnquoted(delimiters, isJson);
        checkArgument(position > start);
        return SPACE.trimTrailingFrom(text.substring(start, position));
    }

    private void skipUnquoted(String delimiters, boolean isJson) {
        int depth = 0;
        while (position < text.length() && (depth > 0 || delimiters.indexOf(text.charAt(position)) < 0)) {
            char symbol = text.charAt(position);
            if (symbol == '"' && (isJson || depth > 0)) {
                skipQuoted();
                continue;
            }
            if (symbol == '[' || symbol == '{') {
                depth++;
            } else if (symbol == ']' || symbol == '}') {
                depth--;
            }
            position++;
        }
    }

    private void skipQuoted() {
        char quote = text.charAt(position++);
        while (position < text.length() && text.charAt(position) != quote) {
            position += text.charAt(position) == '\\' ? 2 : 1;
        }
        checkArgument(position++ < text.length());
    }

    private boolean isAtDelimiter(String delimiters) {
        skipSpaces();
        return position == text.length() || delimiters.indexOf(text.charAt(position)) >= 0;
    }

    private boolean skipSymbol(char symbol) {
        skipSpaces();
        boolean isPresent = position < text.length() && text.charAt(position) == symbol;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private void skipSpaces() {
        while (position < text.length() && SPACE.matches(text.charAt(position))) {
            position++;
        }
    }

    private static List<@Nullable Object> createNulls(int count) {
        return new ArrayList<>(Arrays.asList(new Object[count]));
    }
}
