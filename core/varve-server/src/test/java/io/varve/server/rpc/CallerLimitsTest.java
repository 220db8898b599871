package io.varve.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.MetadataUtils;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.TableDelta;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.protocol.v1.Watch;
import io.varve.server.security.ConnectionLimits;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import io.varve.server.security.SecurityConfig;
import io.varve.server.security.ServerSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a token that may read one database can hold of a node, over loopback sockets. */
@Timeout(60)
class CallerLimitsTest {
    private static final int POOL_BYTES = 16 << 20;
    private static final ConnectionLimits LIMITS = new ConnectionLimits(40);
    private static final Request WATCH = Request.newBuilder()
            .setDatabase("tenant")
            .setWatch(Watch.getDefaultInstance())
            .build();

    @AutoClose
    private final Closer resources = Closer.create();

    private final SystemEnvironment environment = new SystemEnvironment("test", 1, 1);
    private final FlowControl flowControl = new FlowControl(environment, POOL_BYTES);
    private final MemoryPool pool = flowControl.memoryPool();
    private final Token token = Token.generate();
    private final BlockingQueue<CompletableFuture<Response>> heldResponses = new LinkedBlockingQueue<>();
    private RpcServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        resources.register(environment::close);
        Path grantsFile = directory.resolve("grants.json");
        GrantsFile.addGrant(grantsFile, token, new Grant("reader", Permission.READ, List.of("tenant"), List.of()));
        ServerSecurity security = ServerSecurity.open(
                new SecurityConfig(null, null, grantsFile, Credentials.NONE.withToken(Token.generate()), false));
        resources.register(security::close);
        GuardedHandler handler = new GuardedHandler(
                request -> {
                    CompletableFuture<Response> response = new CompletableFuture<>();
                    heldResponses.add(response);
                    return response;
                },
                (request, response, nanos) -> {});
        server = RpcServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                handler,
                security,
                flowControl,
                new UnreadResponses(pool),
                LIMITS);
        resources.register(server::close);
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip"})
    void healthServiceRefusesLargeMessages(String compression) {
        HealthGrpc.HealthBlockingStub health =
                HealthGrpc.newBlockingStub(openChannel()).withCompression(compression);

        assertThatThrownBy(() -> health.watch(HealthCheckRequest.newBuilder()
                                .setService("a".repeat(1 << 20))
                                .build())
                        .next())
                .isInstanceOf(StatusRuntimeException.class);
        assertThat(health.check(HealthCheckRequest.getDefaultInstance()).getStatus())
                .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
    }

    @Test
    void statusRequestIsNotChargedToTheDatabaseThatItNames() throws InterruptedException {
        // The victim holds its whole share, so anything that is charged to it is shed.
        int reservationCount = 0;
        while (pool.newReservation(Stage.REQUESTS, "victim").tryResize(4 << 10)) {
            reservationCount++;
        }
        assertThat(reservationCount).isPositive();
        Request.Builder status = Request.newBuilder().setDatabase("victim");
        status.getGetClusterStatusBuilder().getFilterBuilder().addAllShards(Collections.nCopies(10_000, 1000));

        ListenableFuture<Response> response =
                VarveGrpc.newFutureStub(openChannel()).execute(status.build());
        waitUntil(() -> response.isDone() || !heldResponses.isEmpty());
        assertThat(heldResponses).hasSize(1);
    }

    @Test
    void waitingWatchesDoNotStopTheirStream() throws InterruptedException {
        startExchange(WATCH, 5000);
        waitUntil(() -> heldResponses.size() == 5000);
    }

    @Test
    void unreadPagesOfWatchesAreChargedAtOnceOrShed() throws InterruptedException {
        startExchange(WATCH, 200);
        Manifest manifest = Manifest.newBuilder()
                .addAllTables(Collections.nCopies(
                        1000, TableDelta.newBuilder().setTable("events").build()))
                .build();
        Response.Builder page = Response.newBuilder();
        page.getHistoryPageBuilder().addAllManifests(Collections.nCopies(20, manifest));
        for (int index = 0; index < 200; index++) {
            heldResponses.take().complete(page.build());
        }

        // A stall check charges any page that is queued without a charge.
        Thread.sleep(600);
        assertThat(pool.getUsedBytes(Stage.RESPONSES)).isLessThan(POOL_BYTES / 2);
    }

    @Test
    void furtherMessagesOfUnaryCallAreDiscarded() throws InterruptedException {
        CompletableFuture<Response> response = new CompletableFuture<>();
        ClientCall<Request, Response> call = openChannel()
                .newCall(
                        VarveGrpc.getExecuteMethod().toBuilder()
                                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                                .build(),
                        CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Response message) {
                        response.complete(message);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        response.completeExceptionally(status.asException());
                    }
                },
                new Metadata());
        call.request(1);
        call.sendMessage(WATCH);
        Request.Builder large = Request.newBuilder();
        large.getEncodeRowsBuilder().setRows(ByteString.copyFrom(new byte[1 << 20]));
        // A node that buffered them would stop the call at its flow control window.
        for (int byteCount = 0; byteCount < 2 * GrpcSettings.FLOW_CONTROL_WINDOW_BYTES; byteCount += 1 << 20) {
            call.sendMessage(large.build());
            waitUntil(() -> call.isReady() || response.isDone());
        }

        heldResponses.take().complete(Response.newBuilder().setReplayed(true).build());
        assertThat(response.join().getReplayed()).isTrue();
        assertThat(heldResponses).isEmpty();
    }

    @Test
    void newConnectionsReplaceThoseWithoutToken() throws Exception {
        ManagedChannel earlier = openChannel();
        ListenableFuture<Response> watch = VarveGrpc.newFutureStub(earlier).execute(WATCH);
        CompletableFuture<Response> held = heldResponses.take();
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index <= LIMITS.getMaxAnonymousCount(); index++) {
            Socket socket = resources.register(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
            socket.setSoTimeout(20_000);
            assertThat(socket.getInputStream().read()).isNotNegative();
            sockets.add(socket);
        }

        // It returns when the node has closed the connection.
        assertThat(sockets.get(0).getInputStream().readAllBytes()).isNotEmpty();
        checkHealth(openChannel());
        held.complete(Response.getDefaultInstance());
        assertThat(watch.get().hasFailure()).isFalse();
    }

    @Test
    void tokenGetsHalfOfTheConnections() {
        for (int index = 0; index < LIMITS.getMaxAuthenticatedCount() / 2; index++) {
            checkHealth(openChannel());
        }
        assertThatThrownBy(() -> checkHealth(openChannel())).hasMessageContaining("too many connections");
    }

    private static void checkHealth(ManagedChannel channel) {
        assertThat(HealthGrpc.newBlockingStub(channel)
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
    }

    /** Sends copies of {@code request} on a stream whose responses are never read. */
    private ClientCall<RequestBatch, ResponseBatch> startExchange(Request request, int requestCount) {
        RequestBatch.Builder batch = RequestBatch.newBuilder();
        IntStream.range(0, requestCount).forEach(id -> batch.addCallIds(id).addRequests(request));
        ClientCall<RequestBatch, ResponseBatch> call =
                openChannel().newCall(VarveGrpc.getExchangeMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(batch.build());
        return call;
    }

    private ManagedChannel openChannel() {
        Metadata headers = new Metadata();
        headers.put(GrpcSettings.AUTHORIZATION, "Bearer " + token.getSecret());
        ManagedChannel channel = ManagedChannelBuilder.forAddress("127.0.0.1", server.getPort())
                .usePlaintext()
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        resources.register(channel::shutdownNow);
        return channel;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
