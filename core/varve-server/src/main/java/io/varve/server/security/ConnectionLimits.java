package io.varve.server.security;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the process's file descriptors between its listeners. An eighth remains for the store, peers and files. */
public record ConnectionLimits(long maxFileCount) {
    public static final ConnectionLimits PROCESS = new ConnectionLimits(
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Integer.MAX_VALUE);

    /** Bounds the buffers of connections that anyone can open. */
    private static final int MAX_OPEN_CONNECTION_COUNT = 4096;

    public int getMaxHttpCount() {
        return (int) Math.min(MAX_OPEN_CONNECTION_COUNT, maxFileCount / 4);
    }

    /** Limits the gRPC connections on which no call has been authenticated. */
    public int getMaxAnonymousCount() {
        return (int) Math.min(MAX_OPEN_CONNECTION_COUNT, maxFileCount / 8);
    }

    public long getMaxAuthenticatedCount() {
        return maxFileCount / 2;
    }
}
