package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;
import static java.util.Objects.requireNonNull;

import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/**
 * Finds a key after which none of the {@link ScanFilter.TopRows} comes: the last of the first keys among any rows that it reads.
 * Bounds alone cannot prove such a key, because a block may hold nulls and marked rows.
 *
 * <p>It reads the column from the blocks whose bounds start first, until the next one starts after that key. For the latest 20 rows
 * of a table in time order, that is one block. In a table without order it is about 20, and their key excludes all others.
 * Under a filter, only the rows that provably match count.
 */
final class TopRowSearch {
    private static final int MAX_ROW_COUNT = 100_000;
    private static final int MAX_BLOCK_COUNT = 256;
    private static final int KEY_OVERHEAD_BYTES = 32;
    private static final int FILTERED_SHARE_DIVISOR = 4;

    /** With fewer blocks, the search costs about what it saves. */
    private static final int MIN_BLOCK_COUNT = 3;

    private final TableSnapshot table;
    private final Column column;
    private final String storedName;
    private final ScanFilter.TopRows topRows;
    private final PlanRows rows;
    private final LongAdder scannedBytes;
    private final Comparator<byte[]> order;

    /** The first keys so far, with the last of them at the head. */
    private final Queue<byte[]> topKeys;

    @SuppressWarnings("ArrayRecordComponent") // Candidates are never compared for equality.
    private record Candidate(BlockInfo block, byte[] firstKey) {}

    /** The type of {@code column} {@linkplain SortKeys#hasKeys has keys}. */
    TopRowSearch(
            TableSnapshot table, Column column, ScanFilter.TopRows topRows, PlanRows rows, LongAdder scannedBytes) {
        this.rows = rows;
        this.table = table;
        this.column = column;
        storedName = table.mapToStoredColumns(TableSchema.of(column)).get(0).name();
        this.topRows = topRows;
        this.scannedBytes = scannedBytes;
        order = topRows.isDescending() ? KEY_ORDER.reversed() : KEY_ORDER;
        topKeys = new PriorityQueue<>(order.reversed());
    }

    /** Returns the stored column to which the key applies. Blocks from before a widening have another. */
    String getStoredName() {
        return storedName;
    }

    Optional<byte[]> findLastKey() {
        List<Candidate> candidates = topRows.rowCount() > MAX_ROW_COUNT ? List.of() : listCandidates();
        // Growing batches take few round trips, and read few blocks in vain.
        for (int start = 0; start < candidates.size(); start = 4 * start + 1) {
            List<BlockInfo> batch = candidates.subList(start, Math.min(candidates.size(), 4 * start + 1)).stream()
                    .filter(candidate -> isAmongTopKeys(candidate.firstKey()))
                    .map(Candidate::block)
                    .toList();
            rows.readColumn(table, batch, column, scannedBytes, this::addKeys);
        }
        return topKeys.size() == topRows.rowCount() ? Optional.of(topKeys.element()) : Optional.empty();
    }

    private boolean isAmongTopKeys(byte[] key) {
        return topKeys.size() < topRows.rowCount() || order.compare(key, topKeys.element()) < 0;
    }

    private void addKeys(ArrowArray array, IntFunction<PlanPredicate.Result> results) {
        IntFunction<byte[]> encoder = requireNonNull(SortKeys.createKeyEncoder(array));
        WorkMeter.recordWork(32L * array.length());
        for (int index = 0; index < array.length(); index++) {
            // Rows are usually ascending, and starting with the top ones spares the queue.
            int row = topRows.isDescending() ? array.length() - 1 - index : index;
            byte[] key = array.isNull(row) ? null : encoder.apply(row);
            if (key != null && isAmongTopKeys(key) && results.apply(row) == PlanPredicate.Result.TRUE) {
                WorkMeter.reserveBytes(KEY_OVERHEAD_BYTES + key.length);
                topKeys.add(key);
                if (topKeys.size() > topRows.rowCount()) {
                    WorkMeter.releaseBytes(KEY_OVERHEAD_BYTES + topKeys.remove().length);
                }
            }
        }
    }

    /** Returns the blocks that start first, in that order, or none if the search could skip little. */
    private List<Candidate> listCandidates() {
        Comparator<Candidate> candidateOrder = Comparator.comparing(Candidate::firstKey, order);
        Queue<Candidate> candidates = new PriorityQueue<>(candidateOrder.reversed());
        long rowCount = 0;
        long blockCount = 0;
        for (BlockInfo block : rows.streamBlocks(table)) {
            BlockStatistics statistics = BlockStatistics.ofBlock(table.getName(), block);
            List<byte[]> keys = statistics.bounds().get(storedName);
            if (keys != null && KEY_ORDER.compare(keys.get(0), keys.get(1)) <= 0 && statistics.rowCount() > 0) {
                rowCount += statistics.rowCount();
                blockCount++;
                candidates.add(
                        new Candidate(BlockMemory.reserveBlock(block), keys.get(topRows.isDescending() ? 1 : 0)));
                if (candidates.size() > MAX_BLOCK_COUNT) {
                    BlockMemory.releaseBlock(candidates.remove().block());
                }
            }
        }
        // A filter may match too few rows, and the query then reads these blocks again.
        long maxCount = rows.equals(PlanRows.ALL) ? blockCount : 1 + blockCount / FILTERED_SHARE_DIVISOR;
        return candidates.size() < MIN_BLOCK_COUNT || rowCount < 2 * topRows.rowCount()
                ? List.of()
                : candidates.stream().sorted(candidateOrder).limit(maxCount).toList();
    }
}
