package io.varve.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.varve.bench.load.LoggedOperation.Kind;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LifecycleTest {
    private static final BlockSizes SIZES = new BlockSizes(BlockSizes.Shape.MIXED, 64 << 10, BlockSizes.MAX_BYTES);

    @Test
    void scheduleHasTheSizeMixAndOneReadForEachCommit() {
        Traffic traffic = Traffic.ofAppends(10_000, 100, SIZES).withLifecycle(new Lifecycle(0, 10, 1));
        OperationLog log = Schedule.createLog(
                new LoadSpec(traffic, new Window(0, 20_000_000), 1, 1, "test", 1), 0, new SplittableRandom(1));

        assertCount(log, operation -> operation.getNominalBytes() == 64 << 10, 180_000);
        assertCount(log, operation -> operation.getNominalBytes() > 64 << 10, 20_000);
        assertCount(log, operation -> operation.getNominalBytes() > 512 << 10, 2000);
        assertCount(log, operation -> operation.getKind() == Kind.RECENT_BLOCK_READ, 180_000);
        assertCount(log, operation -> operation.getKind() == Kind.LIVE_BLOCK_READ, 20_000);
        IntSummaryStatistics sizes = log.stream()
                .filter(LoggedOperation::isCommit)
                .mapToInt(LoggedOperation::getNominalBytes)
                .summaryStatistics();
        assertThat(sizes.getAverage()).isCloseTo(SIZES.getMeanBytes(), withinPercentage(2));
        assertThat(sizes.getMax()).isBetween(4_000_000, BlockSizes.MAX_BYTES);
    }

    @Test
    void eachCommitRemovesTheOldestBlockOnceALifetimeOfBlocksIsLive() {
        LiveBlocks blocks = new LiveBlocks(Traffic.ofAppends(2, 1, SIZES).withLifecycle(new Lifecycle(0, 3, 0)), 2);
        OperationLog log = new OperationLog();

        long[] removedIds = LongStream.rangeClosed(1, 6)
                .map(blockId -> {
                    long removedId = blocks.takeOldestBlock(0);
                    LoggedOperation commit = log.appendOperation();
                    commit.setReceipt(blockId, blockId);
                    blocks.addBlock(commit);
                    return removedId;
                })
                .toArray();

        assertThat(removedIds).containsExactly(0, 0, 0, 1, 2, 3);
        assertThat(log).map(blocks::containsBlock).containsExactly(false, false, false, true, true, true);
    }

    private static void assertCount(OperationLog log, Predicate<LoggedOperation> filter, long expectedCount) {
        assertThat(log.stream().filter(filter).count()).isCloseTo(expectedCount, withinPercentage(5));
    }
}
