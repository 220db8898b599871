package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.protocol.BufferPool;
import io.varve.protocol.SectionedFrame;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.FetchedContent.StoredSection;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Reads the columns of a block. It decodes each when it is needed, and of a sparse selection only the selected rows. Its methods throw
 * {@link IllegalArgumentException} if the block is invalid. Not thread-safe.
 */
final class DecodedBlock implements AutoCloseable {
    /** Up to this fraction of the rows, decoding them alone is faster than expanding their column and copying them from there. */
    private static final int SPARSE_SHARE_DIVISOR = 4;

    private final byte[] content;
    private final int reservedBytes;
    private final ArrowBlock block;

    /** The columns that are not in {@link #content} yet. Those that were not fetched hold other data there. */
    private final Map<String, StoredSection> pendingSections;

    /** For each column that was decoded without {@link #sparseOmittedRows}: the other rows. */
    private final Map<String, ArrowArray> sparseArrays = new HashMap<>();

    private BitSet sparseOmittedRows = new BitSet();

    DecodedBlock(FetchedContent fetched) {
        reservedBytes = fetched.size();
        WorkMeter.reserveBytes(reservedBytes);
        content = BufferPool.acquireBuffer(fetched.size());
        fetched.decompressor().accept(content);
        block = ArrowBlock.parseContent(content, fetched.size());
        pendingSections = new HashMap<>(fetched.sections());
    }

    DecodedBlock(ArrowBlock block) {
        this.block = block;
        reservedBytes = 0;
        content = new byte[0];
        pendingSections = new HashMap<>();
    }

    /** Counts the marked rows too. */
    int getRowCount() {
        return block.getRowCount();
    }

    List<Field> listFields() {
        return block.getColumns().values().stream().map(ArrowArray::field).toList();
    }

    /** Decodes all fetched columns for reads that omit {@code omittedRows}. */
    DecodedBlock decodeColumns(BitSet omittedRows) {
        for (String name : Set.copyOf(pendingSections.keySet())) {
            if (findSparseArray(name, omittedRows) == null) {
                getArray(name);
            }
        }
        return this;
    }

    /** Returns all rows of a fetched column, or null if the block lacks it. */
    @Nullable
    ArrowArray getArray(String storedName) {
        StoredSection stored = pendingSections.remove(storedName);
        if (stored != null) {
            WorkMeter.recordWork(stored.section().contentSize());
            SectionedFrame.decodeSection(stored.section(), stored.data(), content);
        }
        return block.getColumns().get(storedName);
    }

    /** Returns the ascending {@code rows} of {@code stored}, or all if that is null, if they can be decoded without expanding the column. */
    Optional<FlatColumn> decodeFlatColumn(Column stored, int @Nullable [] rows) {
        ArrowArray array = requireNonNull(block.getColumns().get(stored.name()));
        ArrowTypes.checkField(array.field(), stored.type());
        return ArrowTypes.holdsSqlText(array.field(), stored.type())
                ? Optional.empty()
                : decodeRows(stored.name(), rows);
    }

    Optional<Column> findStoredColumn(StoredSchema schema, Column column) {
        return schema.getStoredColumns(schema.resolveName(column).name()).stream()
                .filter(stored -> block.getColumns().containsKey(stored.name()))
                .findFirst();
    }

    /** Reads the stored rows that are not among {@code omittedRows}. It leaves {@code target} empty if the block lacks the column. */
    void readColumn(StoredSchema schema, Column column, FieldVector target, BitSet omittedRows) {
        Column stored = findStoredColumn(schema, column).orElse(null);
        if (stored == null) {
            return;
        }
        ArrowArray sparse = findSparseArray(stored.name(), omittedRows);
        if (sparse == null) {
            readArray(requireNonNull(getArray(stored.name())), omittedRows, stored, column, target);
        } else {
            readArray(sparse, new BitSet(), stored, column, target);
        }
    }

    /** No array of this block may be used afterwards. */
    @Override
    public void close() {
        WorkMeter.releaseBytes(reservedBytes);
        BufferPool.releaseBuffer(content);
    }

    private Optional<FlatColumn> decodeRows(String storedName, int @Nullable [] rows) {
        StoredSection stored = pendingSections.get(storedName);
        if (stored == null) {
            return Optional.empty();
        }
        WorkMeter.recordWork(stored.section().contentSize());
        return FlatColumn.decodeSection(
                requireNonNull(block.getColumns().get(storedName)), stored.section(), stored.data(), rows);
    }

    private @Nullable ArrowArray findSparseArray(String storedName, BitSet omittedRows) {
        if (getRowCount() - omittedRows.cardinality() > getRowCount() / SPARSE_SHARE_DIVISOR) {
            return null;
        }
        if (!sparseOmittedRows.equals(omittedRows)) {
            sparseOmittedRows = (BitSet) omittedRows.clone();
            sparseArrays.clear();
        }
        return sparseArrays.computeIfAbsent(
                storedName,
                name -> decodeRows(name, RowIndexes.listOtherRows(omittedRows, getRowCount()))
                        .map(rows -> rows.toArray(
                                requireNonNull(block.getColumns().get(name)).field()))
                        .orElse(null));
    }

    private static void readArray(
            ArrowArray array, BitSet omittedRows, Column stored, Column column, FieldVector target) {
        ArrayValidator.checkColumn(array, stored.type());
        try (FieldVector loaded = stored.toField().createVector(target.getAllocator())) {
            if (ArrowTypes.holdsSqlText(array.field(), stored.type())) {
                // The text 0.1 of a FLOAT is not the DOUBLE 0.1, so text is parsed before it is widened.
                int start = omittedRows.nextClearBit(0);
                int end = Math.max(start, omittedRows.previousClearBit(array.length() - 1) + 1);
                loadRowsExcept(omittedRows.get(start, end), stored.type(), loaded, vector -> {
                    ValueParser.parseStoredValues(
                            array, new Column(column.name(), stored.type()), vector, start, end - start);
                    vector.setValueCount(end - start);
                });
            } else {
                loadRowsExcept(omittedRows, stored.type(), loaded, array::loadVector);
            }
            convertColumn(loaded, stored.type(), target, column);
        }
    }

    /** {@code loader} fills a vector with all rows. */
    private static void loadRowsExcept(
            BitSet omittedRows, ColumnType layout, FieldVector target, Consumer<FieldVector> loader) {
        if (omittedRows.isEmpty()) {
            loader.accept(target);
            return;
        }
        try (FieldVector allRows = target.getField().createVector(target.getAllocator())) {
            loader.accept(allRows);
            int rowCount = allRows.getValueCount() - omittedRows.cardinality();
            new VectorAppender(allRows, target, layout, ArrowRows.NO_DICTIONARIES).appendAllExcept(omittedRows);
            target.setValueCount(rowCount);
        }
    }

    private static void convertColumn(FieldVector source, ColumnType storedType, FieldVector target, Column column) {
        if (storedType.canWidenTo(column.type())) {
            ArrowRows.convertVector(source, ArrowRows.NO_DICTIONARIES, target, column);
            return;
        }
        try {
            // Only the conversion to a scalar type detects each value that it would change.
            checkArgument(!column.type().isNested() && !column.type().equals(ColumnType.NULL));
            ArrowRows.convertVector(source, ArrowRows.NO_DICTIONARIES, target, column);
        } catch (IllegalArgumentException | InexactValueException e) {
            throw new TableException(
                    "Column '%s' was widened to %s, and has a value that cannot be read as %s; use the wider type"
                            .formatted(column.name(), storedType, column.type()),
                    e);
        }
    }
}
