package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.WriteResult.Reason;
import io.varve.testkit.InterceptedStore;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreRetryTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final StoreClient client = new StoreClient(new FailingStore(), new ObjectFormat(0), environment);
    private final List<String> deleteAttempts = new ArrayList<>();
    private StorageException error;

    @Test
    void readsAndListingsOutlastSecondsOfThrottling() {
        error = new StorageException("SlowDown", null, Reason.THROTTLED, 503);
        List<CompletableFuture<?>> results =
                List.of(readKey(), client.listPages("", page -> CompletableFuture.allOf()));
        environment.runFor(Duration.ofSeconds(3));
        error = null;
        environment.runFor(Duration.ofSeconds(2));
        assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    }

    @Test
    void aReadFailsWithItsCauseWhenThrottlingPersists() {
        error = new StorageException("SlowDown", null, Reason.THROTTLED, 503);
        assertThat(awaitFailure(readKey())).isSameAs(error);
    }

    @Test
    void aFailingWriteReportsItsCauseUntilItEnds() {
        error = new StorageException("AccessDenied", null, Reason.REFUSED, 403);
        CompletableFuture<?> write = client.createObject("key", ByteBuffer.allocate(1), Priority.FOREGROUND);
        client.limitWriteDuration(write, "key", Duration.ofSeconds(10));
        environment.runFor(Duration.ofSeconds(2));
        assertThat(client.getWriteFailures().findCause()).hasMessage("AccessDenied");
        assertThat(awaitFailure(write)).hasMessageContainingAll("'key'", "AccessDenied");
        assertThat(client.getWriteFailures().findCause()).isNull();
    }

    @Test
    void concurrentSweepsShareOneDeleteRate() {
        List<String> keys =
                IntStream.range(0, 1000).mapToObj(index -> "key" + index).toList();
        List<CompletableFuture<Void>> sweeps = IntStream.range(0, 8)
                .mapToObj(index -> client.newChild(environment.newEventLoop()).deleteObjects(keys))
                .toList();
        environment.runFor(Duration.ofSeconds(1));
        assertThat(deleteAttempts).hasSizeBetween(500, 600);

        CompletableFuture<Void> single = client.deleteObjects(List.of("node"));
        environment.runFor(Duration.ofMillis(10));
        assertThat(single).isCompleted();

        sweeps.forEach(environment::await);
        assertThat(deleteAttempts).hasSize(8001);
    }

    @Test
    void retriesOnlyUnconfirmedDeletionsAndReportsTheirCause() {
        assertThat(awaitFailure(client.deleteObjects(List.of("key", "locked"))))
                .hasMessageContainingAll("'locked'", "AccessDenied");
        assertThat(deleteAttempts).containsOnlyOnce("key").hasSize(6);
    }

    private CompletableFuture<?> readKey() {
        return client.readObject("key", ByteRange.all(), Priority.FOREGROUND, StoredObject::token);
    }

    private Throwable awaitFailure(CompletableFuture<?> future) {
        return environment.await(future.handle((result, failure) -> failure));
    }

    private final class FailingStore extends InterceptedStore {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return error == null ? super.get(key, range) : CompletableFuture.failedFuture(error);
        }

        @Override
        public CompletableFuture<ListPage> list(String prefix, String continuation) {
            return error == null ? super.list(prefix, continuation) : CompletableFuture.failedFuture(error);
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return CompletableFuture.completedFuture(error.toWriteResult());
        }

        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            deleteAttempts.addAll(keys);
            return CompletableFuture.completedFuture(
                    new DeleteResult(keys.contains("locked") ? Map.of("locked", "AccessDenied") : Map.of()));
        }
    }
}
