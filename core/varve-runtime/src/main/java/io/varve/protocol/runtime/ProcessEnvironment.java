package io.varve.protocol.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One process in a {@link VirtualEnvironment}. It has its own clocks, and can be paused and killed. */
public final class ProcessEnvironment implements Environment {
    private final VirtualEnvironment environment;
    private final Executor taskRunner;
    private final long monotonicOffsetNanos;
    private final Set<Loop> pausedLoops = new LinkedHashSet<>();
    private LongSupplier stallNanos = () -> 0;
    private BooleanSupplier overloadInjector = () -> false;
    private long wallOffsetMillis;
    private boolean isPaused;
    private boolean isKilled;

    /** Creates a process that passes each due task to {@code taskRunner}, which must run it at once. */
    public ProcessEnvironment(VirtualEnvironment environment, Executor taskRunner) {
        this.environment = environment;
        this.taskRunner = taskRunner;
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

    /** Sets how long a thread stalls before each task, while the other threads of the process continue. */
    public void setStallNanos(LongSupplier supplier) {
        stallNanos = supplier;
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
    public RandomGenerator getRandom() {
        return environment.getRandom();
    }

    @Override
    public EventLoop newEventLoop() {
        return new Loop();
    }

    @Override
    public Executor getBackgroundExecutor() {
        return task -> new Loop().execute(task);
    }

    private final class Loop implements EventLoop {
        private final Queue<Runnable> dueTasks = new ArrayDeque<>();
        private boolean isStalled;

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            Runnable entry = () -> taskRunner.execute(task);
            Cancellable timer = environment.schedule(delayNanos, () -> {
                dueTasks.add(entry);
                runDueTasks();
            });
            return () -> {
                timer.cancel();
                dueTasks.remove(entry);
            };
        }

        private void runDueTasks() {
            while (!isKilled && !isStalled && !dueTasks.isEmpty()) {
                if (isPaused) {
                    pausedLoops.add(this);
                    return;
                }
                long delayNanos = stallNanos.getAsLong();
                if (delayNanos == 0) {
                    dueTasks.remove().run();
                } else {
                    isStalled = true;
                    environment.schedule(delayNanos, () -> {
                        isStalled = false;
                        runDueTasks();
                    });
                }
            }
        }
    }
}
