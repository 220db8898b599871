package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** R30 with an adapter that has HEAD. */
class MarkerHeadTest {
    private final Server server = new Server();
    private final ServerMarker marker = new ServerMarker(server, key -> true, () -> ByteBuffer.allocate(1));
    private final ObjectStore store = new MarkedServer(server, marker);

    @AfterEach
    void stopRotation() {
        marker.stopRotation();
    }

    /** An error page with an ETag, an absent key or bucket, and a refusal. */
    static Stream<CompletableFuture<Optional<String>>> createWrongReplies() {
        return Stream.of(
                CompletableFuture.completedFuture(Optional.of("token of a page")),
                CompletableFuture.completedFuture(Optional.empty()),
                CompletableFuture.failedFuture(new StorageException("status 403", null)));
    }

    @Test
    void deletionIncludesACopyWhoseWriteWasInFlight() {
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        ObjectStore slowServer = new ForwardingObjectStore(server) {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                return arrival.thenCompose(ignored -> super.putIfAbsent(key, bytes));
            }
        };
        ServerMarker slowMarker = new ServerMarker(slowServer, key -> true, () -> ByteBuffer.allocate(1));
        slowMarker.createIfAbsent();

        CompletableFuture<Void> deletion = slowMarker.deleteMarker();
        arrival.complete(null);

        assertThat(deletion).isCompleted();
        assertThat(server.list("", null).join().entries()).isEmpty();
    }

    @Test
    void writeIsConfirmedWithoutGet() {
        createMarker();

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
        assertThat(server.getCount).hasValue(0);
    }

    @ParameterizedTest
    @MethodSource("createWrongReplies")
    void replyToHeadWithoutTheMarkersTokenConfirmsNoWrite(CompletableFuture<Optional<String>> reply) {
        createMarker();
        server.headReply = reply;

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Unknown.class);
        assertThat(server.getCount).as("reads that could reach another server").hasValue(0);
        assertThat(createObject("log/1")).as("a later write, checked by GET").isInstanceOf(WriteResult.Applied.class);
    }

    @ParameterizedTest
    @MethodSource("createWrongReplies")
    void gatewayThatNeverSupportsHeadFailsNoWrite(CompletableFuture<Optional<String>> reply) {
        server.headReply = reply;
        createMarker();

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void headIsUsedAgainAfterARotation() {
        createMarker();
        server.headReply = CompletableFuture.completedFuture(Optional.empty());
        createObject("log/0");
        server.headReply = null;

        server.markerWriteGate.complete(null);
        assertThat(server.firstDeletion).succeedsWithin(30, TimeUnit.SECONDS);
        server.getCount.set(0);

        assertThat(createObject("log/1")).isInstanceOf(WriteResult.Applied.class);
        assertThat(server.getCount).hasValue(0);
    }

    /** Holds the rotations, so that no test depends on their interval. */
    private void createMarker() {
        marker.createIfAbsent().join();
        server.markerWriteGate = new CompletableFuture<>();
    }

    private WriteResult createObject(String key) {
        return store.putIfAbsent(key, ByteBuffer.allocate(1)).join();
    }

    private static final class Server extends ForwardingObjectStore implements TokenReader {
        final AtomicInteger getCount = new AtomicInteger();
        final CompletableFuture<Boolean> firstDeletion = new CompletableFuture<>();
        volatile CompletableFuture<Void> markerWriteGate = CompletableFuture.allOf();
        volatile @Nullable CompletableFuture<Optional<String>> headReply;

        Server() {
            super(new MemoryObjectStore());
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            getCount.incrementAndGet();
            return super.get(key, range);
        }

        @Override
        public CompletableFuture<Optional<String>> readToken(String key) {
            return Optional.ofNullable(headReply)
                    .orElseGet(
                            () -> super.get(key, ByteRange.all()).thenApply(stored -> stored.map(StoredObject::token)));
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return key.startsWith(ServerMarker.KEY_PREFIX)
                    ? markerWriteGate.thenCompose(ignored -> super.putIfAbsent(key, bytes))
                    : super.putIfAbsent(key, bytes);
        }

        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            return super.delete(keys).whenComplete((result, failure) -> firstDeletion.complete(true));
        }
    }
}
