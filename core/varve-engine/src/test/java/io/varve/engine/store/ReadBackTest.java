package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectSummary;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.testkit.InterceptedStore;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBackTest {
    private static final ByteBuffer BYTES = ByteBuffer.wrap(new byte[] {1});
    private static final ByteBuffer OTHER_BYTES = ByteBuffer.wrap(new byte[] {2});
    private static final int HANG_MILLIS = 10_000;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final DelayedStore store = new DelayedStore();
    private final StoreClient client = new StoreClient(store, new ObjectFormat(0), environment);
    private IntSupplier effectMillis = () -> 0;
    private int replyMillis;
    private int keyCount;
    private int writeCount;
    private int readCount;
    private int headCount;
    private ObjectSummary summary;

    @ParameterizedTest
    @ValueSource(ints = {20, 400})
    void confirmsAWriteWithASlowReplyWithinTheUsualLatencyAndWithoutAHedge(int latencyMillis) {
        trainPolicy(latencyMillis);
        effectMillis = () -> 0;
        replyMillis = HANG_MILLIS;

        CompletableFuture<Optional<String>> write = client.createObject("key", BYTES, Priority.CRITICAL_BULK);
        environment.runFor(Duration.ofMillis(latencyMillis));

        assertThat(write).isCompletedWithValueMatching(Optional::isPresent);
        assertThat(writeCount).isEqualTo(1);
    }

    @Test
    void hedgesAboutAFifthOfBulkWrites() {
        trainPolicy(100);
        // Replies stay as slow as before, so only a miss can start a hedge.
        effectMillis = () -> environment.getRandom().nextInt(50);
        createObjects(300);

        createObjects(1000);

        assertThat(writeCount).isBetween(1150, 1280);
    }

    @Test
    void doesNotConfirmAnotherWritersObject() {
        trainPolicy(40);
        store.memory.putIfAbsent("key", OTHER_BYTES);

        assertThat(environment.await(client.createObject("key", BYTES, Priority.CRITICAL)))
                .isEmpty();
    }

    @Test
    void sendsFewReadsForAWriteThatHangs() {
        trainPolicy(40);
        effectMillis = () -> HANG_MILLIS;

        CompletableFuture<Optional<String>> write = client.createObject("key", BYTES, Priority.CRITICAL);
        environment.runFor(Duration.ofMillis(HANG_MILLIS - 1));

        assertThat(write).isNotDone();
        assertThat(readCount).isEqualTo(4);
    }

    @Test
    void holdsTheBodyUntilItsLastAttemptIsAnswered() {
        trainPolicy(40);
        replyMillis = HANG_MILLIS;
        AtomicInteger releaseCount = new AtomicInteger();
        CompletableFuture<Optional<String>> write = client.createObject(
                "key", ObjectBody.of(List.of(BYTES), releaseCount::incrementAndGet), Priority.CRITICAL_BULK);
        environment.runFor(Duration.ofMillis(HANG_MILLIS - 1));
        assertThat(write).isCompleted();
        assertThat(releaseCount).hasValue(0);
        environment.runFor(Duration.ofSeconds(1));
        assertThat(releaseCount).hasValue(1);
    }

    @Test
    void releasesTheBodyOfAWriteThatIsCancelledBeforeItsFirstAttempt() {
        AtomicInteger releaseCount = new AtomicInteger();
        client.createObject("key", ObjectBody.of(List.of(BYTES), releaseCount::incrementAndGet), Priority.CRITICAL)
                .cancel(false);
        environment.runFor(Duration.ofSeconds(1));
        assertThat(releaseCount).hasValue(1);
        assertThat(writeCount).isZero();
    }

    @Test
    void confirmsAnObjectWithSeveralKeysByItsSizeAndChecksum() {
        assertThat(createWithSummary(new ObjectSummary("own", 1, getChecksum(BYTES))))
                .isCompletedWithValue(Optional.of("own"));
        assertThat(readCount).isZero();
    }

    @Test
    void doesNotConfirmAnObjectWithAnotherSizeOrChecksum() {
        assertThat(createWithSummary(new ObjectSummary("seal", 24, getChecksum(BYTES))))
                .isNotDone();
        assertThat(createWithSummary(new ObjectSummary("page", 1, getChecksum(OTHER_BYTES))))
                .isNotDone();
    }

    @Test
    void readsTheBytesFromAStoreThatReportsNoChecksum() {
        assertThat(createWithSummary(new ObjectSummary("page", 1, OptionalInt.empty())))
                .isNotDone();
        headCount = 0;
        effectMillis = () -> 0;
        CompletableFuture<Optional<String>> write =
                client.createAnyObject(() -> List.of("a", "b"), ObjectBody.of(BYTES), Priority.CRITICAL_BULK);
        environment.runFor(Duration.ofSeconds(1));
        assertThat(write).isCompletedWithValueMatching(Optional::isPresent);
        assertThat(headCount).isZero();
    }

    /** Starts a write that hangs, while each HEAD is answered with {@code reply}. */
    private CompletableFuture<Optional<String>> createWithSummary(ObjectSummary reply) {
        trainPolicy(40);
        summary = reply;
        effectMillis = () -> HANG_MILLIS;
        replyMillis = HANG_MILLIS;
        String key = "key" + keyCount++;
        CompletableFuture<Optional<String>> write =
                client.createAnyObject(() -> List.of(key, key + "-1"), ObjectBody.of(BYTES), Priority.CRITICAL_BULK);
        environment.runFor(Duration.ofSeconds(1));
        return write;
    }

    private static OptionalInt getChecksum(ByteBuffer bytes) {
        return OptionalInt.of(ObjectBody.of(bytes).getChecksum());
    }

    @Test
    void sendsNoReadsToAFastStore() {
        trainPolicy(3);

        createObjects(100);

        assertThat(readCount).isZero();
    }

    private void trainPolicy(int latencyMillis) {
        replyMillis = latencyMillis;
        effectMillis = () -> environment.getRandom().nextInt(latencyMillis * 3 / 4);
        createObjects(300);
        writeCount = 0;
        readCount = 0;
    }

    private void createObjects(int count) {
        writeCount = 0;
        for (int index = 0; index < count; index++) {
            client.createObject("key" + keyCount++, BYTES, Priority.CRITICAL_BULK);
            environment.runFor(Duration.ofSeconds(1));
        }
    }

    /** Applies a write after {@code effectMillis} and answers it after {@code replyMillis}. Reads take no time. */
    private final class DelayedStore extends InterceptedStore {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            readCount++;
            return memory.get(key, range);
        }

        @Override
        public CompletableFuture<Optional<ObjectSummary>> head(String key) {
            headCount++;
            return CompletableFuture.completedFuture(Optional.of(summary));
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            writeCount++;
            return startTimer(effectMillis.getAsInt())
                    .thenCompose(ignored -> memory.putIfAbsent(key, bytes))
                    .thenCombine(startTimer(replyMillis), (result, ignored) -> result);
        }

        private CompletableFuture<Void> startTimer(int delayMillis) {
            CompletableFuture<Void> timer = new CompletableFuture<>();
            environment.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> timer.complete(null));
            return timer;
        }
    }
}
