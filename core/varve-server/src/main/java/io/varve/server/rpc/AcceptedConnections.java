package io.varve.server.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ReflectiveChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.varve.protocol.grpc.GrpcSettings;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the connection of a call. gRPC can end only the call, which frees nothing while the client does not read. */
final class AcceptedConnections {
    private record Key(
            @Nullable SocketAddress localAddress, @Nullable SocketAddress remoteAddress) {}

    private final Map<Key, Channel> connections = new ConcurrentHashMap<>();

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
                context.fireChannelRead(message);
            }
        });
        return listener;
    }

    Channel getConnection(ServerCall<?, ?> call) {
        Key key = new Key(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        return requireNonNull(connections.get(key), "The call's connection is closed");
    }
}
