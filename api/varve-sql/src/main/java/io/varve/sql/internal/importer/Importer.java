package io.varve.sql.internal.importer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Column;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Converts files to a table's types, exactly or not at all, and appends their rows. */
public final class Importer {
    static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

    private static final String MEMORY_LIMIT = "2GiB";
    private static final Pattern INEXACT_VALUE = Pattern.compile("varve_inexact_value:(\\d+):(\\p{XDigit}*)");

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
                options.skippedLineCount >= 0, "--skip-lines is %s; expected at least 0", options.skippedLineCount);
        checkArgument(
                options.decimalSeparator == null || ".,".indexOf(options.decimalSeparator) >= 0,
                "--decimal-separator is '%s'; expected '.' or ','",
                options.decimalSeparator);
        session.execute("SET threads = " + THREAD_COUNT + "; SET memory_limit = '" + MEMORY_LIMIT
                + "'; SET enable_external_file_cache = false; SET GLOBAL parquet_metadata_cache = true");
        for (String name : fileNames) {
            files.add(InputFile.open(session, name, options));
        }
    }

    public long getTotalBytes() {
        return files.stream().mapToLong(InputFile::sizeBytes).sum();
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
        if (tableSchema.isPresent()) {
            return appendRows(selectColumns(tableSchema.get()), appenders, progress);
        }
        SchemaInference inference = new SchemaInference(session, files, options);
        try {
            return appendRows(inference.inferSchema(false), appenders, progress);
        } catch (RefusedValueException e) {
            return appendRows(inference.inferSchema(true), appenders, progress);
        }
    }

    /** Returns the columns of {@code schema} that the files have. */
    private TableSchema selectColumns(TableSchema schema) {
        options.types.forEach((name, type) -> checkArgument(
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

    private TableAppender appendRows(
            TableSchema schema, Function<TableSchema, TableAppender> appenders, LongConsumer progress)
            throws IOException {
        TableAppender appender = appenders.apply(schema);
        try {
            long completedBytes = 0;
            for (InputFile file : files) {
                long startBytes = completedBytes;
                appendFile(
                        file,
                        schema,
                        appender,
                        fraction -> progress.accept(startBytes + (long) (fraction * file.sizeBytes())));
                completedBytes += file.sizeBytes();
            }
            progress.accept(completedBytes);
            return appender;
        } catch (IOException | RuntimeException e) {
            appender.close();
            throw e;
        }
    }

    private void appendFile(InputFile file, TableSchema schema, TableAppender appender, DoubleConsumer progress)
            throws IOException {
        List<String> values = IntStream.range(0, schema.columns().size())
                .mapToObj(index -> formatValue(file, schema.columns().get(index), index))
                .toList();
        try {
            new PartitionReader(session, schema, appender::appendImmutableRows)
                    .readRows(file.source(), values, progress);
        } catch (InexactValueException e) {
            throw describeInexactValue(file, e.getColumn(), e.getValue());
        } catch (TableException e) {
            Matcher inexact = INEXACT_VALUE.matcher(String.valueOf(e.getMessage()));
            if (!inexact.find()) {
                throw InputFile.describeFailure(file.name(), e);
            }
            throw describeInexactValue(
                    file,
                    schema.columns().get(Integer.parseInt(inexact.group(1))),
                    new String(HexFormat.of().parseHex(inexact.group(2)), UTF_8));
        }
    }

    private String formatValue(InputFile file, Column target, int index) {
        ValueConverter converter = new ValueConverter("'varve_inexact_value:' || '" + index + ":'", options.dateFormat);
        return file.findColumn(target.name())
                .map(source -> converter.formatConversion(source, target.type()))
                .orElse(ValueConverter.formatNull(target.type()));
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
