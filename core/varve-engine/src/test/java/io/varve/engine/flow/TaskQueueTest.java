package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.FailureCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pool is that of the smallest heap, in which one task may have 32 MiB. */
@Timeout(60)
class TaskQueueTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    @AutoClose
    private final SystemEnvironment environment = new SystemEnvironment("task-queue-test", 1, 2);

    private final FlowControl flowControl = new FlowControl(environment, 64 * MEBIBYTE);
    private final MemoryPool pool = flowControl.memoryPool();

    @Test
    void tasksThatOutgrowTheStageTogetherAllFinish() {
        CountDownLatch started = new CountDownLatch(4);
        AtomicInteger runCount = new AtomicInteger();
        List<CompletableFuture<Long>> tasks = IntStream.range(0, 64)
                .mapToObj(index -> newTask("tenant" + index % 4).runBlocking(0, () -> {
                    runCount.incrementAndGet();
                    started.countDown();
                    Uninterruptibles.awaitUninterruptibly(started);
                    WorkMeter.reserveBytes(30 * MEBIBYTE);
                    return pool.getUsedBytes(Stage.TABLE_WORK);
                }))
                .toList();

        assertThat(Futures.collectResults(tasks).join()).allMatch(usedBytes -> usedBytes <= 32 * MEBIBYTE);
        assertThat(runCount.get()).isBetween(65, 128);
        assertThat(pool.getUsedBytes(Stage.TABLE_WORK)).isZero();
    }

    @Test
    void taskThatCanNeverFitIsTooLargeOnAnIdleNode() {
        CompletableFuture<Boolean> task = newTask("tenant").runBlocking(0, () -> {
            WorkMeter.reserveBytes(32 * MEBIBYTE);
            return true;
        });

        assertThatThrownBy(task::join)
                .cause()
                .isInstanceOfSatisfying(
                        ShedException.class,
                        shed -> assertThat(shed.getResponse().getFailure().getCode())
                                .isEqualTo(FailureCode.TOO_LARGE));
        assertThat(pool.getUsedBytes(Stage.TABLE_WORK)).isZero();
    }

    @Test
    void largestTaskLeavesMemoryForTheRequestsOfItsDatabase() {
        pool.addBytes(Stage.REQUESTS, 1);
        pool.addBytes(Stage.REPLICAS, MEBIBYTE);
        requestGrant("tenant", 32).join();

        assertThat(pool.newReservation(Stage.REQUESTS, "tenant").tryResize(MEBIBYTE))
                .isTrue();
    }

    @Test
    void backlogOfOneOwnerDelaysNoOther() {
        List<CompletableFuture<TaskQueue.Grant>> backlog = IntStream.range(0, 64)
                .mapToObj(index -> requestGrant("tenant", 8))
                .toList();

        assertThat(backlog).filteredOn(CompletableFuture::isDone).hasSize(2);
        assertThat(requestGrant("neighbor", 8)).isDone();
    }

    @Test
    @ExpectedToFail(value = "Nothing preempts the grant of a running task", withExceptions = CompletionException.class)
    void longTaskDoesNotBlockALargeTaskOfAnotherOwner() {
        CountDownLatch reserved = new CountDownLatch(1);
        CountDownLatch neighborEnded = new CountDownLatch(1);
        CompletableFuture<Boolean> longTask = newTask("tenant").runBlocking(0, () -> {
            WorkMeter.reserveBytes(17 * MEBIBYTE);
            reserved.countDown();
            while (!Uninterruptibles.awaitUninterruptibly(neighborEnded, 10, TimeUnit.MILLISECONDS)) {
                WorkMeter.recordWork(MEBIBYTE);
            }
            return true;
        });
        Uninterruptibles.awaitUninterruptibly(reserved);

        CompletableFuture<Boolean> neighborTask = flowControl
                .newTask("neighbor", QueuedWork.Lane.BULK, TimeUnit.SECONDS.toNanos(3))
                .runBlocking(26 * MEBIBYTE, () -> true)
                .whenComplete((result, error) -> neighborEnded.countDown());

        assertThat(longTask.join()).isTrue();
        assertThat(neighborTask.join()).isTrue();
    }

    @Test
    void smallTasksDoNotStarveALargeOne() {
        TaskQueue.Grant first = requestGrant("small", 2).join();
        CompletableFuture<TaskQueue.Grant> large = requestGrant("large", 32);
        CompletableFuture<TaskQueue.Grant> second = requestGrant("small", 2);
        assertThat(List.of(large, second)).noneMatch(CompletableFuture::isDone);

        first.release();
        large.join().release();
        second.join().release();
    }

    @Test
    void waitEndsAtTheDeadline() {
        requestGrant("tenant", 32).join();
        CompletableFuture<Boolean> task = flowControl
                .newTask("neighbor", QueuedWork.Lane.BULK, TimeUnit.MILLISECONDS.toNanos(1))
                .runBlocking(0, () -> true);

        assertThatThrownBy(task::join).hasCauseInstanceOf(ShedException.class).hasMessageContaining("timeout_ms");
    }

    private TenantTask newTask(String owner) {
        return flowControl.newTask(owner, QueuedWork.Lane.BULK, HOUR_NANOS);
    }

    private CompletableFuture<TaskQueue.Grant> requestGrant(String owner, int mebibytes) {
        return flowControl
                .taskQueue()
                .requestGrant(owner, mebibytes * MEBIBYTE, environment.nanoTime() + HOUR_NANOS, /* isRestart= */ false);
    }
}
