package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.BlockInfo;
import io.varve.protocol.BufferPool;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** One block of a scan. Its content may still be in transit. Thread-safe. */
public final class RowBlock {
    private final String table;
    private final StoredSchema schema;
    private final BlockSource source;
    private final BlockStatistics statistics;

    RowBlock(String table, StoredSchema schema, BlockSource source) {
        this.table = table;
        this.schema = schema;
        this.source = source;
        statistics = BlockStatistics.ofBlock(table, source.getInfo());
    }

    public BlockInfo getInfo() {
        return source.getInfo();
    }

    public int getRowCount() {
        return statistics.rowCount();
    }

    /**
     * Returns {@code columns} of all rows, with nulls for a column that the block lacks. The caller closes the result.
     *
     * @throws TableException if the block is invalid
     */
    public VectorSchemaRoot readRows(List<Column> columns, BufferAllocator allocator) {
        for (Column column : columns) {
            ColumnType type =
                    schema.schema().findColumn(column.name()).orElse(column).type();
            checkArgument(
                    type.canWidenTo(column.type()),
                    "Column '%s' has the type %s, which cannot be read as %s",
                    column.name(),
                    type,
                    column.type());
        }
        try {
            byte[] content = source.acquireContent();
            ArrowBlock block = ArrowBlock.parseContent(content, getInfo().getUncompressedSize());
            statistics.checkRowCount(block);
            VectorSchemaRoot rows = ArrowRows.createRows(
                    columns,
                    getRowCount(),
                    allocator,
                    (vector, index) -> readColumn(block, columns.get(index), vector));
            BufferPool.releaseBuffer(content);
            return rows;
        } catch (IllegalArgumentException | InexactValueException e) {
            throw describeInvalidBlock(table, getInfo(), e);
        }
    }

    private void readColumn(ArrowBlock block, Column column, FieldVector target) {
        for (Column stored : schema.getStoredColumns(column.name())) {
            ArrowArray array = block.getColumns().get(stored.name());
            if (array != null) {
                ArrayValidator.checkColumn(array, stored.type());
                ColumnType layout =
                        ArrowTypes.holdsSqlText(array.field(), stored.type()) ? ColumnType.VARCHAR : stored.type();
                try (FieldVector loaded =
                                new Column(stored.name(), layout).toField().createVector(target.getAllocator());
                        FieldVector parsed = stored.toField().createVector(target.getAllocator())) {
                    array.loadVector(loaded);
                    // The text 0.1 of a FLOAT is not the DOUBLE 0.1, so text is parsed before it is widened.
                    boolean needsTwoSteps =
                            !layout.equals(stored.type()) && !stored.type().equals(column.type());
                    if (needsTwoSteps) {
                        ArrowRows.convertVector(loaded, ArrowRows.NO_DICTIONARIES, parsed, stored);
                        parsed.setValueCount(array.length());
                    }
                    ArrowRows.convertVector(needsTwoSteps ? parsed : loaded, ArrowRows.NO_DICTIONARIES, target, column);
                }
                return;
            }
        }
    }

    static TableException describeInvalidBlock(String table, BlockInfo block, RuntimeException cause) {
        return new TableException(
                "Block %d of table '%s', added in version %d, is invalid: %s. Remove it with 'varve commit --remove %d' to read the table"
                        .formatted(block.getId(), table, block.getAddedVersion(), cause.getMessage(), block.getId()),
                cause);
    }
}
