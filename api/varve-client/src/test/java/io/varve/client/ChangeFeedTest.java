package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeFeedTest {
    @Test
    void lastVersionIsLastOneThatNextReturned() {
        try (VarveClient client = VarveClient.connect(ChangeFeedTest::returnTwoVersions)) {
            ChangeFeed feed = client.getDatabase("acme").watch(0);
            Iterator<VersionInfo> versions = feed.iterator();
            assertThat(versions.next().version()).isEqualTo(1);
            assertThat(versions.hasNext()).isTrue();
            assertThat(feed.getLastVersion()).isEqualTo(1);
            assertThat(feed.poll()).extracting(VersionInfo::version).containsExactly(2L, 3L);
            assertThat(versions.next().version()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @EnumSource
    void abandonedPollSkipsNoVersion(Stage stage) throws InterruptedException {
        for (Abandonment abandonment : Abandonment.values()) {
            BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
            try (VarveClient client = connectClient(callbacks)) {
                ChangeFeed feed = client.getDatabase("acme").watch(0);
                CompletableFuture<?> future = stage.attachTo(feed.pollAsync(0));
                Runnable delivery = callbacks.take();
                if (abandonment == Abandonment.TIMEOUT_AFTER_DELIVERY) {
                    delivery.run();
                    assertTimesOut(CompletableFuture.allOf(future, new CompletableFuture<>()));
                } else {
                    if (abandonment == Abandonment.CANCELLATION) {
                        future.cancel(true);
                    } else {
                        assertTimesOut(future);
                    }
                    delivery.run();
                }

                CompletableFuture<List<VersionInfo>> repetition = feed.pollAsync(0);
                callbacks.take().run();
                assertThat(repetition.join()).extracting(VersionInfo::version).containsExactly(1L, 2L);
                assertThat(feed.getLastVersion()).isZero();
                assertThat(feed.poll()).extracting(VersionInfo::version).containsExactly(1L, 2L);
            }
        }
    }

    @Test
    void repeatedWaitReceivesVersions() throws InterruptedException {
        BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
        try (VarveClient client = connectClient(callbacks)) {
            CompletableFuture<Integer> count =
                    client.getDatabase("acme").watch(0).pollAsync(0).thenApply(List::size);
            assertTimesOut(count);
            callbacks.take().run();
            assertThat(count.join()).isEqualTo(2);
        }
    }

    @Test
    void overlappingPollsDependOnlyOnTheirArguments() {
        try (VarveClient client = VarveClient.connect(ChangeFeedTest::returnTwoVersions)) {
            ChangeFeed feed = client.getDatabase("acme").watch(4);
            CompletableFuture<List<VersionInfo>> earlier = feed.pollAsync(0);
            CompletableFuture<List<VersionInfo>> chained = feed.pollAsync(6)
                    .thenCompose(page -> feed.pollAsync(page.get(1).version()));

            assertThat(feed.poll()).extracting(VersionInfo::version).containsExactly(5L, 6L);
            assertThat(chained.join()).extracting(VersionInfo::version).containsExactly(9L, 10L);
            assertThat(earlier.join()).extracting(VersionInfo::version).containsExactly(1L, 2L);
            assertThat(feed.getLastVersion()).isEqualTo(6);
            assertThatThrownBy(() -> feed.pollAsync(-1)).hasMessageContaining("-1");
        }
    }

    private enum Abandonment {
        CANCELLATION,
        TIMEOUT,
        TIMEOUT_AFTER_DELIVERY
    }

    enum Stage {
        NONE,
        MAPPED,
        CHAINED,
        RECOVERED,
        ALL_OF,
        ALL_OF_MAPPED,
        ANY_OF,
        COMPOSED,
        COMBINED;

        CompletableFuture<?> attachTo(CompletableFuture<List<VersionInfo>> poll) {
            return switch (this) {
                case NONE -> poll;
                case MAPPED -> poll.thenApply(List::size);
                case CHAINED -> poll.thenApply(List::size).thenApply(String::valueOf);
                case RECOVERED -> poll.exceptionally(error -> List.of());
                case ALL_OF -> CompletableFuture.allOf(poll);
                case ALL_OF_MAPPED -> CompletableFuture.allOf(poll.thenApply(List::size));
                case ANY_OF -> CompletableFuture.anyOf(poll, new CompletableFuture<>());
                case COMPOSED -> CompletableFuture.completedFuture(0).thenCompose(ignored -> poll);
                case COMBINED -> CompletableFuture.completedFuture(0).thenCombine(poll, (ignored, page) -> page);
            };
        }
    }

    private static void assertTimesOut(CompletableFuture<?> future) {
        assertThatThrownBy(() -> future.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }

    private static VarveClient connectClient(BlockingQueue<Runnable> callbacks) {
        return VarveClient.builder()
                .handler(ChangeFeedTest::returnTwoVersions)
                .callbackExecutor(callbacks::add)
                .build();
    }

    private static CompletableFuture<Response> returnTwoVersions(Request request) {
        Response.Builder response = Response.newBuilder();
        if (request.hasWatch()) {
            response.getHistoryPageBuilder()
                    .addManifestsBuilder()
                    .setVersion(request.getWatch().getAfterVersion() + 1);
            response.getHistoryPageBuilder()
                    .addManifestsBuilder()
                    .setVersion(request.getWatch().getAfterVersion() + 2);
        } else {
            response.getClusterBuilder().addShardsBuilder();
        }
        return CompletableFuture.completedFuture(response.build());
    }
}
