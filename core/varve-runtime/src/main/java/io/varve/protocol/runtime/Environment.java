package io.varve.protocol.runtime;

import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The clock, randomness and threads of a process. Logic that uses no other source of these runs unchanged in a
 * deterministic simulation. Implementations are thread-safe.
 */
public interface Environment {
    /** Returns monotonic time in nanoseconds, from an arbitrary origin. */
    long nanoTime();

    /** Returns wall-clock time, which may be skewed and may jump. */
    long currentTimeMillis();

    /** Reads the host's uptime, which includes its suspensions. The result is empty if the platform does not report it. */
    default Optional<HostUptime> readHostUptime() {
        return Optional.empty();
    }

    default HostCpuTime readHostCpuTime() {
        return HostCpuTime.UNKNOWN;
    }

    /** Returns a generator for use on the calling thread. */
    RandomGenerator getRandom();

    /** Returns an event loop. It may share its thread with other event loops. */
    EventLoop newEventLoop();

    /** Returns an event loop that takes no turns with those of {@link #newEventLoop}, for work that many of them wait for. */
    default EventLoop newPriorityEventLoop() {
        return newEventLoop();
    }

    /** Returns the executor for CPU-bound work that is too long for an event loop. */
    Executor getBackgroundExecutor();

    /** Returns the executor for work that blocks. Each task gets a thread, so the caller bounds their number. */
    default Executor getBlockingExecutor() {
        return task -> {
            Thread thread = new Thread(task, "varve-task");
            thread.setDaemon(true);
            thread.start();
        };
    }

    /** Returns whether the calling thread may wait for the work of this environment. Virtual time has only one thread. */
    default boolean mayBlockThread() {
        return false;
    }

    /** Returns how many background tasks can run at once. */
    default int getBackgroundThreadCount() {
        return 1;
    }

    /** Returns the number of CPUs that the process may use. In virtual time it does not depend on the host. */
    default int getProcessorCount() {
        return 16;
    }

    /** Returns the pressure that all components of the process share. By default, no task waits and none is shared. */
    default ThreadPressure getThreadPressure() {
        return new ThreadPressure(this::nanoTime, 1);
    }

    /** Returns whether an overload check must refuse. A simulation has too little load to reach those paths otherwise. */
    default boolean injectsOverload() {
        return false;
    }
}
