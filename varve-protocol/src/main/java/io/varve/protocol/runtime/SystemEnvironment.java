package io.varve.protocol.runtime;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real clock and a fixed set of daemon threads. Tasks submitted after {@link #close} are discarded. */
public final class SystemEnvironment implements Environment, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SystemEnvironment.class);

    // ThreadLocalRandom is seeded from the clock, so processes that start together could repeat request ids.
    private static final ThreadLocal<RandomGenerator> RANDOM =
            ThreadLocal.withInitial(() -> new SplittableRandom(new SecureRandom().nextLong()).split());

    private final List<ThreadPool> eventLoops;
    private final ThreadPool backgroundPool;
    private final AtomicInteger nextLoopIndex = new AtomicInteger();

    /** Creates an environment whose threads start on first use and have names that begin with {@code name}. */
    public SystemEnvironment(String name, int eventLoopThreadCount, int backgroundThreadCount) {
        eventLoops = IntStream.range(0, eventLoopThreadCount)
                .mapToObj(index -> new ThreadPool(name + "-loop-" + index, 1))
                .toList();
        backgroundPool = new ThreadPool(name + "-background-%d", backgroundThreadCount);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return RANDOM.get();
    }

    @Override
    public EventLoop newEventLoop() {
        return eventLoops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), eventLoops.size()));
    }

    @Override
    public Executor getBackgroundExecutor() {
        return backgroundPool;
    }

    @Override
    public void close() {
        eventLoops.forEach(loop -> loop.executor.shutdownNow());
        backgroundPool.executor.shutdownNow();
    }

    private static final class ThreadPool implements EventLoop {
        private final ScheduledThreadPoolExecutor executor;

        ThreadPool(String nameFormat, int threadCount) {
            executor = new ScheduledThreadPoolExecutor(
                    threadCount,
                    new ThreadFactoryBuilder()
                            .setNameFormat(nameFormat)
                            .setDaemon(true)
                            .build(),
                    new ThreadPoolExecutor.DiscardPolicy());
            executor.setRemoveOnCancelPolicy(true);
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            Future<?> future = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
            return () -> future.cancel(false);
        }

        private static void runTask(Runnable task) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                LOGGER.error("Task failed", e);
            }
        }
    }
}
