package io.varve.testkit;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.HostCpuTime;
import io.varve.protocol.runtime.HostUptime;
import io.varve.protocol.runtime.ThreadPressure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** One process in a {@link VirtualEnvironment}. It has its own clocks, uses a {@link VirtualCpu}, and can be paused and killed. */
public final class ProcessEnvironment implements Environment {
    /** What a task does, which decides its CPU time. */
    public enum TaskKind {
        /** Receives a request, a response or a store reply. */
        IO,
        EVENT_LOOP,
        TIMER,
        BACKGROUND
    }

    /** Real event loops and connections share threads, and take turns of about this length. */
    private static final long TURN_NANOS = 500_000;

    private final VirtualEnvironment environment;
    private final Executor taskRunner;
    private final long monotonicOffsetNanos;
    private final ThreadPressure threadPressure = new ThreadPressure(this::nanoTime, 1);
    private final Set<Loop> pausedLoops = new LinkedHashSet<>();
    private LongSupplier stallNanos = () -> 0;
    private BooleanSupplier overloadInjector = () -> false;
    private VirtualCpu cpu;
    private ToLongFunction<TaskKind> taskCpuNanos = kind -> 0;
    private long sliceNanos = VirtualCpu.TIME_SLICE_NANOS;
    private long usedCpuNanos;
    private long wallOffsetMillis;
    private Supplier<Optional<HostUptime>> hostUptime = Optional::empty;
    private Supplier<HostCpuTime> hostCpuTime = () -> HostCpuTime.UNKNOWN;
    private boolean isPaused;
    private boolean isKilled;

    /** Creates a process that passes each due task to {@code taskRunner}, which must run it at once. */
    public ProcessEnvironment(VirtualEnvironment environment, Executor taskRunner) {
        this.environment = environment;
        this.taskRunner = taskRunner;
        cpu = new VirtualCpu(environment, 1);
        monotonicOffsetNanos = environment.getRandom().nextLong() / 4;
    }

    public void kill() {
        isKilled = true;
    }

    public boolean isKilled() {
        return isKilled;
    }

    public void pause() {
        isPaused = true;
    }

    /** Resumes the event loops in random order, as an operating system resumes threads. */
    public void resume() {
        isPaused = false;
        pausedLoops.forEach(loop -> environment.schedule(getRandom().nextInt(1000), loop::runDueTasks));
        pausedLoops.clear();
    }

    /** Sets how far the wall clock is ahead of the true time. */
    public void setWallOffsetMillis(long offsetMillis) {
        wallOffsetMillis = offsetMillis;
    }

    /** Gives the host the boot {@code bootId}, whose uptime is {@code uptime} now. By default it reports none. */
    public void setHostUptime(long bootId, Duration uptime) {
        long bootMillis = environment.currentTimeMillis() - uptime.toMillis();
        hostUptime = () -> Optional.of(new HostUptime(bootId, environment.currentTimeMillis() - bootMillis));
    }

    /** Makes the host report that one CPU is demanded from now on, of which {@code share} is withheld. No task becomes slower. */
    public void setStealShare(double share) {
        long startMillis = environment.currentTimeMillis();
        HostCpuTime start = hostCpuTime.get();
        hostCpuTime = () -> {
            double elapsedMillis = (double) (environment.currentTimeMillis() - startMillis);
            return new HostCpuTime(
                    start.busyMillis() + (long) ((1 - share) * elapsedMillis),
                    start.stealMillis() + (long) (share * elapsedMillis));
        };
    }

    /** Sets how long a thread stalls before each task, while the other threads of the process continue. */
    public void setStallNanos(LongSupplier supplier) {
        stallNanos = supplier;
    }

    /** Moves the process to {@code sharedCpu}. By default it has one core of its own. */
    public void setCpu(VirtualCpu sharedCpu) {
        cpu = sharedCpu;
    }

    /** Sets the CPU time of each task, which is none by default. A cost that falls over time models a cold JVM. */
    public void setTaskCpuNanos(ToLongFunction<TaskKind> cost) {
        taskCpuNanos = cost;
    }

    void shareThreads() {
        sliceNanos = TURN_NANOS;
    }

    public long getUsedCpuNanos() {
        return usedCpuNanos;
    }

    public void setOverloadInjector(BooleanSupplier injector) {
        overloadInjector = injector;
    }

    @Override
    public boolean injectsOverload() {
        return overloadInjector.getAsBoolean();
    }

    @Override
    public long nanoTime() {
        return environment.nanoTime() + monotonicOffsetNanos;
    }

    @Override
    public long currentTimeMillis() {
        return environment.currentTimeMillis() + wallOffsetMillis;
    }

    @Override
    public Optional<HostUptime> readHostUptime() {
        return hostUptime.get();
    }

    @Override
    public HostCpuTime readHostCpuTime() {
        return hostCpuTime.get();
    }

    @Override
    public RandomGenerator getRandom() {
        return environment.getRandom();
    }

    @Override
    public EventLoop newEventLoop() {
        return new Loop(TaskKind.EVENT_LOOP);
    }

    EventLoop newIoLoop() {
        return new Loop(TaskKind.IO);
    }

    @Override
    public Executor getBackgroundExecutor() {
        return task -> new Loop(TaskKind.BACKGROUND).execute(task);
    }

    @Override
    public ThreadPressure getThreadPressure() {
        return threadPressure;
    }

    private static final class Task {
        final Runnable action;
        long remainingCpuNanos;
        long dueNanos;

        Task(Runnable action) {
            this.action = action;
        }
    }

    private final class Loop implements EventLoop, VirtualCpu.ScheduledThread {
        private final TaskKind kind;
        private final Queue<Task> dueTasks = new ArrayDeque<>();

        /** Set while the thread is stalled, or belongs to the CPU's scheduler. */
        private boolean isWaiting;

        Loop(TaskKind kind) {
            this.kind = kind;
        }

        @Override
        public void execute(Runnable action) {
            submitTask(0, action, kind);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable action) {
            return submitTask(delayNanos, action, TaskKind.TIMER);
        }

        private Cancellable submitTask(long delayNanos, Runnable action, TaskKind taskKind) {
            Task task = new Task(action);
            Cancellable timer = environment.schedule(delayNanos, () -> {
                task.remainingCpuNanos = taskCpuNanos.applyAsLong(taskKind);
                task.dueNanos = environment.nanoTime();
                dueTasks.add(task);
                runDueTasks();
            });
            return () -> {
                timer.cancel();
                dueTasks.remove(task);
            };
        }

        private void runDueTasks() {
            while (!isKilled && !isWaiting && !dueTasks.isEmpty()) {
                if (isPaused) {
                    pausedLoops.add(this);
                    return;
                }
                long delayNanos = stallNanos.getAsLong();
                if (delayNanos > 0) {
                    isWaiting = true;
                    environment.schedule(delayNanos, () -> {
                        isWaiting = false;
                        runDueTasks();
                    });
                } else if (dueTasks.element().remainingCpuNanos > 0) {
                    isWaiting = true;
                    cpu.wakeThread(this);
                } else {
                    runNextTask();
                }
            }
        }

        private void runNextTask() {
            taskRunner.execute(dueTasks.remove().action);
        }

        @Override
        public long getRemainingNanos() {
            if (isRunnable()) {
                return dueTasks.element().remainingCpuNanos;
            }
            isWaiting = false;
            runDueTasks();
            return -1;
        }

        @Override
        public void consumeNanos(long nanos) {
            usedCpuNanos += nanos;
            if (isRunnable()) {
                dueTasks.element().remainingCpuNanos -= nanos;
                if (dueTasks.element().remainingCpuNanos <= 0) {
                    recordNetworkWait();
                    runNextTask();
                }
            }
        }

        /** A real node measures this on its network threads. */
        private void recordNetworkWait() {
            if (kind == TaskKind.IO) {
                threadPressure.recordWait(
                        ThreadPressure.Source.NETWORK, environment.nanoTime() - dueTasks.element().dueNanos);
            }
        }

        @Override
        public long getSliceNanos() {
            return sliceNanos;
        }

        private boolean isRunnable() {
            return !isKilled && !isPaused && !dueTasks.isEmpty();
        }
    }
}
