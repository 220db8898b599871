package io.varve.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends the process when its direct memory stays exhausted, as {@code -XX:+ExitOnOutOfMemoryError} does for the heap. Such a node can
 * still answer probes with the buffers that it has, so it would keep its shards and fail every large request.
 */
final class DirectMemoryWatchdog {
    /** The JVM's exit code for an exhausted heap. */
    static final int EXIT_CODE = 3;

    static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** The size by which a pool of Netty grows. */
    private static final long MIN_FREE_BYTES = 4 << 20;

    private static final int MAX_EXHAUSTED_CHECK_COUNT = 15;

    private DirectMemoryWatchdog() {}

    static void startThread(Duration checkInterval) {
        Thread thread = new Thread(() -> watchMemory(checkInterval), "varve-direct-memory");
        thread.setDaemon(true);
        thread.start();
    }

    private static void watchMemory(Duration checkInterval) {
        BufferPoolMXBean pool = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(candidate -> candidate.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        long limitBytes = readLimitBytes();
        for (int exhaustedCount = 0; exhaustedCount < MAX_EXHAUSTED_CHECK_COUNT; ) {
            LockSupport.parkNanos(checkInterval.toNanos());
            exhaustedCount = limitBytes - pool.getTotalCapacity() < MIN_FREE_BYTES ? exhaustedCount + 1 : 0;
            if (exhaustedCount == MAX_EXHAUSTED_CHECK_COUNT / 2) {
                // Only a collection frees the buffers that are unreachable.
                System.gc();
            }
        }
        // The log is asynchronous, and would lose this line.
        System.err.printf(
                "Error: direct memory is exhausted: %d of %d bytes stay in use. Raise -Xmx or -XX:MaxDirectMemorySize%n",
                pool.getTotalCapacity(), limitBytes);
        Runtime.getRuntime().halt(EXIT_CODE);
    }

    private static long readLimitBytes() {
        long optionBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        return optionBytes > 0 ? optionBytes : Runtime.getRuntime().maxMemory();
    }
}
