package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.protocol.v1.FailureCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Replaces blocks. Its commits name the removed blocks and no version, so they conflict with rewrites but never with appends. */
final class TableRewriter {
    private static final int MAX_ATTEMPTS = 20;

    private static final int MIN_STORED_BYTES = 64 << 10;

    private final Database database;
    private final String table;
    private final WriteOptions options;

    TableRewriter(Database database, String table, WriteOptions options) {
        this.database = database;
        this.table = table;
        this.options = options;
    }

    RewriteResult deleteRows(TableSchema schema, List<ColumnRange> ranges, Function<RowBlock, BitSet> matcher) {
        return retryOnConflict(base -> {
            base.checkColumns(schema);
            return rewriteBlocks(
                    base,
                    base.listBlocks(ranges),
                    block -> Optional.of(matcher.apply(block)).filter(rows -> !rows.isEmpty()));
        });
    }

    RewriteResult compactBlocks() {
        return retryOnConflict(
                base -> rewriteBlocks(base, selectSmallBlocks(base), block -> Optional.of(new BitSet())));
    }

    private RewriteResult retryOnConflict(Function<TableSnapshot, RewriteResult> rewrite) {
        for (int attempt = 1; ; attempt++) {
            try {
                return rewrite.apply(TableSnapshot.open(database.getSnapshot(), table));
            } catch (RejectedException e) {
                if (e.getCode() != FailureCode.BLOCK_NOT_FOUND || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** {@code deletions} returns the rows to omit from a block's replacement, or empty to keep the block. */
    private RewriteResult rewriteBlocks(
            TableSnapshot base, Iterable<BlockInfo> blocks, Function<RowBlock, Optional<BitSet>> deletions) {
        try (BufferAllocator allocator = new RootAllocator();
                TableAppender appender = new TableAppender(database, table, base, base.getSchema(), null)) {
            long removedRowCount = 0;
            for (RowBlock block : base.readBlocks(blocks)) {
                Optional<BitSet> deletedRows = deletions.apply(block);
                if (deletedRows.isPresent()) {
                    appender.removeBlock(block.getInfo().getId());
                    removedRowCount += block.getRowCount();
                    try (VectorSchemaRoot rows = block.readRows(base.getSchema().columns(), allocator)) {
                        appendRemainingRows(rows, deletedRows.get(), appender, allocator);
                    }
                }
            }
            if (appender.getRemovedBlockCount() == 0) {
                return new RewriteResult(base.getVersion(), 0, 0, 0);
            }
            CommitResult commit = appender.commit(options);
            return new RewriteResult(
                    commit.version(),
                    removedRowCount - appender.getRowCount(),
                    appender.getRemovedBlockCount(),
                    commit.addedBlockCount());
        }
    }

    private static void appendRemainingRows(
            VectorSchemaRoot rows, BitSet deletedRows, TableAppender appender, BufferAllocator allocator) {
        if (deletedRows.isEmpty()) {
            appender.appendRows(rows);
            return;
        }
        int[] indexes = IntStream.range(0, rows.getRowCount())
                .filter(row -> !deletedRows.get(row))
                .toArray();
        try (VectorSchemaRoot remaining = VectorSchemaRoot.create(rows.getSchema(), allocator)) {
            for (int column = 0; column < rows.getFieldVectors().size(); column++) {
                FieldVector source = rows.getVector(column);
                FieldVector target = remaining.getVector(column);
                for (int row = 0; row < indexes.length; row++) {
                    target.copyFromSafe(indexes[row], row, source);
                }
            }
            remaining.setRowCount(indexes.length);
            appender.appendRows(remaining);
        }
    }

    private static List<BlockInfo> selectSmallBlocks(TableSnapshot base) {
        List<BlockInfo> blocks = new ArrayList<>();
        for (BlockInfo block : base.listBlocks(List.of())) {
            if (block.getUncompressedSize() < BlockBuilder.TARGET_BYTES / 2) {
                blocks.add(block);
            }
            if (blocks.size() == Table.MAX_MERGED_BLOCKS) {
                break;
            }
        }
        // A block of the usual size is rewritten only to grow by half, which bounds write amplification.
        long totalBytes = blocks.stream().mapToLong(BlockInfo::getStoredSize).sum();
        for (BlockInfo block : blocks.stream()
                .sorted(Comparator.comparingInt(BlockInfo::getStoredSize).reversed())
                .toList()) {
            if (block.getStoredSize() < MIN_STORED_BYTES || 3L * block.getStoredSize() <= 2 * totalBytes) {
                break;
            }
            blocks.remove(block);
            totalBytes -= block.getStoredSize();
        }
        return blocks.size() < 2 ? List.of() : blocks;
    }
}
