package io.varve.server.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ReflectiveChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.server.security.ConnectionLimits;
import io.varve.server.security.Grant;
import java.net.SocketAddress;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the gRPC connections, and finds that of a call. gRPC can end only the call, which frees nothing while the
 * client does not read. Thread-safe.
 */
final class AcceptedConnections {
    /** A client may connect ahead of its first call, and reconnects when it needs to. */
    private static final long AUTHENTICATION_TIMEOUT_SECONDS = 30;

    private record Key(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private final Map<Key, Channel> connections = new ConcurrentHashMap<>();

    private final int maxAnonymousCount;
    private final TokenQuota clientQuota;

    /** The connections without an authenticated call, oldest first. Guarded by this. */
    private final Set<Channel> anonymousConnections = new LinkedHashSet<>();

    AcceptedConnections(ConnectionLimits limits) {
        maxAnonymousCount = limits.getMaxAnonymousCount();
        clientQuota = new TokenQuota(limits.getMaxAuthenticatedCount());
    }

    /** Returns a listening channel that reports its connections to this object. */
    ServerChannel newServerChannel() {
        ServerChannel listener = new ReflectiveChannelFactory<>(GrpcSettings.SERVER_CHANNEL_TYPE).newChannel();
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                Channel connection = (Channel) message;
                Key key = new Key(connection.localAddress(), connection.remoteAddress());
                connections.put(key, connection);
                connection.closeFuture().addListener(ignored -> connections.remove(key, connection));
                // A channel cannot be closed before it is registered with its event loop.
                connection.pipeline().addLast(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addConnection(channel);
                    }
                });
                context.fireChannelRead(message);
            }
        });
        return listener;
    }

    /** A new connection replaces the oldest anonymous one, so no number of those keeps a client out. */
    synchronized void addConnection(Channel connection) {
        anonymousConnections.add(connection);
        Future<?> timeout = connection
                .eventLoop()
                .schedule(() -> closeIfAnonymous(connection), AUTHENTICATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        connection.closeFuture().addListener(ignored -> {
            timeout.cancel(false);
            removeAnonymous(connection);
        });
        if (anonymousConnections.size() > maxAnonymousCount) {
            closeIfAnonymous(anonymousConnections.iterator().next());
        }
    }

    void admitPeer(ServerCall<?, ?> call) {
        removeAnonymous(getConnection(call));
    }

    /** A connection counts for the token of its first call. */
    synchronized boolean tryAdmitClient(ServerCall<?, ?> call, Grant grant) {
        Channel connection = getConnection(call);
        if (!anonymousConnections.contains(connection)) {
            return true;
        }
        if (!clientQuota.tryAcquire(grant)) {
            return false;
        }
        anonymousConnections.remove(connection);
        connection.closeFuture().addListener(ignored -> clientQuota.release(grant));
        return true;
    }

    private synchronized boolean removeAnonymous(Channel connection) {
        return anonymousConnections.remove(connection);
    }

    private void closeIfAnonymous(Channel connection) {
        if (removeAnonymous(connection)) {
            connection.eventLoop().execute(() -> closeSocket(connection));
        }
    }

    /** Closes the socket directly, because the HTTP/2 handler would first wait for the client to read. */
    static void closeSocket(Channel connection) {
        if (connection.isOpen()) {
            connection.pipeline().firstContext().close();
        }
    }

    Channel getConnection(ServerCall<?, ?> call) {
        Key key = new Key(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        return requireNonNull(connections.get(key), "The call's connection is closed");
    }
}
