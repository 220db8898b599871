package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.protocol.v1.Watch;
import io.varve.server.http.HttpReply;
import io.varve.server.http.HttpRoutes;
import io.varve.server.http.HttpServer;
import io.varve.server.rpc.GuardedHandler;
import io.varve.server.rpc.RpcServer;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.ServerSecurity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that request blocks over loopback sockets and never read them. */
@Timeout(60)
class StalledReaderTest {
    private static final int BUDGET_BYTES = 32 << 20;
    private static final int BLOCK_BYTES = 2 << 20;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Request READ = Request.newBuilder()
            .setReadBlock(ReadBlock.newBuilder().setMaxStoredSize(BLOCK_BYTES))
            .build();
    private static final Response BLOCK = Response.newBuilder()
            .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[BLOCK_BYTES])))
            .build();
    private static final Response PAGE = Response.newBuilder()
            .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[128 << 10])))
            .build();

    @AutoClose
    private final SystemEnvironment environment = new SystemEnvironment("test", 1, 1);

    private final FlowControl flowControl = new FlowControl(environment, BUDGET_BYTES * 8L / 5);
    private final UnreadResponses budget = new UnreadResponses(flowControl.memoryPool());
    private final AtomicInteger readCount = new AtomicInteger();

    @AutoClose
    private final Closer connections = Closer.create();

    @AutoClose
    private final GrpcTransport transport = GrpcTransport.forClient();

    @AutoClose
    private final RpcServer server = RpcServer.start(
            ANY_PORT,
            new GuardedHandler(
                    request -> CompletableFuture.completedFuture(request.hasWatch() ? PAGE : BLOCK),
                    (request, response, nanos) -> readCount.addAndGet(response.hasFailure() ? 0 : 1)),
            ServerSecurity.DISABLED,
            flowControl,
            budget);

    @Test
    void streamsShareOneBudgetAndAreDisconnected() throws Exception {
        startStreams(READ);

        assertOtherReaderSucceedsAndMemoryIsReleased();
        assertThat(readCount.get()).isLessThan(2 * BUDGET_BYTES / BLOCK_BYTES);
    }

    /** A watch reserves no memory from the node, so only its unread response is charged. */
    @Test
    void watchersAreDisconnected() throws Exception {
        startStreams(Request.newBuilder().setWatch(Watch.getDefaultInstance()).build());

        assertOtherReaderSucceedsAndMemoryIsReleased();
    }

    @Test
    void unaryCallsAreDisconnected() throws Exception {
        for (int index = 0; index < 20; index++) {
            startCall(VarveGrpc.getExecuteMethod(), READ);
        }

        assertOtherReaderSucceedsAndMemoryIsReleased();
    }

    @Test
    void httpConnectionIsDisconnected() throws Exception {
        HttpRoutes routes = new HttpRoutes();
        routes.addPublicGet("/block", call -> {
            assertThat(call.memoryReserver().test(BUDGET_BYTES)).isTrue();
            return CompletableFuture.completedFuture(
                    new HttpReply(200, "text/plain", UnsafeByteOperations.unsafeWrap(new byte[BUDGET_BYTES])));
        });
        try (HttpServer httpServer = HttpServer.start(
                ANY_PORT, "localhost", routes, ServerSecurity.DISABLED, flowControl.memoryPool(), budget)) {
            connections
                    .register(new Socket(ANY_PORT.getAddress(), httpServer.getPort()))
                    .getOutputStream()
                    .write("GET /block HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));

            assertOtherReaderSucceedsAndMemoryIsReleased();
        }
    }

    private void assertOtherReaderSucceedsAndMemoryIsReleased() throws Exception {
        waitUntil(() -> budget.getDisconnectionCount() > 0);
        waitUntil(() -> transport
                .send("127.0.0.1:" + server.getPort(), READ, TimeUnit.SECONDS.toNanos(50))
                .join()
                .equals(BLOCK));
        connections.close();
        waitUntil(() -> budget.getUsedBytes() == 0);
    }

    private void startStreams(Request request) {
        RequestBatch.Builder batch = RequestBatch.newBuilder();
        IntStream.range(0, 100).forEach(id -> batch.addCallIds(id).addRequests(request));
        for (int index = 0; index < 20; index++) {
            startCall(VarveGrpc.getExchangeMethod(), batch.build());
        }
    }

    private <I, O> void startCall(MethodDescriptor<I, O> method, I message) {
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .flowControlWindow(64 << 10)
                .build();
        connections.register(channel::shutdownNow);
        ClientCall<I, O> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(message);
        call.halfClose();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
