package io.varve.protocol.grpc;

import com.google.common.primitives.Ints;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.varve.protocol.Limits;
import io.varve.protocol.ProtocolVersion;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The settings that both ends of an Exchange stream share. */
public final class GrpcSettings {
    public static final Class<? extends Channel> CHANNEL_TYPE = NioSocketChannel.class;
    public static final Class<? extends ServerChannel> SERVER_CHANNEL_TYPE = NioServerSocketChannel.class;

    /** A batch takes no further message once it has this size. */
    public static final int TARGET_BATCH_BYTES = 128 << 10;

    /** Leaves room for the rest of a batch and for the context that a forwarding node adds. */
    public static final int MAX_MESSAGE_BYTES = Limits.MAX_REQUEST_BYTES + (8 << 20);

    public static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    public static final long KEEPALIVE_SECONDS = 10;

    public static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** A response header of an Exchange stream. The node executes no larger request, and may end the stream while one arrives. */
    public static final Metadata.Key<String> MAX_REQUEST_BYTES =
            Metadata.Key.of("varve-max-request-bytes", Metadata.ASCII_STRING_MARSHALLER);

    /** A header of each call and of its response. See {@link ProtocolVersion}. */
    public static final Metadata.Key<String> PROTOCOL_VERSION =
            Metadata.Key.of("varve-protocol-version", Metadata.ASCII_STRING_MARSHALLER);

    private GrpcSettings() {}

    /** Returns headers that state this process's protocol version. */
    public static Metadata newHeaders() {
        Metadata headers = new Metadata();
        headers.put(PROTOCOL_VERSION, Integer.toString(ProtocolVersion.CURRENT));
        return headers;
    }

    /** Returns the protocol version that {@code headers} state, or zero if that is no number. */
    public static int parseProtocolVersion(Metadata headers) {
        String text = headers.get(PROTOCOL_VERSION);
        return text == null ? ProtocolVersion.FIRST : Objects.requireNonNullElse(Ints.tryParse(text), 0);
    }

    /** Initializes gRPC and Netty, so that the first connection opens sooner. The channel stays idle and opens no socket. */
    public static void loadLibraries() {
        EventLoopGroup eventLoops = newEventLoopGroup("varve-loader", 1);
        NettyChannelBuilder.forAddress("localhost", 1)
                .eventLoopGroup(eventLoops)
                .channelType(CHANNEL_TYPE)
                .directExecutor()
                .usePlaintext()
                .build()
                .shutdownNow();
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** Returns daemon threads that start on first use. */
    public static EventLoopGroup newEventLoopGroup(String name, int threadCount) {
        return new SleepingEventLoopGroup(threadCount, new DefaultThreadFactory(name, true));
    }
}
