package io.varve.sql.internal.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import com.google.common.io.LittleEndianDataInputStream;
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
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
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
        try (SeekableByteChannel channel = Files.newByteChannel(path);
                ArrowReader reader = openReader(channel)) {
            fields = reader.getVectorSchemaRoot().getSchema().getFields();
            schema = ArrowRows.inferSchema(reader.getVectorSchemaRoot().getSchema(), reader);
            if (readSchemaMessage(channel, reader).endianness() != Endianness.Little) {
                throw new TableException("the Arrow data is big-endian; expected little-endian");
            }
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
                    : new ArrowStreamReader(
                            new StreamMessageReader(channel, session.getAllocator()),
                            session.getAllocator(),
                            CommonsCompressionFactory.INSTANCE);
        }
    }

    private Iterator<RowSource.Batch> scanColumns(List<Column> selected) {
        ArrowReader reader;
        try {
            reader = openReader(Files.newByteChannel(path));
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

    /** Arrow's reader ignores what follows an end-of-stream marker, and takes the end of the input for such a marker. */
    private static final class StreamMessageReader extends MessageChannelReader {
        private final SeekableByteChannel channel;

        StreamMessageReader(SeekableByteChannel channel, BufferAllocator allocator) {
            super(new ReadChannel(channel), allocator);
            this.channel = channel;
        }

        @Override
        public @Nullable MessageResult readNext() throws IOException {
            if (channel.position() > 0 && channel.size() - channel.position() < Integer.BYTES) {
                throw new IOException("the stream is truncated at byte " + channel.size()
                        + "; expected an end-of-stream marker, which a writer adds when it is closed");
            }
            MessageResult message = super.readNext();
            if (message == null && channel.position() < channel.size()) {
                throw new IOException("the stream ends at byte %s of %s; expected one stream in each file"
                        .formatted(channel.position(), channel.size()));
            }
            return message;
        }
    }

    /** Arrow's reader omits the byte order from the schema that it returns. */
    private static Schema readSchemaMessage(SeekableByteChannel channel, ArrowReader reader) throws IOException {
        if (reader instanceof ArrowStreamReader) {
            return (Schema) MessageSerializer.readMessage(new ReadChannel(channel.position(0)))
                    .getMessage()
                    .header(new Schema());
        }
        long footerEnd = channel.size() - FILE_PREFIX.length - Integer.BYTES;
        int footerBytes =
                new LittleEndianDataInputStream(Channels.newInputStream(channel.position(footerEnd))).readInt();
        byte[] footer = Channels.newInputStream(channel.position(footerEnd - footerBytes))
                .readNBytes(footerBytes);
        return Footer.getRootAsFooter(ByteBuffer.wrap(footer)).schema();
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
