package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Copies the rows of blocks into new blocks, in order. A new block starts wherever the {@link CopyLayout} changes. */
final class RowCopier implements AutoCloseable {
    private final TableSnapshot base;
    private final boolean addsAllColumns;
    private final Consumer<EncodedBlock> consumer;
    private final BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
    private final Queue<EncodedBlock> encodedBlocks = new ArrayDeque<>();
    private @Nullable BlockWriter writer;
    private @Nullable TableSchema writerSchema;

    /** {@code addsAllColumns} overrides the layouts. {@code consumer} may wait for requests. */
    RowCopier(TableSnapshot base, boolean addsAllColumns, Consumer<EncodedBlock> consumer) {
        this.base = base;
        this.addsAllColumns = addsAllColumns;
        this.consumer = consumer;
    }

    /** {@code check} sees all rows and columns of {@code block} first. */
    void copyRowsExcept(RowBlock block, BitSet omittedRows, Consumer<VectorSchemaRoot> check) {
        block.awaitFetch();
        runComputation(() -> {
            try (VectorSchemaRoot rows =
                    block.readStoredRows(block.getTableSchema().columns(), allocator)) {
                check.accept(rows);
                writeRows(rows, selectColumns(rows, block.getInfo().getUncompressedSize()), omittedRows);
            }
        });
    }

    void flushBlocks() {
        if (writer != null) {
            runComputation(writer::flushBlocks);
        }
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
        allocator.close();
    }

    private void runComputation(Runnable computation) {
        WorkMeter.runComputation(computation);
        for (EncodedBlock block = encodedBlocks.poll(); block != null; block = encodedBlocks.poll()) {
            consumer.accept(block);
            WorkMeter.releaseBytes(block.content.length);
        }
    }

    /** Returns the indexes of the columns that the copy of {@code rows} has. */
    private List<Integer> selectColumns(VectorSchemaRoot rows, int blockBytes) {
        return addsAllColumns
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
        BlockWriter target = getWriter(schema);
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
                (slice, start) -> target.writeRowsExcept(slice, omittedRows.get(start, start + slice.getRowCount())));
    }

    private BlockWriter getWriter(TableSchema schema) {
        if (writer != null && !schema.equals(writerSchema)) {
            try (BlockWriter previous = writer) {
                writer = null;
                previous.flushBlocks();
            }
        }
        if (writer == null) {
            writer = new BlockWriter(schema, base.mapToStoredColumns(schema), this::addBlock);
            writerSchema = schema;
        }
        return writer;
    }

    private void addBlock(EncodedBlock block) {
        if (WorkMeter.isMetered()) {
            // The client would compress it on its own threads.
            block.compressAhead();
        }
        encodedBlocks.add(block);
    }
}
