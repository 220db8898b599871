package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.client.BlockInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** One block of a scan, without its marked rows: counts and indexes skip them. Its content may still be in transit. Thread-safe. */
public final class RowBlock {
    private final String table;
    private final StoredSchema schema;
    private final Set<String> scannedNames;
    private final BlockSource source;

    /** Counts the marked rows too, and has no bounds. */
    private final BlockStatistics statistics;

    /** The stored indexes of the marked rows, and of those that the scan or {@link #selectRows} left out. */
    private final BitSet omittedRows;

    private final int rowCount;

    RowBlock(String table, StoredSchema schema, Set<String> scannedNames, BlockSource source, BitSet omittedRows) {
        this.omittedRows = omittedRows;
        this.scannedNames = scannedNames;
        this.table = table;
        this.schema = schema;
        this.source = source;
        BlockInfo info = source.getInfo();
        statistics = new BlockStatistics(
                BlockStatistics.ofBlock(table, info).rowCount() + info.getMarkedRowCount(), Map.of());
        rowCount = statistics.rowCount() - omittedRows.cardinality();
    }

    public BlockInfo getInfo() {
        return source.getInfo();
    }

    /** Returns the table's schema in the version that is scanned. */
    public TableSchema getTableSchema() {
        return schema.schema();
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the index of each row among the block's stored rows, which include the marked ones. */
    public BitSet getStoredIndexes() {
        BitSet indexes = (BitSet) omittedRows.clone();
        indexes.flip(0, statistics.rowCount());
        return indexes;
    }

    /** Returns a view of this block with only the rows at {@code indexes}. */
    RowBlock selectRows(BitSet indexes) {
        BitSet omitted = RowIndexes.toStored(indexes, omittedRows);
        omitted.flip(0, statistics.rowCount());
        return new RowBlock(table, schema, scannedNames, source, omitted);
    }

    /** Returns a view of this block that is read with another {@code schema} of the table. */
    RowBlock withSchema(StoredSchema schema) {
        return new RowBlock(table, schema, scannedNames, source, omittedRows);
    }

    /**
     * Returns {@code columns} of all rows, with nulls for a column that the block lacks. The caller closes the result.
     *
     * @param columns each has the table's type, a wider one, or one that it had before it was widened
     * @throws TableException if the block is invalid, or has a value that an earlier type cannot hold
     */
    public VectorSchemaRoot readRows(List<Column> columns, BufferAllocator allocator) {
        return decodeRows(columns, allocator, column -> false);
    }

    /**
     * Like {@link #readRows}, but a nested column that the block lacks is a {@link NullVector}. The nulls of an added {@code
     * FLOAT[1536]} column would otherwise take gigabytes.
     */
    public VectorSchemaRoot readSparseRows(List<Column> columns, BufferAllocator allocator) {
        return decodeRows(columns, allocator, column -> column.type().isNested());
    }

    /** Like {@link #readRows}, but any column that the block lacks is a {@link NullVector}, which takes no memory. */
    public VectorSchemaRoot readStoredRows(List<Column> columns, BufferAllocator allocator) {
        return decodeRows(columns, allocator, column -> true);
    }

    /**
     * Passes the stored rows of {@code columns} to {@code reader}, which must use only those of {@link #getStoredIndexes}. This serves an
     * engine with its own memory format: unlike {@link #readRows}, it copies only a column that needs a conversion.
     *
     * @param reader gets an array for each column, or empty if the block lacks it. The arrays are valid only during the call
     */
    public <T> T readArrays(
            List<Column> columns, BufferAllocator allocator, Function<List<Optional<ColumnArray>>, T> reader) {
        checkColumns(columns);
        if (columns.isEmpty()) {
            return reader.apply(List.of());
        }
        List<FieldVector> converted = new ArrayList<>();
        try {
            return readContent(
                    block -> columns.stream()
                            .map(column -> block.findStoredColumn(schema, column)
                                    .map(stored -> viewColumn(block, stored, column, allocator, converted)))
                            .toList(),
                    reader);
        } finally {
            converted.forEach(FieldVector::close);
        }
    }

    /** Adds the vector to {@code converted} if the result is a view of one. */
    private ColumnArray viewColumn(
            DecodedBlock block, Column stored, Column column, BufferAllocator allocator, List<FieldVector> converted) {
        // Any well-formed value is valid for these types, so the check of their buffers suffices.
        if (stored.type().equals(column.type())
                && (stored.type().equals(ColumnType.VARCHAR) || stored.type().equals(ColumnType.BLOB))) {
            Optional<FlatColumn> strings = block.decodeFlatColumn(stored, null);
            if (strings.isPresent()) {
                return strings.get().toColumnArray(stored.toField());
            }
        }
        ArrowArray array = requireNonNull(block.getArray(stored.name()));
        if (stored.type().equals(column.type()) && !ArrowTypes.holdsSqlText(array.field(), stored.type())) {
            ArrayValidator.checkColumn(array, stored.type());
            return new ColumnArray(array, null);
        }
        FieldVector vector = ArrowRows.createRows(
                        List.of(column),
                        array.length(),
                        allocator,
                        (target, index) -> block.readColumn(schema, column, target, new BitSet()))
                .getVector(0);
        converted.add(vector);
        return new ColumnArray(ArrowArray.ofVector(vector), null);
    }

    /** Waits for the fetch, and returns false if it ended early because no row matches the scan's filter. */
    boolean mayMatchFilter() {
        return source.awaitFetch().map(FetchedContent::mayMatchFilter).orElse(true);
    }

    /** Waits until a read needs no more I/O. */
    void awaitFetch() {
        source.awaitFetch();
    }

    private void checkColumns(List<Column> columns) {
        for (Column requested : columns) {
            Column column = schema.resolveName(requested);
            checkArgument(
                    scannedNames.contains(column.name())
                            || schema.getStoredColumns(column.name()).isEmpty(),
                    "Column '%s' is not one of the scanned columns %s",
                    column.name(),
                    scannedNames);
            ColumnType type =
                    schema.schema().findColumn(column.name()).orElse(column).type();
            checkArgument(
                    type.canWidenTo(column.type())
                            || schema.findStoredColumn(column).isPresent(),
                    "Column '%s' has the type %s, which cannot be read as %s",
                    column.name(),
                    type,
                    column.type());
        }
    }

    private VectorSchemaRoot decodeRows(List<Column> columns, BufferAllocator allocator, Predicate<Column> mayOmit) {
        checkColumns(columns);
        if (columns.isEmpty()) {
            return new VectorSchemaRoot(List.of(), List.of(), getRowCount());
        }
        return readContent(
                block -> readColumns(
                        block,
                        columns,
                        allocator,
                        column -> mayOmit.test(column)
                                && block.findStoredColumn(schema, column).isEmpty()),
                Function.identity());
    }

    /** Applies {@code decoder} and then {@code reader} while the content is valid. Only a failure of the first is the block's fault. */
    private <D, T> T readContent(Function<DecodedBlock, D> decoder, Function<D, T> reader) {
        try (DecodedBlock block = decodeValidBlock(source::openContent)) {
            return reader.apply(decodeValidBlock(() -> {
                statistics.checkRowCount(block.getRowCount());
                return decoder.apply(block);
            }));
        }
    }

    private <T> T decodeValidBlock(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException | InexactValueException e) {
            throw describeInvalidBlock(table, getInfo(), e);
        }
    }

    private VectorSchemaRoot readColumns(
            DecodedBlock block, List<Column> columns, BufferAllocator allocator, Predicate<Column> isOmitted) {
        List<Column> loadedColumns = columns.stream().filter(isOmitted.negate()).toList();
        Iterator<FieldVector> loaded = ArrowRows.createRows(
                        loadedColumns,
                        getRowCount(),
                        allocator,
                        (vector, index) -> block.readColumn(schema, loadedColumns.get(index), vector, omittedRows))
                .getFieldVectors()
                .iterator();
        List<FieldVector> vectors = new ArrayList<>();
        columns.forEach(column ->
                vectors.add(isOmitted.test(column) ? new NullVector(column.name(), getRowCount()) : loaded.next()));
        return new VectorSchemaRoot(columns.stream().map(Column::toField).toList(), vectors, getRowCount());
    }

    static TableException describeInvalidBlock(String table, BlockInfo block, RuntimeException cause) {
        return new TableException(
                "Block %d of table '%s', added in version %d, is invalid: %s. If 'varve fsck' reports it too, 'varve commit --remove %d' deletes its rows and makes the table readable"
                        .formatted(block.getId(), table, block.getAddedVersion(), cause.getMessage(), block.getId()),
                cause);
    }
}
