package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.protocol.runtime.WorkMeter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rewrites the blocks of one table whose marked rows only expired versions show, so that a retention policy erases those rows too. They are the
 * blocks with a mark in the oldest retained version, so each is rewritten at most once in a retention. One thread at a time may use it.
 */
public final class ExpiredMarks {
    private static final int WINDOW_BLOCK_COUNT = 10_000;

    /** The heap of an id in a set, and in the listing of those blocks. */
    private static final int BLOCK_ID_BYTES = 96;

    /** The arguments of {@link #runStep} with which a pass began. A branch's drop lowers {@code minBlockId}. */
    private record PassStart(long horizon, long minBlockId) {}

    private PassStart finishedPass = new PassStart(0, 0);
    private PassStart currentPass = finishedPass;
    private long nextBlockId;

    /** Continues a pass through the blocks from {@code minBlockId} on of {@code horizon}, the oldest retained version. It throws what {@link CompactionStep#runStep} does. */
    public CompactionStep runStep(
            Database database, String table, long horizon, long minBlockId, WriteOptions options) {
        if (nextBlockId == 0) {
            if (horizon == finishedPass.horizon && minBlockId >= finishedPass.minBlockId) {
                return new CompactionStep(0, 0, false);
            }
            currentPass = new PassStart(horizon, minBlockId);
            nextBlockId = Math.max(1, minBlockId);
        }
        Set<Long> markedIds = new HashSet<>();
        long followingId = 0;
        int listedCount = 0;
        for (BlockInfo block : TableSnapshot.find(database.getSnapshot(horizon), table)
                .map(oldest -> oldest.streamBlocksFrom(nextBlockId, WINDOW_BLOCK_COUNT))
                .orElse(List.of())) {
            if (block.getMarkedRowCount() > 0) {
                WorkMeter.reserveBytes(BLOCK_ID_BYTES);
                markedIds.add(block.getId());
            }
            followingId = ++listedCount == WINDOW_BLOCK_COUNT ? block.getId() + 1 : 0;
        }
        Set<Long> selectedIds = new HashSet<>();
        long byteCount = 0;
        for (BlockInfo block : database.getSnapshot().findBlocks(table, markedIds)) {
            if (selectedIds.size() == CompactionStep.MAX_BLOCK_COUNT || byteCount >= CompactionStep.getMaxBytes()) {
                followingId = block.getId();
                break;
            }
            selectedIds.add(block.getId());
            byteCount += block.getUncompressedSize() + BlockMemory.estimateBytes(block);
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
        finishedPass = step.hasMore() ? finishedPass : currentPass;
        return step;
    }
}
