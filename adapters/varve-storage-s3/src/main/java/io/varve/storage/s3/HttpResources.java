package io.varve.storage.s3;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * What the servers of one store share, so that a process's threads and connections do not grow with their number. Closing one
 * {@link HttpTransport} stops the threads of all. See journal/full-load.md.
 *
 * @param connectionLimit for the small puts to one server, for the large ones, and for all other requests, so that no backlog delays the others
 * @param isAmazon whether the store URI names no endpoint
 */
record HttpResources(EventLoopGroup eventLoops, ExecutorService workers, int connectionLimit, boolean isAmazon) {
    private static final int MAX_THREAD_COUNT = 4;
    private static final int MAX_ACTIVE_CONNECTIONS = 1024;

    /** Keeps a burst to one of many servers parallel. */
    private static final int MIN_CONNECTIONS_PER_SERVER = 16;

    static HttpResources create(int serverCount, boolean isAmazon) {
        return new HttpResources(
                new MultiThreadIoEventLoopGroup(
                        Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
                        new DefaultThreadFactory("varve-s3", true),
                        NioIoHandler.newFactory()),
                Executors.newFixedThreadPool(MAX_THREAD_COUNT, new DefaultThreadFactory("varve-s3-worker", true)),
                Math.max(MIN_CONNECTIONS_PER_SERVER, MAX_ACTIVE_CONNECTIONS / serverCount),
                isAmazon);
    }
}
