package io.varve.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.load.LoadSpec;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.StoreReader;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CachingStoreTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile boolean isFailing;

    private final ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            requestCount.incrementAndGet();
            return isFailing ? CompletableFuture.failedFuture(new IllegalStateException()) : super.get(key, range);
        }

        @Override
        public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
            requestCount.incrementAndGet();
            return super.list(prefix, continuation);
        }

        @Override
        public void close() {}
    };

    @Test
    void cachesEachRangeAndAbsenceButNoError() {
        store.putIfAbsent("logs/key", ByteBuffer.wrap(new byte[] {1, 2})).join();
        ObjectStore cache = new CachingStore(store);
        isFailing = true;
        assertThat(cache.get("logs/key", ByteRange.all())).isCompletedExceptionally();
        isFailing = false;

        for (int round = 0; round < 3; round++) {
            assertThat(cache.get("logs/key", ByteRange.all())
                            .join()
                            .orElseThrow()
                            .bytes()
                            .get())
                    .isEqualTo((byte) 1);
            assertThat(cache.get("logs/key", new ByteRange.Suffix(1))
                            .join()
                            .orElseThrow()
                            .bytes()
                            .get())
                    .isEqualTo((byte) 2);
            assertThat(cache.get("absent", ByteRange.all()).join()).isEmpty();
            assertThat(cache.list("logs/", null).join().entries()).hasSize(1);
            assertThat(cache.list("absent/", null).join().entries()).isEmpty();
        }
        assertThat(requestCount).hasValue(6);
    }

    @Test
    void storeReaderNeedsNoRequestsToFindTheEndOfTheLogAgain() {
        try (EmbeddedVarve varve =
                EmbeddedVarve.open(store, NodeOptions.builder().shardCount(1).build())) {
            varve.getClient().createDatabase("test");
            varve.getClient()
                    .getDatabase("test")
                    .newCommit()
                    .addBlock(LoadSpec.TABLE, new byte[1])
                    .commit();
        }
        try (StoreReader reader = StoreReader.open(new CachingStore(store));
                VarveClient client = VarveClient.connect(reader)) {
            Database database = client.getDatabase("test");
            database.getSnapshot();
            requestCount.set(0);
            for (int readIndex = 0; readIndex < 100; readIndex++) {
                assertThat(database.getSnapshot().getVersion()).isEqualTo(1);
            }
            // The second search may start from a later slot than the first.
            assertThat(requestCount.get()).isLessThan(20);
        }
    }
}
