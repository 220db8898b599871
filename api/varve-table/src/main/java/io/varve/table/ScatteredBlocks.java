package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the blocks of earlier corrections that an upsert merges in its own commit. Each scattered upsert adds a small block whose bounds span the
 * table, so without a compaction every query would soon read hundreds of them (journal/clustering.md).
 */
final class ScatteredBlocks {
    /** With a lower count, every upsert would copy rows. */
    private static final int MIN_BLOCK_COUNT = 3;

    static final int MAX_BLOCK_COUNT = 64;
    private static final int MAX_LISTED_COUNT = 1000;
    private static final int MAX_BLOCK_BYTES = BlockBuilder.TARGET_BYTES / 4 * 3;

    /** The {@linkplain KeyDistribution width} from which a block is scattered. */
    private static final long MIN_WIDTH_BYTES = 4L * BlockBuilder.TARGET_BYTES;

    private final TableSnapshot table;
    private final KeyDistribution.Sampler sampler = new KeyDistribution.Sampler();
    private final List<BlockInfo> smallBlocks = new ArrayList<>();

    ScatteredBlocks(TableSnapshot table) {
        this.table = table;
    }

    /** It must get all blocks of the table, in order. */
    void addBlock(BlockInfo block, BlockStatistics statistics) {
        sampler.addBlock(statistics, block.getUncompressedSize());
        if (block.getUncompressedSize() < MAX_BLOCK_BYTES
                && !table.isShared(block.getId())
                && smallBlocks.size() < MAX_LISTED_COUNT) {
            smallBlocks.add(BlockMemory.reserveBlock(block));
        }
    }

    /** Returns blocks whose rows fit in one, or none. */
    List<BlockInfo> selectBlocks() {
        if (smallBlocks.size() < MIN_BLOCK_COUNT) {
            return List.of();
        }
        List<BlockInfo> scattered = sampler.findClusteredColumn(
                        table.getStoredSchema().listStoredColumns())
                .map(column -> smallBlocks.stream()
                        .filter(block -> isScattered(block, column))
                        .toList())
                .orElse(List.of());
        List<BlockInfo> selected = new ArrayList<>();
        long byteCount = 0;
        for (BlockInfo block : scattered) {
            if (selected.size() < MAX_BLOCK_COUNT
                    && byteCount + block.getUncompressedSize() <= BlockBuilder.TARGET_BYTES) {
                selected.add(block);
                byteCount += block.getUncompressedSize();
            }
        }
        return scattered.size() >= MIN_BLOCK_COUNT && selected.size() > 1 ? selected : List.of();
    }

    /** Beside other writers, a merge would mostly conflict with them. So there is none if {@code database} has changed since {@code version}. */
    static boolean isUncontended(Database database, long version) {
        return database.getSnapshot().getVersion() == version;
    }

    private boolean isScattered(BlockInfo block, KeyDistribution column) {
        return column.findExtent(new RowBounds(
                        BlockStatistics.ofBlock(table.getName(), block).bounds()))
                .filter(extent -> extent.getWidth() >= MIN_WIDTH_BYTES)
                .isPresent();
    }
}
