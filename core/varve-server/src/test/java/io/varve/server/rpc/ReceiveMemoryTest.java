package io.varve.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.server.security.ServerSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of bytes that a node has received over gRPC and cannot process yet. */
@Timeout(30)
class ReceiveMemoryTest {
    private static final int POOL_BYTES = 64 << 20;
    private static final int MESSAGE_BYTES = 1 << 20;

    @AutoClose
    private final Closer resources = Closer.create();

    private final SystemEnvironment environment = new SystemEnvironment("test", 1, 1);
    private final FlowControl flowControl = new FlowControl(environment, POOL_BYTES);
    private final MemoryPool pool = flowControl.memoryPool();
    private final CompletableFuture<Response> readResponse = new CompletableFuture<>();
    private final AtomicInteger readCount = new AtomicInteger();
    private final AtomicInteger commitCount = new AtomicInteger();
    private RpcServer server;

    @BeforeEach
    void startServer() {
        resources.register(environment::close);
        GuardedHandler handler = new GuardedHandler(
                request -> {
                    (request.hasReadBlock() ? readCount : commitCount).incrementAndGet();
                    return request.hasReadBlock()
                            ? readResponse
                            : CompletableFuture.completedFuture(Response.getDefaultInstance());
                },
                (request, response, nanos) -> {});
        server = RpcServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                handler,
                ServerSecurity.DISABLED,
                flowControl,
                new UnreadResponses(pool));
        resources.register(server::close);
    }

    @Test
    void messagesBehindAWaitingReadAreCharged() throws InterruptedException {
        Exchange exchange = new Exchange(server.getPort(), /* readsResponses= */ true);
        // The last reads wait for the memory of the first, so the node stops reading the stream.
        exchange.sendReads(10);
        waitUntil(() -> readCount.get() > 0);

        exchange.sendCommits(4);

        long readBytes = readCount.get() * (4L << 20);
        waitUntil(() -> pool.getUsedBytes(Stage.RESPONSES) >= readBytes + 4 * MESSAGE_BYTES);
        assertThat(commitCount).hasValue(0);
        readResponse.complete(Response.getDefaultInstance());
        waitUntil(() -> exchange.responseCount.get() == 14);
        assertThat(exchange.failureCount).hasValue(0);
        waitUntil(() -> pool.getUsedBytes(Stage.RESPONSES) == 0);
    }

    @Test
    void waitingReadsAreShedOnceTheWindowsAreFull() throws InterruptedException {
        List<Exchange> exchanges = openExchanges();

        exchanges.forEach(exchange -> exchange.sendCommits(7));

        // Each window can hold its 7 MiB, but all of them together only 8 MiB.
        waitUntil(() -> commitCount.get() >= 7 * (exchanges.size() - 1));
        readResponse.complete(Response.getDefaultInstance());
        waitUntil(() -> commitCount.get() == 7 * exchanges.size());
        assertThat(exchanges).noneMatch(exchange -> exchange.status.isDone());
    }

    @Test
    void clientsThatReadNothingCannotFillTheirWindows() throws InterruptedException {
        readResponse.complete(Response.newBuilder()
                .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[MESSAGE_BYTES])))
                .build());
        Exchange first = openBlockedExchange();
        waitUntil(() -> pool.getUsedBytes(Stage.RESPONSES) > 6 * MESSAGE_BYTES);
        Thread.sleep(3500);
        assertThat(first.isConnected()).as("without a shortage").isTrue();

        long maxUsedBytes = 0;
        for (int count = 0; count < 8 || first.isConnected(); count++) {
            openBlockedExchange();
            Thread.sleep(200);
            maxUsedBytes = Math.max(maxUsedBytes, pool.getUsedBytes(Stage.RESPONSES));
        }

        // The windows hold up to a quarter of the pool, and the unread responses the rest.
        assertThat(maxUsedBytes).isLessThan(POOL_BYTES / 2);
    }

    @Test
    void incompleteMessageKeepsItsMemoryOnlyUntilOtherWorkNeedsIt() throws Exception {
        ServerSocket proxy = resources.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        Exchange exchange = new Exchange(proxy.getLocalPort(), /* readsResponses= */ true);
        exchange.sendCommits(1);
        Socket clientSocket = resources.register(proxy.accept());
        Socket nodeSocket = resources.register(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
        startCopying(clientSocket, nodeSocket, MESSAGE_BYTES / 2);
        startCopying(nodeSocket, clientSocket, Long.MAX_VALUE);
        waitUntil(() -> pool.getUsedBytes(Stage.REQUESTS) > MESSAGE_BYTES / 4);

        Thread.sleep(3500);
        assertThat(pool.getUsedBytes(Stage.REQUESTS)).isGreaterThan(MESSAGE_BYTES / 4);

        // This much fits only in an empty stage.
        waitUntil(() -> pool.newReservation(Stage.REQUESTS, "other").tryResize(POOL_BYTES));
    }

    /** The first request is sent before the client knows the limit. */
    @ParameterizedTest
    @ValueSource(ints = {17, 60})
    void requestThatTheNodeCannotReceiveIsRefusedAsTooLarge(int mebibytes) {
        GrpcTransport transport = GrpcTransport.forClient(Credentials.NONE);
        resources.register(transport::close);
        Request.Builder commit = Request.newBuilder().setDatabase("tenant");
        commit.getCommitBuilder()
                .addChangesBuilder()
                .addAddedBlocksBuilder()
                .setData(ByteString.copyFrom(new byte[mebibytes << 20]));

        for (int count = 0; count < 3; count++) {
            Failure failure = transport
                    .send("127.0.0.1:" + server.getPort(), commit.build(), TimeUnit.SECONDS.toNanos(20))
                    .join()
                    .getFailure();

            assertThat(failure.getCode()).as("%s", failure).isEqualTo(FailureCode.TOO_LARGE);
            assertThat(failure.getMessage()).contains("limits it to " + POOL_BYTES / 4);
        }
        assertThat(commitCount).hasValue(0);
    }

    /** The unread response blocks the stream, and the unanswered commits then stop it. */
    private Exchange openBlockedExchange() {
        Exchange exchange = new Exchange(server.getPort(), /* readsResponses= */ false);
        exchange.sendReads(1);
        exchange.sendCommits(12);
        return exchange;
    }

    /** Returns streams that each have a read in progress, and further ones that wait. */
    private List<Exchange> openExchanges() throws InterruptedException {
        List<Exchange> exchanges = Stream.generate(() -> new Exchange(server.getPort(), /* readsResponses= */ true))
                .limit(5)
                .toList();
        for (Exchange exchange : exchanges) {
            int initialCount = readCount.get();
            exchange.sendReads(1);
            waitUntil(() -> readCount.get() > initialCount);
        }
        exchanges.forEach(exchange -> exchange.sendReads(10));
        return exchanges;
    }

    private static void startCopying(Socket source, Socket target, long maxBytes) {
        Thread thread = new Thread(() -> {
            try {
                ByteStreams.limit(source.getInputStream(), maxBytes).transferTo(target.getOutputStream());
            } catch (IOException e) {
                // The test has closed the socket.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    /** One stream on its own connection. */
    private final class Exchange extends ClientCall.Listener<ResponseBatch> {
        final AtomicInteger responseCount = new AtomicInteger();
        final AtomicInteger failureCount = new AtomicInteger();
        final CompletableFuture<Status> status = new CompletableFuture<>();
        final ManagedChannel channel;
        private final ClientCall<RequestBatch, ResponseBatch> call;
        private long nextCallId;

        Exchange(int port, boolean readsResponses) {
            channel = NettyChannelBuilder.forAddress("127.0.0.1", port)
                    .flowControlWindow(64 << 10)
                    .usePlaintext()
                    .disableRetry()
                    .build();
            resources.register(channel::shutdownNow);
            call = channel.newCall(VarveGrpc.getExchangeMethod(), CallOptions.DEFAULT);
            call.start(this, new Metadata());
            if (readsResponses) {
                call.request(Integer.MAX_VALUE);
            }
        }

        boolean isConnected() {
            return channel.getState(false) == ConnectivityState.READY;
        }

        void sendReads(int count) {
            Request.Builder read = Request.newBuilder().setDatabase("tenant");
            read.getReadBlockBuilder().setTable("events").setBlockId(1);
            RequestBatch.Builder batch = RequestBatch.newBuilder();
            for (int index = 0; index < count; index++) {
                batch.addCallIds(nextCallId++).addRequests(read);
            }
            call.sendMessage(batch.build());
        }

        void sendCommits(int count) {
            Request.Builder commit = Request.newBuilder().setDatabase("tenant");
            commit.getCommitBuilder()
                    .addChangesBuilder()
                    .addAddedBlocksBuilder()
                    .setData(ByteString.copyFrom(new byte[MESSAGE_BYTES]));
            for (int index = 0; index < count; index++) {
                call.sendMessage(RequestBatch.newBuilder()
                        .addCallIds(nextCallId++)
                        .addRequests(commit)
                        .build());
            }
        }

        @Override
        public void onMessage(ResponseBatch batch) {
            failureCount.addAndGet((int) batch.getResponsesList().stream()
                    .filter(Response::hasFailure)
                    .count());
            responseCount.addAndGet(batch.getResponsesCount());
        }

        @Override
        public void onClose(Status closeStatus, Metadata trailers) {
            status.complete(closeStatus);
        }
    }
}
