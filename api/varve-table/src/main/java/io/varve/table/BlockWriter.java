package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;

/** Cuts rows into blocks, encodes them in parallel and passes them to a consumer in order, on the calling thread. */
final class BlockWriter implements AutoCloseable {
    private static final long MAX_PENDING_BLOCKS =
            Math.min(16, Runtime.getRuntime().maxMemory() / 32 / BlockBuilder.TARGET_BYTES);

    private final BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
    private final Queue<CompletableFuture<EncodedBlock>> pendingBlocks = new ArrayDeque<>();
    private final TableSchema schema;
    private final List<Column> storedColumns;
    private final Consumer<EncodedBlock> consumer;
    private BlockBuilder builder;

    /** Blocks hold each column of {@code schema} as the corresponding one of {@code storedColumns}. */
    BlockWriter(TableSchema schema, List<Column> storedColumns, Consumer<EncodedBlock> consumer) {
        this.consumer = consumer;
        this.schema = schema;
        this.storedColumns = storedColumns;
        builder = new BlockBuilder(storedColumns, allocator);
    }

    void writeRows(VectorSchemaRoot rows, boolean isImmutable) {
        checkFields(schema, rows.getSchema().getFields());
        int start = 0;
        while (start < rows.getRowCount()) {
            start += builder.appendRows(rows, start, isImmutable);
            if (start < rows.getRowCount()) {
                endBlock();
            }
        }
    }

    void flushBlocks() {
        endBlock();
        drainBlocks(0);
    }

    @Override
    public void close() {
        // The encoders own memory of the allocator until they end.
        pendingBlocks.forEach(block -> block.handle((result, error) -> true).join());
        builder.close();
        allocator.close();
    }

    static void checkFields(TableSchema schema, List<Field> fields) {
        List<Column> columns = schema.columns();
        if (fields.size() != columns.size()
                || !IntStream.range(0, fields.size())
                        .allMatch(index -> columns.get(index)
                                        .name()
                                        .equals(fields.get(index).getName())
                                && ArrowTypes.hasLayout(
                                        fields.get(index), columns.get(index).type()))) {
            throw new IllegalArgumentException("rows has the columns %s; expected %s"
                    .formatted(fields, schema.toArrowSchema().getFields()));
        }
    }

    /** Makes the next row start a new block. */
    void endBlock() {
        if (builder.isEmpty()) {
            return;
        }
        BlockBuilder block = builder;
        builder = new BlockBuilder(storedColumns, allocator);
        Supplier<EncodedBlock> encoder = () -> {
            try (block) {
                return block.encodeBlock();
            }
        };
        pendingBlocks.add(
                WorkMeter.isMetered()
                        ? CompletableFuture.completedFuture(encoder.get())
                        : CompletableFuture.supplyAsync(encoder));
        drainBlocks(MAX_PENDING_BLOCKS);
    }

    private void drainBlocks(long maxPendingCount) {
        while (pendingBlocks.size() > maxPendingCount
                || (!pendingBlocks.isEmpty() && pendingBlocks.element().isDone())) {
            consumer.accept(pendingBlocks.remove().join());
        }
    }
}
