package io.varve.sql.internal.importer;

import static io.varve.sql.internal.importer.NumberSeparators.AMBIGUOUS_POINT;
import static io.varve.sql.internal.importer.NumberSeparators.DECIMAL_COMMA;
import static io.varve.sql.internal.importer.NumberSeparators.DECIMAL_POINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.query.FormulaEscape;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.TableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A CSV file with a header. Opening it parses every record, in parallel, and DuckDB reads the resulting {@link CsvCopy}. */
final class CsvFile implements SourceFile {
    private static final int MAX_NAME_BYTES = 255;
    private static final int FIXED_VALUE_BYTES = 8;

    private final CsvRange file;
    private final ImportOptions options;
    private final CsvHeader header;
    private final List<CsvCopy> copies;
    /** The {@link NumberSeparators} bits of each column, and of the whole file. */
    private final int[] columnSeparators;

    private final int fileSeparators;
    private final List<SourceColumn> columns = new ArrayList<>();

    private record Occurrence(long line, String value) {}

    CsvFile(SqlSession session, Path path, ImportOptions options) throws IOException {
        this(session, path, options, Partition.TARGET_BYTES);
    }

    /** Each thread parses about {@code rangeBytes} at a time. */
    CsvFile(SqlSession session, Path path, ImportOptions options, long rangeBytes) throws IOException {
        this.options = options;
        file = CsvRange.ofFile(path);
        header = CsvHeader.readHeader(file, options);
        copies = copyRanges(CsvRange.splitFile(path, rangeBytes), Files.createDirectory(session.createTemporaryPath()));
        columnSeparators = new int[header.names().size()];
        int columnCount = Math.max(1, CsvHeader.countUsedFields(header.names()));
        for (CsvCopy copy : copies) {
            Arrays.setAll(columnSeparators, index -> columnSeparators[index] | copy.separators[index]);
            columnCount = Math.max(columnCount, copy.usedFieldCount);
        }
        for (int position : options.getColumnNames().keySet()) {
            if (position < 1 || position > header.names().size()) {
                throw new TableException("--column-name has the position %s; expected 1 to %s"
                        .formatted(position, header.names().size()));
            }
            columnCount = Math.max(columnCount, position);
        }
        fileSeparators = Arrays.stream(columnSeparators).reduce(0, (left, right) -> left | right) & ~AMBIGUOUS_POINT;
        boolean hasDecimalComma = options.getDecimalSeparator() == null
                ? header.delimiter() == ';' && fileSeparators == DECIMAL_COMMA
                : options.getDecimalSeparator() == ',';
        for (int index = 0; index < columnCount; index++) {
            columns.add(new SourceColumn(
                    selectName(index),
                    "c" + index,
                    null,
                    "TRY_CAST(c" + index + " AS JSON)",
                    hasDecimalComma,
                    true,
                    hasAmbiguousNumbers(index) ? ValueKind.NUMERIC : 0,
                    0));
        }
    }

    @Override
    public List<SourceColumn> getColumns() {
        return columns;
    }

    @Override
    public long getBlankRowCount() {
        return copies.stream().mapToLong(copy -> copy.blankRowCount).sum();
    }

    @Override
    public String openRelation() {
        return CsvCopy.formatRelation(listChunks().toList(), header.names().size());
    }

    @Override
    public List<Partition> listPartitions() {
        return listChunks()
                .filter(chunk -> chunk.rowCount() > 0)
                .map(chunk -> new Partition(
                        CsvCopy.formatRelation(List.of(chunk), header.names().size()),
                        chunk.rowCount(),
                        chunk.sizeBytes() + chunk.rowCount() * columns.size() * FIXED_VALUE_BYTES))
                .toList();
    }

    @Override
    public SourceColumn readAsNumbers(SourceColumn column) throws IOException {
        if (options.getDecimalSeparator() != null) {
            String value = NumberSeparators.formatUngrouped(column.value(), options.getDecimalSeparator());
            return new SourceColumn(column.name(), value, null, column.json(), column.hasDecimalComma(), true, 0, 0);
        }
        int index = columns.indexOf(column);
        if (!hasAmbiguousNumbers(index)) {
            return column;
        }
        Optional<Occurrence> ambiguous = findValue(
                index,
                value -> NumberSeparators.classifyText(value.toCharArray(), 0, value.length()) == AMBIGUOUS_POINT);
        if (ambiguous.isPresent()) {
            Occurrence first = ambiguous.get();
            throw new TableException(
                    "line %s: '%s' in column '%s' is ambiguous; pass --decimal-separator ',' if its point separates thousands, or --decimal-separator '.'"
                            .formatted(first.line(), first.value(), column.name()));
        }
        return column;
    }

    /** Only an export quotes every name but no other plain text. In any other file, an apostrophe may be part of the value. */
    @Override
    public void checkValues() throws IOException {
        boolean isExport = header.isExportHeader() && copies.stream().noneMatch(copy -> copy.hasOptionalQuotes);
        boolean hasEscapedFormula = copies.stream().anyMatch(copy -> copy.hasEscapedFormula)
                || header.names().stream()
                        .map(String::strip)
                        .anyMatch(name -> !removeEscape(name).equals(name));
        if (isExport || options.unescapesFormulas() || !hasEscapedFormula) {
            return;
        }
        file.readRecords(header.line() - 1, header.delimiter(), new CsvRange.RecordHandler() {
            @Override
            protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
                String field = new String(buffer, offset, length);
                String text = getLine() == header.line() ? field.strip() : field;
                if (!removeEscape(text).equals(text)) {
                    throw createError(
                            "has the ambiguous text %s in column '%s'; pass --exact-text to keep its first apostrophe, or --unescape-formulas to remove it"
                                    .formatted(
                                            Ascii.truncate(text, 200, "..."),
                                            columns.get(index).name()));
                }
            }

            @Override
            protected Boolean buildRecord() {
                return true;
            }
        });
        throw new TableException("the file changed during the import");
    }

    @Override
    public OptionalLong findLine(int columnIndex, String value) throws IOException {
        return findValue(columnIndex, value::equals).stream()
                .mapToLong(Occurrence::line)
                .findFirst();
    }

    private Stream<CsvCopy.Chunk> listChunks() {
        return copies.stream().flatMap(copy -> copy.chunks.stream());
    }

    private List<CsvCopy> copyRanges(List<CsvRange> ranges, Path directory) throws IOException {
        List<CsvCopy> completed = ranges.parallelStream()
                .flatMap(range -> {
                    try {
                        return Stream.of(
                                CsvCopy.copyRange(range, header, options, directory.resolve("range" + range.start())));
                    } catch (TableException e) {
                        return Stream.empty();
                    }
                })
                .toList();
        if (completed.size() == ranges.size()) {
            return completed;
        }
        // Only a read from the start distinguishes a wrong boundary from an error, and finds the error's line.
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        return List.of(CsvCopy.copyRange(file, header, options, directory.resolve("all")));
    }

    /** Returns whether the column has a number such as 1.500, and the file does not show that its point is a decimal point. */
    private boolean hasAmbiguousNumbers(int index) {
        if (options.getDecimalSeparator() != null
                || (columnSeparators[index] & (AMBIGUOUS_POINT | DECIMAL_POINT)) != AMBIGUOUS_POINT) {
            return false;
        }
        return switch (header.delimiter()) {
            case ',' -> fileSeparators == DECIMAL_COMMA;
            case ';' -> fileSeparators != DECIMAL_POINT;
            default -> (fileSeparators & DECIMAL_COMMA) != 0;
        };
    }

    private String selectName(int index) {
        String text = header.names().get(index);
        String name = options.getColumnNames()
                .getOrDefault(index + 1, removeEscape(header.isExportHeader() ? text : text.strip()));
        String advice = "pass --column-name " + (index + 1) + "=NAME";
        int nameBytes = name.getBytes(UTF_8).length;
        if (nameBytes > MAX_NAME_BYTES) {
            throw new TableException("the name of column %s on line %s has %s bytes, above the limit of %s; %s"
                    .formatted(index + 1, header.line(), nameBytes, MAX_NAME_BYTES, advice));
        }
        if (!name.isBlank()) {
            return name;
        }
        // Data frame libraries leave the first column, their index, unnamed.
        if (index > 0 && mayBeTitle(index)) {
            throw new TableException(
                    "line %s has no name for column %s; %s, or --skip-lines to skip lines above the header"
                            .formatted(header.line(), index + 1, advice));
        }
        return "column" + index;
    }

    /** A row that has a value at {@code unnamedIndex} could be the header, whatever its values look like. */
    private boolean mayBeTitle(int unnamedIndex) {
        return header.names().stream().filter(name -> !name.isBlank()).count() < 2
                || header.firstRows().stream()
                        .anyMatch(row -> unnamedIndex < row.size()
                                && !row.get(unnamedIndex).isBlank());
    }

    private String removeEscape(String text) {
        return options.keepsExactText()
                ? text
                : text.substring(FormulaEscape.getEscapeLength(text.toCharArray(), 0, text.length()));
    }

    private Optional<Occurrence> findValue(int columnIndex, Predicate<String> condition) throws IOException {
        List<Occurrence> found = new ArrayList<>();
        file.readRecords(header.line() - 1, header.delimiter(), new CsvRange.RecordHandler() {
            @Override
            protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
                if (index == columnIndex && getLine() > header.line()) {
                    String value = removeEscape(new String(buffer, offset, length));
                    if (condition.test(value)) {
                        found.add(new Occurrence(getLine(), value));
                    }
                }
            }

            @Override
            protected Boolean buildRecord() {
                return found.isEmpty();
            }
        });
        return found.stream().findFirst();
    }
}
