package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.simulator.FaultKind;
import io.varve.testkit.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneIsolationTest {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};

    /** Two impaired nodes delay the eviction until their streams have stopped, and no log write is outstanding. */
    @Test
    void nodesThatCannotReachTwoZonesLoseTheirShards() {
        MultiStoreFixture fixture = new MultiStoreFixture();
        SimulatedProcess healthy = fixture.startNode("a", "main", ZONES).process();
        fixture.startNode("b", "main", ZONES);
        fixture.startNode("c", "main", ZONES);
        fixture.runSeconds(5);
        VarveClient client = fixture.createDatabases("a:7400");

        for (String zone : List.of(ZONES[0], ZONES[1])) {
            fixture.getStore(zone)
                    .getFaults()
                    .addRule(
                            FaultKind.OUTAGE,
                            request -> 0,
                            request -> !request.sender().equals(healthy));
        }
        fixture.runSeconds(30);
        fixture.commitToAll(client);

        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }
}
