package io.varve.table;

import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.ReferenceManager;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.LargeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;

/**
 * Lists the buffers of vectors without using the indexes of Arrow's empty buffer, which all threads of a process share. Arrow
 * sets its writer index to 4 when it lists the buffers of a list vector that has no offsets.
 */
final class RecordBatches {
    private RecordBatches() {}

    /** The result shares the buffers of {@code rows}, and the caller closes it. */
    static ArrowRecordBatch unloadRows(VectorSchemaRoot rows) {
        List<ArrowFieldNode> nodes = new ArrayList<>();
        List<ArrowBuf> buffers = new ArrayList<>();
        rows.getFieldVectors().forEach(vector -> addVector(vector, nodes, buffers));
        return new ArrowRecordBatch(rows.getRowCount(), nodes, buffers);
    }

    static List<ArrowBuf> listBuffers(FieldVector vector) {
        return (lacksOffsets(vector)
                        ? List.of(vector.getValidityBuffer(), vector.getOffsetBuffer())
                        : vector.getFieldBuffers())
                .stream()
                        .map(buffer -> buffer.capacity() == 0
                                ? new ArrowBuf(ReferenceManager.NO_OP, null, 0, buffer.memoryAddress())
                                : buffer)
                        .toList();
    }

    /**
     * Gives each empty list vector within {@code vectors} its one offset, which other programs need. Blocks omit it, because
     * idempotency keys store the hashes of their bytes.
     */
    static void allocateOffsets(List<FieldVector> vectors) {
        for (FieldVector vector : vectors) {
            if (lacksOffsets(vector)) {
                try (ArrowBuf offsets = vector.getAllocator().buffer(Long.BYTES)) {
                    offsets.setLong(0, 0);
                    vector.loadFieldBuffers(
                            new ArrowFieldNode(0, 0),
                            List.of(vector.getAllocator().getEmpty(), offsets));
                }
            }
            allocateOffsets(vector.getChildrenFromFields());
        }
    }

    private static boolean lacksOffsets(FieldVector vector) {
        return (vector instanceof ListVector || vector instanceof LargeListVector)
                && vector.getOffsetBuffer().capacity() == 0;
    }

    private static void addVector(FieldVector vector, List<ArrowFieldNode> nodes, List<ArrowBuf> buffers) {
        nodes.add(new ArrowFieldNode(vector.getValueCount(), vector.getNullCount()));
        buffers.addAll(listBuffers(vector));
        vector.getChildrenFromFields().forEach(child -> addVector(child, nodes, buffers));
    }
}
