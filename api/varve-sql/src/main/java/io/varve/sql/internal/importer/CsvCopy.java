package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.CharMatcher;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.query.FormulaEscape;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.TableException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Validates the records of a {@link CsvRange}, and copies them to files that leave DuckDB nothing to decide: a row is one
 * line, a tab precedes each field, and there are no quotes. Control characters and {@code %} are percent-encoded, and a lone
 * {@code %} is null.
 */
final class CsvCopy extends CsvRange.RecordHandler {
    private static final int MAX_ROW_CHARACTERS = 16 << 20;
    private static final CharMatcher QUOTED_CHARACTER = CharMatcher.anyOf(",;|\"\t\r\n");
    private static final int FLUSH_BYTES = 128 << 10;
    private static final byte[] HEX_DIGITS = "0123456789ABCDEF".getBytes(UTF_8);

    /** A file with consecutive rows. {@code encodedFields} has the index of each field that is percent-encoded in any row. */
    record Chunk(Path path, long rowCount, long sizeBytes, int maxLineBytes, BitSet encodedFields) {}

    final List<Chunk> chunks = new ArrayList<>();
    /** The {@link NumberSeparators} bits of each field's values. */
    final int[] separators;
    /** The number of fields up to the last one that has a value in any row. */
    int usedFieldCount;

    long blankRowCount;
    boolean hasEscapedFormula;
    /** Whether a field is quoted that an export would not quote. */
    boolean hasOptionalQuotes;

    private final CsvHeader header;
    private final Path pathPrefix;
    private final int rowFieldCount;
    private final boolean keepsNullRows;
    private final boolean keepsExactText;
    private final char[][] nullValues;
    private final CharsetEncoder encoder = UTF_8.newEncoder();

    private boolean isInHeader;
    private byte[] output = new byte[1 << 10];
    private int position;

    private int rowStart;
    private long rowCharacterCount;
    private boolean hasValue;
    private boolean hasText;

    private long chunkRowCount;
    private long chunkBytes;
    private int maxLineBytes;
    private BitSet encodedFields = new BitSet();

    private CsvCopy(CsvHeader header, ImportOptions options, Path pathPrefix) {
        this.header = header;
        this.pathPrefix = pathPrefix;
        separators = new int[header.names().size()];
        rowFieldCount = header.getRowFieldCount();
        // Spreadsheets save a blank row as delimiters. With one column, an empty line is the only way to write null.
        // With --null, a row of nulls need not be blank.
        keepsNullRows = CsvHeader.countUsedFields(header.names()) <= 1
                || !options.getNullValues().isEmpty()
                || header.isExportHeader();
        keepsExactText = options.keepsExactText();
        nullValues = options.getNullValues().stream().map(String::toCharArray).toArray(char[][]::new);
    }

    /** Copies {@code range} to one or more files whose paths start with {@code pathPrefix}. */
    static CsvCopy copyRange(CsvRange range, CsvHeader header, ImportOptions options, Path pathPrefix) {
        CsvCopy copy = new CsvCopy(header, options, pathPrefix);
        copy.isInHeader = range.start() == 0;
        try {
            range.readRecords(copy.isInHeader ? header.line() - 1 : 0, header.delimiter(), copy);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (copy.isInHeader) {
            throw new TableException("the input ends above its header on line " + header.line());
        }
        copy.flushRows();
        copy.finishChunk();
        copy.output = new byte[0];
        return copy;
    }

    /** Returns a relation with the rows of {@code chunks}, in the text columns c0, c1 and so on. */
    static String formatRelation(List<Chunk> chunks, int fieldCount) {
        BitSet encoded = new BitSet();
        chunks.forEach(chunk -> encoded.or(chunk.encodedFields()));
        long lineBytes = FLUSH_BYTES
                + chunks.stream().mapToLong(Chunk::maxLineBytes).max().orElse(0);
        return ("(SELECT %s FROM read_csv(%s, auto_detect = false, header = false, delim = '\t', new_line = '\\n', "
                        + "quote = '', escape = '', nullstr = '%%', max_line_size = %s, buffer_size = %s, "
                        + "hive_partitioning = false, compression = 'none', columns = {marker: 'VARCHAR', %s}))")
                .formatted(
                        IntStream.range(0, fieldCount)
                                .mapToObj(index -> encoded.get(index)
                                        ? "url_decode(c%1$s) AS c%1$s".formatted(index)
                                        : "c" + index)
                                .collect(Collectors.joining(", ")),
                        chunks.stream()
                                .map(chunk -> SqlText.quoteInputPath(chunk.path()))
                                .toList(),
                        lineBytes,
                        4 * lineBytes,
                        IntStream.range(0, fieldCount)
                                .mapToObj(index -> "c" + index + ": 'VARCHAR'")
                                .collect(Collectors.joining(", ")));
    }

    @Override
    protected void handleBegin(long line) {
        position = rowStart;
        rowCharacterCount = 0;
        hasValue = false;
        hasText = false;
        reserveBytes(1);
        // With this first field, no line is empty or starts with a byte order mark.
        output[position++] = 'r';
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
        if (isInHeader) {
            return;
        }
        int end = offset + length;
        rowCharacterCount += length + 1;
        if (rowCharacterCount > MAX_ROW_CHARACTERS) {
            throw createError("starts a row above the limit of 16 MiB");
        }
        boolean isBlank = isBlank(buffer, offset, end);
        hasText |= !isBlank;
        if (index >= separators.length) {
            if (!isBlank) {
                throw createError("has a value in field %s, and the header on line %s has %s; the delimiter is %s"
                        .formatted(
                                index + 1,
                                header.line(),
                                formatFieldCount(separators.length),
                                CsvHeader.formatDelimiter(header.delimiter())));
            }
            return;
        }
        reserveBytes(3 * length + 2);
        output[position++] = '\t';
        if (!isQuoted && (length == 0 || isNullValue(buffer, offset, end))) {
            output[position++] = '%';
            return;
        }
        hasValue = true;
        if (index >= usedFieldCount && !isBlank) {
            usedFieldCount = index + 1;
        }
        int start = keepsExactText ? offset : offset + FormulaEscape.getEscapeLength(buffer, offset, length);
        hasEscapedFormula |= start > offset;
        hasOptionalQuotes = hasOptionalQuotes
                || (isQuoted && length > 0 && QUOTED_CHARACTER.matchesNoneOf(CharBuffer.wrap(buffer, offset, length)));
        // A field without a comma adds nothing to a column that is known to have decimal points.
        if ((separators[index] & NumberSeparators.DECIMAL_POINT) == 0 || isQuoted || header.delimiter() != ',') {
            separators[index] |= NumberSeparators.classifyText(buffer, start, end);
        }
        while (start < end) {
            start = writePlainText(buffer, start, end);
            if (start < end) {
                start = writeSpecialText(index, buffer, start, end);
            }
        }
    }

    @Override
    protected Boolean buildRecord() {
        if (isInHeader) {
            isInHeader = false;
        } else if (getFieldCount() != rowFieldCount && hasText) {
            throw createError("has %s; expected %s, with the delimiter %s and the header on line %s"
                    .formatted(
                            formatFieldCount(getFieldCount()),
                            rowFieldCount,
                            CsvHeader.formatDelimiter(header.delimiter()),
                            header.line()));
        } else if (getFieldCount() == rowFieldCount && (hasValue || keepsNullRows)) {
            finishRow();
        } else {
            blankRowCount++;
        }
        return true;
    }

    private void finishRow() {
        reserveBytes(2 * separators.length + 1);
        for (int index = rowFieldCount; index < separators.length; index++) {
            output[position++] = '\t';
            output[position++] = '%';
        }
        output[position++] = '\n';
        maxLineBytes = Math.max(maxLineBytes, position - rowStart);
        rowStart = position;
        chunkRowCount++;
        if (rowStart >= FLUSH_BYTES) {
            flushRows();
            // The margin keeps a range of the target size in one chunk.
            if (chunkBytes >= Partition.TARGET_BYTES * 3 / 2) {
                finishChunk();
            }
        }
    }

    /** Copies printable ASCII characters, and returns the index of the first other one. */
    private int writePlainText(char[] text, int start, int end) {
        byte[] bytes = output;
        int shift = position - start;
        int index = start;
        for (; index < end; index++) {
            char character = text[index];
            if (character < ' ' || character >= 0x80 || character == '%') {
                break;
            }
            bytes[index + shift] = (byte) character;
        }
        position = index + shift;
        return index;
    }

    /** Encodes one ASCII character or a run of other characters, and returns the index after them. */
    private int writeSpecialText(int fieldIndex, char[] text, int start, int end) {
        int index = start + 1;
        if (text[start] < 0x80) {
            encodedFields.set(fieldIndex);
            output[position++] = '%';
            output[position++] = HEX_DIGITS[text[start] >> 4];
            output[position++] = HEX_DIGITS[text[start] & 0xF];
            return index;
        }
        while (index < end && text[index] >= ' ' && text[index] != '%') {
            index++;
        }
        ByteBuffer bytes = ByteBuffer.wrap(output).position(position);
        if (encoder.reset()
                .encode(CharBuffer.wrap(text, start, index - start), bytes, true)
                .isError()) {
            throw createEncodingError();
        }
        position = bytes.position();
        return index;
    }

    private boolean isNullValue(char[] text, int start, int end) {
        for (char[] value : nullValues) {
            if (Arrays.equals(value, 0, value.length, text, start, end)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isBlank(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text[index] != ' ' && text[index] != '\t') {
                return false;
            }
        }
        return true;
    }

    private static String formatFieldCount(int count) {
        return count == 1 ? "1 field" : count + " fields";
    }

    private void reserveBytes(int count) {
        if (output.length - position < count) {
            output = Arrays.copyOf(output, Math.max(2 * output.length, position + count));
        }
    }

    private Path getChunkPath() {
        return Path.of(pathPrefix + "-" + chunks.size());
    }

    private void flushRows() {
        try (OutputStream file = Files.newOutputStream(getChunkPath(), CREATE, APPEND)) {
            file.write(output, 0, rowStart);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        chunkBytes += rowStart;
        rowStart = 0;
    }

    private void finishChunk() {
        chunks.add(new Chunk(getChunkPath(), chunkRowCount, chunkBytes, maxLineBytes, encodedFields));
        chunkRowCount = 0;
        chunkBytes = 0;
        maxLineBytes = 0;
        encodedFields = new BitSet();
    }
}
