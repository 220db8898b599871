package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StoreProbeTest {
    /** Runs the probe and checks that it completes on the calling thread and leaves no key. */
    private static CompletableFuture<Void> runProbe(ObjectStore store) {
        CompletableFuture<Void> result = StoreProbe.verifyConditions(store, "probe/", new Random(1));
        assertThat(result).isDone();
        assertThat(store.list("", null).join().entries()).isEmpty();
        return result;
    }

    @Test
    void acceptsACorrectStore() {
        assertThat(runProbe(new MemoryObjectStore())).isCompleted();
    }

    @Test
    void rejectsAStoreThatIgnoresACondition() {
        assertThatThrownBy(runProbe(new BrokenStores.IgnoresIfAbsent())::join)
                .hasCauseInstanceOf(ConditionNotEnforcedException.class)
                .hasMessageContaining("putIfAbsent");
        assertThatThrownBy(runProbe(new BrokenStores.IgnoresToken())::join)
                .hasCauseInstanceOf(ConditionNotEnforcedException.class)
                .hasMessageContaining("compareAndSwap");
    }

    @Test
    void rejectsAStoreWhoseConditionsFailOnlyInARace() {
        Map.of("putIfAbsent", new BrokenStores.NonAtomicPut(), "compareAndSwap", new BrokenStores.NonAtomicSwap())
                .forEach((operation, store) -> assertThatThrownBy(
                                StoreProbe.verifyConditions(store, "probe/", new Random(1))::join)
                        .hasCauseInstanceOf(ConditionNotEnforcedException.class)
                        .hasMessageContainingAll(operation, "concurrent"));
    }

    @Test
    void rejectsAStoreWhoseListingOmitsAKey() {
        ObjectStore store = new DefectiveStore() {
            @Override
            public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
                return memory.list(prefix, continuation)
                        .thenApply(page ->
                                new ListPage(page.entries().stream().skip(1).toList(), null));
            }
        };
        assertThatThrownBy(runProbe(store)::join)
                .hasCauseInstanceOf(ConditionNotEnforcedException.class)
                .hasMessageContaining("listings are incomplete");
    }

    @Test
    void namesTheCausesIfAStoreRefusesItsOwnToken() {
        ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
                return CompletableFuture.completedFuture(new WriteResult.ConditionFailed());
            }
        };
        assertThatThrownBy(runProbe(store)::join)
                .cause()
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContainingAll("quoted ETag in If-Match", "proxy");
    }

    /** A versioned bucket scans the delete markers of all keys that were ever under a listed prefix. */
    @Test
    void listsNoDirectoryOfAnotherProcess() {
        List<String> listedPrefixes = new ArrayList<>();

        assertThat(runProbe(recordListings(listedPrefixes))).isCompleted();

        assertThat(listedPrefixes)
                .filteredOn(prefix -> !prefix.isEmpty())
                .singleElement()
                .asString()
                .matches("probe/[0-9a-f]{16}/");
    }

    @Test
    @ExpectedToFail(
            value = "The comparison of the servers lists the markers of all processes",
            withExceptions = AssertionError.class)
    void partitionedStoreListsNoDirectoryOfAnotherProcess() {
        List<String> listedPrefixes = new CopyOnWriteArrayList<>();
        try (ObjectStore store =
                new PartitionedObjectStore(List.of(recordListings(listedPrefixes), recordListings(listedPrefixes)))) {
            store.putIfAbsent("key", ByteBuffer.allocate(1)).join();
        }

        assertThat(listedPrefixes).doesNotContain("probe/");
    }

    private static ObjectStore recordListings(List<String> listedPrefixes) {
        return new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
                listedPrefixes.add(prefix);
                return super.list(prefix, continuation);
            }
        };
    }

    @Test
    void findsItsKeysOnALaterPage() {
        ObjectStore store = new DefectiveStore() {
            @Override
            public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
                return continuation == null
                        ? CompletableFuture.completedFuture(new ListPage(List.of(), prefix))
                        : memory.list(prefix, continuation);
            }
        };
        assertThat(StoreProbe.verifyConditions(store, "probe/", new Random(1))).isCompleted();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void rejectsAStoreOnlyIfItIgnoresEveryDeletion(int ignoredCount, boolean isAccepted) {
        ObjectStore store = new DefectiveStore() {
            private int deletionCount;

            @Override
            public CompletableFuture<DeleteResult> delete(List<String> keys) {
                return deletionCount++ < ignoredCount
                        ? CompletableFuture.completedFuture(new DeleteResult(Map.of()))
                        : memory.delete(keys);
            }
        };
        CompletableFuture<Void> result = StoreProbe.verifyConditions(store, "probe/", new Random(1));
        if (isAccepted) {
            assertThat(result).isCompleted();
        } else {
            assertThatThrownBy(result::join)
                    .hasCauseInstanceOf(ConditionNotEnforcedException.class)
                    .hasMessageContaining("ignores deletions");
        }
    }

    @Test
    void failsWithoutPermissionToDelete() {
        ObjectStore store = new DefectiveStore() {
            @Override
            public CompletableFuture<DeleteResult> delete(List<String> keys) {
                return CompletableFuture.completedFuture(new DeleteResult(Map.of(keys.get(0), "AccessDenied")));
            }
        };
        assertThatThrownBy(StoreProbe.verifyConditions(store, "probe/", new Random(1))::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContainingAll("Deletion", "AccessDenied");
    }

    @Test
    void treatsTheRefusalOfAnAppliedWriteAsTransient() {
        assertThatThrownBy(runProbe(new BrokenStores.RetriesAppliedWrite())::join)
                .hasCauseInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void treatsALostReplyAsTransient(int lostWriteIndex) {
        ObjectStore store = new DefectiveStore() {
            private int writeCount;

            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                return memory.putIfAbsent(key, bytes).thenApply(result -> dropReply(key, result));
            }

            @Override
            public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
                return memory.compareAndSwap(key, token, bytes).thenApply(result -> dropReply(key, result));
            }

            private WriteResult dropReply(String key, WriteResult result) {
                boolean isRaceKey = key.contains("-");
                return !isRaceKey && writeCount++ == lostWriteIndex
                        ? new WriteResult.Unknown(WriteResult.Reason.OTHER, "timeout")
                        : result;
            }
        };
        assertThatThrownBy(runProbe(store)::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining("timeout");
    }
}
