package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitBuilder;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.Request;
import io.varve.storage.memory.MemoryObjectStore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PublicationMemoryTest {
    @AutoClose
    private final PlanningFixture fixture = new PlanningFixture(
            new MemoryObjectStore(),
            NodeOptions.builder().shardCount(1).pendingRequestBytes(16 << 20).build());

    @Test
    void publicationWithoutMemoryForItsPlanIsShedAndCanBeSentAgain() {
        fixture.database.createBranch("b");
        CommitBuilder commit = fixture.database.getBranch("b").newCommit();
        for (int index = 0; index < 8; index++) {
            commit.setTableMetadata("t" + index, new byte[Limits.MAX_TABLE_METADATA_BYTES]);
        }
        commit.commit();
        Request publication = fixture.newPublication("b").build();
        MemoryPool pool = fixture.flowControl.memoryPool();
        long otherBytes = pool.getFreeBytes(Stage.REQUESTS) - (1 << 20);

        pool.addBytes(Stage.REQUESTS, otherBytes);
        assertThat(MemoryPool.isExhausted(fixture.node.handle(publication).join()))
                .isTrue();
        pool.addBytes(Stage.REQUESTS, -otherBytes);

        assertThat(fixture.node.handle(publication).join().getReceipt().getVersion())
                .isEqualTo(1);
    }
}
