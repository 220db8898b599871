package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * A view of the buffers of one Arrow array. Unlike a vector, it needs no native memory, so a node can use it.
 *
 * @param buffers the validity bitmap, and then the offsets and the values if the type has them; all little-endian
 */
public record ArrowArray(Field field, int length, int nullCount, List<ByteBuffer> buffers, List<ArrowArray> children) {
    /** Receives the indexes from {@code start} to before {@code end}. */
    interface RangeConsumer {
        void acceptRange(int start, int end);
    }

    static ArrowArray ofVector(FieldVector vector) {
        return new ArrowArray(
                vector.getField(),
                vector.getValueCount(),
                vector.getNullCount(),
                RecordBatches.listBuffers(vector).stream()
                        .map(buffer -> buffer.nioBuffer(0, (int) Math.min(buffer.capacity(), buffer.writerIndex()))
                                .order(ByteOrder.LITTLE_ENDIAN))
                        .toList(),
                vector.getChildrenFromFields().stream()
                        .map(ArrowArray::ofVector)
                        .toList());
    }

    /** Passes each maximal range of non-null indexes from {@code start} to before {@code end} to {@code consumer}. */
    static void forEachRun(IntPredicate isNull, int start, int end, RangeConsumer consumer) {
        int runStart = start;
        for (int index = start; index <= end; index++) {
            if (index == end || isNull.test(index)) {
                if (index > runStart) {
                    consumer.acceptRange(runStart, index);
                }
                runStart = index + 1;
            }
        }
    }

    ArrowType getType() {
        return ArrowTypes.getStorageType(field);
    }

    boolean isVariableWidth() {
        return buffers.size() == 3;
    }

    public boolean isNull(int index) {
        return nullCount > 0 && (buffers.get(0).get(index >> 3) & (1 << (index & 7))) == 0;
    }

    public ByteBuffer getValues() {
        return buffers.get(buffers.size() - 1);
    }

    /** Returns where the value at {@code index} starts in the bytes of a string array or in the children of a nested one. */
    public int getOffset(int index) {
        if (buffers.size() > 1) {
            return buffers.get(1).getInt(4 * index);
        }
        return getType() instanceof ArrowType.FixedSizeList array ? index * array.getListSize() : index;
    }

    /** Returns the offsets of a string or list array, which an empty array may omit. */
    int[] copyOffsets() {
        WorkMeter.reserveTemporaryBytes(4L * length);
        int[] offsets = new int[length + 1];
        buffers.get(1).asIntBuffer().get(offsets, 0, length == 0 ? 0 : offsets.length);
        return offsets;
    }

    /** Returns the bytes of a scalar, with one byte for a boolean. */
    byte[] getBytes(int index) {
        if (getType() instanceof ArrowType.Bool) {
            return new byte[] {(byte) ((getValues().get(index >> 3) >> (index & 7)) & 1)};
        }
        byte[] bytes = new byte
                [isVariableWidth() ? getOffset(index + 1) - getOffset(index) : ArrowTypes.getBitWidth(getType()) / 8];
        getValues().get(isVariableWidth() ? getOffset(index) : index * bytes.length, bytes);
        return bytes;
    }

    /** Returns a view of the bytes of a string. */
    ByteBuffer getValueBuffer(int index) {
        return getValues().slice(getOffset(index), getOffset(index + 1) - getOffset(index));
    }

    /** Copies the buffers to {@code vector}, which has the layout of {@link #field}. */
    void loadVector(FieldVector vector) {
        List<ArrowBuf> copies = new ArrayList<>();
        try {
            for (ByteBuffer buffer : buffers) {
                // Arrow ignores the bitmap of an array without nulls.
                int size = copies.isEmpty() && nullCount == 0 ? 0 : buffer.limit();
                ArrowBuf copy = vector.getAllocator().buffer(size);
                copies.add(copy);
                copy.setBytes(0, buffer.array(), buffer.arrayOffset(), size);
            }
            vector.loadFieldBuffers(new ArrowFieldNode(length, nullCount), copies);
        } finally {
            copies.forEach(ArrowBuf::close);
        }
        for (int index = 0; index < children.size(); index++) {
            children.get(index).loadVector(vector.getChildrenFromFields().get(index));
        }
    }
}
