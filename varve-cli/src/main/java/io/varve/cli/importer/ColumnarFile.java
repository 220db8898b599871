package io.varve.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.cli.sql.FileFormat;
import io.varve.cli.sql.SqlSession;
import io.varve.cli.sql.SqlText;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** A Parquet file, or an Arrow IPC file or stream. */
final class ColumnarFile implements SourceFile {
    private static final byte[] ARROW_FILE_PREFIX = "ARROW1".getBytes(UTF_8);

    private final SqlSession session;
    private final Path path;
    private final FileFormat format;
    private final List<SourceColumn> columns;

    ColumnarFile(SqlSession session, Path path, FileFormat format) {
        this.session = session;
        this.path = path;
        this.format = format;
        columns = session.describeQuery("FROM " + openRelation()).stream()
                .map(SourceColumn::ofTyped)
                .toList();
    }

    @Override
    public List<SourceColumn> getColumns() {
        return columns;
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
}
