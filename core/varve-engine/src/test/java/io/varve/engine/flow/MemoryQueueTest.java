package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryQueueTest {
    private static final long MEBIBYTE = 1 << 20;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);

    /** The stage has 100 MiB. */
    private final MemoryPool pool = new MemoryPool(200 * MEBIBYTE);

    private final MemoryQueue queue = pool.getQueue(Stage.MAINTENANCE);
    private final MemoryQueue.Account first = queue.newAccount();
    private final MemoryQueue.Account second = queue.newAccount();

    @Test
    void oversizedStepsRunOneAtATimeAndSmallOnesPassThem() {
        assertThat(first.tryAddBytes(300 * MEBIBYTE)).isTrue();
        CompletableFuture<Void> waiter = second.awaitBytes(300 * MEBIBYTE, environment);
        assertThat(queue.runStep(MEBIBYTE, environment, () -> CompletableFuture.completedFuture(1)))
                .isCompleted();
        environment.runFor(Duration.ofSeconds(1));
        assertThat(waiter).isNotDone();

        first.addBytes(-300 * MEBIBYTE);
        environment.await(waiter);
        assertThat(pool.getUsedBytes(Stage.MAINTENANCE)).isEqualTo(300 * MEBIBYTE);
    }

    @Test
    void accountsThatWaitWhileTheyHoldTheWholeStageDoNotDeadlock() {
        first.addBytes(150 * MEBIBYTE);
        second.addBytes(150 * MEBIBYTE);
        CompletableFuture<Void> firstWaiter = first.awaitBytes(10 * MEBIBYTE, environment);
        CompletableFuture<Void> secondWaiter = second.awaitBytes(10 * MEBIBYTE, environment);

        environment.await(firstWaiter);
        assertThat(secondWaiter).isNotDone();
        first.addBytes(-160 * MEBIBYTE);
        environment.await(secondWaiter);
    }

    @Test
    void maintenanceLeavesFreeBytesToTheMemoryTables() {
        pool.addBytes(Stage.MEMORY_TABLES, 60 * MEBIBYTE);
        for (int index = 0; index < 100; index++) {
            queue.runStep(2 * MEBIBYTE, environment, CompletableFuture::new);
        }
        environment.runFor(Duration.ofSeconds(10));

        assertThat(pool.getUsedBytes(Stage.MAINTENANCE)).isGreaterThan(30 * MEBIBYTE);
        assertThat(pool.getFreeBytes(Stage.MEMORY_TABLES)).isGreaterThan(30 * MEBIBYTE);
    }

    @Test
    void usedBytesReduceTheLimitOfOtherStages() {
        long freeBytes = pool.getFreeBytes(Stage.REQUESTS);
        first.addBytes(50 * MEBIBYTE);
        assertThat(pool.getFreeBytes(Stage.REQUESTS)).isEqualTo(freeBytes - 50 * MEBIBYTE);
    }
}
