package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        ObjectStore failing = new ForwardingObjectStore() {
            @Override
            public CompletableFuture<DeleteResult> delete(List<String> keys) {
                return CompletableFuture.failedFuture(new StorageException("outage", null));
            }
        };
        ObjectStore store = new PartitionedObjectStore(List.of(new MemoryObjectStore(), failing));
        DeleteResult result = store.delete(createObjects(store, 20)).join();
        assertThat(result.failures()).isNotEmpty().containsOnlyKeys(Listings.listKeys(failing));
        assertThat(Listings.listKeys(store)).isEqualTo(Listings.listKeys(failing));
    }
}
