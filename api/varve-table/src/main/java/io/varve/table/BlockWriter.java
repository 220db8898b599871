package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Cuts rows into blocks, encodes them in parallel and passes them to a consumer in order, on the calling thread. */
final class BlockWriter implements AutoCloseable {
    private static final long MAX_PENDING_BLOCKS =
            Math.min(16, Runtime.getRuntime().maxMemory() / 32 / BlockBuilder.TARGET_BYTES);

    private final BufferAllocator allocator = new RootAllocator();
    private final Queue<CompletableFuture<EncodedBlock>> pendingBlocks = new ArrayDeque<>();
    private final Schema schema;
    private final Consumer<EncodedBlock> consumer;
    private BlockBuilder builder;

    BlockWriter(TableSchema tableSchema, Consumer<EncodedBlock> consumer) {
        this.consumer = consumer;
        schema = tableSchema.toArrowSchema();
        builder = new BlockBuilder(schema, allocator);
    }

    void writeRows(VectorSchemaRoot rows, boolean isImmutable) {
        List<String> actual = describeFields(rows.getSchema());
        List<String> expected = describeFields(schema);
        checkArgument(actual.equals(expected), "rows has the columns %s; expected %s", actual, expected);
        int start = 0;
        while (start < rows.getRowCount()) {
            start += builder.appendRows(rows, start, isImmutable);
            if (start < rows.getRowCount()) {
                endBlock();
                drainBlocks(MAX_PENDING_BLOCKS);
            }
        }
    }

    void flushBlocks() {
        if (!builder.isEmpty()) {
            endBlock();
        }
        drainBlocks(0);
    }

    @Override
    public void close() {
        // The encoders own memory of the allocator until they end.
        pendingBlocks.forEach(block -> block.handle((result, error) -> true).join());
        builder.close();
        allocator.close();
    }

    private static List<String> describeFields(Schema schema) {
        return schema.getFields().stream()
                .map(field -> field.getName() + ": " + field.getType())
                .toList();
    }

    private void endBlock() {
        BlockBuilder block = builder;
        builder = new BlockBuilder(schema, allocator);
        pendingBlocks.add(CompletableFuture.supplyAsync(() -> {
            try (block) {
                return EncodedBlock.encodeRows(block.buildRows());
            }
        }));
    }

    private void drainBlocks(long maxPendingCount) {
        while (pendingBlocks.size() > maxPendingCount
                || (!pendingBlocks.isEmpty() && pendingBlocks.element().isDone())) {
            consumer.accept(pendingBlocks.remove().join());
        }
    }
}
