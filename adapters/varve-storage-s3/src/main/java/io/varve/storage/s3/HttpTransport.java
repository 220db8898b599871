package io.varve.storage.s3;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.varve.storage.RequestContext;
import io.varve.storage.internal.HttpsProxy;
import io.varve.storage.internal.ProgressTimeout;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 client for one server. A request takes an idle connection or opens one, and it is sent at most once.
 * journal/s3-client.md compares it with the SDK's clients.
 */
final class HttpTransport implements AutoCloseable {
    private static final int MAX_REQUESTS_IN_FLIGHT = 8192;

    private static final int BACKLOG_TASK_COUNT = 4;

    private final URI url;
    private final int port;
    private final Duration requestTimeout;
    private final @Nullable SslContext sslContext;
    private final @Nullable HttpsProxy proxy;
    private final EventLoopGroup eventLoops;
    private final ExecutorService workers;
    private final List<ConnectionPool> pools = new ArrayList<>();
    private final Set<HttpExchange> exchanges = ConcurrentHashMap.newKeySet();
    private final RequestLimiter smallPutLimiter;
    private final RequestLimiter largePutLimiter;
    private final RequestLimiter otherLimiter;

    HttpTransport(URI url, HttpResources resources, Duration requestTimeout) {
        boolean secure = url.getScheme().equals("https");
        this.url = url;
        this.port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        this.requestTimeout = requestTimeout;
        this.sslContext = secure ? createSslContext(resources.isAmazon()) : null;
        this.proxy = HttpsProxy.findProxy(url).orElse(null);
        this.eventLoops = resources.eventLoops();
        this.workers = resources.workers();
        this.smallPutLimiter = new RequestLimiter(resources.connectionLimit());
        this.largePutLimiter = new RequestLimiter(resources.connectionLimit());
        this.otherLimiter = new RequestLimiter(resources.connectionLimit());
        eventLoops.forEach(eventLoop -> pools.add(new ConnectionPool((SingleThreadEventLoop) eventLoop)));
    }

    /** Netty's default, BoringSSL, is faster than the JDK, but refuses the Ed25519 and P-521 certificates that other servers may have. */
    private static SslContext createSslContext(boolean isAmazon) {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(isAmazon ? null : SslProvider.JDK)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("Cannot initialize TLS for the S3 adapter", e);
        }
    }

    /** Sends the request that {@code requestFactory} builds on an event loop, which keeps signing off the caller's thread. */
    CompletableFuture<S3Reply> sendRequest(
            RequestKind kind,
            @Nullable ConnectionLease lease,
            RequestContext context,
            Supplier<SignedRequest> requestFactory) {
        ConnectionPool pool = lease == null ? selectPool() : findPool(lease);
        HttpExchange exchange = new HttpExchange(
                url, requestFactory, pool.eventLoop, lease, context, requestTimeout.multipliedBy(kind.timeoutFactor));
        // An event loop accepts tasks until its shutdown has finished.
        if (eventLoops.isShuttingDown()) {
            exchange.failRequest("the store is closed", null);
            return exchange.getReply();
        }
        if (exchanges.size() >= MAX_REQUESTS_IN_FLIGHT) {
            exchange.failRequest("the limit of " + MAX_REQUESTS_IN_FLIGHT + " requests in flight is reached", null);
            return exchange.getReply();
        }
        exchanges.add(exchange);
        CompletableFuture<S3Reply> reply =
                exchange.getReply().whenComplete((result, failure) -> exchanges.remove(exchange));
        try {
            pool.eventLoop.execute(() -> {
                exchange.startMonitoring();
                HttpConnection leased = lease == null ? null : lease.takeConnection();
                if (leased != null) {
                    leased.sendRequest(exchange);
                    return;
                }
                getLimiter(kind)
                        .submitRequest(
                                exchange.getReply(), () -> pool.eventLoop.execute(() -> pool.startExchange(exchange)));
            });
        } catch (RejectedExecutionException e) {
            exchange.failRequest("the store is closed", e);
        }
        return reply;
    }

    private RequestLimiter getLimiter(RequestKind kind) {
        return switch (kind) {
            case SMALL_PUT -> smallPutLimiter;
            case LARGE_PUT -> largePutLimiter;
            case LIST, OTHER -> otherLimiter;
        };
    }

    /** Gives {@code requests} a lease, which ends with their result. */
    <T> CompletableFuture<T> leaseConnection(Function<ConnectionLease, CompletableFuture<T>> requests) {
        ConnectionLease lease = new ConnectionLease(selectPool().eventLoop);
        CompletableFuture<T> result = requests.apply(lease);
        result.whenCompleteAsync((value, failure) -> lease.releaseConnection(), lease.eventLoop);
        return result;
    }

    private ConnectionPool findPool(ConnectionLease lease) {
        return pools.stream()
                .filter(pool -> pool.eventLoop.equals(lease.eventLoop))
                .findFirst()
                .orElseThrow();
    }

    // Waking a thread costs about as much as a request, so the next event loop is used only when this one is behind.
    private ConnectionPool selectPool() {
        ConnectionPool selected = pools.get(0);
        for (ConnectionPool pool : pools) {
            int pendingTaskCount = pool.eventLoop.pendingTasks();
            if (pendingTaskCount < BACKLOG_TASK_COUNT) {
                return pool;
            }
            if (pendingTaskCount < selected.eventLoop.pendingTasks()) {
                selected = pool;
            }
        }
        return selected;
    }

    /** Returns an executor for work that would delay the other requests of an event loop. */
    Executor getWorkerExecutor() {
        return workers;
    }

    /** Closes the connections in the background and fails the requests in flight. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).addListener(terminated -> {
            exchanges.forEach(exchange -> exchange.failRequest("the store is closed", null));
            workers.shutdown();
        });
    }

    /** The connections of one event loop, used only on that event loop. */
    private final class ConnectionPool {
        private final SingleThreadEventLoop eventLoop;
        private final Deque<HttpConnection> idleConnections = new ArrayDeque<>();
        private @Nullable CompletableFuture<InetAddress[]> addressLookup;

        ConnectionPool(SingleThreadEventLoop eventLoop) {
            this.eventLoop = eventLoop;
            eventLoop.scheduleWithFixedDelay(this::closeExpiredConnections, 1, 1, TimeUnit.SECONDS);
        }

        void startExchange(HttpExchange exchange) {
            ConnectionLease lease = exchange.getLease();
            HttpConnection connection = lease != null && lease.needsNewConnection() ? null : takeIdleConnection();
            if (connection != null) {
                connection.sendRequest(exchange);
                return;
            }
            if (addressLookup == null || addressLookup.isDone()) {
                addressLookup = CompletableFuture.supplyAsync(this::resolveAddresses, workers);
            }
            addressLookup
                    .thenAcceptAsync(addresses -> openConnection(addresses, exchange), eventLoop)
                    .exceptionally(failure -> {
                        exchange.failRequest("cannot connect", failure.getCause());
                        return null;
                    });
        }

        // Taking the most recently used connection lets the surplus of a burst expire.
        private @Nullable HttpConnection takeIdleConnection() {
            closeExpiredConnections();
            long nowNanos = System.nanoTime();
            for (Iterator<HttpConnection> iterator = idleConnections.descendingIterator(); iterator.hasNext(); ) {
                HttpConnection connection = iterator.next();
                if (connection.isReusable(nowNanos)) {
                    iterator.remove();
                    return connection;
                }
            }
            return null;
        }

        private void closeExpiredConnections() {
            while (!idleConnections.isEmpty() && idleConnections.getFirst().isExpired()) {
                idleConnections.removeFirst().closeChannel();
            }
        }

        private InetAddress[] resolveAddresses() {
            try {
                return InetAddress.getAllByName(proxy == null ? url.getHost() : proxy.host());
            } catch (UnknownHostException e) {
                throw new UncheckedIOException(e);
            }
        }

        // Amazon S3 spreads load over its addresses. Only the preferred family is used: the other may have no route.
        private void openConnection(InetAddress[] addresses, HttpExchange exchange) {
            List<InetAddress> candidates = Arrays.stream(addresses)
                    .filter(candidate -> candidate.getClass() == addresses[0].getClass())
                    .toList();
            InetAddress address = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
            ChannelFuture connecting = new Bootstrap()
                    .disableResolver()
                    .group(eventLoop)
                    .channel(NioSocketChannel.class)
                    .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                    .option(ChannelOption.SO_SNDBUF, ProgressTimeout.SEND_BUFFER_BYTES)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(requestTimeout.toMillis()))
                    .handler(new ChannelInitializer<Channel>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            if (proxy != null) {
                                channel.pipeline().addLast(newProxyHandler(proxy, address));
                            }
                            if (sslContext != null) {
                                channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), url.getHost(), port));
                            }
                            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE);
                            channel.pipeline()
                                    .addLast(
                                            new HttpClientCodec(config, false, false),
                                            new HttpConnection(channel, idleConnections));
                        }
                    })
                    .connect(
                            proxy == null
                                    ? new InetSocketAddress(address, port)
                                    : InetSocketAddress.createUnresolved(url.getHost(), port));
            connecting.addListener(connected -> {
                if (connected.isSuccess()) {
                    connecting.channel().pipeline().get(HttpConnection.class).sendRequest(exchange);
                } else {
                    exchange.failRequest("cannot connect", connected.cause());
                }
            });
        }
    }

    private static HttpProxyHandler newProxyHandler(HttpsProxy proxy, InetAddress proxyAddress) {
        InetSocketAddress address = new InetSocketAddress(proxyAddress, proxy.port());
        return proxy.userName().isEmpty()
                ? new HttpProxyHandler(address)
                : new HttpProxyHandler(address, proxy.userName(), proxy.password());
    }
}
