package io.varve.table;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.protocol.runtime.WorkMeter;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjIntConsumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Hashes whole rows. Within one schema, a row has the same hash in every block. Not thread-safe. */
final class RowHashes {
    private final HashStream128 stream;

    /** A random seed prevents rows that are made to collide. */
    RowHashes() {
        this(ThreadLocalRandom.current().nextLong());
    }

    /** An idempotency key stores the hashes of a {@link DistributedAppend} forever, so those of one seed must not change. */
    RowHashes(long seed) {
        stream = Hashing.xxh3_128(seed).hashStream();
    }

    /** Passes the hash and the index of each row of {@code block} at {@code indexes} to {@code consumer}. */
    void hashRows(RowBlock block, BitSet indexes, ObjIntConsumer<HashValue128> consumer) {
        if (indexes.isEmpty()) {
            return;
        }
        block.awaitFetch();
        WorkMeter.runComputation(() -> hashFetchedRows(block, indexes, consumer));
    }

    private void hashFetchedRows(RowBlock block, BitSet indexes, ObjIntConsumer<HashValue128> consumer) {
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                VectorSchemaRoot rows =
                        block.readStoredRows(block.getTableSchema().columns(), allocator)) {
            hashRows(rows, indexes, consumer);
        }
    }

    void hashRows(VectorSchemaRoot rows, BitSet indexes, ObjIntConsumer<HashValue128> consumer) {
        List<ArrowArray> columns = rows.getFieldVectors().stream()
                .filter(vector -> !(vector instanceof NullVector))
                .map(ArrowArray::ofVector)
                .toList();
        indexes.stream().forEach(index -> {
            WorkMeter.recordWork(0);
            stream.reset();
            for (ArrowArray column : columns) {
                // Another block may lack the column.
                if (!column.isNull(index)) {
                    stream.putString(column.field().getName());
                    putValue(column, index);
                }
            }
            consumer.accept(stream.get(), index);
        });
    }

    private void putValue(ArrowArray array, int index) {
        if (array.isNull(index)) {
            stream.putInt(-1);
        } else if (array.children().isEmpty()) {
            byte[] bytes = array.getBytes(index);
            stream.putInt(bytes.length).putBytes(bytes);
        } else {
            stream.putInt(array.getOffset(index + 1) - array.getOffset(index));
            for (ArrowArray child : array.children()) {
                for (int element = array.getOffset(index); element < array.getOffset(index + 1); element++) {
                    putValue(child, element);
                }
            }
        }
    }
}
