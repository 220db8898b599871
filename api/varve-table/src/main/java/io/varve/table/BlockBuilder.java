package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Copies rows into the vectors of one block. Equal rows give equal bytes, which the replay of a keyed append needs. */
final class BlockBuilder implements AutoCloseable {
    /** With Arrow's framing, fits the stored limit even if incompressible. A change would break replays of keyed appends. */
    static final int TARGET_BYTES = 3_600_000;

    private final BlockSchema schema;
    private final VectorSchemaRoot rows;
    private final List<RowRange> deferredRanges = new ArrayList<>();
    private final List<Column> columns;
    private int rowCount;
    private int copiedRowCount;
    private long dataBits;

    private record RowRange(VectorSchemaRoot source, int start, int count) {}

    BlockBuilder(List<Column> columns, BufferAllocator allocator) {
        this.columns = columns;
        schema = BlockSchema.ofColumns(columns);
        rows = VectorSchemaRoot.create(schema.schema(), allocator);
    }

    static boolean fitsOneBlock(VectorSchemaRoot rows) {
        return countBits(rows.getFieldVectors(), 0, rows.getRowCount()) <= 8L * TARGET_BYTES;
    }

    /** Encodes {@code rows} as {@code columns}, on the calling thread. */
    static List<EncodedBlock> encodeBlocks(VectorSchemaRoot rows, List<Column> columns, BufferAllocator allocator) {
        List<EncodedBlock> blocks = new ArrayList<>();
        for (int start = 0; start < rows.getRowCount(); ) {
            try (BlockBuilder builder = new BlockBuilder(columns, allocator)) {
                start += builder.appendRows(rows, start, /* isImmutable= */ false);
                blocks.add(builder.encodeBlock());
            }
        }
        return blocks;
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /**
     * Adds as many rows from {@code start} on as fit, and returns their count. An empty block takes at least one. If {@code
     * source} {@code isImmutable}, it retains the buffers and leaves the copy to {@link #encodeBlock}.
     */
    int appendRows(VectorSchemaRoot source, int start, boolean isImmutable) {
        int count = isEmpty() ? 1 : 0;
        int maxCount = source.getRowCount() - start;
        while (count < maxCount) {
            int middle = (count + maxCount + 1) >>> 1;
            if (dataBits + countBits(source.getFieldVectors(), start, middle) <= 8L * TARGET_BYTES) {
                count = middle;
            } else {
                maxCount = middle - 1;
            }
        }
        dataBits += countBits(source.getFieldVectors(), start, count);
        rowCount += count;
        // Arrow copies the offsets of a list to retain it, so deferring would save nothing.
        if (isImmutable && columns.stream().noneMatch(column -> column.type().isNested())) {
            deferredRanges.add(new RowRange(source.slice(0), start, count));
        } else {
            copyDeferredRanges();
            copyRange(new RowRange(source, start, count));
        }
        return count;
    }

    EncodedBlock encodeBlock() {
        copyDeferredRanges();
        rows.setRowCount(rowCount);
        return EncodedBlock.encodeRows(schema, rows);
    }

    /** Returns the rows as an Arrow stream for other programs. */
    byte[] encodePage() {
        copyDeferredRanges();
        rows.setRowCount(rowCount);
        RecordBatches.allocateOffsets(rows.getFieldVectors());
        return EncodedBlock.encodeContent(schema, rows);
    }

    @Override
    public void close() {
        releaseRanges();
        rows.close();
    }

    private void releaseRanges() {
        deferredRanges.forEach(range -> range.source().close());
        deferredRanges.clear();
    }

    private void copyDeferredRanges() {
        deferredRanges.forEach(this::copyRange);
        releaseRanges();
    }

    private void copyRange(RowRange range) {
        for (int index = 0; index < columns.size(); index++) {
            WorkMeter.recordWork(range.count());
            FieldVector target = rows.getVector(index);
            ColumnType type = columns.get(index).type();
            if (copiedRowCount == 0 && !type.isNested()) {
                target.setInitialCapacity(rowCount);
                target.allocateNew();
            }
            new VectorAppender(range.source().getVector(index), target, type, ArrowRows.NO_DICTIONARIES)
                    .appendRange(range.start(), copiedRowCount, range.count());
        }
        copiedRowCount += range.count();
    }

    private static long countBits(List<FieldVector> vectors, int start, int count) {
        long bits = 0;
        for (int index = 0; index < vectors.size() && count > 0; index++) {
            FieldVector vector = vectors.get(index);
            if (vector instanceof ExtensionTypeVector<?> extension) {
                vector = extension.getUnderlyingVector();
            }
            if (vector instanceof BaseFixedWidthVector values) {
                bits += (1L + Math.max(1, 8 * values.getTypeWidth())) * count;
                continue;
            }
            int elementStart = VectorAppender.getElementOffset(vector, start);
            int elementCount = VectorAppender.getElementOffset(vector, start + count) - elementStart;
            bits += 33L * count
                    + (vector instanceof BaseVariableWidthVector
                            ? 8L * elementCount
                            : countBits(vector.getChildrenFromFields(), elementStart, elementCount));
        }
        return bits;
    }
}
