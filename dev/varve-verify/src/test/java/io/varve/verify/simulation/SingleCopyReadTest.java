package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.format.LogExtent;
import io.varve.engine.log.ShardLog;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.Response;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SingleCopyReadTest extends StreamTestBase {
    /** Only a published end decides a segment that one zone holds (S15). */
    @Test
    void readOfLogThatEndsInOneZoneWaitsUntilTheMainStoreAcceptsWrites() {
        Host leader = new Host("leader", SimulatedZones.URIS.subList(0, 3));
        leader.takeOver(0);
        leader.holdSlotWrites(1, 2);
        leader.startCommit(0);
        runSeconds(1);
        leader.process.kill();
        reader.connection.holdRequests("put .*");

        CompletableFuture<Response> read = reader.startStoreRead(0);
        runSeconds(10);
        assertThat(read).isNotDone();

        reader.connection.releaseRequests();
        runSeconds(3);
        assertThat(read).isCompletedWithValueMatching(Response::hasSnapshot);
        second.takeOver(0);
        assertThat(awaitVersion(second.startLeaderRead()))
                .isEqualTo(read.join().getSnapshot().getVersion());
    }

    /** One batch of seals covers 32 slots. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void failoverIncludesSingleCopyIfItsListingOutlastsOneAttempt(int commitCount) {
        Host leader = new Host("leader", SimulatedZones.URIS.subList(0, 3));
        leader.takeOver(0);
        leader.holdSlotWrites(1, 2);
        for (int index = 0; index < commitCount; index++) {
            leader.startCommit(0);
            environment.runFor(Duration.ofMillis(25));
        }
        runSeconds(1);
        leader.process.kill();
        addBacklogKeys(60_000);
        second.zoneConnections.forEach(connection -> connection.setFixedLatency(Duration.ofMillis(400)));

        for (int attempt = 0; attempt < 12; attempt++) {
            second.startTakeover(0);
            runSeconds(21);
        }

        assertThat(second.shards.get(0).getStatus().epoch()).isPositive();
        assertThat(awaitVersion(second.startLeaderRead())).isEqualTo(commitCount);
    }

    private void addBacklogKeys(int keyCount) {
        long streamId = environment.await(new ShardLog(reader.store, 0).readRoot()).extents().stream()
                .mapToLong(LogExtent::getStreamId)
                .filter(StreamLayout::isZonal)
                .findFirst()
                .orElseThrow();
        String prefix = StreamLayout.getSlotKey(streamId, StreamLayout.FIRST_SLOT) + "-backlog-";
        for (int index = 0; index < keyCount; index++) {
            String key = prefix + index;
            zones.getStores()
                    .subList(0, 3)
                    .forEach(zone -> zone.getObjects()
                            .putIfAbsent(key, ByteBuffer.allocate(1))
                            .join());
        }
    }
}
