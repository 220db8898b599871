package io.varve.protocol.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.VarveGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A transport against a server that reads slowly and refuses nothing. A slower machine only lengthens the delay. */
@Timeout(30)
class SendQueueTest {
    private static final int CONCURRENT_CALL_COUNT = 64;
    private static final Request COMMIT = Request.newBuilder()
            .setCommit(Commit.newBuilder()
                    .addChanges(TableChange.newBuilder()
                            .addAddedBlocks(NewBlock.newBuilder()
                                    .setData(ByteString.copyFrom(new byte[GrpcSettings.TARGET_BATCH_BYTES])))))
            .build();

    private final AtomicInteger receivedCount = new AtomicInteger();

    @Test
    void refusesCommitUnsentOnceQueueStaysLate() throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .flowControlWindow(GrpcSettings.TARGET_BATCH_BYTES)
                .addService(new SlowService())
                .intercept(new HeaderSender(GrpcSettings.newHeaders()))
                .build()
                .start();
        try (GrpcTransport transport = GrpcTransport.forClient()) {
            List<CompletableFuture<Response>> calls = new ArrayList<>();
            Response immediateResponse = Response.getDefaultInstance();
            while (!immediateResponse.hasFailure()) {
                if (calls.size() >= CONCURRENT_CALL_COUNT) {
                    calls.get(calls.size() - CONCURRENT_CALL_COUNT).join();
                }
                calls.add(transport.send("127.0.0.1:" + server.getPort(), COMMIT, TimeUnit.SECONDS.toNanos(30)));
                immediateResponse = calls.get(calls.size() - 1).getNow(immediateResponse);
                assertThat(calls.size()).as("calls without a refusal").isLessThan(1000);
            }
            calls.forEach(CompletableFuture::join);

            assertThat(immediateResponse.getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
            assertThat(immediateResponse.getFailure().getMessage()).startsWith("The send queue for");
            assertThat(receivedCount).hasValue(calls.size() - 1);
        } finally {
            server.shutdownNow();
        }
    }

    @Test
    void sendsNothingToNodeOfEarlierProtocolVersion() throws IOException, InterruptedException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new SlowService())
                .intercept(new HeaderSender(new Metadata()))
                .build()
                .start();
        try (GrpcTransport transport = GrpcTransport.forClient()) {
            Failure failure = transport
                    .send("127.0.0.1:" + server.getPort(), COMMIT, TimeUnit.SECONDS.toNanos(30))
                    .join()
                    .getFailure();

            assertThat(failure.getCode()).isEqualTo(FailureCode.UNSUPPORTED_PROTOCOL);
            assertThat(failure.getMessage()).contains("has protocol version 1, and this client needs version 2");
        } finally {
            server.shutdown().awaitTermination();
        }
        assertThat(receivedCount).hasValue(0);
    }

    private final class SlowService extends VarveGrpc.VarveImplBase {
        @Override
        public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(RequestBatch batch) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                    receivedCount.addAndGet(batch.getRequestsCount());
                    responses.onNext(ResponseBatch.newBuilder()
                            .addCallIds(batch.getCallIds(0))
                            .addResponses(Response.getDefaultInstance())
                            .build());
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {}
            };
        }
    }
}
