package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.ColumnType.Kind;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.jspecify.annotations.Nullable;

/**
 * Parses the text of a value, exactly. A nested value is SQL text, such as <code>{'a': [x, NULL]}</code>, or JSON. DuckDB's
 * casts from both round numbers and drop fields, and cannot read all the text that DuckDB prints.
 *
 * <p>It writes each scalar to the {@code target} vector at once, so the heap never holds the elements of a list. Without a
 * target it only checks the text.
 */
final class ValueParser {
    /** Bounds the backtracking among the members of nested unions, in attempts for each character. */
    private static final int MAX_ATTEMPT_FACTOR = 256;

    private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\u000b");

    /** The objects that hold the text of a map's key in a hash set. */
    private static final int KEY_OVERHEAD_BYTES = 96;

    /** Each element of a value leaves about 200 bytes of garbage. */
    private static final int MAX_SHARED_TEXT_BYTES = 4 << 20;

    private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(.)");

    private static final Pattern PYTHON_VALUE = Pattern.compile(ArrowRows.PYTHON_VALUE_PATTERN);
    private static final Set<Kind> STRING_KINDS = Set.of(Kind.VARCHAR, Kind.BLOB, Kind.ENUM);

    private final String text;
    private final boolean isStoredText;
    private final Consumer<FieldVector> omissionListener;
    private int position;
    private long attemptCount;
    private boolean isJsonText;

    private ValueParser(String text, boolean isJsonText, boolean isStoredText, Consumer<FieldVector> omissionListener) {
        this.omissionListener = omissionListener;
        this.isStoredText = isStoredText;
        this.text = text;
        this.isJsonText = isJsonText;
    }

    /**
     * Throws {@link InexactValueException} unless {@code bytes} are the text of a value of the type of {@code column}. {@code
     * omissionListener} gets the vector of each struct field that the text lacks.
     */
    static void parseValue(
            ByteBuffer bytes,
            Column column,
            @Nullable FieldVector target,
            int index,
            Consumer<FieldVector> omissionListener) {
        parseText(bytes, column, target, index, /* isStoredText= */ false, omissionListener);
    }

    /** Parses the rows from {@code firstRow} on of a block's SQL text, which release 0.1.0 wrote, to the start of {@code target}. */
    static void parseStoredValues(
            ArrowArray array, Column column, @Nullable FieldVector target, int firstRow, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            if (!array.isNull(firstRow + index)) {
                parseText(
                        array.getValueBuffer(firstRow + index),
                        column,
                        target,
                        index,
                        /* isStoredText= */ true,
                        field -> {});
            }
        }
    }

    private static void parseText(
            ByteBuffer bytes,
            Column column,
            @Nullable FieldVector target,
            int index,
            boolean isStoredText,
            Consumer<FieldVector> omissionListener) {
        if (bytes.remaining() > MAX_SHARED_TEXT_BYTES) {
            WorkMeter.requireExclusiveStep();
        }
        TextFormats.applyToText(bytes, text -> {
            boolean isJsonText = !isStoredText && text.startsWith(ArrowRows.JSON_TEXT_PREFIX);
            long copyBytes = isJsonText ? 2L * text.length() : 0;
            WorkMeter.reserveBytes(copyBytes);
            ValueParser parser =
                    new ValueParser(text.substring(isJsonText ? 1 : 0), isJsonText, isStoredText, omissionListener);
            try {
                return parser.readWholeText(column.type(), target, index);
            } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
                throw new InexactValueException(column, parser.text);
            } finally {
                WorkMeter.releaseBytes(copyBytes);
            }
        });
    }

    /**
     * Returns false for a null. SQL text does not quote the elements of a JSON list, so only their case tells JSON's null from
     * SQL's.
     */
    private boolean readNullable(ColumnType type, String delimiters, @Nullable FieldVector target, int index) {
        skipSpaces();
        int start = position;
        boolean isJsonElement = type.getKind() == Kind.JSON && delimiters.contains("]") && !isJsonText;
        if (text.regionMatches(!isJsonElement, position, "NULL", 0, 4)) {
            position += 4;
            if (isAtDelimiter(delimiters)) {
                return false;
            }
        }
        position = start;
        readValue(type, delimiters, target, index);
        return true;
    }

    /** Reads up to one of {@code delimiters}, of which the outermost value has none. */
    private void readValue(ColumnType type, String delimiters, @Nullable FieldVector target, int index) {
        switch (type.getKind()) {
            case LIST, ARRAY, MAP -> readElements(type, target, index);
            case STRUCT -> readFields(type, target, index);
            case UNION -> readUnion(type, delimiters, target, index);
            default -> {
                boolean isQuoted = text.startsWith("'", position) || text.startsWith("\"", position);
                String scalar = readScalar(delimiters, type.getKind() == Kind.JSON);
                if (!isQuoted && !delimiters.isEmpty() && !isStoredText && STRING_KINDS.contains(type.getKind())) {
                    checkArgument(!PYTHON_VALUE.matcher(scalar).matches());
                }
                checkArgument(isStoredText || !ArrowRows.isBignum(type) || !ArrowRows.hasLeadingZero(scalar));
                writeScalar(
                        target,
                        index,
                        isStoredText && type.getKind() == Kind.INTERVAL
                                ? ScalarText.parseInterval(scalar, /* mayCarryHours= */ true)
                                : ScalarText.parseValue(scalar, type));
            }
        }
    }

    private void readElements(ColumnType type, @Nullable FieldVector target, int index) {
        ColumnType elementType = type.getChildType(0);
        FieldVector elements = getChild(target, 0);
        int offset = startValue(target, index);
        int count = type.getKind() == Kind.MAP
                ? readEntries(elementType, elements, offset)
                : readSequence('[', ']', element -> readNullable(elementType, ",]", elements, offset + element));
        checkArgument(type.getKind() != Kind.ARRAY || count == type.getArraySize());
        if (target instanceof ListVector list) {
            list.endValue(index, count);
        }
    }

    private int readEntries(ColumnType entryType, @Nullable FieldVector entries, int offset) {
        Set<String> keyTexts = new HashSet<>();
        ColumnType keyType = entryType.getChildType(0);
        FieldVector keys = getChild(entries, 0);
        try {
            return readSequence('{', '}', entry -> {
                int start = position;
                int index = startValue(entries, offset + entry);
                // A JSON key is a string with the text of a value of any type.
                boolean isJson = text.startsWith("\"", position);
                String jsonKey = isJson ? readScalar(":", false) : "";
                checkArgument(
                        isJson
                                ? new ValueParser(jsonKey, false, isStoredText, omissionListener)
                                        .readWholeText(keyType, keys, index)
                                : readNullable(keyType, "=", keys, index));
                String keyText = isJson ? '"' + jsonKey : SPACE.trimFrom(text.substring(start, position));
                checkArgument(keyTexts.add(keyText));
                WorkMeter.reserveBytes(estimateKeyBytes(keyText));
                checkArgument(skipSymbol(isJson ? ':' : '='));
                readNullable(entryType.getChildType(1), ",}", getChild(entries, 1), index);
            });
        } finally {
            keyTexts.forEach(keyText -> WorkMeter.releaseBytes(estimateKeyBytes(keyText)));
        }
    }

    private static long estimateKeyBytes(String keyText) {
        return KEY_OVERHEAD_BYTES + 2L * keyText.length();
    }

    /** Returns true, because the whole text is never a null. */
    private boolean readWholeText(ColumnType type, @Nullable FieldVector target, int index) {
        readValue(type, "", target, index);
        checkArgument(isAtDelimiter(""));
        return true;
    }

    /** Fields match by name, regardless of case and order. An absent field is null, and a union has one field. */
    private void readFields(ColumnType type, @Nullable FieldVector target, int index) {
        BitSet present = new BitSet();
        startValue(target, index);
        int count = readSequence('{', '}', ignored -> {
            int field = type.findChildIndex(readScalar(":", false));
            checkArgument(field >= 0 && !present.get(field) && skipSymbol(':'));
            present.set(field);
            readNullable(type.getChildType(field), ",}", getChild(target, field), index);
        });
        if (type.getKind() == Kind.UNION) {
            checkArgument(count == 1 && !present.get(0));
            writeScalar(getChild(target, 0), index, new byte[] {(byte) (present.nextSetBit(0) - 1)});
        } else if (target != null) {
            for (int field = present.nextClearBit(0);
                    field < type.getChildren().size();
                    field = present.nextClearBit(field + 1)) {
                omissionListener.accept(requireNonNull(getChild(target, field)));
            }
        }
    }

    /** Reads an object whose key names the member. Any other value goes to the string member, or the first that holds it. */
    private void readUnion(ColumnType type, String delimiters, @Nullable FieldVector target, int index) {
        if (!isStoredText && tryRead(vector -> readFields(type, vector, index), delimiters, target)) {
            return;
        }
        int stringIndex =
                Iterables.indexOf(type.getChildren(), member -> member.type().equals(ColumnType.VARCHAR));
        for (int member = Math.max(1, stringIndex); member < type.getChildren().size(); member++) {
            ColumnType memberType = type.getChildType(member);
            if (tryRead(
                    vector -> readValue(memberType, delimiters, vector, index), delimiters, getChild(target, member))) {
                startValue(target, index);
                writeScalar(getChild(target, 0), index, new byte[] {(byte) (member - 1)});
                return;
            }
        }
        throw new IllegalArgumentException("No member of the union holds the value");
    }

    /** A write cannot be undone, so {@code reader} first runs without a target, and then again from the same state. */
    private boolean tryRead(Consumer<@Nullable FieldVector> reader, String delimiters, @Nullable FieldVector target) {
        checkArgument(attemptCount++ <= MAX_ATTEMPT_FACTOR * (text.length() + 1L));
        int start = position;
        long startAttemptCount = attemptCount;
        boolean wasJsonText = isJsonText;
        try {
            reader.accept(null);
            checkArgument(isAtDelimiter(delimiters));
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            WorkMeter.recordWork(position - start);
            position = start;
            return false;
        }
        if (target != null) {
            position = start;
            attemptCount = startAttemptCount;
            isJsonText = wasJsonText;
            reader.accept(target);
            skipSpaces();
        }
        return true;
    }

    /** Passes the index of each element to {@code elementReader}, and returns their count. */
    private int readSequence(char opening, char closing, IntConsumer elementReader) {
        int count = 0;
        checkArgument(skipSymbol(opening));
        if (!skipSymbol(closing)) {
            do {
                WorkMeter.recordWork(0);
                skipSpaces();
                elementReader.accept(count++);
            } while (skipSymbol(','));
            checkArgument(skipSymbol(closing));
        }
        return count;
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
            reserveCopy(start);
            return ESCAPE.matcher(text.substring(start + 1, position - 1)).replaceAll(escape -> {
                // SQL text escapes only these. Other languages give \n or \x a meaning that would be lost.
                checkArgument("'\"\\".contains(escape.group(1)));
                return "$1";
            });
        }
        if (text.startsWith("\"", start) && !isJson) {
            isJsonText = true;
            skipQuoted();
            reserveCopy(start);
            return TextFormats.parseJsonString(text.substring(start, position));
        }
        skipUnquoted(delimiters, isJson);
        checkArgument(position > start);
        return SPACE.trimTrailingFrom(text.substring(start, position));
    }

    private void reserveCopy(int start) {
        WorkMeter.recordWork(position - start);
        WorkMeter.reserveTemporaryBytes(TextFormats.COPY_BYTES_PER_CHARACTER * (position - start));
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

    private static @Nullable FieldVector getChild(@Nullable FieldVector vector, int childIndex) {
        return vector instanceof StructVector struct
                ? (FieldVector) struct.getChildByOrdinal(childIndex)
                : vector == null ? null : vector.getChildrenFromFields().get(childIndex);
    }

    /** Marks a nested value as not null, and returns the index of its first value in the child vectors. */
    private static int startValue(@Nullable FieldVector vector, int index) {
        if (vector instanceof ListVector list) {
            return list.startNewValue(index);
        }
        if (vector instanceof FixedSizeListVector array) {
            return array.startNewValue(index);
        }
        if (vector instanceof StructVector struct) {
            struct.setIndexDefined(index);
        }
        return index;
    }

    private static void writeScalar(@Nullable FieldVector target, int index, byte[] bytes) {
        if (target != null) {
            VectorAppender.writeScalar(target, index, bytes);
        }
    }
}
