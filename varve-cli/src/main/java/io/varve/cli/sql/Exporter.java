package io.varve.cli.sql;

import com.google.common.collect.Iterables;
import io.varve.table.ColumnType;
import io.varve.table.RowBlock;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.arrow.vector.ipc.ArrowFileWriter;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Writes all rows of a table to a file, in order. */
public final class Exporter {
    private static final String RAW_LINES = "FORMAT csv, HEADER false, QUOTE '', ESCAPE ''";

    private Exporter() {}

    /** {@code listener} receives each block as it is read. */
    public static void exportTable(
            SqlSession session, TableSnapshot table, FileFormat format, Path file, Consumer<RowBlock> listener) {
        session.restrictAccess(file);
        session.createView(
                "source",
                table.getSchema(),
                Iterables.transform(table.scanBlocks(List.of()), block -> {
                    listener.accept(block);
                    return block;
                }),
                0);
        switch (format) {
            case CSV -> copyRows(session, "*", file, "FORMAT csv, HEADER");
            case JSON ->
                copyRows(
                        session,
                        formatJsonObject(table.getSchema()),
                        file,
                        RAW_LINES + ", PREFIX '[\n', NEW_LINE ',\n', SUFFIX '\n]\n'");
            case JSONL -> copyRows(session, formatJsonObject(table.getSchema()), file, RAW_LINES);
            case PARQUET -> copyRows(session, "*", file, "FORMAT parquet");
            case ARROW ->
                session.queryBatches("FROM source", batches -> {
                    writeArrowFile(batches, file);
                    return true;
                });
        }
    }

    /** DuckDB's JSON writer would pass decimals, and the numbers within JSON values, through doubles. */
    private static String formatJsonObject(TableSchema schema) {
        return schema.columns().stream()
                .map(column -> {
                    String value = SqlText.quoteName(column.name());
                    if (column.type().equals(ColumnType.JSON)) {
                        value = "translate(" + value + ", '\r\n', '  ')";
                    } else if (column.type().getArrowType() instanceof ArrowType.Decimal decimal) {
                        value = decimal.getPrecision() == decimal.getScale()
                                ? "regexp_replace(" + value + "::VARCHAR, '0?[.]', '0.')"
                                : value;
                    } else {
                        value = "to_json(" + value + ")";
                    }
                    return "to_json(%s)::VARCHAR, ':', coalesce(%s::VARCHAR, 'null')"
                            .formatted(SqlText.quoteString(column.name()), value);
                })
                .collect(Collectors.joining(", ',', ", "concat('{', ", ", '}')"));
    }

    private static void copyRows(SqlSession session, String selectList, Path file, String options) {
        session.execute("COPY (SELECT %s FROM source) TO %s (%s, USE_TMP_FILE false)"
                .formatted(selectList, SqlText.quoteString(file), options));
    }

    private static void writeArrowFile(ArrowReader batches, Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                ArrowFileWriter writer = new ArrowFileWriter(batches.getVectorSchemaRoot(), batches, channel)) {
            while (batches.loadNextBatch()) {
                writer.writeBatch();
            }
        }
    }
}
