package io.varve.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.engine.flow.MemoryPool;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.ServerSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A node's HTTP/1.1 listener. It has its own threads, so HTTP traffic does not delay gRPC traffic. */
public final class HttpServer implements AutoCloseable {
    private static final int THREAD_COUNT = 2;

    private static final long QUIET_PERIOD_MILLIS = 50;
    private static final long CLOSE_TIMEOUT_MILLIS = 2000;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("varve-http", true), NioIoHandler.newFactory());
    private final ConnectionTable connections = new ConnectionTable();
    private final HttpAdmission admission;
    private final MemoryPool memoryPool;
    private final UnreadResponses unreadResponses;
    private final @Nullable SslContext tls;
    private int port;

    private HttpServer(
            HttpAdmission admission, MemoryPool memoryPool, UnreadResponses unreadResponses, @Nullable SslContext tls) {
        this.memoryPool = memoryPool;
        this.unreadResponses = unreadResponses;
        this.admission = admission;
        this.tls = tls;
    }

    /** Listens on {@code address}, whose advertised name is {@code ownHost}, or throws {@link UncheckedIOException}. */
    public static HttpServer start(
            InetSocketAddress address,
            String ownHost,
            HttpRoutes routes,
            ServerSecurity security,
            MemoryPool memoryPool,
            UnreadResponses unreadResponses) {
        HttpServer server = new HttpServer(
                new HttpAdmission(routes, security.getAuthenticator(), ownHost),
                memoryPool,
                unreadResponses,
                security.findKeyManager().map(HttpServer::createTlsContext).orElse(null));
        server.bindAddress(address);
        return server;
    }

    private static SslContext createTlsContext(KeyManager keyManager) {
        try {
            return SslContextBuilder.forServer(keyManager).build();
        } catch (SSLException e) {
            throw new UncheckedIOException("Cannot configure TLS: " + e.getMessage(), e);
        }
    }

    private void bindAddress(InetSocketAddress address) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "Cannot listen for HTTP on %s:%d (see --http-listen): %s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    new IOException(binding.cause()));
        }
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    private void acceptConnection(SocketChannel channel) {
        Channel evicted = connections.addConnection(channel);
        channel.closeFuture().addListener(ignored -> connections.removeConnection(channel));
        if (evicted != null) {
            evicted.close();
        }
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new FlowControlHandler(),
                        new HttpConnectionHandler(channel, admission, connections, memoryPool, unreadResponses));
    }

    public int getPort() {
        return port;
    }

    @Override
    public void close() {
        eventLoops
                .shutdownGracefully(QUIET_PERIOD_MILLIS, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
    }
}
