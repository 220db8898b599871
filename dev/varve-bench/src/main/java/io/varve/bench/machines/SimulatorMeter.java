package io.varve.bench.machines;

import io.varve.bench.report.Report;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import java.net.URI;
import java.util.Locale;

/** Reads a simulator's requests, without those of the reference writes. A listing asks all simulators, and counts once, as on S3. */
final class SimulatorMeter implements MachineReport.Meter {
    static final String REQUEST_PREFIX = "store_requests:";
    static final String KIB_PREFIX = "store_kib:";
    static final String MICRO_USD_PREFIX = "store_micro_usd:";

    private final SimulatorControl simulator;

    private final int storeCount;

    SimulatorMeter(URI simulatorUri, int storeCount) {
        this.storeCount = storeCount;
        simulator = new SimulatorControl(simulatorUri);
    }

    @Override
    public void recordCounters(CounterTotals totals) {
        for (Counters.Row row : simulator.getCounters().requests()) {
            if (row.keyClass() != KeyClass.REFERENCE) {
                String name = (row.operation() + " " + row.keyClass()).toLowerCase(Locale.ROOT);
                double requestCount =
                        (double) row.requestCount() / (row.operation() == Operation.LIST ? storeCount : 1);
                totals.recordCounter(REQUEST_PREFIX + name, requestCount);
                totals.recordCounter(KIB_PREFIX + name, row.byteCount() / 1024.0);
                totals.recordCounter(
                        MICRO_USD_PREFIX + name, requestCount * row.operation().getUsdPerMillionRequests());
            }
        }
    }

    /** Describes how late the simulator's responses were since its start. */
    Report describeSimulator() {
        return new Report()
                .put(
                        "simulator_overhead_p99_ms",
                        simulator.getCounters().overhead().p99Millis());
    }
}
