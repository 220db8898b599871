package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** R30: a gateway sends a node's requests to another server, without a pause or a new connection. */
class SwitchedServerTest {
    private final MemoryObjectStore original = new MemoryObjectStore();
    private final Gateway gateway = new Gateway(original);

    @AutoClose
    private final ObjectStore store = new PartitionedObjectStore(List.of(gateway));

    SwitchedServerTest() {
        store.putIfAbsent("cluster", encodeClusterObject(/* footerSize= */ 0, /* clusterId= */ 1))
                .join();
        store.get("cluster", ByteRange.all()).join();
        createObject("nodes/a");
    }

    @Test
    void emptyServerConfirmsNoWrite() {
        gateway.server = new MemoryObjectStore();

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Unknown.class);
        assertThatThrownBy(store.get("log/0", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);

        gateway.server = original;
        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void readBackFromEmptyServerConfirmsNoWrite() {
        gateway.server = new MemoryObjectStore();
        gateway.losesWriteReplies = true;
        createObject("log/0");

        assertThatThrownBy(store.get("log/0", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);
    }

    @Test
    void emptyServerConfirmsNoListingOrDeletion() {
        gateway.server = new MemoryObjectStore();

        assertThatThrownBy(store.list("log/", null)::join).hasCauseInstanceOf(StorageException.class);
        assertThatThrownBy(store.delete(List.of("log/0"))::join).hasCauseInstanceOf(StorageException.class);
    }

    @Test
    void otherServerLosesNoObject() {
        MemoryObjectStore otherServer = new MemoryObjectStore();
        otherServer.putIfAbsent("log/0", ByteBuffer.allocate(1)).join();
        gateway.leasedConnection = otherServer;

        assertThatThrownBy(store.delete(List.of("log/0"))::join).hasCauseInstanceOf(StorageException.class);
        assertThat(Listings.listKeys(otherServer)).contains("log/0");
    }

    @Test
    void serverWithOldDiskConfirmsNoWrite() {
        MemoryObjectStore oldDisk = copyOriginal();
        // This node is idle, but others may write.
        gateway.firstDeletion.orTimeout(30, TimeUnit.SECONDS).join();
        gateway.server = oldDisk;

        assertThat(createObject("log/1")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Such a rollback is outside the failure model. The rotation is held, so that the test does not depend on its interval. */
    @Test
    void serverWithTheLatestMarkerIsAccepted() {
        gateway.holdsMarkerWrites = true;
        MemoryObjectStore oldDisk = copyOriginal();
        createObject("log/0");
        gateway.server = oldDisk;
        assertThat(createObject("log/1")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void continuesAfterTheClusterObjectGetsAnotherTokenAndFooter() throws InterruptedException {
        replaceClusterObject(encodeClusterObject(/* footerSize= */ 10, /* clusterId= */ 1));

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void serverWithAnotherClusterConfirmsNoWrite() throws InterruptedException {
        replaceClusterObject(encodeClusterObject(/* footerSize= */ 0, /* clusterId= */ 2));

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Returns after a pause that makes the next request check the server. */
    private void replaceClusterObject(ByteBuffer bytes) throws InterruptedException {
        original.delete(List.of("cluster")).join();
        original.putIfAbsent("cluster", bytes).join();
        Thread.sleep(300);
    }

    private static ByteBuffer encodeClusterObject(int footerSize, long clusterId) {
        return ByteBuffer.allocate(footerSize + 24).putLong(footerSize + 8, clusterId);
    }

    private MemoryObjectStore copyOriginal() {
        MemoryObjectStore copy = new MemoryObjectStore();
        for (String key : Listings.listKeys(original)) {
            original.get(key, ByteRange.all())
                    .join()
                    .ifPresent(object -> copy.putIfAbsent(key, object.bytes()).join());
        }
        return copy;
    }

    @Test
    void hedgeOnAnotherConnectionConfirmsNoWrite() {
        Gateway slowEmptyServer = new Gateway(new MemoryObjectStore());
        slowEmptyServer.holdsMarkerReads = true;
        gateway.leasedConnection = slowEmptyServer;

        assertThat(store.putIfAbsent("log/0", ByteBuffer.allocate(1))).failsWithin(1, TimeUnit.SECONDS);
    }

    /** A takeover and its first commit are at least four writes in sequence, so a further request would lengthen each failover. */
    @Test
    void writeNeedsOneReadOfTheMarker() {
        List<String> requests = new CopyOnWriteArrayList<>();
        Thread caller = Thread.currentThread();
        gateway.leasedConnection = new ForwardingObjectStore(original) {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                recordRequest("get " + key.substring(0, key.indexOf('/')));
                return super.get(key, range);
            }

            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                recordRequest("put " + key);
                return super.putIfAbsent(key, bytes);
            }

            /** The marker rotates on another thread. */
            private void recordRequest(String request) {
                if (Thread.currentThread().equals(caller)) {
                    requests.add(request);
                }
            }
        };

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
        assertThat(requests).containsExactly("put log/0", "get probe");
    }

    /** Outside the failure model: the store confirms a write that it then lacks. Later reads must not hide that loss. */
    @Test
    void writeThatAGatewayMisroutesWithinAConnectionIsAbsent() {
        MemoryObjectStore emptyServer = new MemoryObjectStore();
        gateway.leasedConnection = new ForwardingObjectStore(original) {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                return (key.startsWith("log/") ? emptyServer : original).putIfAbsent(key, bytes);
            }
        };

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
        assertThat(store.get("log/0", ByteRange.all()).join()).isEmpty();
    }

    @Test
    void slowMarkerKeyStallsNoWrite() {
        gateway.holdsOneMarkerKey = true;

        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void slowMarkerKeyIsAvoidedWithoutAListing() {
        gateway.holdsMarkerWrites = true;
        slowMarkerKeyStallsNoWrite();

        assertThat(store.putIfAbsent("log/1", ByteBuffer.allocate(1)))
                .isCompletedWithValueMatching(WriteResult.Applied.class::isInstance);
        assertThat(gateway.listingCount).hasValue(0);
    }

    @Test
    void emptyServerConfirmsNoWriteAfterASlowRead() {
        slowMarkerKeyStallsNoWrite();
        gateway.server = new MemoryObjectStore();

        assertThat(createObject("log/1")).isInstanceOf(WriteResult.Unknown.class);
    }

    @Test
    void closeDeletesMarker() {
        store.close();

        assertThat(Listings.listKeys(original)).containsExactlyInAnyOrder("cluster", "nodes/a");
    }

    private WriteResult createObject(String key) {
        return store.putIfAbsent(key, ByteBuffer.allocate(1))
                .orTimeout(30, TimeUnit.SECONDS)
                .join();
    }

    private static final class Gateway implements ObjectStore, ConnectionAffinity {
        final CompletableFuture<Boolean> firstDeletion = new CompletableFuture<>();
        volatile ObjectStore server;
        volatile ObjectStore leasedConnection = this;
        volatile boolean losesWriteReplies;
        volatile boolean holdsMarkerReads;
        volatile boolean holdsMarkerWrites;
        volatile boolean holdsOneMarkerKey;
        final AtomicReference<String> heldKey = new AtomicReference<>();
        final AtomicInteger listingCount = new AtomicInteger();

        Gateway(ObjectStore server) {
            this.server = server;
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            if (holdsOneMarkerKey && key.startsWith("probe/")) {
                heldKey.compareAndSet(null, key);
            }
            return (holdsMarkerReads && key.startsWith("probe/")) || key.equals(heldKey.get())
                    ? new CompletableFuture<>()
                    : server.get(key, range);
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            if (holdsMarkerWrites && key.startsWith("probe/")) {
                return new CompletableFuture<>();
            }
            return server.putIfAbsent(key, bytes)
                    .thenApply(result ->
                            losesWriteReplies ? new WriteResult.Unknown(WriteResult.Reason.OTHER, "timeout") : result);
        }

        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return server.compareAndSwap(key, token, bytes);
        }

        @Override
        public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
            listingCount.incrementAndGet();
            return server.list(prefix, continuation);
        }

        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            return server.delete(keys).whenComplete((result, failure) -> firstDeletion.complete(true));
        }

        @Override
        public <T> CompletableFuture<T> runOnOneConnection(Function<ObjectStore, CompletableFuture<T>> requests) {
            return requests.apply(leasedConnection);
        }

        @Override
        public void close() {}
    }
}
