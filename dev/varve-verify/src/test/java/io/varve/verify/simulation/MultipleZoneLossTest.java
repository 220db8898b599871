package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.FailureCode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S11: a shard whose commit has lost both copies is refused, and does not answer without it. */
final class MultipleZoneLossTest extends StreamTestBase {
    private final Host leader = new Host("leader", SimulatedZones.URIS.subList(0, 3));
    private final Host candidate = new Host("candidate", SimulatedZones.URIS.subList(0, 3));

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void refusesShardThatLostEveryCopyOfACommit(int lostZoneCount) {
        leader.takeOver(0);
        runSeconds(40);
        leader.holdCheckpoints();
        leader.holdSlotWrites(2);
        assertThat(leader.commitBlock(0)).isEqualTo(1);
        runSeconds(1);
        leader.process.kill();
        IntStream.range(0, lostZoneCount).forEach(zones::emptyZone);

        CompletableFuture<?> takeover = candidate.shards.get(0).takeOver(2);
        runSeconds(120);

        assertThat(takeover).isCompletedExceptionally();
        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.STORE_UNAVAILABLE);
    }
}
