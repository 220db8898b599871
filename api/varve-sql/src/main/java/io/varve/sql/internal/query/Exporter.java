package io.varve.sql.internal.query;

import com.google.common.collect.Iterables;
import io.varve.table.Column;
import io.varve.table.RowBlock;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Writes all rows of a table to a file, in order. */
public final class Exporter {
    private static final String RAW_LINES = "FORMAT csv, HEADER false, QUOTE '', ESCAPE ''";
    private static final String NULL_ROW_ERROR = "varve_null_row";

    private Exporter() {}

    /** {@code listener} receives each block when it is first read. */
    public static void exportTable(
            SqlSession session, TableSnapshot table, FileFormat format, Path file, Consumer<RowBlock> listener) {
        session.restrictAccess(file);
        AtomicLong maxReadBlockId = new AtomicLong(-1);
        RowSource rows = RowSource.ofBlocks(Iterables.transform(table.scanBlocks(List.of()), block -> {
            long blockId = block.getInfo().getId();
            if (maxReadBlockId.getAndAccumulate(blockId, Math::max) < blockId) {
                listener.accept(block);
            }
            return block;
        }));
        session.createView("source", table.getSchema(), rows, 0);
        switch (format) {
            case CSV -> writeCsvFile(session, table.getSchema(), file);
            case JSON ->
                copyRows(
                        session,
                        formatJsonObject(table.getSchema()),
                        file,
                        RAW_LINES + ", PREFIX '[\n', NEW_LINE ',\n', SUFFIX '\n]\n'");
            case JSONL -> copyRows(session, formatJsonObject(table.getSchema()), file, RAW_LINES);
            case PARQUET -> writeParquetFile(session, table.getSchema().columns(), file);
            case ARROW -> ArrowExporter.exportRows(session, table.getSchema(), rows, file);
        }
    }

    /** Returns the header line that marks a CSV file whose lines of only commas are rows of nulls, and not blank rows. */
    public static String formatQuotedHeader(List<String> columnNames) {
        return columnNames.stream().map(SqlText::quoteName).collect(Collectors.joining(",", "", "\n"));
    }

    /** Starts again with a quoted header at the first row in which every value is null. */
    private static void writeCsvFile(SqlSession session, TableSchema schema, Path file) {
        List<String> names = schema.columns().stream().map(Column::name).toList();
        String values = schema.columns().stream()
                .map(column -> ValueSql.ofColumn(column).formatText() + " AS " + SqlText.quoteName(column.name()))
                .collect(Collectors.joining(", "));
        String isNullRow =
                names.stream().map(name -> SqlText.quoteName(name) + " IS NULL").collect(Collectors.joining(" AND "));
        try {
            copyQuery(
                    session,
                    "SELECT %s FROM source WHERE if(%s, error('%s'), true)"
                            .formatted(values, isNullRow, NULL_ROW_ERROR),
                    file,
                    "FORMAT csv, HEADER");
        } catch (TableException e) {
            if (!String.valueOf(e.getMessage()).contains(NULL_ROW_ERROR)) {
                throw e;
            }
            copyRows(
                    session,
                    values,
                    file,
                    "FORMAT csv, HEADER false, SUFFIX '\n', PREFIX " + SqlText.quoteString(formatQuotedHeader(names)));
        }
    }

    private static void writeParquetFile(SqlSession session, List<Column> columns, Path file) {
        copyRows(
                session,
                columns.stream().map(ParquetTypes::formatColumn).collect(Collectors.joining(", ")),
                file,
                "FORMAT parquet, KV_METADATA " + ParquetTypes.formatMetadata(columns));
    }

    private static String formatJsonObject(TableSchema schema) {
        return schema.columns().stream()
                .map(column -> ValueSql.formatJsonEntry(SqlText.quoteString(column.name()), ValueSql.ofColumn(column)))
                .collect(Collectors.joining(", ',', ", "concat('{', ", ", '}')"));
    }

    private static void copyRows(SqlSession session, String selectList, Path file, String options) {
        copyQuery(session, "SELECT " + selectList + " FROM source", file, options);
    }

    private static void copyQuery(SqlSession session, String query, Path file, String options) {
        session.execute(
                "COPY (%s) TO %s (%s, USE_TMP_FILE false)".formatted(query, SqlText.quoteString(file), options));
    }
}
