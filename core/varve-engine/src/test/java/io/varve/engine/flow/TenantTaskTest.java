package io.varve.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real worker threads, and a clock that only the simulated work advances. */
@Timeout(30)
class TenantTaskTest {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    private final AtomicLong clockNanos = new AtomicLong();
    private final ExecutorService workers = Executors.newCachedThreadPool();

    @AfterEach
    void closeWorkers() {
        workers.shutdownNow();
    }

    @Test
    void longStepYieldsTheOnlyWorkerToAnotherOwner() throws Exception {
        FlowControl flowControl = createFlowControl(1);
        AtomicBoolean hasNeighborRun = new AtomicBoolean();
        CountDownLatch restart = new CountDownLatch(2);
        CompletableFuture<String> step = flowControl
                .newTask("tenant", QueuedWork.Lane.MUTATION, 1000 * HOUR_NANOS)
                .runStep(() -> {
                    restart.countDown();
                    while (!hasNeighborRun.get()) {
                        workForOneMillisecond();
                    }
                    return "done";
                });
        restart.await();
        flowControl
                .workerQueue()
                .submitTurn("neighbor", QueuedWork.Lane.MUTATION, Long.MAX_VALUE, () -> hasNeighborRun.getAndSet(true));
        assertThat(step.get()).isEqualTo("done");
        assertThat(flowControl.memoryPool().getUsedBytes(MemoryPool.Stage.REQUESTS))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 50, 2", "4, 50, 1", "4, 500, 2"})
    void stepRestartsOnlyIfItIsLongOrNoWorkerIsIdle(int threadCount, int durationMillis, int expectedRunCount) {
        AtomicInteger runCount = new AtomicInteger();
        CompletableFuture<Integer> step = createFlowControl(threadCount)
                .newTask("tenant", QueuedWork.Lane.READ, HOUR_NANOS)
                .runStep(() -> {
                    int run = runCount.incrementAndGet();
                    IntStream.range(0, durationMillis).forEach(millisecond -> workForOneMillisecond());
                    return run;
                });
        assertThat(step.join()).isEqualTo(expectedRunCount);
    }

    @Test
    void exclusiveStepWaitsOnlyForThatOfItsOwner() throws Exception {
        FlowControl flowControl = createFlowControl(8);
        BiFunction<String, Supplier<Boolean>, CompletableFuture<Boolean>> runExclusiveStep = (owner, step) ->
                flowControl.newTask(owner, QueuedWork.Lane.MUTATION, HOUR_NANOS).runStep(() -> {
                    WorkMeter.requireExclusiveStep();
                    return step.get();
                });
        CountDownLatch started = new CountDownLatch(1);
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        CompletableFuture<Boolean> first = runExclusiveStep.apply("tenant", () -> {
            started.countDown();
            return end.join();
        });
        started.await();
        CountDownLatch restarted = new CountDownLatch(2);
        CompletableFuture<Boolean> second = flowControl
                .newTask("tenant", QueuedWork.Lane.MUTATION, HOUR_NANOS)
                .runStep(() -> {
                    restarted.countDown();
                    WorkMeter.requireExclusiveStep();
                    return end.isDone();
                });
        second.thenRun(restarted::countDown);
        restarted.await();

        assertThat(runExclusiveStep.apply("neighbor", end::isDone).get()).isFalse();
        end.complete(true);
        assertThat(first.get()).isTrue();
        assertThat(second.get()).isTrue();
    }

    @Test
    void stepStopsAtItsExtendedDeadline() {
        TenantTask task =
                createFlowControl(1).newTask("tenant", QueuedWork.Lane.READ, TimeUnit.MILLISECONDS.toNanos(50));
        task.extendDeadline(TimeUnit.MILLISECONDS.toNanos(80));
        task.extendDeadline(TimeUnit.MILLISECONDS.toNanos(20));
        CompletableFuture<?> step = task.runStep(() -> {
            while (true) {
                workForOneMillisecond();
            }
        });
        assertThatThrownBy(step::get).hasCauseInstanceOf(ShedException.class).hasMessageContaining("timeout_ms");
        assertThat(clockNanos.get()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(80));
    }

    @Test
    void stepWithoutMemoryIsShedEvenIfItReplacesTheException() {
        FlowControl flowControl = createFlowControl(1);
        flowControl.memoryPool().addBytes(MemoryPool.Stage.REQUESTS, 1);
        CompletableFuture<?> step = flowControl
                .newTask("tenant", QueuedWork.Lane.READ, HOUR_NANOS)
                .runStep(() -> {
                    WorkMeter.reserveBytes(20 << 20);
                    assertThat(flowControl.memoryPool().getUsedBytes(MemoryPool.Stage.REQUESTS))
                            .isGreaterThan(20 << 20);
                    try {
                        WorkMeter.reserveBytes(40 << 20);
                        return "reserved";
                    } catch (RuntimeException e) {
                        throw new IllegalArgumentException("invalid");
                    }
                });
        assertThatThrownBy(step::get).hasCauseInstanceOf(ShedException.class).hasMessageContaining("memory");
        assertThat(flowControl.memoryPool().getUsedBytes(MemoryPool.Stage.REQUESTS))
                .isEqualTo(1);
    }

    @Test
    void blockingWorkHoldsNoWorkerBetweenItsComputations() {
        FlowControl flowControl = createFlowControl(1);
        WorkerQueue queue = flowControl.workerQueue();
        String result = flowControl
                .newTask("tenant", QueuedWork.Lane.BULK, HOUR_NANOS)
                .runBlocking(0, () -> {
                    WorkMeter.runComputation(this::workForOneMillisecond);
                    return queue.submitTurn("tenant", QueuedWork.Lane.READ, HOUR_NANOS, () -> "read")
                            .join();
                })
                .join();
        assertThat(result).isEqualTo("read");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 16})
    void oneOwnerNeverHoldsAllWorkers(int threadCount) throws Exception {
        WorkerQueue queue = createFlowControl(threadCount).workerQueue();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> turns = new ArrayList<>();
        for (int index = 0; index < 2 * threadCount; index++) {
            turns.add(queue.submitTurn(
                    "tenant",
                    index % 2 == 0 ? QueuedWork.Lane.READ : QueuedWork.Lane.MUTATION,
                    HOUR_NANOS,
                    release::join));
        }
        for (int count = 0; count < 100; count++) {
            assertThat(queue.submitTurn("neighbor", QueuedWork.Lane.READ, HOUR_NANOS, () -> true)
                            .get())
                    .isTrue();
        }
        release.complete(true);
        assertThat(Futures.collectResults(turns).get()).containsOnly(true);
    }

    private void workForOneMillisecond() {
        clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(1));
        WorkMeter.recordWork(1 << 20);
    }

    private FlowControl createFlowControl(int threadCount) {
        Environment environment = new Environment() {
            @Override
            public long nanoTime() {
                return clockNanos.get();
            }

            @Override
            public long currentTimeMillis() {
                return 0;
            }

            @Override
            public RandomGenerator getRandom() {
                return new Random(1);
            }

            @Override
            public EventLoop newEventLoop() {
                throw new UnsupportedOperationException();
            }

            @Override
            public Executor getBackgroundExecutor() {
                return workers;
            }

            @Override
            public int getBackgroundThreadCount() {
                return threadCount;
            }
        };
        return new FlowControl(environment, 64 << 20);
    }
}
