package io.varve.bench.overload;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.varve.client.ClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.VarveGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/** Connections that request one large block many times and read no response, as paused workers would. */
final class StalledReaders implements AutoCloseable {
    private static final int STREAM_CONNECTION_COUNT = 100;
    private static final int UNARY_CONNECTION_COUNT = 10;
    private static final int HTTP_CONNECTION_COUNT = 50;
    private static final int READS_PER_CONNECTION = 64;

    private final Closer connections = Closer.create();

    /** Sends {@code read} to {@code node} on Exchange streams, in Execute calls and, as {@code json}, over HTTP. */
    void openConnections(ClusterStatus.NodeInfo node, Request read, String json) throws IOException {
        RequestBatch.Builder batch = RequestBatch.newBuilder();
        IntStream.range(0, READS_PER_CONNECTION)
                .forEach(id -> batch.addCallIds(id).addRequests(read));
        for (int index = 0; index < HTTP_CONNECTION_COUNT; index++) {
            HostAndPort address = HostAndPort.fromString(node.httpAddress());
            String request =
                    "POST /v1/execute HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
                            + json.length() + "\r\n\r\n" + json;
            Socket socket = connections.register(new Socket());
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
            socket.getOutputStream().write(request.repeat(READS_PER_CONNECTION).getBytes(StandardCharsets.UTF_8));
        }
        for (int index = 0; index < STREAM_CONNECTION_COUNT; index++) {
            startCall(openChannel(node), VarveGrpc.getExchangeMethod(), batch.build());
        }
        for (int index = 0; index < UNARY_CONNECTION_COUNT; index++) {
            ManagedChannel channel = openChannel(node);
            batch.getRequestsList().forEach(request -> startCall(channel, VarveGrpc.getExecuteMethod(), request));
        }
    }

    private ManagedChannel openChannel(ClusterStatus.NodeInfo node) {
        ManagedChannel channel =
                ManagedChannelBuilder.forTarget(node.address()).usePlaintext().build();
        connections.register(channel::shutdownNow);
        return channel;
    }

    private static <I, O> void startCall(ManagedChannel channel, MethodDescriptor<I, O> method, I message) {
        ClientCall<I, O> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(message);
        call.halfClose();
    }

    @Override
    public void close() throws IOException {
        connections.close();
    }
}
