package io.varve.client;

import static io.varve.client.ScriptedCluster.newReceipt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commits at {@code maxPendingBytes}, on real threads. The node answers no commit until {@link #receipt} completes. */
@Timeout(value = 60, unit = TimeUnit.SECONDS)
class BackpressureTest {
    private final CompletableFuture<Response> receipt = new CompletableFuture<>();

    @Test
    void commitWaitsForMemoryDuringBurst() throws Exception {
        try (VarveClient client = connectClient(Duration.ofHours(1))) {
            CompletableFuture<CommitResult> first = startCommit(client);
            FutureTask<CompletableFuture<CommitResult>> second = new FutureTask<>(() -> startCommit(client));
            startAndAwaitBlocking(second);

            receipt.complete(newReceipt(1));

            assertThat(first.get().version()).isEqualTo(1);
            assertThat(second.get().get().version()).isEqualTo(1);
        }
    }

    @Test
    void commitFailsOnceBurstExceedsMaxBlockTime() {
        try (VarveClient client = connectClient(Duration.ofMillis(50))) {
            CompletableFuture<CommitResult> first = startCommit(client);

            assertRefused(startCommit(client));
            assertThat(first).isNotDone();
        }
    }

    @Test
    void interruptEndsTheWaitWithoutEffect() throws Exception {
        try (VarveClient client = connectClient(Duration.ofHours(1))) {
            startCommit(client);
            FutureTask<CompletableFuture<CommitResult>> second = new FutureTask<>(() -> startCommit(client));

            startAndAwaitBlocking(second).interrupt();

            assertRefused(second.get());
        }
    }

    @Test
    void closeEndsTheWait() throws Exception {
        VarveClient client = connectClient(Duration.ofHours(1));
        startCommit(client);
        FutureTask<CompletableFuture<CommitResult>> second = new FutureTask<>(() -> startCommit(client));
        startAndAwaitBlocking(second);

        client.close();

        assertThatThrownBy(second.get()::join).hasCauseInstanceOf(RejectedException.class);
    }

    @Test
    void threadOfTheLibraryNeverWaits() throws Exception {
        try (VarveClient client = connectClient(Duration.ofHours(1))) {
            startCommit(client);
            FutureTask<CompletableFuture<CommitResult>> second = new FutureTask<>(() -> startCommit(client));

            new Thread(second, "varve-client-rpc-1").start();

            assertRefused(second.get());
        }
    }

    private VarveClient connectClient(Duration maxBlockTime) {
        Response status = Response.newBuilder()
                .setCluster(ClusterDescriptor.getDefaultInstance())
                .build();
        return VarveClient.builder()
                .handler(request -> request.hasCommit() ? receipt.copy() : CompletableFuture.completedFuture(status))
                .maxPendingBytes(1)
                .maxBlockTime(maxBlockTime)
                .timeout(Duration.ofDays(1))
                .build();
    }

    private static CompletableFuture<CommitResult> startCommit(VarveClient client) {
        return client.getDatabase("acme").newCommit().commitAsync();
    }

    private static Thread startAndAwaitBlocking(Runnable task) {
        Thread thread = new Thread(task, "caller");
        thread.start();
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            assertThat(thread.isAlive()).isTrue();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        return thread;
    }

    private static void assertRefused(CompletableFuture<CommitResult> commit) {
        assertThatThrownBy(commit::join)
                .cause()
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("maxPendingBytes");
    }
}
