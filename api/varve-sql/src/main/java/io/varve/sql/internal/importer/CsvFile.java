package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.varve.sql.internal.query.Exporter;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.TableException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A CSV file with a header. DuckDB reads it with detection off, because its detection skips lines that do not fit. */
final class CsvFile implements SourceFile {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int SAMPLE_RECORD_COUNT = 1000;
    private static final Pattern DECIMAL_COMMA = Pattern.compile("-?(\\d+,(\\d\\d?|\\d{4,})|(0|\\d{4,}),\\d+)");
    private static final Pattern DECIMAL_POINT = Pattern.compile("-?\\d+\\.(\\d\\d?|\\d{4,})");

    private final Path path;
    private final ImportOptions options;
    private final char delimiter;
    private final long headerLine;
    private final int fieldCount;
    private final boolean keepsNullRows;
    private final List<SourceColumn> columns = new ArrayList<>();

    CsvFile(Path path, ImportOptions options) throws IOException {
        this.path = path;
        this.options = options;
        delimiter = options.delimiter == null ? selectDelimiter() : options.delimiter;
        List<CsvRecord> sample = readRecords(
                delimiter, records -> records.limit(SAMPLE_RECORD_COUNT).toList());
        if (sample.isEmpty()) {
            throw new TableException("the file is empty; expected a header line");
        }
        CsvRecord header = sample.get(0);
        headerLine = header.getStartingLineNumber();
        fieldCount = header.getFieldCount();
        List<String> names = header.getFields().subList(0, countColumns(sample));
        checkHeader(names);
        // Spreadsheets save a blank row as delimiters. With one column, an empty line is the only way to write null.
        // With --null, a row of nulls need not be blank.
        keepsNullRows = names.size() == 1
                || !options.nullValues.isEmpty()
                || startsWithLine(Exporter.formatQuotedHeader(names));
        boolean hasDecimalComma = options.decimalSeparator == null
                ? delimiter == ';' && hasField(sample, DECIMAL_COMMA) && !hasField(sample, DECIMAL_POINT)
                : options.decimalSeparator == ',';
        for (String name : names) {
            String value = "c" + columns.size();
            columns.add(new SourceColumn(
                    name.isBlank() ? "column" + columns.size() : name.strip(),
                    value,
                    null,
                    "TRY_CAST(" + value + " AS JSON)",
                    hasDecimalComma,
                    0,
                    0));
        }
    }

    @Override
    public List<SourceColumn> getColumns() {
        return columns;
    }

    @Override
    public String openRelation() {
        // A larger max_line_size or buffer_size would enlarge each thread's part of the file.
        String relation =
                ("read_csv(%s, auto_detect = false, header = true, skip = %s, delim = %s, quote = '\"', escape = '\"', "
                                + "max_line_size = 8000000, buffer_size = 32000000, "
                                + "allow_quoted_nulls = false, hive_partitioning = false, compression = 'none', nullstr = %s, columns = {%s})")
                        .formatted(
                                SqlText.quoteInputPath(path),
                                headerLine - 1,
                                SqlText.quoteString(delimiter),
                                Stream.concat(Stream.of(""), options.nullValues.stream())
                                        .map(SqlText::quoteString)
                                        .toList(),
                                IntStream.range(0, fieldCount)
                                        .mapToObj(index -> "c" + index + ": 'VARCHAR'")
                                        .collect(Collectors.joining(", ")));
        if (fieldCount > columns.size()) {
            String unnamed = IntStream.range(columns.size(), fieldCount)
                    .mapToObj(index -> "c" + index)
                    .collect(Collectors.joining(", ", "concat(", ")"));
            relation =
                    "(FROM %1$s WHERE if(trim(%2$s) = '', true, error('The header has no name for the column of the value ' || %2$s)))"
                            .formatted(relation, unnamed);
        }
        return keepsNullRows
                ? relation
                : "(FROM %s WHERE %s)"
                        .formatted(
                                relation,
                                columns.stream()
                                        .map(column -> column.value() + " IS NOT NULL")
                                        .collect(Collectors.joining(" OR ")));
    }

    @Override
    public OptionalLong findLine(int columnIndex, String value) throws IOException {
        return readRecords(
                delimiter,
                records -> records.skip(1)
                        .filter(record -> columnIndex < record.getFieldCount()
                                && record.getField(columnIndex).equals(value))
                        .mapToLong(CsvRecord::getStartingLineNumber)
                        .findFirst());
    }

    /** Prefers a delimiter that splits the header and the first row alike, and then the one that gives more fields. */
    private char selectDelimiter() throws IOException {
        char selected = DELIMITERS.get(0);
        long bestScore = 1;
        boolean hasWiderRows = false;
        for (char candidate : DELIMITERS) {
            int[] widths = readRecords(
                    candidate,
                    records ->
                            records.limit(10).mapToInt(CsvRecord::getFieldCount).toArray());
            long score = widths.length == 0 ? 0 : widths[0];
            if (score > 1 && widths.length > 1 && widths[1] == score) {
                score += Integer.MAX_VALUE;
            }
            if (score > bestScore) {
                bestScore = score;
                selected = candidate;
            }
            hasWiderRows |= 2 * Arrays.stream(widths).filter(width -> width > 1).count() > widths.length;
        }
        if (bestScore == 1 && hasWiderRows) {
            throw new TableException(
                    "line %s has one field and later lines have more; pass --skip-lines to skip a title above the header, or --delimiter"
                            .formatted(options.skippedLineCount + 1));
        }
        return selected;
    }

    /** Ignores the line ending, which version control may have converted. */
    private boolean startsWithLine(String line) throws IOException {
        byte[] expected = line.stripTrailing().getBytes(UTF_8);
        try (InputStream input = Files.newInputStream(path)) {
            return Arrays.equals(input.readNBytes(expected.length), expected);
        }
    }

    private void checkHeader(List<String> names) {
        if (names.stream().anyMatch(name -> name.indexOf(0xFFFD) >= 0 || name.indexOf(0) >= 0)) {
            throw new TableException(
                    "line " + headerLine + " is not UTF-8 text; pass --encoding, such as windows-1252 or UTF-16");
        }
        // Data frame libraries leave the first column, their index, unnamed.
        for (int index = 1; index < names.size(); index++) {
            if (names.get(index).isBlank()) {
                throw new TableException(
                        "line %s has no name for column %s; name it, or pass --skip-lines to skip lines above the header"
                                .formatted(headerLine, index + 1));
            }
        }
    }

    /** Omits the empty fields that trailing delimiters make. */
    private int countColumns(List<CsvRecord> sample) {
        int count = 1;
        for (CsvRecord record : sample) {
            for (int index = count; index < Math.min(fieldCount, record.getFieldCount()); index++) {
                if (!record.getField(index).isBlank()) {
                    count = index + 1;
                }
            }
        }
        return count;
    }

    private static boolean hasField(List<CsvRecord> records, Pattern pattern) {
        return records.stream().flatMap(record -> record.getFields().stream()).anyMatch(pattern.asMatchPredicate());
    }

    /** Passes {@code reader} the records from the header on. Excel may write its delimiter on a line above the header. */
    private <T> T readRecords(char separator, Function<Stream<CsvRecord>, T> reader) throws IOException {
        try (BufferedReader text = new BufferedReader(new InputStreamReader(Files.newInputStream(path), UTF_8))) {
            text.mark(1);
            if (text.read() != 0xFEFF) {
                text.reset();
            }
            return reader.apply(CsvReader.builder()
                    .fieldSeparator(separator)
                    .allowExtraFields(true)
                    .allowMissingFields(true)
                    .allowExtraCharsAfterClosingQuote(true)
                    .ofCsvRecord(text)
                    .stream()
                    .dropWhile(record -> record.getStartingLineNumber() <= options.skippedLineCount
                            || String.join("", record.getFields()).matches("[\\s,;|]*|sep=.?")));
        }
    }
}
