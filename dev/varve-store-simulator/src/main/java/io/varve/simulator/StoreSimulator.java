package io.varve.simulator;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** An embeddable S3-protocol server with latency profiles, faults and request counters. See dev/store-simulator.md. */
public final class StoreSimulator implements AutoCloseable {
    private static final int THREAD_COUNT =
            Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    private static final int TIMER_THREAD_COUNT = 3;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int MAX_READ_BYTES = 256 << 10;

    private final ObjectTable table;
    private final SlabAllocator allocator;
    private final EventLoopGroup eventLoops;
    /** Separate from the event loops, whose selectors round every timeout up to a millisecond. */
    private final List<ScheduledExecutorService> timers;

    private final ChannelFuture binding;

    private StoreSimulator(SimulatorConfig config, ObjectTable table) {
        this.table = table;
        allocator = new SlabAllocator(config.memoryLimitMib << 20, THREAD_COUNT);
        allocator.preallocateBytes(config.preallocateMib << 20);
        eventLoops = new MultiThreadIoEventLoopGroup(
                THREAD_COUNT, new DefaultThreadFactory("simulator-io", true), NioIoHandler.newFactory());
        ThreadFactory timerThreads = new DefaultThreadFactory("simulator-timer", true);
        timers = Stream.generate(() -> Executors.newSingleThreadScheduledExecutor(timerThreads))
                .limit(TIMER_THREAD_COUNT)
                .toList();
        binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, MAX_READ_BYTES))
                .childHandler(createInitializer(config))
                .bind(config.listenAddress)
                .awaitUninterruptibly();
    }

    /**
     * Returns once the simulator accepts requests.
     *
     * @throws UncheckedIOException if the directory cannot be opened or the address cannot be bound
     */
    public static StoreSimulator start(SimulatorConfig config) {
        if (config.directory != null && (config.bodySampling.interval() > 1 || config.deduplicatesBodies)) {
            throw new IllegalArgumentException(
                    "Each of --body-sample-interval and --deduplicate applies to memory mode, and excludes --dir");
        }
        try {
            StoreSimulator simulator = new StoreSimulator(
                    config,
                    config.directory == null
                            ? new MemoryObjectTable(config.bodySampling, config.deduplicatesBodies)
                            : new DiskObjectTable(config.directory, DiskObjectTable.DEFAULT_FILE_BYTES));
            Throwable failure = simulator.binding.cause();
            if (failure != null) {
                simulator.close();
                throw new IOException("Cannot listen on " + config.listenAddress + ": " + failure, failure);
            }
            return simulator;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start the store simulator: " + e, e);
        }
    }

    /** Returns the base URI for path-style requests, such as {@code http://127.0.0.1:40123}. */
    public URI getEndpoint() {
        return URI.create("http://"
                + NetUtil.toSocketAddressString(
                        (InetSocketAddress) binding.channel().localAddress()));
    }

    public SimulatorControl getControl() {
        return new SimulatorControl(getEndpoint());
    }

    /** Closes all connections and drops the requests that have not taken effect. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        timers.forEach(ScheduledExecutorService::shutdownNow);
        allocator.close();
        table.close();
    }

    private ChannelInitializer<Channel> createInitializer(SimulatorConfig config) {
        FaultInjector faultInjector = new FaultInjector(config.latencyModel, config.seed);
        CounterRecorder counters = new CounterRecorder();
        RequestScheduler scheduler = new RequestScheduler(table, faultInjector, counters);
        ControlEndpoint controlEndpoint = new ControlEndpoint(table, faultInjector, counters);
        AtomicInteger connectionCount = new AtomicInteger();
        AtomicInteger openCount = new AtomicInteger();
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                ScheduledExecutorService timer =
                        timers.get(Math.floorMod(connectionCount.getAndIncrement(), timers.size()));
                boolean isRefused = openCount.incrementAndGet() > config.maxConnectionCount;
                channel.closeFuture().addListener(unused -> openCount.decrementAndGet());
                channel.pipeline()
                        .addLast(new IdleStateHandler(0, 0, Imperfections.IDLE_TIMEOUT_SECONDS))
                        .addLast(new HttpServerCodec(MAX_HEADER_BYTES, MAX_HEADER_BYTES, MAX_READ_BYTES))
                        .addLast(new ConnectionHandler(
                                channel, timer, allocator, scheduler, controlEndpoint, isRefused));
            }
        };
    }
}
