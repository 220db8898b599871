package io.varve.protocol.runtime;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The real clock and a bounded set of daemon threads. Tasks submitted after {@link #close} are discarded. */
public final class SystemEnvironment implements Environment, AutoCloseable {

    // ThreadLocalRandom is seeded from the clock, so processes that start together could repeat request ids.
    private static final ThreadLocal<RandomGenerator> RANDOM =
            ThreadLocal.withInitial(() -> new SplittableRandom(new SecureRandom().nextLong()).split());

    private final String name;
    private final EventLoopPool eventLoops;
    private final EventLoopPool priorityLoops;
    private final ThreadPoolExecutor backgroundPool;
    private final ThreadPressure threadPressure;

    /** Creates an environment whose threads start on first use and have names that begin with {@code name}. */
    public SystemEnvironment(String name, int eventLoopThreadCount, int backgroundThreadCount) {
        this.name = name;
        eventLoops = new EventLoopPool(name + "-loop", eventLoopThreadCount);
        priorityLoops = new EventLoopPool(name + "-priority", 1);
        threadPressure = new ThreadPressure(System::nanoTime, eventLoopThreadCount);
        backgroundPool = new ThreadPoolExecutor(
                backgroundThreadCount,
                backgroundThreadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new ThreadFactoryBuilder()
                        .setNameFormat(name + "-background-%d")
                        .setDaemon(true)
                        .build(),
                new ThreadPoolExecutor.DiscardPolicy());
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
    public Optional<HostUptime> readHostUptime() {
        return HostUptime.readUptime(Path.of("/proc"));
    }

    @Override
    public HostCpuTime readHostCpuTime() {
        return HostCpuTime.readFile(Path.of("/proc/stat"));
    }

    @Override
    public RandomGenerator getRandom() {
        return RANDOM.get();
    }

    @Override
    public EventLoop newEventLoop() {
        return eventLoops.newEventLoop();
    }

    @Override
    public EventLoop newPriorityEventLoop() {
        return priorityLoops.newEventLoop();
    }

    @Override
    public Executor getBackgroundExecutor() {
        return task -> backgroundPool.execute(() -> EventLoopPool.runTask(task));
    }

    /** The threads of transports belong to no environment, but their names begin with {@code varve-}. */
    @Override
    public boolean mayBlockThread() {
        String threadName = Thread.currentThread().getName();
        return !threadName.startsWith(name + "-") && !threadName.startsWith("varve-");
    }

    @Override
    public int getBackgroundThreadCount() {
        return backgroundPool.getMaximumPoolSize();
    }

    @Override
    public ThreadPressure getThreadPressure() {
        return threadPressure;
    }

    @Override
    public int getProcessorCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public void close() {
        eventLoops.close();
        priorityLoops.close();
        backgroundPool.shutdownNow();
    }
}
