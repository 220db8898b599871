package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadFailureTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void reportsCorruptionOnlyIfEveryAttemptReadDamagedBytes(int lostRequestCount) {
        VirtualEnvironment environment = new VirtualEnvironment(1);
        StoreClient client = new StoreClient(new MemoryObjectStore(), new ObjectFormat(0), environment);
        environment.await(client.createObject("key", ByteBuffer.allocate(1), Priority.FOREGROUND));
        AtomicInteger attemptCount = new AtomicInteger();

        CompletableFuture<Optional<Object>> read =
                client.readObject("key", ByteRange.all(), Priority.FOREGROUND, object -> {
                    throw attemptCount.getAndIncrement() < lostRequestCount
                            ? new StorageException("The connection closed", null)
                            : new CorruptObjectException("key", "has a checksum mismatch");
                });

        Throwable failure = environment.await(read.handle((result, error) -> error));
        assertThat(failure).isInstanceOf(lostRequestCount == 0 ? CorruptObjectException.class : StorageException.class);
    }
}
