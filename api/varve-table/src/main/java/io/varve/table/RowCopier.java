package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.CompactionPlan.Group;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of blocks into new blocks, in order or sorted. A new block starts wherever the {@link Group} or the {@link
 * CopyLayout} changes.
 */
final class RowCopier implements AutoCloseable {
    private final TableSnapshot base;
    private final Consumer<EncodedBlock> consumer;
    private final BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
    private Group group = new Group(List.of(), false, List.of());
    private @Nullable BlockWriter writer;
    private @Nullable TableSchema writerSchema;
    private @Nullable RowSorter sorter;
    private final CopyPositions positions = new CopyPositions();
    private long rowCount;
    private long firstSortedRow;

    /** {@code consumer} may wait for requests. */
    RowCopier(TableSnapshot base, Consumer<EncodedBlock> consumer) {
        this.base = base;
        this.consumer = consumer;
    }

    /** The blocks of one {@code blockGroup} must be consecutive.  */
    @SuppressWarnings("ReferenceEquality") // A group may have thousands of blocks to compare.
    void copyRowsExcept(RowBlock block, Group blockGroup, BitSet omittedRows) {
        block.awaitFetch();
        WorkMeter.runComputation(() -> {
            if (blockGroup != group) {
                endBlock();
                group = blockGroup;
            }
            try (VectorSchemaRoot rows =
                    block.readStoredRows(block.getTableSchema().columns(), allocator)) {

                writeRows(rows, selectColumns(rows, block.getInfo().getUncompressedSize()), omittedRows);
            }
        });
        rowCount += block.getRowCount() - omittedRows.cardinality();
    }

    /** Returns the number of rows copied so far. */
    long getRowCount() {
        return rowCount;
    }

    /** The result is complete after {@link #flushBlocks}. */
    CopyPositions getPositions() {
        return positions;
    }

    void flushBlocks() {
        WorkMeter.runComputation(this::closeWriter);
    }

    @Override
    public void close() {
        if (sorter != null) {
            sorter.close();
        }
        if (writer != null) {
            writer.close();
        }
        allocator.close();
    }

    /** Returns the indexes of the columns that the copy of {@code rows} has. */
    private List<Integer> selectColumns(VectorSchemaRoot rows, int blockBytes) {
        return group.addsAllColumns()
                ? CopyLayout.listAllIndexes(base.getSchema())
                : CopyLayout.ofBlock(
                                base.getSchema(),
                                index -> !(rows.getVector(index) instanceof NullVector),
                                rows.getRowCount(),
                                blockBytes)
                        .columnIndexes();
    }

    private void writeRows(VectorSchemaRoot rows, List<Integer> columnIndexes, BitSet omittedRows) {
        List<Column> columns = base.getSchema().columns();
        TableSchema schema = columnIndexes.size() == columns.size()
                ? base.getSchema()
                : new TableSchema(columnIndexes.stream().map(columns::get).toList());
        Consumer<VectorSchemaRoot> target = getTarget(schema);
        List<Field> fields = rows.getSchema().getFields();
        // The view shares the vectors of rows, and so is not closed.
        VectorSchemaRoot view = new VectorSchemaRoot(
                columnIndexes.stream().map(fields::get).toList(),
                columnIndexes.stream().map(index -> rows.getVector(index)).toList(),
                rows.getRowCount());
        ArrowRows.forEachSlice(
                view,
                schema,
                allocator,
                (slice, start) ->
                        passRowsExcept(slice, schema, omittedRows.get(start, start + slice.getRowCount()), target));
    }

    private void passRowsExcept(
            VectorSchemaRoot rows, TableSchema schema, BitSet omittedRows, Consumer<VectorSchemaRoot> target) {
        if (omittedRows.isEmpty()) {
            target.accept(rows);
            return;
        }
        int rowCount = rows.getRowCount() - omittedRows.cardinality();
        try (VectorSchemaRoot remaining =
                ArrowRows.createRows(schema.columns(), rowCount, allocator, (vector, index) -> {
                    ColumnType type = schema.columns().get(index).type();
                    if (!type.isNested()) {
                        // Arrow's default is 32 KiB for each column, however few the rows.
                        vector.setInitialCapacity(Math.max(1, rowCount));
                        vector.allocateNew();
                    }
                    new VectorAppender(rows.getVector(index), vector, type, ArrowRows.NO_DICTIONARIES)
                            .appendAllExcept(omittedRows);
                })) {
            target.accept(remaining);
        }
    }

    private Consumer<VectorSchemaRoot> getTarget(TableSchema schema) {
        if (!schema.equals(writerSchema)) {
            closeWriter();
        }
        if (writer == null) {
            writer = new BlockWriter(schema, base.mapToStoredColumns(schema), this::addBlock);
            writerSchema = schema;
        }
        BlockWriter blockWriter = writer;
        Consumer<VectorSchemaRoot> target = rows -> blockWriter.writeRows(rows, /* isImmutable= */ false);
        if (sorter == null && !group.orderColumns().isEmpty()) {
            firstSortedRow = rowCount;
            sorter = new RowSorter(schema, group.orderColumns(), RowSorter.getDefaultRunBytes(), target);
        }
        return sorter == null ? target : sorter::addRows;
    }

    private void endBlock() {
        if (sorter != null) {
            try (RowSorter previous = sorter) {
                sorter = null;
                previous.flushRows();
                positions.addSortedRange(firstSortedRow, rowCount - firstSortedRow, previous.getPositions());
            }
        }
        if (writer != null) {
            writer.endBlock();
        }
    }

    private void closeWriter() {
        endBlock();
        if (writer != null) {
            try (BlockWriter previous = writer) {
                writer = null;
                previous.flushBlocks();
            }
        }
    }

    private void addBlock(EncodedBlock block) {
        if (WorkMeter.isMetered()) {
            // The client would compress it on its own threads.
            block.compressAhead();
        }
        // The consumer reserves what it keeps.
        WorkMeter.releaseBytes(block.content.length);
        WorkMeter.runBlockingCall(() -> consumer.accept(block));
    }
}
