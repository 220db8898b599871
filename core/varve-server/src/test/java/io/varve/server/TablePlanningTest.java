package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockRemoval;
import io.varve.protocol.v1.CopyRows;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.memory.MemoryObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node's pool is that of the smallest heap. */
@Timeout(50)
class TablePlanningTest {
    @AutoClose
    private final PlanningFixture fixture = new PlanningFixture(
            new MemoryObjectStore(),
            NodeOptions.builder().shardCount(1).pendingRequestBytes(16 << 20).build());

    private final MemoryPool pool = fixture.flowControl.memoryPool();

    @BeforeEach
    void createTable() {
        fixture.appendRows("t", 1, 1000, row -> row);
    }

    @Test
    void concurrentPlansOfOneDatabaseAllSucceed() {
        Request upsert = fixture.newUpsert("t", 1, 10).build();
        List<CompletableFuture<Response>> plans = IntStream.range(0, 64)
                .mapToObj(index -> fixture.node.handle(upsert))
                .toList();

        assertThat(Futures.collectResults(plans).join())
                .allSatisfy(response -> assertThat(response.getUpsertPlan().getReplacedRowCount())
                        .as("%s", response.getFailure())
                        .isEqualTo(10));
    }

    @Test
    void readsOfARunningPlanNeedNoOtherMemory() {
        // A page of their descriptors is no small response.
        IntStream.range(0, 100).forEach(index -> fixture.appendRows("wide", 20, 1, row -> 5000));
        Request upsert = fixture.newUpsert("wide", 1, 10_000).build();
        AtomicBoolean isFilled = new AtomicBoolean();
        Response response = createPlanning(read -> {
                    if (!isFilled.getAndSet(true)) {
                        List.of(Stage.REQUESTS, Stage.RESPONSES)
                                .forEach(stage -> pool.addBytes(stage, pool.getFreeBytes(stage)));
                    }
                    return fixture.node.handle(read);
                })
                .executeRequest(upsert)
                .join();

        assertThat(response.getFailure().getMessage()).startsWith("The upsert lacks column 'c1'");
    }

    @Test
    void copyOfTheHighestBlockIdIsInvalid() {
        CopyRows.Builder copy = CopyRows.newBuilder()
                .setVersion(1)
                .setTable("t")
                .setRemoval(BlockRemoval.newBuilder().setBlockId(Long.MAX_VALUE));

        assertThat(fixture.node
                        .handle(fixture.newRequest().setCopyRows(copy).build())
                        .join()
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void hangingReadEndsAtTheTimeoutOfItsPlan() {
        Response response = createPlanning(
                        read -> read.hasReadBlock() ? new CompletableFuture<>() : fixture.node.handle(read))
                .executeRequest(fixture.newUpsert("t", 1, 1).setTimeoutMs(500).build())
                .join();

        assertThat(response.getFailure().getMessage()).contains("timeout_ms");
        assertThat(pool.getUsedBytes(Stage.TABLE_WORK)).isZero();
    }

    /** A tenant's messages are redacted by their code. */
    @Test
    void failureOfAReadKeepsItsCodeAndEndsThePlan() {
        for (Response failure : List.of(
                Failures.newResponse(FailureCode.STORE_UNAVAILABLE, "The get of shards/0/data/1 failed"),
                MemoryPool.EXHAUSTED_RESPONSE)) {
            TablePlanning planning = createPlanning(read ->
                    read.hasReadBlock() ? CompletableFuture.completedFuture(failure) : fixture.node.handle(read));

            assertThat(planning.executeRequest(fixture.newUpsert("t", 1, 1).build())
                            .join())
                    .isEqualTo(failure);
            assertThat(pool.getUsedBytes(Stage.TABLE_WORK)).isZero();
        }
    }

    @Test
    void lostPositionFailsOnlyTheCallerThatWitnessedIt() {
        Request.Builder upsert = fixture.newUpsert("t", 1, 1);
        EpochPosition.Builder lostPosition = EpochPosition.newBuilder();
        TablePlanning planning =
                createPlanning(read -> fixture.node.handle(read).thenApply(response -> {
                    if (!response.hasEpochPosition()) {
                        return response;
                    }
                    // The node's log does not have this position.
                    EpochPosition position = response.getEpochPosition().toBuilder()
                            .setPosition(1L << 40)
                            .build();
                    lostPosition.mergeFrom(position);
                    return response.toBuilder().setEpochPosition(position).build();
                }));

        assertThat(planning.executeRequest(upsert.build()).join().hasUpsertPlan())
                .isTrue();
        assertThat(planning.executeRequest(upsert.build()).join().hasUpsertPlan())
                .isTrue();
        assertThat(planning.executeRequest(upsert.addWitnessedPositions(lostPosition.clearShardCount())
                                .build())
                        .join()
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.HISTORY_LOST);
    }

    private TablePlanning createPlanning(RequestHandler node) {
        return new TablePlanning(node, fixture.flowControl, fixture.environment);
    }
}
