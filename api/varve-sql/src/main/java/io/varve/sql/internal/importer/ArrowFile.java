package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import io.varve.sql.internal.query.RowSource;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ArrowRows;
import io.varve.table.Column;
import io.varve.table.InexactValueException;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** An Arrow IPC file or stream. {@link ArrowRows} converts it, because DuckDB misreads nested dictionaries and rounds durations. */
final class ArrowFile implements SourceFile {
    private static final byte[] FILE_PREFIX = "ARROW1".getBytes(UTF_8);

    private final SqlSession session;
    private final Path path;
    private final List<Field> fields;
    private final TableSchema schema;
    private final List<SourceColumn> columns;
    private final String relation;

    ArrowFile(SqlSession session, Path path) throws IOException {
        this.session = session;
        this.path = path;
        try (ArrowReader reader = openReader(Files.newByteChannel(path))) {
            fields = reader.getVectorSchemaRoot().getSchema().getFields();
            schema = ArrowRows.inferSchema(reader.getVectorSchemaRoot().getSchema(), reader);
        }
        columns = schema.columns().stream()
                .map(column -> SourceColumn.ofTyped(column.name(), ValueSql.ofColumn(column)))
                .toList();
        relation = "(" + session.addSource(schema, this::scanColumns, 0) + ")";
    }

    @Override
    public boolean hasExportedType(SourceColumn column) {
        return fields.get(columns.indexOf(column)).getMetadata().containsKey("varve.type");
    }

    @Override
    public List<SourceColumn> getColumns() {
        return columns;
    }

    @Override
    public String openRelation() {
        return relation;
    }

    private ArrowReader openReader(SeekableByteChannel channel) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return Arrays.equals(input.readNBytes(FILE_PREFIX.length), FILE_PREFIX)
                    ? new ArrowFileReader(channel, session.getAllocator(), CommonsCompressionFactory.INSTANCE)
                    : new ArrowStreamReader(channel, session.getAllocator(), CommonsCompressionFactory.INSTANCE);
        }
    }

    private Iterator<RowSource.Batch> scanColumns(List<Column> selected) {
        SeekableByteChannel channel;
        ArrowReader reader;
        try {
            channel = Files.newByteChannel(path);
            reader = openReader(channel);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // A query can end before the last batch.
        session.closeWithSession(reader::close);
        return new AbstractIterator<>() {
            @Override
            protected RowSource.@Nullable Batch computeNext() {
                try {
                    if (!reader.loadNextBatch()) {
                        if (reader instanceof ArrowStreamReader) {
                            checkEndOfStream(channel);
                        }
                        reader.close();
                        return endOfData();
                    }
                    VectorSchemaRoot rows = convertBatch(reader, selected.isEmpty() ? schema.columns() : selected);
                    return allocator -> rows;
                } catch (InexactValueException e) {
                    throw e;
                } catch (IOException | RuntimeException e) {
                    throw new TableException("invalid Arrow data: " + e.getMessage(), e);
                }
            }
        };
    }

    /** The reader ignores what follows an end-of-stream marker, and takes part of a 4-byte message prefix for the end. */
    private static void checkEndOfStream(SeekableByteChannel channel) throws IOException {
        if (channel.position() < channel.size()) {
            throw new IOException("the stream ends at byte %s of %s; expected one stream in each file"
                    .formatted(channel.position(), channel.size()));
        }
        if (channel.size() % Integer.BYTES != 0) {
            throw new IOException("the stream is truncated at byte " + channel.size());
        }
    }

    private VectorSchemaRoot convertBatch(ArrowReader reader, List<Column> selected) throws IOException {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        List<FieldVector> vectors = selected.stream()
                .map(column -> batch.getVector(schema.columns().indexOf(column)))
                .toList();
        TableSchema selectedSchema = new TableSchema(selected);
        VectorSchemaRoot rows =
                ArrowRows.convertRows(new VectorSchemaRoot(vectors), reader, selectedSchema, session.getAllocator());
        try {
            ArrowRows.checkRows(rows, selectedSchema);
            return rows;
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }
}
