package io.varve.table;

import io.varve.client.TransactionWriter;
import java.util.BitSet;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Stages the rows of one task of a {@link DistributedAppend}, in bounded memory. After a failure it can only be closed. Not thread-safe. */
public final class AppendPartWriter implements AutoCloseable {
    private final BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
    private final TransactionWriter transaction;
    private final TableSchema sourceSchema;
    private final TableSchema targetSchema;
    private final BlockWriter blocks;
    private final @Nullable RowHashes hashes;
    private long rowCount;
    private long rowHash;

    AppendPartWriter(
            TransactionWriter transaction,
            String table,
            TableSchema sourceSchema,
            TableSchema targetSchema,
            List<Column> storedColumns,
            boolean hashesRows) {
        this.transaction = transaction;
        this.sourceSchema = sourceSchema;
        this.targetSchema = targetSchema;
        hashes = hashesRows ? new RowHashes(0) : null;
        blocks = new BlockWriter(
                targetSchema,
                storedColumns,
                block -> transaction.stageImmutableBlock(table, block.content, block.metadata, block.getCompressor()));
    }

    /** Returns empty vectors of the source schema for {@link #writeRows}. The caller closes them before this writer. */
    public VectorSchemaRoot createRows() {
        return VectorSchemaRoot.create(sourceSchema.toArrowSchema(), allocator);
    }

    /**
     * Converts and copies {@code rows}, which must be a result of {@link #createRows}.
     *
     * @throws TableException if a column's type cannot hold one of its values exactly. It names the column
     */
    public void writeRows(VectorSchemaRoot rows) {
        BlockWriter.checkFields(sourceSchema, rows.getSchema().getFields());
        // Text must be valid before it is parsed.
        ArrowRows.checkRows(rows, sourceSchema);
        if (sourceSchema.equals(targetSchema)) {
            addRows(rows);
        } else {
            try (VectorSchemaRoot converted = convertRows(rows)) {
                ArrowRows.checkRows(converted, targetSchema);
                addRows(converted);
            }
        }
        rowCount += rows.getRowCount();
        if (hashes != null) {
            BitSet indexes = new BitSet();
            indexes.set(0, rows.getRowCount());
            hashes.hashRows(rows, indexes, (hash, index) -> rowHash += hash.getAsLong());
        }
    }

    /** Waits until all rows are durable. */
    public AppendPart finishPart() {
        blocks.flushBlocks();
        return new AppendPart(transaction.finishBatches(), rowCount, rowHash);
    }

    @Override
    public void close() {
        transaction.close();
        blocks.close();
        allocator.close();
    }

    private VectorSchemaRoot convertRows(VectorSchemaRoot rows) {
        return ArrowRows.createRows(
                targetSchema.columns(),
                rows.getRowCount(),
                allocator,
                (target, index) -> ArrowRows.convertVector(
                        rows.getVector(index),
                        ArrowRows.NO_DICTIONARIES,
                        target,
                        targetSchema.columns().get(index)));
    }

    private void addRows(VectorSchemaRoot rows) {
        ArrayValidator.checkNewMapKeys(rows, targetSchema);
        blocks.writeRows(rows, /* isImmutable= */ false);
    }
}
