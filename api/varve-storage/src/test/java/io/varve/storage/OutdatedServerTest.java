package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server of a partitioned store is copied while a node runs, and no process starts or stops afterwards. */
class OutdatedServerTest {
    private final List<Server> servers = Stream.generate(Server::new).limit(3).toList();

    @AutoClose
    private final ObjectStore node = new PartitionedObjectStore(servers);

    OutdatedServerTest() {
        assertThat(createObject(node, "nodes/a")).isInstanceOf(WriteResult.Applied.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesCopyThatLacksALaterMarker(int index) throws InterruptedException {
        List<ObjectStore> mixedServers = replaceByCopy(index);
        servers.get(index).awaitRotations(2);
        servers.get(1).awaitRotations(2);

        ObjectStore store = new PartitionedObjectStore(mixedServers);

        assertThatThrownBy(store.get("nodes/a", ByteRange.all())::join)
                .hasMessageContaining("Partition " + (index + 1) + " is an outdated copy");
        assertThat(createObject(store, "log/0")).isInstanceOf(WriteResult.Unknown.class);
        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
    }

    @Test
    void refusesCopyAlthoughTheFirstReadOfEachMarkerFindsNothing() throws InterruptedException {
        List<ObjectStore> mixedServers = replaceByCopy(2);
        servers.get(2).awaitRotations(2);
        servers.get(1).awaitRotations(2);
        mixedServers.replaceAll(server -> new ForwardingObjectStore(server) {
            private boolean hasReadMarker;

            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                if (key.startsWith("probe/") && !hasReadMarker) {
                    hasReadMarker = true;
                    return CompletableFuture.completedFuture(Optional.empty());
                }
                return super.get(key, range);
            }
        });

        assertThatThrownBy(new PartitionedObjectStore(mixedServers).markPartitions()::join)
                .hasMessageContaining("outdated copy");
    }

    @Test
    void acceptsServersOnWhichEarlierMarkersArriveAfterAStop() throws InterruptedException {
        ObjectStore earlierServer = servers.get(2).copyObjects();
        servers.get(2).awaitRotations(2);
        servers.get(1).awaitRotations(2);
        ObjectStore laterServer = servers.get(1).copyObjects();
        node.close();

        copyAbsentObjects(earlierServer, servers.get(2));
        copyAbsentObjects(laterServer, servers.get(1));

        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
    }

    @Test
    void refusesCopyFromAfterTheStartOfAnotherProcess() throws InterruptedException {
        new PartitionedObjectStore(servers).markPartitions().join();
        List<ObjectStore> mixedServers = replaceByCopy(2);
        servers.get(2).awaitRotations(2);
        node.list("nodes/", null).join();
        servers.get(1).awaitRotations(2);

        assertThatThrownBy(new PartitionedObjectStore(mixedServers).markPartitions()::join)
                .hasMessageContaining("outdated copy");
    }

    @Test
    void acceptsServerOnWhichTheNodeCouldNotRotateItsMarker() throws InterruptedException {
        servers.get(2).holdsMarkerWrites = true;
        servers.get(1).awaitRotations(2);

        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
    }

    @Test
    void acceptsServerWhoseMarkersWereDeleted() throws InterruptedException {
        servers.get(1).awaitRotations(1);
        List<ObjectStore> mixedServers = replaceByCopy(2);
        ObjectStore copy = mixedServers.get(2);
        copy.delete(Listings.listKeys(copy).stream()
                        .filter(key -> key.startsWith("probe/"))
                        .toList())
                .join();

        assertThat(new PartitionedObjectStore(mixedServers).markPartitions()).isCompleted();
    }

    /** The copy has the latest marker, like a moved server, and its rollback is outside the failure model. Only one list may then be used. */
    @Test
    void refusesOriginalAfterStartOnCopyFromAfterTheLastRotation() {
        servers.forEach(server -> server.holdsMarkerWrites = true);
        List<ObjectStore> mixedServers = replaceByCopy(2);
        for (int slot = 0; slot < 16; slot++) {
            createObject(node, "log/" + slot);
        }

        assertThat(createObject(new PartitionedObjectStore(mixedServers), "shards/0"))
                .isInstanceOf(WriteResult.Applied.class);

        assertThatThrownBy(new PartitionedObjectStore(servers).markPartitions()::join)
                .hasMessageContaining("partition 3");
    }

    private List<ObjectStore> replaceByCopy(int index) {
        List<ObjectStore> mixedServers = new ArrayList<>(servers);
        mixedServers.set(index, servers.get(index).copyObjects());
        return mixedServers;
    }

    private static void copyAbsentObjects(ObjectStore source, ObjectStore destination) {
        for (String key : Listings.listKeys(source)) {
            destination
                    .putIfAbsent(
                            key,
                            source.get(key, ByteRange.all())
                                    .join()
                                    .orElseThrow()
                                    .bytes())
                    .join();
        }
    }

    private static WriteResult createObject(ObjectStore store, String key) {
        return store.putIfAbsent(key, ByteBuffer.allocate(1)).join();
    }

    private static final class Server extends ForwardingObjectStore {
        /** Each rotation ends with a deletion. */
        private final Semaphore rotations = new Semaphore(0);

        volatile boolean holdsMarkerWrites;

        Server() {
            super(new MemoryObjectStore());
        }

        void awaitRotations(int rotationCount) throws InterruptedException {
            rotations.drainPermits();
            assertThat(rotations.tryAcquire(rotationCount, 60, TimeUnit.SECONDS))
                    .isTrue();
        }

        synchronized ObjectStore copyObjects() {
            ObjectStore copy = new MemoryObjectStore();
            copyAbsentObjects(this, copy);
            return copy;
        }

        @Override
        public synchronized CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return holdsMarkerWrites && key.startsWith("probe/")
                    ? new CompletableFuture<>()
                    : super.putIfAbsent(key, bytes);
        }

        /** The server outlasts its node. */
        @Override
        public void close() {}

        @Override
        public synchronized CompletableFuture<DeleteResult> delete(List<String> keys) {
            return super.delete(keys).whenComplete((result, failure) -> rotations.release());
        }
    }
}
