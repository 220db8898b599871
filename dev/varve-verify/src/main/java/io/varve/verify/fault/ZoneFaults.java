package io.varve.verify.fault;

import com.google.common.collect.ImmutableList;
import io.varve.localcluster.LogZone;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import java.time.Duration;
import java.util.List;

/** Faults of the simulators of a zonal log. */
final class ZoneFaults {
    static final ImmutableList<FaultRunner.FaultStep> STEPS = ImmutableList.of(
            runner -> injectFault(runner, "Slow requests", new Fault(FaultKind.SLOW).multiplier(30)),
            runner -> injectFault(
                    runner,
                    "Hung requests",
                    new Fault(FaultKind.HANG).delay(Duration.ofSeconds(1), StoreFaults.MAX_DELAY)),
            runner -> injectFault(runner, "Outage", new Fault(FaultKind.OUTAGE)),
            ZoneFaults::destroyZone);

    private ZoneFaults() {}

    private static void injectFault(FaultRunner runner, String description, Fault fault) throws InterruptedException {
        LogZone zone = runner.selectFrom(runner.cluster().getLogZones());
        StoreFaults.injectFaults(
                runner, zone.getControl(), description + " at " + zone.server().getName(), List.of(fault));
    }

    /** Always affects the same zone, because a stream survives the loss of only one. */
    private static void destroyZone(FaultRunner runner) throws InterruptedException {
        ServerProcess server = runner.cluster().getLogZones().get(0).server();
        long durationMillis = runner.selectDurationMillis();
        runner.recordFault(
                "Destruction of %s, which returns empty after %d ms".formatted(server.getName(), durationMillis));
        server.getProcess().kill();
        Thread.sleep(durationMillis);
        server.restart();
    }
}
