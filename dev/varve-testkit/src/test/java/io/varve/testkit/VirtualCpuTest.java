package io.varve.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VirtualCpuTest {
    private static final long TASK_NANOS = 1_000_000;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final VirtualCpu cpu = new VirtualCpu(environment, 2);

    @Test
    void processesShareTheCores() {
        List<CompletableFuture<Long>> endTimes =
                Stream.generate(() -> runTask(startProcess())).limit(5).toList();

        assertThat(endTimes.stream().map(time -> environment.await(time) / TASK_NANOS))
                .containsExactly(1L, 1L, 2L, 2L, 3L);
    }

    @Test
    void busyLoopsDelayEachWakeUpUntilTheyAreCancelled() {
        ProcessEnvironment process = startProcess();
        Cancellable busyLoops = cpu.startBusyLoops(20);
        assertThat(environment.await(runTask(process))).isEqualTo(10 * VirtualCpu.TIME_SLICE_NANOS + TASK_NANOS);

        busyLoops.cancel();
        environment.runFor(Duration.ofSeconds(1));
        long startNanos = environment.nanoTime();
        assertThat(environment.await(runTask(process))).isEqualTo(startNanos + TASK_NANOS);
        assertThat(process.getUsedCpuNanos()).isEqualTo(2 * TASK_NANOS);
    }

    @Test
    void taskThatIsPausedOnACoreRunsAfterTheResume() {
        ProcessEnvironment process = startProcess();
        CompletableFuture<Long> endTime = runTask(process);
        environment.runFor(Duration.ofNanos(TASK_NANOS / 2));
        process.pause();
        environment.runFor(Duration.ofSeconds(1));
        assertThat(endTime).isNotDone();

        process.resume();
        assertThat(environment.await(endTime)).isBetween(1_000_000_000L, 1_002_000_000L);
    }

    private ProcessEnvironment startProcess() {
        ProcessEnvironment process = new ProcessEnvironment(environment, Runnable::run);
        process.setCpu(cpu);
        process.setTaskCpuNanos(kind -> TASK_NANOS);
        return process;
    }

    private CompletableFuture<Long> runTask(ProcessEnvironment process) {
        return CompletableFuture.supplyAsync(environment::nanoTime, process.newEventLoop());
    }
}
