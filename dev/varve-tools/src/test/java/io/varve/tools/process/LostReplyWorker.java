package io.varve.tools.process;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.nio.charset.StandardCharsets;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A process that makes one commit. Its transport prints and discards the first successful reply, and delays all
 * re-sends until stdin has a line. The process then prints what the client returned.
 */
public final class LostReplyWorker implements Transport {
    static final String TABLE = "jobs";

    private final Transport delegate = GrpcTransport.forClient();
    private final AtomicBoolean hasLostReply = new AtomicBoolean();
    private final CompletableFuture<String> release =
            CompletableFuture.supplyAsync(new Scanner(System.in, StandardCharsets.UTF_8)::nextLine);

    public static void main(String[] arguments) {
        try (Transport transport = new LostReplyWorker();
                VarveClient client = VarveClient.builder()
                        .endpoints(arguments[0])
                        .transport(transport)
                        .build()) {
            CommitBuilder commit = client.getDatabase(arguments[1]).newCommit().addBlock(TABLE, new byte[] {1});
            if (!arguments[2].isEmpty()) {
                commit.idempotencyKey(arguments[2]);
            }
            CommitResult result = commit.commit();
            printResult(result.replayed(), result.version(), result.requestId());
        } catch (UncertainOutcomeException e) {
            System.out.println("uncertain " + e.getCode());
        }
    }

    @Override
    public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
        if (!request.hasCommit() || release.isDone()) {
            return delegate.send(address, request, timeoutNanos);
        }
        CompletableFuture<Response> loss = release.thenApply(
                line -> Failures.newResponse(FailureCode.CONNECTION_LOST, "Injected connection loss"));
        if (hasLostReply.get()) {
            return loss;
        }
        return delegate.send(address, request, timeoutNanos).thenCompose(response -> {
            if (!response.hasReceipt()) {
                return CompletableFuture.completedFuture(response);
            }
            if (!hasLostReply.getAndSet(true)) {
                printResult(
                        response.getReplayed(),
                        response.getReceipt().getVersion(),
                        response.getReceipt().getRequestId());
            }
            return loss;
        });
    }

    @Override
    public void close() {
        delegate.close();
    }

    /** Returns the line that a replay of the result in {@code line} prints. */
    static String toReplayLine(String line) {
        return line.replace("replayed=false", "replayed=true");
    }

    private static void printResult(boolean isReplayed, long version, String requestId) {
        System.out.println("version=" + version + " request_id=" + requestId + " replayed=" + isReplayed);
    }
}
