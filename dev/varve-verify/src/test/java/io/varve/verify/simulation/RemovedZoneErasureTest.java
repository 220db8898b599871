package io.varve.verify.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetErasure;
import io.varve.storage.ListPage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator turns the zonal log off while one zone is unreachable. */
final class RemovedZoneErasureTest extends StreamTestBase {
    @Test
    @ExpectedToFail(
            value = "No node can tell an unreachable zone from a deleted one, for which an erasure would wait forever",
            withExceptions = AssertionError.class)
    void erasureIsCompleteOnlyOnceTheRemovedZoneHasNoSegment() {
        Host leader = new Host("leader", SimulatedZones.URIS.subList(0, 3));
        leader.takeOver(0);
        runSeconds(40);
        first.process.kill();
        leader.holdCheckpoints();
        leader.commitBlock(0);
        runSeconds(1);
        leader.process.kill();
        checkState(!listSegmentsOfRemovedZone().isEmpty(), "Zone 2 has no segment");
        Host successor = new Host("successor", List.of());
        successor.zoneConnections.get(2).holdRequests(".*");
        successor.takeOver(0);

        awaitVersion(successor.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        runSeconds(600);

        boolean isPending = environment
                .await(successor.sendRequest(0, newRequest().setGetErasure(GetErasure.getDefaultInstance())))
                .getErasure()
                .hasPendingPosition();
        if (!isPending) {
            assertThat(listSegmentsOfRemovedZone()).isEmpty();
        }
    }

    private List<ListPage.Entry> listSegmentsOfRemovedZone() {
        return zones.getStores()
                .get(2)
                .getObjects()
                .list(StreamLayout.SLOT_PREFIX, null)
                .join()
                .entries();
    }
}
