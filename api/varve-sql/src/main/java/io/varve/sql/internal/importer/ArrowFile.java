package io.varve.sql.internal.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import io.varve.sql.internal.query.RowSource;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ArrowRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.InexactValueException;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** An Arrow IPC file or stream. {@link ArrowRows} converts it, because DuckDB misreads nested dictionaries and rounds durations. */
final class ArrowFile implements SourceFile {

    private final SqlSession session;
    private final Path path;
    private final List<Field> fields;
    private final Optional<String> pandasMetadata;
    private TableSchema schema;
    private List<SourceColumn> columns;
    private String relation;

    ArrowFile(SqlSession session, Path path) throws IOException {
        this.session = session;
        this.path = path;
        try (SeekableByteChannel channel = Files.newByteChannel(path);
                ArrowReader reader = ArrowReaders.openReader(channel, session.getAllocator())) {
            fields = reader.getVectorSchemaRoot().getSchema().getFields();
            schema = ArrowRows.inferSchema(reader.getVectorSchemaRoot().getSchema(), reader);
            ArrowReaders.checkByteOrder(channel, reader);
            pandasMetadata = Optional.ofNullable(
                    reader.getVectorSchemaRoot().getSchema().getCustomMetadata().get("pandas"));
            if (reader instanceof ArrowFileReader file) {
                long dataEnd = file.getRecordBlocks().stream()
                        .mapToLong(UnlistedBatches::getEnd)
                        .max()
                        .orElse(0);
                ConcatenatedFiles.checkSingleFile(path, "ARROW1", dataEnd, ArrowReaders::isFooter);
                UnlistedBatches.checkBlocks(
                        path,
                        Stream.concat(file.getDictionaryBlocks().stream(), file.getRecordBlocks().stream())
                                .toList());
            }
        }
        addSource();
    }

    /** HUGEINT and UHUGEINT share one Arrow type, so only the table tells which range applies. */
    @Override
    public void resolveTypes(TableSchema target) {
        TableSchema resolved = new TableSchema(schema.columns().stream()
                .map(column -> target.findColumn(column.name())
                        .filter(other -> differsOnlyInSign(column.type(), other.type()))
                        .map(other -> new Column(column.name(), other.type()))
                        .orElse(column))
                .toList());
        if (!resolved.equals(schema)) {
            schema = resolved;
            addSource();
        }
    }

    private static boolean differsOnlyInSign(ColumnType source, ColumnType target) {
        List<Column> children = source.getChildren();
        if (children.isEmpty()) {
            return source.equals(target)
                    || (source.name().equals("HUGEINT") && target.name().equals("UHUGEINT"));
        }
        return source.getArrowType().equals(target.getArrowType())
                && children.size() == target.getChildren().size()
                && Streams.zip(
                                children.stream(),
                                target.getChildren().stream(),
                                (child, other) -> child.name().equals(other.name())
                                        && differsOnlyInSign(child.type(), other.type()))
                        .allMatch(Boolean::booleanValue);
    }

    private void addSource() {
        columns = schema.columns().stream()
                .map(column -> SourceColumn.ofTyped(column.name(), ValueSql.ofColumn(column)))
                .toList();
        relation = "(" + session.addSource(schema, this::scanColumns) + ")";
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
    public Optional<String> readPandasMetadata() {
        return pandasMetadata;
    }

    @Override
    public void checkValues() {
        fields.forEach(field -> checkExtensionTypes(field.getName(), field));
    }

    /** Refuses a type whose values are stored as codes, such as the ordinals of a pandas period. */
    static void checkExtensionTypes(String columnName, Field field) {
        String extension = field.getMetadata().get(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME);
        if (extension != null
                && (extension.startsWith("pandas.")
                        || field.getType() instanceof ArrowType.Int
                        || (extension.equals("arrow.opaque") && !(field.getType() instanceof ArrowType.Utf8)))) {
            throw new TableException(
                    "column '%s' has the Arrow extension type %s, which no column type holds; convert it before writing the file"
                            .formatted(columnName, extension));
        }
        if ("arrow.fixed_shape_tensor".equals(extension) && isPermuted(field)) {
            throw new TableException(
                    "column '%s' has tensors with a permutation, whose elements a list would hold in another order; write them in row-major order"
                            .formatted(columnName));
        }
        field.getChildren().forEach(child -> checkExtensionTypes(columnName, child));
    }

    /** Refuses the integers of 128 bits that polars writes. Arrow does not define them, and Parquet has them as bytes. */
    static void checkIntegerWidths(String columnName, Field field) {
        if (field.getType() instanceof ArrowType.Int integer && integer.getBitWidth() > Long.SIZE) {
            throw new TableException(
                    "column '%s' has integers of %s bits; expected at most 64, so write them as decimals or as text"
                            .formatted(columnName, integer.getBitWidth()));
        }
        field.getChildren().forEach(child -> checkIntegerWidths(columnName, child));
    }

    private static boolean isPermuted(Field tensor) {
        String metadata =
                tensor.getMetadata().getOrDefault(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_METADATA, "");
        try {
            JsonNode permutation = new ObjectMapper().readTree(metadata).path("permutation");
            return IntStream.range(0, permutation.size())
                    .anyMatch(index -> permutation.path(index).asInt() != index);
        } catch (JsonProcessingException e) {
            throw new TableException("field '" + tensor.getName() + "' has invalid tensor metadata: " + metadata, e);
        }
    }

    @Override
    public String openRelation() {
        return relation;
    }

    private Iterator<RowSource.Batch> scanColumns(List<Column> selected) {
        ArrowReader reader;
        try {
            reader = ArrowReaders.openReader(Files.newByteChannel(path), session.getAllocator());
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
