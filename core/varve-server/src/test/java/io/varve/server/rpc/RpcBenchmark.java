package io.varve.server.rpc;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.ManagedChannelBuilder;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.VarveGrpc;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures CPU time for each commit against a handler that answers at once. Arguments: MODE (unary, exchange or client),
 * CLIENT_COUNT, REQUESTS_PER_SECOND and BLOCK_BYTES. Results are in journal/rpc-batching.md.
 */
public final class RpcBenchmark {
    private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_PENDING_REQUESTS = 2048;

    private RpcBenchmark() {}

    public static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[2]);
        byte[] content = new byte[Integer.parseInt(arguments[3])];
        new SplittableRandom(1).nextBytes(content);
        Response receipt = Response.newBuilder()
                .setReceipt(CommitReceipt.newBuilder()
                        .setVersion(1)
                        .setRequestId(RequestId.generate().toString()))
                .build();
        try (RpcServer server = RpcServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                request -> CompletableFuture.completedFuture(receipt))) {
            List<Supplier<CompletableFuture<Boolean>>> senders = IntStream.range(0, Integer.parseInt(arguments[1]))
                    .mapToObj(index -> newSender(arguments[0], "127.0.0.1:" + server.getPort(), content))
                    .toList();
            runPhase(senders, Integer.MAX_VALUE);
            runPhase(senders, rate);
            long serverStartNanos = getCpuNanos("varve-server");
            long totalStartNanos = getCpuNanos("");
            long startNanos = System.nanoTime();
            long count = runPhase(senders, rate);
            long serverNanos = getCpuNanos("varve-server") - serverStartNanos;
            long clientNanos = getCpuNanos("") - totalStartNanos - serverNanos;
            System.out.printf(
                    "%s: %.0f requests/s, server %.2f us, client %.2f us%n",
                    String.join(" ", arguments),
                    count * 1e9 / (System.nanoTime() - startNanos),
                    serverNanos / 1e3 / count,
                    clientNanos / 1e3 / count);
        }
    }

    /** Returns a function that sends one commit and reports whether it succeeded. */
    private static Supplier<CompletableFuture<Boolean>> newSender(String mode, String address, byte[] content) {
        Request.Builder builder = Request.newBuilder()
                .setDatabase("tenant-1234")
                .setRequestId(RequestId.generate().toString());
        builder.getCommitBuilder()
                .addChangesBuilder()
                .setTable("events")
                .addAddedBlocks(BlockCodec.compressBlock(content));
        Request request = builder.build();
        switch (mode) {
            case "exchange" -> {
                GrpcTransport transport = GrpcTransport.forClient();
                return () -> transport.send(address, request, 10 * PHASE_NANOS).thenApply(Response::hasReceipt);
            }
            case "client" -> {
                Database database = VarveClient.builder()
                        .endpoints(address)
                        .callbackExecutor(Runnable::run)
                        .build()
                        .getDatabase("tenant-1234");
                return () -> database.newCommit()
                        .addBlock("events", content)
                        .commitAsync()
                        .handle((result, error) -> error == null);
            }
            case "unary" -> {
                var stub = VarveGrpc.newFutureStub(ManagedChannelBuilder.forTarget(address)
                        .usePlaintext()
                        .directExecutor()
                        .disableRetry()
                        .build());
                return () -> {
                    var response = stub.execute(request);
                    return CompletableFuture.supplyAsync(
                            () -> com.google.common.util.concurrent.Futures.getUnchecked(response)
                                    .hasReceipt(),
                            task -> response.addListener(task, MoreExecutors.directExecutor()));
                };
            }
            default -> throw new IllegalArgumentException("Unknown mode '" + mode + "'");
        }
    }

    /** Sends at {@code rate} for one phase, and returns the number of successes. */
    private static long runPhase(List<Supplier<CompletableFuture<Boolean>>> senders, int rate) {
        Semaphore permits = new Semaphore(MAX_PENDING_REQUESTS);
        LongAdder successCount = new LongAdder();
        long startNanos = System.nanoTime();
        for (long index = 0; System.nanoTime() - startNanos < PHASE_NANOS; index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000 / rate - System.nanoTime());
            permits.acquireUninterruptibly();
            senders.get((int) (index % senders.size())).get().whenComplete((succeeded, error) -> {
                successCount.add(error == null && succeeded ? 1 : 0);
                permits.release();
            });
        }
        permits.acquireUninterruptibly(MAX_PENDING_REQUESTS);
        return successCount.sum();
    }

    private static long getCpuNanos(String threadNamePrefix) {
        var threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.dumpAllThreads(false, false, 0))
                .filter(thread -> thread.getThreadName().startsWith(threadNamePrefix))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }
}
