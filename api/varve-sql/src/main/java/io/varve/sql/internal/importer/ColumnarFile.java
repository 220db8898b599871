package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.sql.internal.query.FileFormat;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.Column;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** A Parquet file, or an Arrow IPC file or stream. */
final class ColumnarFile implements SourceFile {
    private static final byte[] ARROW_FILE_PREFIX = "ARROW1".getBytes(UTF_8);
    /** DuckDB's virtual column, which a real column of this name hides. */
    private static final String ROW_INDEX = "file_row_number";

    private final SqlSession session;
    private final Path path;
    private final FileFormat format;
    private final List<Column> typedColumns;
    private final List<SourceColumn> columns;

    ColumnarFile(SqlSession session, Path path, FileFormat format) {
        this.session = session;
        this.path = path;
        this.format = format;
        typedColumns = session.describeQuery("FROM " + openRelation());
        columns = typedColumns.stream().map(SourceColumn::ofTyped).toList();
    }

    @Override
    public List<SourceColumn> getColumns() {
        return columns;
    }

    @Override
    public List<Partition> listPartitions() {
        if (format != FileFormat.PARQUET
                || columns.stream().anyMatch(column -> column.name().equalsIgnoreCase(ROW_INDEX))) {
            return List.of();
        }
        Partition file = measureParquet();
        String rowGroups =
                "SELECT any_value(row_group_num_rows) FROM parquet_metadata(%s) GROUP BY row_group_id ORDER BY row_group_id";
        return session.query(rowGroups.formatted(SqlText.quoteInputPath(path)), result -> {
            List<Partition> partitions = new ArrayList<>();
            long start = 0;
            long end = 0;
            while (result.next()) {
                end += result.getLong(1);
                if (end < file.rowCount() && (end - start) * file.getRowBytes() >= Partition.TARGET_BYTES / 2) {
                    partitions.add(file.selectRange(ROW_INDEX, start, end));
                    start = end;
                }
            }
            if (start < file.rowCount()) {
                partitions.add(file.selectRange(ROW_INDEX, start, file.rowCount()));
            }
            return partitions;
        });
    }

    @Override
    public String openRelation() {
        if (format == FileFormat.PARQUET) {
            return "read_parquet(" + SqlText.quoteInputPath(path) + ", hive_partitioning = false)";
        }
        try (InputStream input = Files.newInputStream(path)) {
            return session.registerArrowReader(
                    Arrays.equals(input.readNBytes(ARROW_FILE_PREFIX.length), ARROW_FILE_PREFIX)
                            ? new ArrowFileReader(
                                    Files.newByteChannel(path),
                                    session.getAllocator(),
                                    CommonsCompressionFactory.INSTANCE)
                            : new ArrowStreamReader(
                                    Files.newByteChannel(path),
                                    session.getAllocator(),
                                    CommonsCompressionFactory.INSTANCE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads only the columns whose size the footer does not give, such as those with a dictionary. */
    private Partition measureParquet() {
        String plainColumns = "SELECT path_in_schema, sum(total_uncompressed_size)::BIGINT FROM parquet_metadata(%s) "
                + "GROUP BY 1 HAVING bool_and(encodings IN ('PLAIN', 'PLAIN, RLE', 'RLE, PLAIN'))";
        Map<String, Long> sizes = new HashMap<>();
        session.query(plainColumns.formatted(SqlText.quoteInputPath(path)), result -> {
            while (result.next()) {
                sizes.put(result.getString(1), result.getLong(2));
            }
            return true;
        });
        return Partition.measureRelation(session, openRelation(), typedColumns, sizes);
    }
}
