package io.varve.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionedObjectStoreTest {
    private static List<String> createObjects(ObjectStore store, int count) {
        List<String> keys =
                IntStream.range(0, count).mapToObj(slot -> "log/" + slot).toList();
        keys.forEach(key -> store.putIfAbsent(key, ByteBuffer.allocate(1)).join());
        return keys;
    }

    @Test
    void listsAllPartitionsAtOnceAndRepeatsOnlyTheFailedOne() {
        List<CompletableFuture<ListPage>> requests = new ArrayList<>();
        List<String> positions = new ArrayList<>();
        Function<String, CompletableFuture<ListPage>> listPage = continuation ->
                PartitionedListing.listPage(3, continuation.isEmpty() ? null : continuation, (index, position) -> {
                    positions.add(index + " " + position);
                    requests.add(new CompletableFuture<>());
                    return requests.get(requests.size() - 1);
                });
        StorageException failure = new StorageException("Injected", null);

        CompletableFuture<ListPage> first = listPage.apply("");
        assertThat(requests).hasSize(3);
        requests.get(0).complete(new ListPage(List.of(new ListPage.Entry("a", 1)), null));
        requests.get(1).completeExceptionally(failure);
        requests.get(2).complete(new ListPage(List.of(new ListPage.Entry("b", 1)), "x:,%+"));
        assertThat(first.join().entries()).extracting(ListPage.Entry::key).containsExactly("a", "b");

        CompletableFuture<ListPage> second =
                listPage.apply(requireNonNull(first.join().continuation()));
        assertThat(positions.subList(3, positions.size())).containsExactly("1 null", "2 x:,%+");
        requests.subList(3, 5).forEach(request -> request.completeExceptionally(failure));
        assertThatThrownBy(second::join).hasCause(failure);
    }

    @Test
    void spreadsConsecutiveKeysAndListsEveryPageOfEveryPartition() {
        List<MemoryObjectStore> partitions =
                Stream.generate(MemoryObjectStore::new).limit(3).toList();
        ObjectStore store = new PartitionedObjectStore(partitions);
        List<String> keys = createObjects(store, 4500);
        assertThat(partitions)
                .allSatisfy(
                        partition -> assertThat(Listings.listKeys(partition)).hasSizeBetween(1350, 1650));
        assertThat(Listings.listKeys(store).stream().sorted().toList())
                .isEqualTo(keys.stream().sorted().toList());
    }

    @Test
    void reportsOnlyTheKeysOfAFailedPartitionAsUndeleted() {
        ObjectStore failing = new DefectiveStore() {
            @Override
            public CompletableFuture<DeleteResult> delete(List<String> keys) {
                return CompletableFuture.failedFuture(new StorageException("outage", null));
            }
        };
        ObjectStore store = new PartitionedObjectStore(List.of(new MemoryObjectStore(), failing));
        DeleteResult result = store.delete(createObjects(store, 20)).join();
        List<String> expected = Listings.listKeys(failing).stream()
                .filter(key -> !key.equals(PartitionLayout.MARKER_KEY))
                .toList();
        assertThat(result.failures()).isNotEmpty().containsOnlyKeys(expected);
        assertThat(Listings.listKeys(store)).isEqualTo(expected);
    }

    @Test
    void refusesOnePartitionAloneAndHidesItsMarker() {
        List<ObjectStore> partitions = List.of(new MemoryObjectStore(), new MemoryObjectStore());
        assertThat(PartitionedObjectStore.checkNotPartition(partitions.get(0))).isCompleted();

        new PartitionedObjectStore(partitions).markPartitions().join();

        for (ObjectStore partition : partitions) {
            assertThatThrownBy(PartitionedObjectStore.checkNotPartition(partition)::join)
                    .hasMessageContaining("must list all endpoints");
        }
        ObjectStore store = new PartitionedObjectStore(partitions);
        assertThat(PartitionedObjectStore.checkNotPartition(store)).isCompleted();
        assertThat(store.get("absent", ByteRange.all()).join()).isEmpty();
        assertThat(Listings.listKeys(store)).isEmpty();
    }

    @Test
    void failsReadsAfterPartitionsAreReorderedAddedOrRemoved() {
        ObjectStore first = new MemoryObjectStore();
        ObjectStore second = new MemoryObjectStore();
        ObjectStore third = new MemoryObjectStore();
        ObjectStore store = new PartitionedObjectStore(List.of(first, second, third));
        String key = createObjects(store, 30).get(0);
        assertThat(store.get(key, ByteRange.all()).join()).isPresent();

        for (List<ObjectStore> partitions : List.of(
                List.of(first, third, second),
                List.of(first, second),
                List.of(first, second, third, new MemoryObjectStore()))) {
            assertThatThrownBy(() -> new PartitionedObjectStore(partitions)
                            .get(key, ByteRange.all())
                            .join())
                    .hasCauseInstanceOf(StorageException.class)
                    .hasMessageContaining("number or order of the partitions");
        }
    }
}
