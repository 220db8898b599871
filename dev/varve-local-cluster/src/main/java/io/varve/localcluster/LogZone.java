package io.varve.localcluster;

import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.SimulatorControl;
import java.net.URI;
import java.time.Duration;

/** The simulator of one zonal log store. */
public record LogZone(ServerProcess server, URI storeUri) {
    private static final Duration CROSS_ZONE_DELAY = Duration.ofMillis(1);

    public URI getEndpoint() {
        return URI.create("http://" + server.getAddress());
    }

    public SimulatorControl getControl() {
        return new SimulatorControl(getEndpoint());
    }

    void addCrossZoneDelay() {
        getControl().addFault(new Fault(FaultKind.HANG).delay(CROSS_ZONE_DELAY, CROSS_ZONE_DELAY));
    }
}
