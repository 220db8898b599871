package io.varve.verify.fault;

import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.verify.history.Marker;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Faults of the store simulator. */
final class StoreFaults {
    static final Duration MAX_DELAY = Duration.ofSeconds(3);

    private StoreFaults() {}

    /** One kind of fault affects many requests, and every other kind affects a few. */
    static void injectAllKinds(FaultRunner runner) throws InterruptedException {
        FaultKind frequentKind = runner.selectFrom(List.of(FaultKind.values()));
        List<Fault> faults = Stream.of(FaultKind.values())
                .map(kind -> createFault(kind).probability(kind == frequentKind ? 0.4 : 0.015))
                .toList();
        runner.recorder().recordMarker(Marker.Kind.READS_DAMAGED, "");
        injectFaults(runner, "All store faults, mostly " + frequentKind + ",", faults);
    }

    static void delayWrites(FaultRunner runner) throws InterruptedException {
        injectFaults(
                runner,
                "Late store writes and deletes",
                List.of(createFault(FaultKind.APPLIED_LATE).probability(0.2)));
    }

    static void failWrites(FaultRunner runner) throws InterruptedException {
        injectFaults(runner, "Outage of store writes", List.of(new Fault(FaultKind.OUTAGE).operations(Operation.PUT)));
    }

    static void disconnectNode(FaultRunner runner) throws InterruptedException {
        String name = runner.selectNode().getName();
        injectFaults(runner, "Store outage at " + name, List.of(new Fault(FaultKind.OUTAGE).caller(name)));
    }

    private static Fault createFault(FaultKind kind) {
        Fault fault = new Fault(kind);
        return kind == FaultKind.HANG || kind == FaultKind.APPLIED_LATE
                ? fault.delay(Duration.ofMillis(100), MAX_DELAY)
                : fault;
    }

    private static void injectFaults(FaultRunner runner, String description, List<Fault> faults)
            throws InterruptedException {
        injectFaults(runner, runner.cluster().getSimulatorControl(), description, faults);
    }

    static void injectFaults(FaultRunner runner, SimulatorControl control, String description, List<Fault> faults)
            throws InterruptedException {
        long durationMillis = runner.selectDurationMillis();
        runner.recordFault("%s for %d ms".formatted(description, durationMillis));
        List<Long> faultIds = faults.stream().map(control::addFault).toList();
        Thread.sleep(durationMillis);
        faultIds.forEach(control::removeFault);
    }
}
