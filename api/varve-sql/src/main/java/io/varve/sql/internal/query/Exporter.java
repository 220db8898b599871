package io.varve.sql.internal.query;

import com.google.common.collect.Iterables;
import io.varve.table.Column;
import io.varve.table.RowBlock;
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

    private Exporter() {}

    /** {@code listener} receives each block when it is first read. */
    public static void exportTable(
            SqlSession session,
            TableSnapshot table,
            FileFormat format,
            Path file,
            boolean keepsExactText,
            Consumer<RowBlock> listener) {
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
            case CSV ->
                CsvExporter.exportRows(session, "source", table.getSchema().columns(), file, keepsExactText);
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
