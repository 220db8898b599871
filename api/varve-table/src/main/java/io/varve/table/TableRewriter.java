package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Replaces blocks. Its commits name the removed blocks and no version, so they conflict with rewrites but never with appends. */
final class TableRewriter {
    private static final int MAX_ATTEMPTS = 20;

    private static final int MIN_STORED_BYTES = 64 << 10;

    private final Database database;
    private final Job job;
    private final WriteOptions options;
    private long readVersion;

    /** {@code deletions} returns the rows to omit from a block's replacement, or empty to keep the block. */
    private record Rewrite(
            TableSnapshot base, Iterable<BlockInfo> blocks, Function<RowBlock, Optional<BitSet>> deletions) {}

    private record Removal(TableSnapshot base, List<Long> blockIds, long deletedRowCount) {}

    TableRewriter(Database database, WriteOptions options) {
        this.database = database;
        this.job = options.newJob(database);
        this.options = options;
    }

    RewriteResult deleteRows(
            String table, TableSchema schema, List<ColumnRange> ranges, Function<RowBlock, BitSet> matcher) {
        RowSelector selector = new RowSelector(database, ranges, matcher);

        return runJob(List.of("delete", table), snapshot -> {
            TableSnapshot base = TableSnapshot.open(snapshot, table);
            base.checkColumns(schema);
            return List.of(new Rewrite(
                    base,
                    selector.selectBlocks(base),
                    block -> Optional.of(selector.selectRows(block)).filter(rows -> !rows.isEmpty())));
        });
    }

    RewriteResult compactTables(List<String> tables) {
        return runJob(Stream.concat(Stream.of("compact"), tables.stream()).toList(), snapshot -> {
            List<Rewrite> rewrites = new ArrayList<>();
            int remainingCount = Table.MAX_MERGED_BLOCKS;
            for (String table : new LinkedHashSet<>(tables)) {
                TableSnapshot base = TableSnapshot.open(snapshot, table);
                List<BlockInfo> blocks = selectSmallBlocks(base, remainingCount);
                if (!blocks.isEmpty() && rewrites.size() < Limits.MAX_TABLES_PER_COMMIT) {
                    rewrites.add(new Rewrite(base, blocks, block -> Optional.of(new BitSet())));
                    remainingCount -= blocks.size();
                }
            }
            return rewrites;
        });
    }

    private RewriteResult runJob(List<String> arguments, Function<Snapshot, List<Rewrite>> planner) {
        job.runOnce(options.addOffsetsTo(arguments), () -> retryOnConflict(planner));
        return RewriteResult.fromJob(job, readVersion);
    }

    private Optional<CommitResult> retryOnConflict(Function<Snapshot, List<Rewrite>> planner) {
        job.enableConflictRetries();
        for (int attempt = 1; ; attempt++) {
            Snapshot snapshot = database.getSnapshot();
            readVersion = snapshot.getVersion();
            try (PendingBlocks replacements = new PendingBlocks(job)) {
                List<Removal> removals = planner.apply(snapshot).stream()
                        .map(rewrite -> rewriteBlocks(rewrite, replacements))
                        .filter(removal -> !removal.blockIds().isEmpty())
                        .toList();
                return removals.isEmpty() && options.offsets().isEmpty()
                        ? Optional.empty()
                        : Optional.of(sendCommit(removals, replacements));
            } catch (RejectedException e) {
                if (!Failures.isConflict(e.getCode()) || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private CommitResult sendCommit(List<Removal> removals, PendingBlocks replacements) {
        CommitBuilder commit = options.applyTo(replacements.newCommit());
        for (Removal removal : removals) {
            String table = removal.base().getName();
            commit.expectTableMetadata(table, removal.base().getMetadata());
            removal.blockIds().forEach(blockId -> commit.removeBlock(table, blockId));
        }
        job.setResult(RewriteResult.encodeCounts(
                removals.stream().mapToLong(Removal::deletedRowCount).sum(),
                removals.stream()
                        .mapToLong(removal -> removal.blockIds().size())
                        .sum()));
        return commit.commit();
    }

    private static Removal rewriteBlocks(Rewrite rewrite, PendingBlocks replacements) {
        TableSnapshot base = rewrite.base();
        List<Long> blockIds = new ArrayList<>();
        long deletedRowCount = 0;
        try (BufferAllocator allocator = new RootAllocator();
                BlockWriter writer = new BlockWriter(
                        base.getSchema(),
                        base.mapToStoredColumns(base.getSchema()),
                        block -> replacements.addBlock(base.getName(), block))) {
            for (RowBlock block : base.readBlocks(rewrite.blocks())) {
                Optional<BitSet> deletedRows = rewrite.deletions().apply(block);
                if (deletedRows.isPresent()) {
                    blockIds.add(block.getInfo().getId());
                    deletedRowCount +=
                            deletedRows.get().get(0, block.getRowCount()).cardinality();
                    try (VectorSchemaRoot rows =
                            block.readSparseRows(base.getSchema().columns(), allocator)) {
                        ArrowRows.forEachSlice(
                                rows,
                                base.getSchema(),
                                allocator,
                                (slice, start) -> writer.writeRowsExcept(
                                        slice, deletedRows.get().get(start, start + slice.getRowCount())));
                    }
                }
            }
            writer.flushBlocks();
        }
        return new Removal(base, blockIds, deletedRowCount);
    }

    private static List<BlockInfo> selectSmallBlocks(TableSnapshot base, int maxCount) {
        List<BlockInfo> blocks = new ArrayList<>();
        for (BlockInfo block : base.listBlocks(List.of())) {
            if (blocks.size() == maxCount) {
                break;
            }
            if (block.getUncompressedSize() < BlockBuilder.TARGET_BYTES / 2) {
                blocks.add(block);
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
