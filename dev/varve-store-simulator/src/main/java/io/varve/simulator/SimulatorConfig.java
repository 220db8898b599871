package io.varve.simulator;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Options for {@link StoreSimulator#start}. The defaults are an ephemeral loopback port, memory mode and the
 * {@code s3} profile. Each setter modifies and returns this object.
 */
public final class SimulatorConfig {
    /** Leaves a quarter of the JVM's direct memory for socket buffers. */
    private static final long MAX_MEMORY_LIMIT_MIB = (PlatformDependent.maxDirectMemory() >> 20) * 3 / 4;

    InetSocketAddress listenAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @Nullable
    Path directory;

    LatencyModel latencyModel = new LatencyModel(LatencyProfile.S3);
    long seed;
    long memoryLimitMib = MAX_MEMORY_LIMIT_MIB;
    long preallocateMib;
    BodySampling bodySampling = BodySampling.KEEP_ALL;
    boolean deduplicatesBodies;
    long maxConnectionCount = findMaxConnectionCount();

    public SimulatorConfig listenAddress(InetSocketAddress listenAddress) {
        this.listenAddress = listenAddress;
        return this;
    }

    /** Keeps objects durably in {@code directory}, or in memory if it is null. */
    public SimulatorConfig directory(@Nullable Path directory) {
        this.directory = directory;
        return this;
    }

    public SimulatorConfig profile(LatencyProfile profile) {
        latencyModel = new LatencyModel(profile, latencyModel.multiplier());
        return this;
    }

    public SimulatorConfig latencyMultiplier(double multiplier) {
        latencyModel = new LatencyModel(latencyModel.profile(), multiplier);
        return this;
    }

    public SimulatorConfig seed(long seed) {
        this.seed = seed;
        return this;
    }

    /** Limits the off-heap memory for bodies. The default and maximum is 3/4 of -XX:MaxDirectMemorySize. */
    public SimulatorConfig memoryLimitMib(long memoryLimitMib) {
        Arguments.checkRange(
                "The memory limit in MiB (at most 3/4 of -XX:MaxDirectMemorySize)",
                memoryLimitMib,
                SlabAllocator.SLAB_BYTES >> 20,
                MAX_MEMORY_LIMIT_MIB);
        this.memoryLimitMib = memoryLimitMib;
        return this;
    }

    /** Discards most bodies of block objects. It excludes a {@link #directory}. */
    public SimulatorConfig bodySampling(BodySampling bodySampling) {
        this.bodySampling = bodySampling;
        return this;
    }

    /**
     * Keeps the repeated parts of segments and block objects once, on the heap. Precompressed blocks then need a twentieth of the
     * memory. It is off by default, because other content would only move to the heap (journal/many-machines.md).
     */
    public SimulatorConfig deduplicateBodies(boolean deduplicatesBodies) {
        this.deduplicatesBodies = deduplicatesBodies;
        return this;
    }

    /** A connection beyond this count gets {@code SlowDown}, and is closed. The default is 80% of the file descriptor limit. */
    public SimulatorConfig maxConnectionCount(long maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
        return this;
    }

    /** Touches this much memory before the simulator starts, so that doing so takes no CPU time from a benchmark. */
    public SimulatorConfig preallocateMib(long preallocateMib) {
        Arguments.checkRange("The preallocated size in MiB", preallocateMib, 0, memoryLimitMib);
        this.preallocateMib = preallocateMib;
        return this;
    }

    private static long findMaxConnectionCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount() / 5 * 4
                : Long.MAX_VALUE;
    }
}
