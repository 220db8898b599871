package io.varve.sql.internal.importer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Ascii;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.ArrowRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.InexactValueException;
import io.varve.table.TableAppender;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts files to a table's types, exactly or not at all, and appends their rows. */
public final class Importer {
    static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

    private static final String MEMORY_LIMIT = "2GiB";
    private static final Pattern INEXACT_VALUE = Pattern.compile("varve_inexact_value:(\\d+):(\\p{XDigit}*)");
    private static final Pattern PYTHON_VALUE =
            Pattern.compile("[\\[{,:=] *(" + ArrowRows.PYTHON_VALUE_PATTERN + ")[,=\\]}]");

    private final SqlSession session;
    private final ImportOptions options;
    private final List<InputFile> files = new ArrayList<>();

    /** A value does not fit the type of its column. */
    private static final class RefusedValueException extends TableException {
        RefusedValueException(String message) {
            super(message);
        }
    }

    public Importer(SqlSession session, List<String> fileNames, ImportOptions options) throws IOException {
        this.session = session;
        this.options = options;
        checkArgument(
                options.getSkippedLineCount() >= 0,
                "--skip-lines is %s; expected at least 0",
                options.getSkippedLineCount());
        checkArgument(
                options.getDecimalSeparator() == null || ".,".indexOf(options.getDecimalSeparator()) >= 0,
                "--decimal-separator is '%s'; expected '.' or ','",
                options.getDecimalSeparator());
        checkArgument(
                options.getDelimiter() == null || "\"\r\n".indexOf(options.getDelimiter()) < 0,
                "--delimiter is a quote or a line break; expected any other character");
        checkArgument(
                options.getDateFormat() == null || options.getDateFormat().matches("(?s).*%-?[YyGcx].*"),
                "--date-format '%s' has no year; expected %Y or %y",
                options.getDateFormat());
        checkArgument(
                !options.keepsExactText() || !options.unescapesFormulas(),
                "An import takes --exact-text or --unescape-formulas, not both");
        session.execute("SET threads = " + THREAD_COUNT + "; SET memory_limit = '" + MEMORY_LIMIT
                + "'; SET enable_external_file_cache = false; SET GLOBAL parquet_metadata_cache = true");
        for (String name : fileNames) {
            files.add(InputFile.open(session, name, options));
        }
    }

    public long getTotalBytes() {
        return files.stream().mapToLong(InputFile::sizeBytes).sum();
    }

    /** Returns all that determines the rows, except for the table's types. A key stores its digest forever. */
    public List<String> describeInputs() throws IOException {
        // Reflection cannot miss a new option, and omitting defaults keeps the text of jobs that do not use it.
        String optionText = JsonMapper.builder()
                .visibility(PropertyAccessor.GETTER, Visibility.NONE)
                .visibility(PropertyAccessor.FIELD, Visibility.ANY)
                .withConfigOverride(
                        ImportOptions.class,
                        override ->
                                override.setInclude(JsonInclude.Value.construct(JsonInclude.Include.NON_DEFAULT, null)))
                .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
                .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                .build()
                .writeValueAsString(options);
        return Stream.concat(Stream.of(optionText), files.stream().map(InputFile::contentDigest))
                .toList();
    }

    /** Returns the number of blank CSV records, which are not imported. */
    public long getBlankRowCount() {
        return files.stream()
                .mapToLong(file -> file.source().getBlankRowCount())
                .sum();
    }

    /**
     * Returns an appender that holds all rows, which the caller commits and closes.
     *
     * @param tableSchema the schema of the table, or empty to infer one
     * @param progress receives the number of input bytes that have been read
     */
    public TableAppender appendFiles(
            Optional<TableSchema> tableSchema, Function<TableSchema, TableAppender> appenders, LongConsumer progress)
            throws IOException {
        for (InputFile file : files) {
            try {
                file.source().checkValues();
            } catch (IOException | RuntimeException e) {
                throw InputFile.describeFailure(file.name(), e);
            }
        }
        if (tableSchema.isPresent()) {
            return appendRows(selectColumns(tableSchema.get()), name -> true, false, appenders, progress);
        }
        SchemaInference inference = new SchemaInference(session, files, options);
        try {
            return appendRows(inference.inferSchema(false), inference::isDeclared, true, appenders, progress);
        } catch (RefusedValueException e) {
            return appendRows(inference.inferSchema(true), inference::isDeclared, false, appenders, progress);
        }
    }

    /** Returns the columns of {@code schema} that the files have. */
    private TableSchema selectColumns(TableSchema schema) {
        options.getTypes()
                .forEach((name, type) -> checkArgument(
                        schema.getColumn(name).type().equals(session.parseType(type)),
                        "--type %s=%s differs from the column's existing type %s",
                        name,
                        type,
                        schema.getColumn(name).type()));
        Set<Column> present = new HashSet<>();
        for (InputFile file : files) {
            try {
                file.source().getColumns().forEach(column -> present.add(schema.getColumn(column.name())));
            } catch (TableException e) {
                throw new TableException(
                        "Cannot import '%s': %s. 'varve table add-column' adds one"
                                .formatted(file.name(), e.getMessage()),
                        e);
            }
        }
        return present.isEmpty()
                ? schema
                : new TableSchema(
                        schema.columns().stream().filter(present::contains).toList());
    }

    /**
     * Returns an appender that holds all rows in {@code schema}.
     *
     * @param isDeclared tests by name whether a column's type is declared, and not inferred
     * @param isGuess whether the inferred types come from the first rows only
     */
    private TableAppender appendRows(
            TableSchema schema,
            Predicate<String> isDeclared,
            boolean isGuess,
            Function<TableSchema, TableAppender> appenders,
            LongConsumer progress)
            throws IOException {
        if (!options.getUpsertKey().isEmpty()) {
            for (InputFile file : files) {
                checkUpsertColumns(file, schema);
            }
        }
        checkOrderColumn(schema, isDeclared);
        TableAppender appender = appenders.apply(schema);
        try {
            long completedBytes = 0;
            for (InputFile file : files) {
                long startBytes = completedBytes;
                appendFile(
                        file,
                        isDeclared,
                        isGuess,
                        appender,
                        fraction -> progress.accept(startBytes + (long) (fraction * file.sizeBytes())));
                file.checkUnchanged();
                completedBytes += file.sizeBytes();
            }
            progress.accept(completedBytes);
            return appender;
        } catch (IOException | RuntimeException e) {
            appender.close();
            throw e;
        }
    }

    /** Inference falls back to text for times and numbers of mixed or unknown formats, whose text has another order. */
    private void checkOrderColumn(TableSchema schema, Predicate<String> isDeclared) {
        String name = options.getOrderColumn();
        if (name != null
                && !isDeclared.test(name)
                && schema.findColumn(name)
                        .filter(column -> column.type().equals(ColumnType.VARCHAR))
                        .isPresent()) {
            throw new TableException(
                    ("The values of the order column '%1$s' are not numbers, dates or timestamps of one format; pass --date-format,"
                                    + " or --type %1$s=VARCHAR to compare them as text")
                            .formatted(name));
        }
    }

    /** The nulls of a column that only other files or rows have would replace stored values. */
    private static void checkUpsertColumns(InputFile file, TableSchema schema) throws IOException {
        try {
            file.source().checkWholeRows();
        } catch (TableException e) {
            throw file.describeReadFailure(e);
        }
        for (Column column : schema.columns()) {
            if (!file.source().getColumns().isEmpty()
                    && file.findColumn(column.name()).isEmpty()) {
                throw new TableException(
                        "Cannot import '%s': it lacks column '%s', which another file has; an upsert replaces whole rows"
                                .formatted(file.name(), column.name()));
            }
        }
    }

    private void appendFile(
            InputFile file,
            Predicate<String> isDeclared,
            boolean isGuess,
            TableAppender appender,
            DoubleConsumer progress)
            throws IOException {
        TableSchema schema = appender.getSchema();
        try {
            file.source().resolveTypes(schema);
            List<String> values = new ArrayList<>();
            for (Column target : schema.columns()) {
                SourceColumn source = file.findColumn(target.name()).orElse(null);
                if (source != null && isDeclared.test(target.name()) && ValueConverter.isNumber(target.type())) {
                    source = file.source().readAsNumbers(source);
                }
                if (source != null && source.type() != null) {
                    appender.getOmittedFields().addMissingFields(target, source.type());
                }
                String value = formatValue(source, target, values.size());
                if (source != null && !file.source().hasExportedType(source)) {
                    value = ValueConverter.refuseInfiniteTimes(source, value);
                }
                if (source != null && !isDeclared.test(target.name()) && isGuess) {
                    value = "if(%s, error('varve_inexact_value:' || '%s:'), %s)"
                            .formatted(
                                    ColumnProfile.formatContradiction(source, target.type(), options.getDateFormat()),
                                    values.size(),
                                    value);
                }
                values.add(value);
            }
            new PartitionReader(session, schema, appender.getOmittedFields(), appender::appendImmutableRows)
                    .readRows(file.source(), values, progress);
        } catch (InexactValueException e) {
            throw describeInexactValue(file, e.getColumn(), e.getValue());
        } catch (TableException e) {
            Matcher inexact = INEXACT_VALUE.matcher(String.valueOf(e.getMessage()));
            if (!inexact.find()) {
                throw file.describeReadFailure(e);
            }
            Column column = schema.columns().get(Integer.parseInt(inexact.group(1)));
            if (isGuess && !isDeclared.test(column.name())) {
                // The import starts again, so the search for the line would be wasted.
                throw new RefusedValueException(
                        "A value of column '" + column.name() + "' contradicts the inferred type");
            }
            throw describeInexactValue(file, column, new String(HexFormat.of().parseHex(inexact.group(2)), UTF_8));
        }
    }

    private String formatValue(@Nullable SourceColumn source, Column target, int index) {
        ValueConverter converter =
                new ValueConverter("'varve_inexact_value:' || '" + index + ":'", options.getDateFormat());
        return source == null
                ? ValueConverter.formatNull(target.type())
                : converter.formatColumn(source, target.type());
    }

    private static RefusedValueException describeInexactValue(InputFile file, Column column, String value)
            throws IOException {
        int sourceIndex = file.source()
                .getColumns()
                .indexOf(file.findColumn(column.name()).orElseThrow());
        OptionalLong line = file.source().findLine(sourceIndex, value);
        String advice = column.type().name().matches("DATE|TIMESTAMP.*")
                ? "; expected ISO 8601 text, with an offset only for TIMESTAMP WITH TIME ZONE, or --date-format"
                : "";
        if (file.source() instanceof CsvFile
                && ValueConverter.isNumber(column.type())
                && value.matches("[-\\d.,]*(,\\d+|,\\d+\\.\\d+|\\.\\d{3})")) {
            advice = "; for a decimal comma or thousands separators, pass --decimal-separator";
        }
        if (column.type().isNested()
                && PYTHON_VALUE.matcher(Ascii.truncate(value, 10_000, "")).find()) {
            advice = "; write Python's lists and dictionaries as JSON, or quote a string such as 'None'";
        }
        return new RefusedValueException(
                "Cannot import '%s': %scolumn '%s' has the type %s, which cannot hold '%s' exactly%s"
                        .formatted(
                                file.name(),
                                line.isPresent() ? "line " + line.getAsLong() + ": " : "",
                                column.name(),
                                column.type(),
                                Ascii.truncate(value, 200, "..."),
                                advice));
    }
}
