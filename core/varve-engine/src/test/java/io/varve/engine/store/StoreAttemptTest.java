package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockStore;
import io.varve.engine.log.ShardLayout;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.UploadedObject;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StoreDecorator;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.StoreRequest;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import io.varve.testkit.VirtualServer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes and the memory of attempts on a store that is slow, or loses replies. In virtual time. */
@ParameterizedClass
@CsvSource({"1,false", "2,false", "3,true"})
class StoreAttemptTest {
    private static final int SERVER_COUNT = 8;
    private static final int OBJECT_BYTES = 1 << 20;
    private static final long HEALTHY_BYTES_PER_SECOND = 1 << 30;
    private static final Duration HANG_DURATION = Duration.ofSeconds(10);

    private final VirtualEnvironment environment;
    private final Testbed testbed;
    private final List<VirtualServer> servers;
    private final StoreConnection connection;
    private final boolean hidesServers;
    private final ByteBuffer bytes = ByteBuffer.allocate(OBJECT_BYTES);
    private final List<StoreRequest> writes = new ArrayList<>();
    private StoreClient client;

    StoreAttemptTest(long seed, boolean hidesServers) {
        this.hidesServers = hidesServers;
        environment = new VirtualEnvironment(seed);
        testbed = Testbed.create(environment, request -> environment.getRandom().nextLong(20_000_000, 40_000_000));
        servers = Stream.generate(() -> new VirtualServer(environment, HEALTHY_BYTES_PER_SECOND))
                .limit(SERVER_COUNT)
                .toList();
        testbed.store().setServers(servers, hidesServers);
        testbed.store().getFaults().addObserver(request -> {
            if (request.operation() == Operation.PUT) {
                writes.add(request);
            }
        });
        connection = testbed.connectStore("node");
        client = newClient(connection);
    }

    @Test
    void slowServerReceivesEachBackgroundWriteOnce() {
        VirtualServer server = servers.get(0);
        server.setBytesPerSecond(OBJECT_BYTES);
        List<String> keys = listKeys(server, 30);

        awaitAll(keys.size(), index -> client.createObject(keys.get(index), bytes, Priority.BACKGROUND));

        assertThat(server.getServedBytes()).isLessThan(31L * OBJECT_BYTES);
    }

    @Test
    void slowServerSendsEachReadOnce() {
        VirtualServer server = servers.get(0);
        server.setBytesPerSecond(OBJECT_BYTES);
        List<String> keys = listKeys(server, 20);
        keys.forEach(key -> testbed.store().getObjects().putIfAbsent(key, bytes));

        awaitAll(
                keys.size(),
                index -> client.readObject(
                        keys.get(index),
                        index % 2 == 0 ? ByteRange.all() : new ByteRange.Slice(0, OBJECT_BYTES),
                        Priority.FOREGROUND,
                        StoredObject::token));

        assertThat(server.getServedBytes()).isLessThan(22L * OBJECT_BYTES);
    }

    /** The uploads take longer than their timeout, and longer than the adapter's. */
    @Test
    void uploadsToASlowStoreAreSentOnceAndSucceed() {
        servers.forEach(server -> server.setBytesPerSecond(OBJECT_BYTES / 7));

        awaitAll(20, index -> uploadBlock());

        assertThat(sumServedBytes()).isLessThan(22L * OBJECT_BYTES);
    }

    @Test
    void uploadsAvoidAPausedServer() {
        servers.get(0).setBytesPerSecond(0);
        List<CompletableFuture<UploadedObject>> uploads = new ArrayList<>();

        for (int index = 0; index < 60; index++) {
            uploads.add(uploadBlock());
            environment.runFor(Duration.ofMillis(100));
        }

        // The last ones see no other write that shows the store to be healthy.
        assertThat(uploads.subList(0, 30)).allSatisfy(upload -> {
            assertThat(upload).isCompleted();
            String key = ShardLayout.getObjectKey(0, upload.join().getObject());
            assertThat(environment.await(client.readFooter(key, 64, Priority.FOREGROUND)))
                    .hasValueSatisfying(footer -> assertThat(footer.bodySize()).isEqualTo(OBJECT_BYTES));
        });
    }

    @Test
    void copyThatLostToAnotherKeyIsNotSentFurther() {
        VirtualServer server = servers.get(0);
        server.setBytesPerSecond(OBJECT_BYTES / 10);
        List<String> keys =
                List.of(listKeys(server, 1).get(0), listKeys(servers.get(1), 1).get(0));

        environment.await(client.createAnyObject(() -> keys, ObjectBody.of(bytes), Priority.CRITICAL_SPARSE));
        environment.runFor(Duration.ofSeconds(20));

        assertThat(server.getServedBytes()).isLessThan(OBJECT_BYTES / 4);
    }

    @Test
    void readSettlesABackgroundWriteWhoseReplyIsLost() {
        client = newClient(new StoreDecorator(connection) {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
                return super.putIfAbsent(key, body, context).thenCompose(result -> new CompletableFuture<>());
            }
        });

        CompletableFuture<Optional<String>> write = client.createObject("key", bytes, Priority.BACKGROUND);

        assertThat(environment.await(write)).isPresent();
        assertThat(writes).hasSize(1);
    }

    @Test
    void backlogOfOneServerDelaysNoOtherRequest() {
        servers.get(0).setBytesPerSecond(0);
        listKeys(servers.get(0), hidesServers ? 100 : 300)
                .forEach(key -> client.createObject(key, bytes, Priority.BACKGROUND));

        CompletableFuture<?> write =
                client.createObject(listKeys(servers.get(1), 1).get(0), bytes, Priority.BACKGROUND);
        environment.runFor(Duration.ofSeconds(1));

        assertThat(write).isCompleted();
    }

    @Test
    void keysThatAlwaysTimeOutLeavePermitsToOthers() {
        servers.get(0).setBytesPerSecond(0);
        listKeys(servers.get(0), 300).forEach(key -> client.createObject(key, bytes, Priority.BACKGROUND));
        environment.runFor(Duration.ofSeconds(65));

        CompletableFuture<?> write =
                client.createObject(listKeys(servers.get(1), 1).get(0), bytes, Priority.BACKGROUND);
        environment.runFor(Duration.ofSeconds(1));

        assertThat(write).isCompleted();
    }

    @Test
    void queuedAttemptOfACancelledWriteIsNeverSent() {
        List<CompletableFuture<Optional<String>>> results = listKeys(servers.get(0), 200).stream()
                .map(key -> client.createObject(key, bytes.slice(0, 32 << 10), Priority.BACKGROUND))
                .toList();
        environment.runFor(Duration.ofNanos(1));

        results.forEach(result -> result.cancel(false));
        environment.runFor(Duration.ofSeconds(5));

        assertThat(writes).hasSize(hidesServers ? 128 : 128 / SERVER_COUNT);
    }

    /** The writes are cancelled as in a zone that the other two outvote. Without {@code isCancellable}, the adapter ignores that. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endedWritesKeepABoundedNumberOfBytes(boolean isCancellable) {
        client = newClient(isCancellable ? connection : new ForwardingObjectStore(connection) {});
        servers.forEach(server -> server.setBytesPerSecond(0));
        AtomicLong heldBytes = new AtomicLong();

        for (int index = 0; index < 400; index++) {
            heldBytes.addAndGet(OBJECT_BYTES);
            ObjectBody body = ObjectBody.of(List.of(bytes), () -> heldBytes.addAndGet(-OBJECT_BYTES));
            CompletableFuture<?> write = client.createObject("key" + index, body, Priority.FOREGROUND);
            environment.runFor(Duration.ofMillis(5));
            write.cancel(false);
            assertThat(heldBytes.get()).isLessThan((isCancellable ? 40L : 140L) << 20);
        }
        environment.runFor(isCancellable ? Duration.ofSeconds(3) : HANG_DURATION);

        assertThat(heldBytes).hasValue(0);
    }

    @Test
    void readThatHangsRepeatedlyKeepsAtMostTwoAttemptsAndNoneAfterItsEnd() {
        testbed.store().getObjects().putIfAbsent("key", bytes);
        AtomicLong sentCount = new AtomicLong();
        AtomicLong runningCount = new AtomicLong();
        testbed.store()
                .getFaults()
                .addRule(FaultKind.HANG, () -> Duration.ofMinutes(1), request -> sentCount.get() <= 4);
        client = newClient(new StoreDecorator(connection) {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
                sentCount.incrementAndGet();
                runningCount.addAndGet(1);
                context.addCancellationListener(runningCount::decrementAndGet);
                assertThat(runningCount).hasValueLessThanOrEqualTo(2);
                return super.get(key, range, context);
            }
        });

        CompletableFuture<?> read = client.readObject(
                "key", new ByteRange.Slice(0, OBJECT_BYTES), Priority.FOREGROUND, StoredObject::token);
        environment.runFor(Duration.ofSeconds(40));

        assertThat(read).isCompleted();
        assertThat(sentCount).hasValue(5);
        // Only the attempt that was answered is not cancelled.
        assertThat(runningCount).hasValue(1);
    }

    private StoreClient newClient(ObjectStore store) {
        return new StoreClient(store, new ObjectFormat(0), environment);
    }

    private CompletableFuture<UploadedObject> uploadBlock() {
        return new BlockStore(client)
                .uploadObject(0, 1, List.of(ByteString.copyFrom(bytes.duplicate())), Priority.CRITICAL_BULK);
    }

    private List<String> listKeys(VirtualServer server, int keyCount) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key" + index)
                .filter(key -> testbed.store().getServer(key).equals(server))
                .limit(keyCount)
                .toList();
    }

    private long sumServedBytes() {
        return servers.stream().mapToLong(VirtualServer::getServedBytes).sum();
    }

    private <T> void awaitAll(int count, IntFunction<CompletableFuture<T>> operation) {
        environment.await(Futures.collectResults(
                IntStream.range(0, count).mapToObj(operation).toList()));
    }
}
