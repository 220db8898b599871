package io.varve.table;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.protocol.runtime.WorkMeter;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Hashes whole rows. Within one schema, a row has the same hash in every block. Not thread-safe. */
final class RowHashes {
    private static final int BATCH_ROW_COUNT = 1024;

    private final long seed;
    private final HashStream128 stream;

    interface HashConsumer {
        void acceptHash(long hash, int row);
    }

    /** A random seed prevents rows that are made to collide. */
    RowHashes() {
        this(ThreadLocalRandom.current().nextLong());
    }

    /** An idempotency key stores the hashes of a {@link DistributedAppend} forever, so those of one seed must not change. */
    RowHashes(long seed) {
        this.seed = seed;
        stream = Hashing.xxh3_128(seed).hashStream();
    }

    /** Passes the hash and the index of each row of {@code block} at {@code indexes} to {@code consumer}. */
    void hashRows(RowBlock block, BitSet indexes, ObjIntConsumer<HashValue128> consumer) {
        readRows(block, indexes, rows -> hashRows(rows, indexes, consumer));
    }

    private static void readRows(RowBlock block, BitSet indexes, Consumer<VectorSchemaRoot> reader) {
        if (indexes.isEmpty()) {
            return;
        }
        block.awaitFetch();
        WorkMeter.runComputation(() -> {
            try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                    VectorSchemaRoot rows =
                            block.readStoredRows(block.getTableSchema().columns(), allocator)) {
                reader.accept(rows);
            }
        });
    }

    /** Like {@link #hashRows(RowBlock, BitSet, ObjIntConsumer)} with other hashes, of 64 bits. It works by column, which is several times as fast. */
    void hashColumns(RowBlock block, BitSet indexes, HashConsumer consumer) {
        readRows(block, indexes, rows -> {
            List<ArrowArray> columns = listColumns(rows);
            for (int start = indexes.nextSetBit(0); start >= 0; start = indexes.nextSetBit(start + BATCH_ROW_COUNT)) {
                int firstRow = start;
                int[] batch = indexes.get(start, start + BATCH_ROW_COUNT).stream()
                        .map(row -> firstRow + row)
                        .toArray();
                long[] hashes = new long[batch.length];
                columns.forEach(column -> addColumn(column, batch, hashes));
                for (int index = 0; index < batch.length; index++) {
                    consumer.acceptHash(hashes[index], batch[index]);
                }
            }
        });
    }

    /** A row's hash is the sum of those of its values. A null adds nothing, because another block may lack the column. */
    private void addColumn(ArrowArray column, int[] rows, long[] hashes) {
        Hasher64 hasher = Hashing.xxh3_64(
                seed ^ Hashing.xxh3_64(seed).hashCharsToLong(column.field().getName()));
        int bitWidth =
                column.children().isEmpty() && !column.isVariableWidth() ? ArrowTypes.getBitWidth(column.getType()) : 0;
        WorkMeter.recordWork(16L * rows.length);
        for (int index = 0; index < rows.length; index++) {
            int row = rows[index];
            if (column.isNull(row)) {
                continue;
            }
            if (bitWidth == Long.SIZE) {
                hashes[index] += hasher.hashLongToLong(column.getValues().getLong(Long.BYTES * row));
            } else if (bitWidth == Integer.SIZE) {
                hashes[index] += hasher.hashIntToLong(column.getValues().getInt(Integer.BYTES * row));
            } else if (column.children().isEmpty()) {
                hashes[index] += hasher.hashBytesToLong(column.getBytes(row));
            } else {
                WorkMeter.recordWork(0);
                stream.reset();
                putValue(column, row);
                hashes[index] += hasher.hashLongToLong(stream.getAsLong());
            }
        }
    }

    private static List<ArrowArray> listColumns(VectorSchemaRoot rows) {
        return rows.getFieldVectors().stream()
                .filter(vector -> !(vector instanceof NullVector))
                .map(ArrowArray::ofVector)
                .toList();
    }

    void hashRows(VectorSchemaRoot rows, BitSet indexes, ObjIntConsumer<HashValue128> consumer) {
        List<ArrowArray> columns = listColumns(rows);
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
