package io.varve.table;

import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Copies rows into the vectors of one block. Equal rows give equal bytes, which the replay of a keyed append needs. */
final class BlockBuilder implements AutoCloseable {
    /** With Arrow's framing, fits the stored limit even if incompressible. A change would break replays of keyed appends. */
    static final int TARGET_BYTES = 3_600_000;

    private final VectorSchemaRoot rows;
    private final List<RowRange> deferredRanges = new ArrayList<>();
    private int rowCount;
    private long dataBits;

    private record RowRange(VectorSchemaRoot source, int start, int count) {}

    BlockBuilder(Schema schema, BufferAllocator allocator) {
        rows = VectorSchemaRoot.create(schema, allocator);
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /**
     * Adds as many rows from {@code start} on as fit, and returns their count. An empty block takes at least one. If {@code
     * source} {@code isImmutable}, it retains the buffers and leaves the copy to {@link #buildRows}.
     */
    int appendRows(VectorSchemaRoot source, int start, boolean isImmutable) {
        int count = isEmpty() ? 1 : 0;
        int maxCount = source.getRowCount() - start;
        while (count < maxCount) {
            int middle = (count + maxCount + 1) >>> 1;
            if (dataBits + countBits(source, start, middle) <= 8L * TARGET_BYTES) {
                count = middle;
            } else {
                maxCount = middle - 1;
            }
        }
        dataBits += countBits(source, start, count);
        rowCount += count;
        if (isImmutable) {
            deferredRanges.add(new RowRange(source.slice(0), start, count));
        } else {
            buildRows();
            copyRange(new RowRange(source, start, count), rowCount - count);
        }
        return count;
    }

    /** Returns the rows, which are valid until {@link #close}. */
    VectorSchemaRoot buildRows() {
        int offset = rows.getRowCount();
        for (FieldVector vector : rows.getFieldVectors()) {
            if (offset == 0) {
                vector.setInitialCapacity(rowCount);
                vector.allocateNew();
            }
            if (vector instanceof BaseVariableWidthVector strings) {
                // copyValues writes every offset, so Arrow need not.
                strings.setLastSet(rowCount - 1);
            }
        }
        rows.setRowCount(rowCount);
        for (RowRange range : deferredRanges) {
            copyRange(range, offset);
            offset += range.count();
        }
        releaseRanges();
        return rows;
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

    private void copyRange(RowRange range, int offset) {
        for (int column = 0; column < rows.getFieldVectors().size(); column++) {
            copyValues(range.source().getVector(column), range.start(), rows.getVector(column), offset, range.count());
        }
    }

    private static long countBits(VectorSchemaRoot source, int start, int count) {
        long bits = 0;
        for (FieldVector vector : source.getFieldVectors()) {
            if (vector instanceof BaseVariableWidthVector) {
                bits += 33L * count + 8L * (getOffset(vector, start + count) - getOffset(vector, start));
            } else {
                bits += (1L + Math.max(1, 8 * ((BaseFixedWidthVector) vector).getTypeWidth())) * count;
            }
        }
        return bits;
    }

    /** Copies runs of non-null values only, because the source may hold arbitrary bytes under a null. */
    private static void copyValues(FieldVector source, int start, FieldVector target, int offset, int count) {
        boolean hasNulls = source.getNullCount() > 0;
        int index = 0;
        while (index < count) {
            int end = hasNulls ? index : count;
            while (end < count && !source.isNull(start + end)) {
                end++;
            }
            if (end > index) {
                copyRun(source, start + index, target, offset + index, end - index);
                setBits(target.getValidityBuffer(), offset + index, offset + end);
            }
            if (end < count && target instanceof BaseVariableWidthVector) {
                target.getOffsetBuffer().setInt(4L * (offset + end + 1), getOffset(target, offset + end));
            }
            index = end + 1;
        }
    }

    private static void copyRun(FieldVector source, int start, FieldVector target, int offset, int count) {
        if (target instanceof BaseVariableWidthVector strings) {
            int sourceOffset = getOffset(source, start);
            int targetOffset = getOffset(target, offset);
            long length = (long) getOffset(source, start + count) - sourceOffset;
            if (strings.getByteCapacity() < targetOffset + length) {
                strings.reallocDataBuffer(2 * (targetOffset + length));
            }
            target.getDataBuffer().setBytes(targetOffset, source.getDataBuffer(), sourceOffset, length);
            int[] offsets = new int[count];
            viewOffsets(source, start + 1, count).get(offsets);
            for (int index = 0; index < count; index++) {
                offsets[index] += targetOffset - sourceOffset;
            }
            viewOffsets(target, offset + 1, count).put(offsets);
        } else if (target instanceof BitVector) {
            for (int index = 0; index < count; index++) {
                target.copyFrom(start + index, offset + index, source);
            }
        } else {
            long width = ((BaseFixedWidthVector) target).getTypeWidth();
            target.getDataBuffer().setBytes(offset * width, source.getDataBuffer(), start * width, count * width);
        }
    }

    private static void setBits(ArrowBuf bitmap, int start, int end) {
        int index = start;
        while (index < end) {
            int byteCount = index % 8 == 0 ? (end - index) / 8 : 0;
            if (byteCount > 0) {
                bitmap.setOne(index / 8L, (long) byteCount);
                index += 8 * byteCount;
            } else {
                BitVectorHelper.setBit(bitmap, index++);
            }
        }
    }

    static IntBuffer viewOffsets(FieldVector vector, int start, int count) {
        return vector.getOffsetBuffer()
                .nioBuffer(4L * start, 4 * count)
                .order(ByteOrder.nativeOrder())
                .asIntBuffer();
    }

    private static int getOffset(FieldVector vector, int row) {
        return vector.getOffsetBuffer().getInt(4L * row);
    }
}
