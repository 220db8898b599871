package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3FaultTest {
    private static final Duration HANG_DURATION = Duration.ofMinutes(10);

    @AutoClose
    private final StoreSimulator simulator = S3ConformanceTest.startSimulator();

    @AutoClose
    private final ObjectStore store = openStore(Duration.ofSeconds(60));

    private final SimulatorControl control = simulator.getControl();
    private final ByteBuffer body = ByteBuffer.allocate(1000);

    private ObjectStore openStore(Duration timeout) {
        return S3ObjectStoreProvider.open(
                URI.create("s3://bucket/prefix?region=us-east-1&endpoint=" + simulator.getEndpoint()),
                "key",
                "secret",
                timeout);
    }

    private boolean isPresent(String key) {
        return store.get(key, ByteRange.all()).join().isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "REQUEST_LOST,OTHER,false",
        "REPLY_LOST,OTHER,true",
        "APPLIED_THEN_500,OTHER,true",
        "INTERNAL_ERROR,OTHER,false",
        "OUTAGE,OTHER,false",
        "CONFLICT,CONFLICT,false",
        "THROTTLE,THROTTLED,false"
    })
    void reportsAFailedWriteAsUnknownAndDoesNotRetry(
            FaultKind kind, WriteResult.Reason expectedReason, boolean applied) {
        assertThat(isPresent("key")).isFalse();
        control.addFault(new Fault(kind).maxCount(1));
        assertThat(store.putIfAbsent("key", body).join())
                .isInstanceOfSatisfying(
                        WriteResult.Unknown.class,
                        unknown -> assertThat(unknown.reason()).isEqualTo(expectedReason));
        assertThat(isPresent("key")).isEqualTo(applied);
        assertThat(control.getCounters().getRequestCount(Operation.PUT)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"REQUEST_LOST", "INTERNAL_ERROR", "THROTTLE", "OUTAGE"})
    void failsReadsListingsAndDeletes(FaultKind kind) {
        control.addFault(new Fault(kind));
        for (CompletableFuture<?> result : List.of(
                store.get("log/0", ByteRange.all()), store.list("log/", null), store.delete(List.of("log/0")))) {
            assertThatThrownBy(result::join)
                    .hasCauseInstanceOf(StorageException.class)
                    .hasMessageContaining("log/");
        }
    }

    @Test
    void holdsABodyUntilTheSocketHasDroppedIt() throws Exception {
        CompletableFuture<Void> release = new CompletableFuture<>();
        // The server never reads, so most of the body stays in the client's queue.
        ObjectBody largeBody =
                ObjectBody.of(List.of(ByteBuffer.allocateDirect(32 << 20)), () -> release.complete(null));
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ObjectStore stalledStore = S3ObjectStoreProvider.open(
                        URI.create("s3://bucket?region=us-east-1&managed=true&endpoint=http://127.0.0.1:"
                                + server.getLocalPort()),
                        "key",
                        "secret",
                        HANG_DURATION)) {
            CompletableFuture<WriteResult> write = stalledStore.putIfAbsent("key", largeBody);
            try (Socket connection = server.accept()) {
                assertThat(connection.getInputStream().read()).isEqualTo('P');
                largeBody.release();
                assertThat(release).isNotDone();
            }
            assertThat(write.join()).isInstanceOf(WriteResult.Unknown.class);
            assertThat(release).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    void headReportsTheChecksumOfTheWrite() {
        ObjectBody written = ObjectBody.of(body);
        assertThat(store.head("key").join()).isEmpty();
        String token = ((WriteResult.Applied) store.putIfAbsent("key", written).join()).token();
        assertThat(store.head("key").join())
                .contains(new ObjectSummary(token, 1000, OptionalInt.of(written.getChecksum())));
    }

    @Test
    void failsATruncatedRead() {
        store.putIfAbsent("key", body).join();
        control.addFault(new Fault(FaultKind.TRUNCATED_READ));
        for (ByteRange range : List.of(ByteRange.all(), new ByteRange.Slice(10, 500))) {
            assertThatThrownBy(store.get("key", range)::join).hasCauseInstanceOf(StorageException.class);
        }
    }

    @Test
    void reportsExactlyTheKeysThatABulkDeleteKept() {
        List<String> keys =
                IntStream.range(0, 20).mapToObj(index -> "data/" + index).toList();
        keys.forEach(key -> store.putIfAbsent(key, body).join());
        control.addFault(new Fault(FaultKind.PARTIAL_DELETE));
        assertThat(store.delete(keys).join().failures())
                .isNotEmpty()
                .containsOnlyKeys(keys.stream().filter(this::isPresent).toList());
    }

    @Test
    void timesOutHungRequests() {
        control.addFault(new Fault(FaultKind.HANG).delay(HANG_DURATION));
        try (ObjectStore shortTimeoutStore = openStore(Duration.ofMillis(200))) {
            assertThat(shortTimeoutStore.putIfAbsent("key", body).join())
                    .isInstanceOf(WriteResult.Unknown.class)
                    .asString()
                    .contains("timed out");
            assertThatThrownBy(shortTimeoutStore.get("key", ByteRange.all())::join)
                    .hasCauseInstanceOf(StorageException.class)
                    .hasMessageContaining("timed out");
        }
    }

    @Test
    void completesAWriteBehindHungWritesAndFailsThoseOnClose() {
        control.addFault(new Fault(FaultKind.HANG).keyPrefix("prefix/hung/").delay(HANG_DURATION));
        List<CompletableFuture<WriteResult>> hungWrites = IntStream.range(0, 400)
                .mapToObj(index -> store.putIfAbsent("hung/" + index, body))
                .toList();
        assertThat(store.putIfAbsent("key", body).join()).isInstanceOf(WriteResult.Applied.class);
        assertThat(hungWrites).noneMatch(CompletableFuture::isDone);
        store.close();
        assertThat(hungWrites)
                .allSatisfy(
                        write -> assertThat(write.get(30, TimeUnit.SECONDS)).isInstanceOf(WriteResult.Unknown.class));
        assertThat(store.putIfAbsent("late", body).join()).asString().contains("closed");
    }
}
