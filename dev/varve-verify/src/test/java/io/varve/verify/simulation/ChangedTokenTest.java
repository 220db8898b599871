package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Erasure;
import io.varve.client.VarveClient;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every object of a running cluster gets a new version token and keeps its bytes, as in a change of encryption. */
class ChangedTokenTest {
    private static final int ROUND_COUNT = 40;

    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private int rewriteCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsErasuresAndFailoversContinue(boolean isZonal) {
        String[] zones = isZonal ? new String[] {"zone-a", "zone-b", "zone-c"} : new String[0];
        fixture.storeWrapper = RewrittenStore::new;
        RunningNode first = fixture.startNode("a", "production", zones);
        RunningNode second = fixture.startNode("b", "production", zones);
        VarveClient client = fixture.createDatabases("a:7400,b:7400");

        for (int round = 0; round < ROUND_COUNT; round++) {
            rewriteCount += round % 10 == 0 ? 1 : 0;
            long startNanos = fixture.environment.nanoTime();
            fixture.commitToAll(client);
            assertThat(Duration.ofNanos(fixture.environment.nanoTime() - startNanos))
                    .isLessThan(Duration.ofSeconds(3));
            fixture.runSeconds(1);
        }
        assertThat(second.node().getStatus().getNodesCount()).isEqualTo(2);
        first.process().kill();

        assertThat(fixture.readVersions("b:7400")).containsOnly((long) ROUND_COUNT);
        Erasure erasure = fixture.dropDatabase("b:7400", "tenant0");
        rewriteCount++;
        fixture.runSeconds(120);
        assertThat(fixture.environment.await(erasure.isCompleteAsync())).isTrue();
    }

    private final class RewrittenStore extends ForwardingObjectStore {
        RewrittenStore(ObjectStore store) {
            super(store);
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            String prefix = getTokenPrefix();
            return super.get(key, range)
                    .thenApply(stored -> stored.map(
                            object -> new StoredObject(object.bytes(), prefix + object.token(), object.objectSize())));
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return addTokenPrefix(super.putIfAbsent(key, bytes));
        }

        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            String prefix = getTokenPrefix();
            return addTokenPrefix(super.compareAndSwap(
                    key, token.startsWith(prefix) ? token.substring(prefix.length()) : token, bytes));
        }

        private CompletableFuture<WriteResult> addTokenPrefix(CompletableFuture<WriteResult> write) {
            String prefix = getTokenPrefix();
            return write.thenApply(result -> result instanceof WriteResult.Applied applied
                    ? new WriteResult.Applied(prefix + applied.token())
                    : result);
        }

        private String getTokenPrefix() {
            return rewriteCount + "/";
        }
    }
}
