package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.identity.ClusterIdentity;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterIdentityTest {
    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);

    @Test
    void completesInterruptedInitialization() {
        fixture.store.delete(List.of("cluster")).join();

        assertThat(openStore(2).shardCount()).isEqualTo(2);
    }

    @Test
    void refusesToInitializeUsedStoreThatLostItsIdentity() {
        fixture.startLeader();
        fixture.store.delete(List.of("cluster")).join();

        assertThatThrownBy(() -> openStore(2))
                .hasStackTraceContaining("MissingObjectException")
                .hasMessageContaining("cluster");
    }

    private ClusterIdentity openStore(int shardCount) {
        return fixture.environment.await(ClusterIdentity.readOrCreate(fixture.store, fixture.environment, shardCount));
    }
}
