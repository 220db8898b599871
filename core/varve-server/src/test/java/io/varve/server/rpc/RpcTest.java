package io.varve.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.KeyRange;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.PeerGrpc;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PlanUpsert;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.StoredRange;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.server.security.ServerSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link GrpcTransport} against {@link RpcServer}, over loopback sockets. */
@Timeout(60)
class RpcTest {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(50);

    @AutoClose
    private final GrpcTransport transport = GrpcTransport.forClient();

    private final BlockingQueue<CompletableFuture<Response>> heldResponses = new LinkedBlockingQueue<>();
    private volatile RequestHandler handler = request -> CompletableFuture.supplyAsync(() -> newEcho(request));

    @AutoClose
    private RpcServer server = startServer(0);

    private final int port = server.getPort();
    private final String address = "127.0.0.1:" + port;

    @AutoClose("shutdownNow")
    private final ManagedChannel channel =
            ManagedChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();

    @Test
    void matchesResponsesToConcurrentRequests() {
        List<Request> requests = IntStream.range(0, 20_000)
                .mapToObj(index -> newRequest(index, index % 1000 == 0 ? 1 << 20 : 100))
                .toList();

        List<CompletableFuture<Response>> responses =
                requests.parallelStream().map(this::sendUntilAdmitted).toList();

        assertThat(Futures.collectResults(responses).join())
                .isEqualTo(requests.stream().map(RpcTest::newEcho).toList());
    }

    @Test
    void carriesRequestOfMaximumSize() {
        Request request = newRequest(1, Limits.MAX_REQUEST_BYTES);

        assertThat(send(request).join()).isEqualTo(newEcho(request));
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 63 << 20})
    void rejectsTooManyElementsWithoutParsingThem(int byteCount) {
        // Commit.changes, each with a length of zero.
        byte[] changes = new byte[byteCount];
        IntStream.range(0, byteCount / 2).forEach(index -> changes[2 * index] = 0x0a);
        UnknownFieldSet.Field commit = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(UnsafeByteOperations.unsafeWrap(changes))
                .build();
        Request request = Request.newBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(Request.COMMIT_FIELD_NUMBER, commit)
                        .build())
                .build();

        assertThat(List.of(
                        send(request).join(), VarveGrpc.newBlockingStub(channel).execute(request)))
                .allSatisfy(response -> {
                    assertFailure(response, FailureCode.INVALID_ARGUMENT);
                    assertThat(response.getFailure().getMessage()).contains("limit of " + Limits.MAX_REQUEST_ELEMENTS);
                });
    }

    @Test
    void carriesCommitWithMaximumBlockCount() {
        Request.Builder request = newRequest(1, 1).toBuilder();
        NewBlock block = BlockCodec.compressBlock(new byte[1])
                .setMetadata(ByteString.copyFromUtf8("m"))
                .build();
        request.getCommitBuilder()
                .getChangesBuilder(0)
                .addAllAddedBlocks(Collections.nCopies(Limits.MAX_BLOCKS_PER_COMMIT - 1, block));

        assertThat(send(request.build()).join()).isEqualTo(newEcho(request.build()));
    }

    @Test
    void carriesCommitAtAllItsLimits() {
        NewBlock block = BlockCodec.compressBlock(new byte[1])
                .setMetadata(ByteString.copyFromUtf8("m"))
                .setHead(StoredRange.newBuilder().setSize(1).setChecksum(1))
                .setVerified(true)
                .setDataChecksum(1)
                .build();
        int listCount = Limits.MAX_MARKED_BLOCKS_PER_COMMIT;
        Request.Builder request = newRequest(1, 1).toBuilder();
        TableChange.Builder change = request.getCommitBuilder()
                .getChangesBuilder(0)
                .addAllAddedBlocks(Collections.nCopies(Limits.MAX_BLOCKS_PER_COMMIT - 1, block))
                .addAllCopyRowCounts(Collections.nCopies(Limits.MAX_BLOCKS_PER_COMMIT, 1))
                .addDeletedRows(
                        RowMarks.newBuilder().addAllRows(Collections.nCopies(Limits.MAX_DECLARED_ROWS_PER_COMMIT, 1)));
        for (int blockId = 1; blockId <= listCount; blockId++) {
            change.addMarks(RowMarks.newBuilder()
                            .setBlockId(blockId)
                            .addAllRows(Collections.nCopies(Limits.MAX_MARKED_ROWS_PER_COMMIT / listCount, 1)))
                    .addMoves(RowMove.newBuilder()
                            .setBlockId(blockId)
                            .addAllOmittedRows(Collections.nCopies(Limits.MAX_MOVE_ENTRIES_PER_COMMIT / listCount, 1)));
        }

        assertThat(send(request.build()).join()).isEqualTo(newEcho(request.build()));
    }

    @Test
    void carriesReadsWithManyFieldsOrBytes() {
        handler = request -> CompletableFuture.completedFuture(Response.newBuilder()
                .setKeyFilter(request.getListBlocks().getFilter())
                .build());
        ByteString key = ByteString.copyFrom(new byte[8]);
        KeyFilter filter = KeyFilter.newBuilder()
                .addAllRanges(Collections.nCopies(
                        2048, KeyRange.newBuilder().setLower(key).setUpper(key).build()))
                .build();
        List<Request> reads = List.of(
                Request.newBuilder()
                        .setListBlocks(ListBlocks.newBuilder().setFilter(filter))
                        .build(),
                Request.newBuilder()
                        .setPlanUpsert(PlanUpsert.newBuilder().addKeyRows(ByteString.copyFrom(new byte[32 << 20])))
                        .build());

        for (Request read : reads) {
            assertThat(List.of(
                            send(read).join(),
                            VarveGrpc.newBlockingStub(channel).execute(read)))
                    .containsOnly(handler.handle(read).join());
        }
    }

    @Test
    void rejectsDeeplyNestedMessages() {
        KeyFilter filter =
                KeyFilter.newBuilder().setStoredName("c".repeat(10_000)).build();
        for (int depth = 0; depth < 200; depth++) {
            filter = KeyFilter.newBuilder().addTerms(filter).build();
        }
        Request read = Request.newBuilder()
                .setListBlocks(ListBlocks.newBuilder().setFilter(filter))
                .build();

        assertThat(send(read).join().getFailure().getMessage()).contains("nested more than 100 deep");
    }

    @Test
    void endsCallWhoseMessageExceedsFreeMemoryAndReleasesIt() throws InterruptedException {
        try (SystemEnvironment environment = new SystemEnvironment("test", 1, 1)) {
            FlowControl flowControl = new FlowControl(environment, 64 << 20);
            server.close();
            server = RpcServer.start(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                    new GuardedHandler(handler, (request, response, nanos) -> {}),
                    ServerSecurity.DISABLED,
                    flowControl,
                    new UnreadResponses(flowControl.memoryPool()));

            flowControl.memoryPool().addBytes(Stage.REQUESTS, 24 << 20);
            assertThat(send(newRequest(1, 15 << 20)).join().getFailure().getMessage())
                    .contains("no free memory");
            flowControl.memoryPool().addBytes(Stage.REQUESTS, -(24 << 20));
            while (flowControl.memoryPool().getUsedBytes(Stage.REQUESTS) > 0) {
                Thread.sleep(10);
            }
            assertThat(send(newRequest(2, 9 << 20)).join()).isEqualTo(newEcho(newRequest(2, 9 << 20)));
        }
    }

    @Test
    void passesDeadlineOfUnaryCall() {
        handler = request -> CompletableFuture.completedFuture(newEcho(newRequest(request.getTimeoutMs(), 0)));

        assertThat(VarveGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(30, TimeUnit.SECONDS)
                        .execute(newRequest(1, 1))
                        .getReceipt()
                        .getVersion())
                .isBetween(1L, 30_000L);
    }

    @Test
    void acceptsInternalFieldsOnlyOnPeerService() {
        Request forwarded = newRequest(1, 1).toBuilder()
                .setInternal(InternalContext.getDefaultInstance())
                .build();
        Request peer =
                Request.newBuilder().setPeer(PeerRequest.getDefaultInstance()).build();
        try (GrpcTransport peerTransport = GrpcTransport.forPeer(Credentials.NONE)) {
            for (Request request : List.of(forwarded, peer)) {
                assertFailure(send(request).join(), FailureCode.INVALID_ARGUMENT);
                assertFailure(VarveGrpc.newBlockingStub(channel).execute(request), FailureCode.INVALID_ARGUMENT);
                assertThat(peerTransport.send(address, request, TIMEOUT_NANOS).join())
                        .isEqualTo(newEcho(request));
            }
        }
    }

    @Test
    void servesUnaryCalls() {
        assertThat(VarveGrpc.newBlockingStub(channel).execute(newRequest(7, 10)))
                .isEqualTo(newEcho(newRequest(7, 10)));
    }

    @Test
    void isolatesHandlerException() throws InterruptedException {
        holdResponses();
        CompletableFuture<Response> other = send(newRequest(1, 1));
        CompletableFuture<Response> held = heldResponses.take();
        handler = request -> {
            throw new IllegalStateException("Deliberate handler failure");
        };

        assertFailure(send(newRequest(2, 1)).join(), FailureCode.INTERNAL);
        held.complete(newEcho(newRequest(1, 1)));
        assertThat(other.join().getReceipt().getVersion()).isEqualTo(1);
    }

    @Test
    void cancelsOnlyUnsentRequests() throws InterruptedException {
        holdResponses();
        CompletableFuture<Response> sent = send(newRequest(1, 1));
        CompletableFuture<Response> held = heldResponses.take();
        transport.cancelIfUnsent(sent);
        // The callback runs on the connection's thread, so no write can come between its two calls.
        CompletableFuture<Response> unsent = sent.thenCompose(response -> {
            CompletableFuture<Response> call = send(newRequest(2, 1));
            transport.cancelIfUnsent(call);
            return call;
        });

        held.complete(newEcho(newRequest(1, 1)));

        assertThat(unsent.join()).isEqualTo(Transport.CANCELLED);
        assertThat(sent.join()).isEqualTo(newEcho(newRequest(1, 1)));
        send(newRequest(3, 1));
        heldResponses.take();
        assertThat(heldResponses).isEmpty();
    }

    @Test
    void reportsTimeoutForSentRequest() {
        send(newRequest(1, 1)).join();
        holdResponses();

        assertFailure(
                transport
                        .send(address, newRequest(2, 1), TimeUnit.MILLISECONDS.toNanos(300))
                        .join(),
                FailureCode.TIMEOUT);
    }

    @Test
    void shortTimeoutDoesNotWaitForTheDeadlineOfAnEarlierRequest() {
        holdResponses();
        CompletableFuture<Response> earlier = transport.send(address, newRequest(1, 1), TIMEOUT_NANOS);
        for (int id = 2; id < 5; id++) {
            Response response = transport
                    .send(address, newRequest(id, 1), TimeUnit.MILLISECONDS.toNanos(50))
                    .join();
            assertThat(response.getFailure().getCode()).isIn(FailureCode.TIMEOUT, FailureCode.UNREACHABLE);
        }
        assertThat(earlier).isNotDone();
    }

    @Test
    void reportsUnreachableIfHandshakeNeverCompletes() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Response response = transport
                    .send("127.0.0.1:" + silent.getLocalPort(), newRequest(1, 1), TimeUnit.MILLISECONDS.toNanos(300))
                    .join();

            assertFailure(response, FailureCode.UNREACHABLE);
        }
    }

    @Test
    void quietClientSendsProbesOnItsRequestConnection() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            String listenerAddress = "127.0.0.1:" + listener.getLocalPort();
            transport.send(listenerAddress, newRequest(1, 10), TIMEOUT_NANOS);
            transport.send(listenerAddress, Requests.newProbe(List.of()), TIMEOUT_NANOS);
            try (Socket connection = listener.accept()) {
                assertThat(connection.getInputStream().read()).isNotNegative();
                listener.setSoTimeout(200);
                assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @Test
    void distinguishesLostFromUnsentRequestsAndReconnects() throws InterruptedException {
        holdResponses();
        CompletableFuture<Response> sent = send(newRequest(1, 1));
        heldResponses.take();

        server.close();
        assertFailure(sent.join(), FailureCode.CONNECTION_LOST);
        assertFailure(send(newRequest(2, 1)).join(), FailureCode.UNREACHABLE);

        Queue<Request> received = new ConcurrentLinkedQueue<>();
        handler = request -> {
            received.add(request);
            return CompletableFuture.completedFuture(newEcho(request));
        };
        server = startServer(port);
        assertThat(send(newRequest(3, 1)).join().getReceipt().getVersion()).isEqualTo(3);
        assertThat(received).singleElement().satisfies(request -> {
            assertThat(request.getTimeoutMs()).isBetween(1, 50_000);
            assertThat(request.toBuilder().clearTimeoutMs().build()).isEqualTo(newRequest(3, 1));
        });
    }

    @Test
    void flushesResponsesOnClose() throws InterruptedException {
        holdResponses();
        CompletableFuture<Response> sent = send(newRequest(1, 1));
        CompletableFuture<Response> held = heldResponses.take();
        handler = request -> CompletableFuture.completedFuture(newEcho(request));

        CompletableFuture<Void> closing = CompletableFuture.runAsync(server::close);
        Response refusal;
        do {
            refusal = send(newRequest(2, 1)).join();
        } while (!refusal.hasFailure());
        held.complete(newEcho(newRequest(1, 1)));

        assertFailure(refusal, FailureCode.UNREACHABLE);
        assertThat(sent.join().getReceipt().getVersion()).isEqualTo(1);
        closing.join();
    }

    @Test
    void failsPendingRequestsWhenTransportCloses() throws InterruptedException {
        holdResponses();
        CompletableFuture<Response> sent = send(newRequest(1, 1));
        heldResponses.take();

        transport.close();

        assertFailure(sent.join(), FailureCode.CONNECTION_LOST);
        assertFailure(send(newRequest(2, 1)).join(), FailureCode.UNREACHABLE);
    }

    @Test
    void stopsDispatchingUntilSlowReaderResumes() throws InterruptedException {
        int requestCount = 500;
        Response block = Response.newBuilder()
                .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[256 << 10])))
                .build();
        CountDownLatch undispatched = new CountDownLatch(requestCount);
        handler = request -> {
            undispatched.countDown();
            return CompletableFuture.completedFuture(block);
        };
        RequestBatch.Builder batch = RequestBatch.newBuilder();
        IntStream.range(0, requestCount)
                .forEach(id -> batch.addCallIds(id)
                        .addRequestsBuilder()
                        .getReadBlockBuilder()
                        .setBlockId(id));
        CompletableFuture<Status> status = new CompletableFuture<>();

        ClientCall<RequestBatch, ResponseBatch> call = sendBatchWithoutReading(batch.build(), status);

        assertThat(undispatched.await(1, TimeUnit.SECONDS)).isFalse();
        call.request(requestCount);
        assertThat(status.join().getCode()).isEqualTo(Status.Code.OK);
        assertThat(undispatched.getCount()).isZero();
    }

    @Test
    void refusesBlockAboveDeclaredSize() {
        Response block = Response.newBuilder()
                .setBlockContent(BlockContent.newBuilder().setData(ByteString.copyFrom(new byte[100])))
                .build();
        handler = request -> CompletableFuture.completedFuture(block);
        Request.Builder read = Request.newBuilder();

        assertThat(send(read.setReadBlock(ReadBlock.newBuilder().setMaxStoredSize(100))
                                .build())
                        .join())
                .isEqualTo(block);
        assertFailure(
                send(read.setReadBlock(ReadBlock.newBuilder().setMaxStoredSize(99))
                                .build())
                        .join(),
                FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void closesStreamOnBatchWithoutCallIds() {
        CompletableFuture<Status> status = new CompletableFuture<>();

        sendBatchWithoutReading(
                RequestBatch.newBuilder().addRequests(newRequest(1, 1)).build(), status);

        assertThat(status.join().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    }

    @ParameterizedTest
    @CsvSource({
        "false, , OK",
        "false, 2, OK",
        "false, 3, FAILED_PRECONDITION",
        "false, x, FAILED_PRECONDITION",
        "true, , FAILED_PRECONDITION",
        "true, 2, OK",
        "true, 3, FAILED_PRECONDITION"
    })
    void servesClientsUpToItsProtocolVersionAndOnlyPeersOfIt(boolean isPeer, String version, Status.Code expected) {
        Metadata headers = new Metadata();
        if (version != null) {
            headers.put(GrpcSettings.PROTOCOL_VERSION, version);
        }
        CompletableFuture<Status> status = new CompletableFuture<>();

        startCall(isPeer ? PeerGrpc.getExchangeMethod() : VarveGrpc.getExchangeMethod(), headers, status)
                .halfClose();

        assertThat(status.join().getCode()).isEqualTo(expected);
        if (expected != Status.Code.OK) {
            assertThat(status.join().getDescription())
                    .matches("The node has protocol version 2, .* has version [013];.*");
        }
    }

    private ClientCall<RequestBatch, ResponseBatch> sendBatchWithoutReading(
            RequestBatch batch, CompletableFuture<Status> closeStatus) {
        ClientCall<RequestBatch, ResponseBatch> call =
                startCall(VarveGrpc.getExchangeMethod(), new Metadata(), closeStatus);
        call.sendMessage(batch);
        call.halfClose();
        return call;
    }

    private ClientCall<RequestBatch, ResponseBatch> startCall(
            MethodDescriptor<RequestBatch, ResponseBatch> method,
            Metadata headers,
            CompletableFuture<Status> closeStatus) {
        ClientCall<RequestBatch, ResponseBatch> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        closeStatus.complete(status);
                    }
                },
                headers);
        return call;
    }

    private RpcServer startServer(int listenPort) {
        return RpcServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort),
                request -> handler.handle(request));
    }

    private void holdResponses() {
        handler = request -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            heldResponses.add(response);
            return response;
        };
    }

    private CompletableFuture<Response> send(Request request) {
        return transport.send(address, request, TIMEOUT_NANOS);
    }

    /** The server sheds load if its network thread is slow. */
    private CompletableFuture<Response> sendUntilAdmitted(Request request) {
        return send(request)
                .thenCompose(response -> Failures.hasCode(response, FailureCode.OVERLOADED)
                        ? sendUntilAdmitted(request)
                        : CompletableFuture.completedFuture(response));
    }

    private static void assertFailure(Response response, FailureCode expectedCode) {
        assertThat(response).matches(actual -> Failures.hasCode(actual, expectedCode), expectedCode.name());
    }

    private static Request newRequest(long sequence, int blockSize) {
        Request.Builder request = Request.newBuilder().setLogPosition(sequence);
        request.getCommitBuilder()
                .addChangesBuilder()
                .addAddedBlocksBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(new byte[blockSize]));
        return request.build();
    }

    private static Response newEcho(Request request) {
        return Response.newBuilder()
                .setReceipt(CommitReceipt.newBuilder()
                        .setVersion(request.getLogPosition())
                        .setFirstBlockId(Requests.countBlockBytes(request)))
                .build();
    }
}
