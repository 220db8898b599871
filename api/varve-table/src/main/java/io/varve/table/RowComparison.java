package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs equal rows of two sets of blocks, which leaves each with the rows that the other lacks. It is a hash join in bounded memory: it hashes
 * a chunk of the smaller side, and reads the other side, from where the previous chunk ended, until each row of the chunk has a partner. Copies
 * keep the order of their rows, so a delete reads each block about once. A chunk with a row that has no partner reads all of the other side.
 */
final class RowComparison {
    private static final int MAX_CHUNK_ROW_COUNT = 1 << 24;

    /** Some blocks of one version, and their rows without a partner. */
    static final class Side {
        private final TableSnapshot table;
        private final Collection<Long> blockIds;

        /** A block without an entry has all of its rows. */
        private final Map<Long, RowSet> unpairedRows = new HashMap<>();

        private int blockCount;
        private long rowCount;

        Side(TableSnapshot table, Collection<Long> blockIds) {
            this.table = table;
            this.blockIds = blockIds;
        }

        /** Reads {@code columns} of the rows without a partner. */
        Iterable<RowBlock> readUnpairedRows(List<Column> columns) {
            Collection<Long> ids = Collections2.filter(
                    blockIds,
                    id -> !unpairedRows.containsKey(id) || !unpairedRows.get(id).isEmpty());
            return Iterables.transform(
                    table.readBlocks(table.streamBlocks(ids), columns),
                    block -> unpairedRows.containsKey(block.getInfo().getId())
                            ? block.selectRows(getUnpairedRows(block.getInfo().getId(), block.getRowCount()))
                            : block);
        }

        private void countRows() {
            for (BlockInfo block : table.streamBlocks(blockIds)) {
                blockCount++;
                rowCount += BlockStatistics.ofBlock(table.getName(), block).rowCount();
            }
        }

        private Iterable<RowBlock> readAllRows() {
            return table.readBlocks(table.streamBlocks(blockIds));
        }

        private BitSet getUnpairedRows(long blockId, int blockRowCount) {
            RowSet rows = unpairedRows.get(blockId);
            return rows == null ? RowIndexes.invert(new BitSet(), blockRowCount) : rows.toBitSet();
        }

        private void setUnpairedRows(long blockId, BitSet rows) {
            RowSet previous = unpairedRows.put(blockId, RowSet.copyOf(rows));
            WorkMeter.releaseBytes(previous == null ? 0 : previous.getHeapBytes());
        }
    }

    /** The rows from {@code startRow} to before {@code endRow} of a block with {@code rowCount} rows. */
    private record RowRange(long blockId, int rowCount, int startRow, int endRow) {}

    private final Side hashedSide;
    private final Side probedSide;
    private final Iterator<RowBlock> probedBlocks;
    private final RowHashes rowHashes = new RowHashes();

    // The current chunk, whose hashes are in the order of its ranges.
    private final List<RowRange> ranges = new ArrayList<>();
    private final long[] hashes;
    private final HashCounts unpairedHashes;
    private int hashCount;

    private @Nullable RowBlock probedBlock;

    private RowComparison(Side hashedSide, Side probedSide, long maxChunkBytes) {
        this.hashedSide = hashedSide;
        this.probedSide = probedSide;
        probedBlocks = Iterators.cycle(probedSide.readAllRows());
        int capacity = (int) Math.min(
                Math.min(hashedSide.rowCount, MAX_CHUNK_ROW_COUNT),
                maxChunkBytes / (Long.BYTES + HashCounts.BYTES_PER_HASH));
        WorkMeter.reserveBytes((long) Long.BYTES * capacity);
        hashes = new long[capacity];
        unpairedHashes = new HashCounts(capacity);
    }

    /** Both sides must have one schema. Equal rows are interchangeable. */
    static void pairRows(Side first, Side second) {
        if (first.blockIds.isEmpty() || second.blockIds.isEmpty()) {
            return;
        }
        first.countRows();
        second.countRows();
        boolean hashesFirst = first.rowCount < second.rowCount;
        WorkMeter.runScoped(() -> new RowComparison(
                        hashesFirst ? first : second, hashesFirst ? second : first, WorkMeter.getMaxBytes() / 8)
                .pairAllRows());
        WorkMeter.reserveBytes(Stream.of(first, second)
                .flatMap(side -> side.unpairedRows.values().stream())
                .mapToLong(RowSet::getHeapBytes)
                .sum());
    }

    private RowComparison pairAllRows() {
        for (RowBlock block : hashedSide.readAllRows()) {
            for (int startRow = 0; startRow < block.getRowCount(); ) {
                int endRow = startRow + Math.min(block.getRowCount() - startRow, hashes.length - hashCount);
                BitSet rows = new BitSet();
                rows.set(startRow, endRow);
                rowHashes.hashColumns(block, rows, (hash, row) -> {
                    hashes[hashCount++] = hash;
                    unpairedHashes.addHash(hash);
                });
                ranges.add(new RowRange(block.getInfo().getId(), block.getRowCount(), startRow, endRow));
                startRow = endRow;
                if (hashCount == hashes.length) {
                    pairChunk();
                }
            }
        }
        pairChunk();
        return this;
    }

    private void pairChunk() {
        for (int count = 0; count < probedSide.blockCount && !unpairedHashes.isEmpty(); count++) {
            if (count > 0 || probedBlock == null) {
                probedBlock = probedBlocks.next();
            }
            RowBlock block = requireNonNull(probedBlock);
            BitSet rows = probedSide.getUnpairedRows(block.getInfo().getId(), block.getRowCount());
            BitSet pairedRows = new BitSet();
            rowHashes.hashColumns(block, rows, (hash, row) -> pairedRows.set(row, unpairedHashes.removeHash(hash)));
            if (!pairedRows.isEmpty()) {
                probedSide.setUnpairedRows(block.getInfo().getId(), RowIndexes.subtract(rows, pairedRows));
            }
        }
        WorkMeter.runComputation(this::recordChunk);
    }

    private void recordChunk() {
        int hashIndex = 0;
        for (RowRange range : ranges) {
            BitSet rows = hashedSide.getUnpairedRows(range.blockId(), range.rowCount());
            for (int row = range.startRow(); row < range.endRow(); row++, hashIndex++) {
                rows.set(row, !unpairedHashes.isEmpty() && unpairedHashes.removeHash(hashes[hashIndex]));
            }
            WorkMeter.recordWork(range.endRow() - range.startRow());
            hashedSide.setUnpairedRows(range.blockId(), rows);
        }
        ranges.clear();
        unpairedHashes.clear();
        hashCount = 0;
    }
}
