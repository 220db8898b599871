package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void findsItsKeysOnALaterPage() {
        ObjectStore store = new MemoryObjectStore();
        for (int index = 0; index < 2500; index++) {
            store.putIfAbsent("probe/0" + index, ByteBuffer.allocate(1)).join();
        }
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
