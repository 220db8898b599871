package io.varve.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    void treatsTheRefusalOfAnAppliedWriteAsTransient() {
        assertThatThrownBy(runProbe(new BrokenStores.RetriesAppliedWrite())::join)
                .hasCauseInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void treatsALostReplyAsTransient(int lostWriteIndex) {
        ObjectStore store = new ForwardingObjectStore() {
            private int writeCount;

            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                return memory.putIfAbsent(key, bytes).thenApply(this::dropReply);
            }

            @Override
            public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
                return memory.compareAndSwap(key, token, bytes).thenApply(this::dropReply);
            }

            private WriteResult dropReply(WriteResult result) {
                return writeCount++ == lostWriteIndex
                        ? new WriteResult.Unknown(WriteResult.Reason.OTHER, "timeout")
                        : result;
            }
        };
        assertThatThrownBy(runProbe(store)::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining("timeout");
    }
}
