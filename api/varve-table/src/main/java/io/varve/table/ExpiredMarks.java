package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Rewrites the blocks of one table whose marked rows only expired versions show, so that a retention policy erases those rows too. They are the
 * blocks with a mark in the oldest retained version, so each is rewritten at most once in a retention. One thread at a time may use it.
 */
public final class ExpiredMarks {
    private static final int WINDOW_BLOCK_COUNT = 10_000;

    /** That of the last complete pass, and that with which the current one began. */
    private long finishedHorizon;

    private long firstHorizon;
    private long nextBlockId;

    /** Continues a pass through the blocks from {@code minBlockId} on of {@code horizon}, the oldest retained version. It throws what {@link CompactionStep#runStep} does. */
    public CompactionStep runStep(
            Database database, String table, long horizon, long minBlockId, WriteOptions options) {
        if (nextBlockId == 0) {
            if (horizon == finishedHorizon) {
                return new CompactionStep(0, 0, false);
            }
            firstHorizon = horizon;
            nextBlockId = Math.max(1, minBlockId);
        }
        List<BlockInfo> listed = TableSnapshot.find(database.getSnapshot(horizon), table)
                .map(oldest -> oldest.listBlocksFrom(nextBlockId)
                        .limit(WINDOW_BLOCK_COUNT)
                        .toList())
                .orElse(List.of());
        Set<Long> markedIds = listed.stream()
                .filter(block -> block.getMarkedRowCount() > 0)
                .map(BlockInfo::getId)
                .collect(Collectors.toSet());
        long followingId = listed.size() == WINDOW_BLOCK_COUNT
                ? listed.get(listed.size() - 1).getId() + 1
                : 0;
        Set<Long> selectedIds = new HashSet<>();
        long byteCount = 0;
        for (BlockInfo block : database.getSnapshot().findBlocks(table, markedIds)) {
            if (selectedIds.size() == CompactionStep.MAX_BLOCK_COUNT
                    || byteCount >= CompactionStep.MAX_UNCOMPRESSED_BYTES) {
                followingId = block.getId();
                break;
            }
            selectedIds.add(block.getId());
            byteCount += block.getUncompressedSize();
        }
        CompactionStep step = new CompactionStep(0, 0, followingId != 0);
        if (!selectedIds.isEmpty()) {
            try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
                transaction.removeMarkedRows(List.of(table));
                transaction.getRewriter().restrictMarkedBlocks(selectedIds);
                RewriteResult result = transaction.commit(options);
                step = new CompactionStep(result.removedBlockCount(), result.addedBlockCount(), step.hasMore());
            }
        }
        nextBlockId = followingId;
        finishedHorizon = step.hasMore() ? finishedHorizon : firstHorizon;
        return step;
    }
}
