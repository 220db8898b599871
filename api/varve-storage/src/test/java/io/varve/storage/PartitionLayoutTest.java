package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionLayoutTest {
    private final List<ObjectStore> servers = createServers(3);

    private static List<ObjectStore> createServers(int count) {
        return Stream.<ObjectStore>generate(MemoryObjectStore::new).limit(count).toList();
    }

    private static void createObjects(ObjectStore store, String prefix) {
        for (int index = 0; index < 300; index++) {
            assertThat(store.putIfAbsent(prefix + index, ByteBuffer.allocate(1)).join())
                    .isInstanceOf(WriteResult.Applied.class);
        }
    }

    private static void assertEveryOperationFails(ObjectStore... partitions) {
        ObjectStore store = new PartitionedObjectStore(List.of(partitions));
        for (CompletableFuture<?> result :
                List.of(store.get("log/0", ByteRange.all()), store.list("", null), store.delete(List.of("log/0")))) {
            assertThatThrownBy(result::join).hasCauseInstanceOf(StorageException.class);
        }
        assertThat(store.putIfAbsent("log/new", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
    }

    /** Release 0.3.0 wrote empty markers, and 0.2.0 none. */
    private void downgradeMarkers(String release) {
        for (ObjectStore server : release.equals("0.4.0") ? List.<ObjectStore>of() : servers) {
            server.delete(List.of("partitioned")).join();
            if (release.equals("0.3.0")) {
                server.putIfAbsent("partitioned", ByteBuffer.allocate(0)).join();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void refusesAnEmptyServerAndThenOpensTheOriginalOnes(String release) {
        createObjects(new PartitionedObjectStore(servers), "log/");
        downgradeMarkers(release);
        ObjectStore empty = new MemoryObjectStore();

        assertEveryOperationFails(servers.get(0), empty, servers.get(2));
        assertEveryOperationFails(empty, servers.get(1), servers.get(2));
        assertEveryOperationFails(servers.get(1), servers.get(0), servers.get(2));

        assertThat(Listings.listKeys(empty)).isEmpty();
        createObjects(new PartitionedObjectStore(servers), "shards/");
        assertThat(Listings.listKeys(new PartitionedObjectStore(servers))).hasSize(600);
    }

    @Test
    void refusesTheServerOfAnotherStore() {
        List<ObjectStore> otherServers = createServers(3);
        createObjects(new PartitionedObjectStore(servers), "log/");
        createObjects(new PartitionedObjectStore(otherServers), "log/");

        assertEveryOperationFails(servers.get(0), otherServers.get(1), servers.get(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void opensBesideAStoreUnderItsPrefix(String release) {
        createObjects(new PartitionedObjectStore(servers), "log/");
        downgradeMarkers(release);
        createObjects(servers.get(0), "backups/daily/");
        createObjects(servers.get(1), "probe/");

        assertThat(new PartitionedObjectStore(servers)
                        .get("log/0", ByteRange.all())
                        .join())
                .isPresent();
    }

    @Test
    void failedReadOfTheMarkerProvesNothing() {
        ObjectStore server = new DefectiveStore() {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                return CompletableFuture.failedFuture(new StorageException("status 500", null));
            }
        };
        assertThatThrownBy(PartitionedObjectStore.checkNotPartition(server)::join)
                .hasMessageContaining("status 500");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void continuesTheMarkingOfAProcessThatDied(int writeCount) {
        AtomicInteger remainingCount = new AtomicInteger(writeCount);
        List<ObjectStore> connections = servers.stream()
                .<ObjectStore>map(server -> new ForwardingObjectStore(server) {
                    @Override
                    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                        return remainingCount.getAndDecrement() > 0
                                ? super.putIfAbsent(key, bytes)
                                : new CompletableFuture<>();
                    }

                    @Override
                    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
                        return remainingCount.getAndDecrement() > 0
                                ? super.compareAndSwap(key, token, bytes)
                                : new CompletableFuture<>();
                    }
                })
                .toList();
        new PartitionedObjectStore(connections).markPartitions();

        createObjects(new PartitionedObjectStore(servers), "other/");
        assertEveryOperationFails(servers.get(0), servers.get(1), new MemoryObjectStore());
    }

    @Test
    void probeReachesEveryPartition() {
        for (int index = 0; index < 16; index++) {
            List<ObjectStore> partitions = new ArrayList<>(createServers(15));
            partitions.add(index, new BrokenStores.IgnoresToken());
            ObjectStore store = new ForwardingObjectStore(new PartitionedObjectStore(partitions)) {};

            assertThatThrownBy(StoreProbe.verifyConditions(store, "probe/", new Random(1))::join)
                    .hasCauseInstanceOf(ConditionNotEnforcedException.class);
            assertThat(partitions)
                    .allSatisfy(partition ->
                            assertThat(Listings.listKeys(partition)).isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesAServerThatWasReplacedByItsCopy(int index) {
        createObjects(new PartitionedObjectStore(servers), "log/");
        List<ObjectStore> movedServers = new ArrayList<>(servers);
        movedServers.set(index, copyServer(servers.get(index)));
        createObjects(new PartitionedObjectStore(movedServers), "shards/");

        assertEveryOperationFails(servers.toArray(ObjectStore[]::new));
    }

    @Test
    void processesThatStartTogetherAllMarkTheStore() {
        createObjects(new PartitionedObjectStore(servers), "log/");
        for (int seed = 0; seed < 100; seed++) {
            List<Runnable> tasks = new ArrayList<>();
            List<ObjectStore> connections = deferReads(seed % 2 == 0 ? servers : createServers(3), tasks);
            List<CompletableFuture<Void>> markings = Stream.generate(
                            () -> new PartitionedObjectStore(connections).markPartitions())
                    .limit(5)
                    .toList();
            runTasks(tasks, seed);

            assertThat(markings)
                    .as("seed %s", seed)
                    .allSatisfy(marking -> assertThat(marking).isCompleted());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void runningProcessRefusesAServerThatRestartedEmpty(int serverCount) throws InterruptedException {
        ObjectStore store = new PartitionedObjectStore(servers.subList(0, serverCount));
        store.putIfAbsent("cluster", ByteBuffer.allocate(1)).join();
        store.get("cluster", ByteRange.all()).join();
        servers.forEach(server -> server.delete(Listings.listKeys(server)).join());
        Thread.sleep(300);

        assertThat(store.putIfAbsent("log/0", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void acceptsOnlyOneOfTwoListsThatStartTogether(int index) {
        for (int seed = 0; seed < 100; seed++) {
            List<ObjectStore> formerServers = createServers(3);
            new PartitionedObjectStore(formerServers).markPartitions().join();
            List<ObjectStore> movedServers = new ArrayList<>(formerServers);
            movedServers.set(index, copyServer(formerServers.get(index)));
            List<List<ObjectStore>> lists = List.of(formerServers, movedServers);
            List<Runnable> tasks = new ArrayList<>();
            List<CompletableFuture<Void>> markings = lists.stream()
                    .map(list -> new PartitionedObjectStore(deferReads(list, tasks)).markPartitions())
                    .toList();
            runTasks(tasks, seed);

            int winner = markings.get(0).isCompletedExceptionally() ? 1 : 0;
            assertThat(markings.get(winner)).as("seed %s", seed).isCompleted();
            assertThat(markings.get(1 - winner)).as("seed %s", seed).isCompletedExceptionally();
            assertEveryOperationFails(lists.get(1 - winner).toArray(ObjectStore[]::new));
            assertThat(new PartitionedObjectStore(lists.get(winner)).markPartitions())
                    .isCompleted();
        }
    }

    @Test
    void refusesTheServerOfACopyWithTheSameGeneration() {
        createObjects(new PartitionedObjectStore(servers), "log/");
        List<ObjectStore> copies =
                servers.stream().map(PartitionLayoutTest::copyServer).toList();
        createObjects(new PartitionedObjectStore(servers), "shards/");
        createObjects(new PartitionedObjectStore(copies), "shards/");

        assertEveryOperationFails(copies.get(0), servers.get(1), copies.get(2));
        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesAServerThatWasCopiedBeforeTheLastWriterStopped(int index) {
        List<ObjectStore> movedServers = new ArrayList<>(servers);
        try (ObjectStore store = new PartitionedObjectStore(servers)) {
            createObjects(store, "nodes/");
            movedServers.set(index, copyServer(servers.get(index)));
            createObjects(store, "log/");
        }

        assertEveryOperationFails(movedServers.toArray(ObjectStore[]::new));
        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
    }

    /** An unused copy looks like a moved server, and its rollback is outside the failure model. */
    @Test
    void acceptsOnlyTheFirstUsedOfAServerAndItsCopy() {
        ObjectStore store = new PartitionedObjectStore(servers);
        createObjects(store, "shards/");
        ObjectStore copy = copyServer(servers.get(2));
        createObjects(store, "log/");

        assertThat(new PartitionedObjectStore(List.of(servers.get(0), servers.get(1), copy)).markPartitions())
                .isCompleted();

        assertEveryOperationFails(servers.toArray(ObjectStore[]::new));
    }

    @Test
    void deletingAllMarkersReadmitsTheOriginalList() {
        createObjects(new PartitionedObjectStore(servers), "log/");
        List<ObjectStore> mixedServers = List.of(servers.get(0), servers.get(1), copyServer(servers.get(2)));
        new PartitionedObjectStore(mixedServers).markPartitions().join();
        assertEveryOperationFails(servers.toArray(ObjectStore[]::new));

        servers.forEach(server -> server.delete(List.of("partitioned")).join());

        assertThat(new PartitionedObjectStore(servers).markPartitions()).isCompleted();
        assertEveryOperationFails(mixedServers.toArray(ObjectStore[]::new));
    }

    @Test
    void readerOfEmptyMarkersRefusesAServerThatRestartedEmpty() throws InterruptedException {
        createObjects(new PartitionedObjectStore(servers), "log/");
        downgradeMarkers("0.3.0");
        ObjectStore reader = new PartitionedObjectStore(servers);
        assertThat(reader.get("log/0", ByteRange.all()).join()).isPresent();

        restartEmptyServer(PartitionedObjectStore.getPartitionIndex("log/0", servers.size()));

        assertThatThrownBy(reader.get("log/0", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);
    }

    @Test
    void zoneIsUsedAgainOnceAllItsServersAreEmpty() throws InterruptedException {
        PartitionedObjectStore zone = new PartitionedObjectStore(servers);
        zone.allowReplacement();
        createObjects(zone, "log/");

        restartEmptyServer(1);
        assertThatThrownBy(() -> Listings.listKeys(zone)).hasCauseInstanceOf(StorageException.class);
        restartEmptyServer(0);
        restartEmptyServer(2);

        assertThat(Listings.listKeys(zone)).isEmpty();
        createObjects(zone, "log/");
        assertEveryOperationFails(servers.get(0), servers.get(1), new MemoryObjectStore());
        restartEmptyServer(1);
        assertThatThrownBy(() -> Listings.listKeys(zone)).hasCauseInstanceOf(StorageException.class);
    }

    /** The pause exceeds the silence after which a server is checked. */
    private void restartEmptyServer(int index) throws InterruptedException {
        servers.get(index).delete(Listings.listKeys(servers.get(index))).join();
        Thread.sleep(300);
    }

    private static ObjectStore copyServer(ObjectStore original) {
        ObjectStore copy = new MemoryObjectStore();
        Listings.listKeys(original)
                .forEach(key -> copy.putIfAbsent(
                        key,
                        original.get(key, ByteRange.all()).join().orElseThrow().bytes()));
        return copy;
    }

    private static List<ObjectStore> deferReads(List<ObjectStore> servers, List<Runnable> tasks) {
        return servers.stream()
                .<ObjectStore>map(server -> new ForwardingObjectStore(server) {
                    @Override
                    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                        return CompletableFuture.completedFuture(key)
                                .thenComposeAsync(name -> server.get(name, range), tasks::add)
                                .thenApplyAsync(result -> result, tasks::add);
                    }
                })
                .toList();
    }

    private static void runTasks(List<Runnable> tasks, int seed) {
        for (Random random = new Random(seed); !tasks.isEmpty(); ) {
            tasks.remove(random.nextInt(tasks.size())).run();
        }
    }
}
