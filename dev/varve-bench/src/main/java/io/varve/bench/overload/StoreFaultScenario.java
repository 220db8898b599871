package io.varve.bench.overload;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.Scenario;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.SimulatorControl;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Impairs the store in four ways, one after another, each followed by time to recover. */
public final class StoreFaultScenario implements Scenario {
    private static final int PHASE_SECONDS = 8;

    private static final List<Map.Entry<String, Fault>> FAULTS = List.of(
            Map.entry(
                    "throttling_bursts",
                    new Fault(FaultKind.THROTTLE).bursts(Duration.ofMillis(500), Duration.ofMillis(500))),
            Map.entry(
                    "rate_limit",
                    new Fault(FaultKind.PREFIX_RATE_LIMIT).prefixDepth(0).ratePerSecond(1000)),
            Map.entry("tenfold_latency", new Fault(FaultKind.SLOW).multiplier(10)),
            Map.entry("outage", new Fault(FaultKind.OUTAGE)));

    /** Each fault has three phases: before, during and after. */
    public static final int DURATION_SECONDS = 3 * PHASE_SECONDS * FAULTS.size();

    private final LoadSpec spec;
    private final PhaseRecorder recorder;

    public StoreFaultScenario(LoadSpec spec) {
        this.spec = spec;
        recorder = new PhaseRecorder(spec);
    }

    @Override
    public int getMaxReferenceRate() {
        return 10;
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        SimulatorControl simulator = deployment.findLocalCluster().orElseThrow().getSimulatorControl();
        CompletableFuture<Void> injection = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < FAULTS.size(); index++) {
                Window phase = spec.window().sliceSeconds(getStartSecond(index), getStartSecond(index) + PHASE_SECONDS);
                clock.waitUntil(phase.startMicros());
                long faultId = simulator.addFault(FAULTS.get(index).getValue());
                clock.waitUntil(phase.endMicros());
                simulator.removeFault(faultId);
            }
        });
        recorder.recordWindow(deployment, clock, second -> second % PHASE_SECONDS == 0);
        injection.join();
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        Timeline timeline = new Timeline(spec.window(), logs);
        Report before = recorder.describePhase(0, PHASE_SECONDS, logs);
        Report report = new Report().put("before", before);
        for (int index = 0; index < FAULTS.size(); index++) {
            int endSecond = getStartSecond(index) + PHASE_SECONDS;
            report.put(
                    FAULTS.get(index).getKey(),
                    new Report()
                            .put(
                                    "recovery_seconds",
                                    timeline.findRecoverySeconds(
                                            endSecond,
                                            endSecond + PHASE_SECONDS,
                                            before.getNumber("acknowledged_p99_ms")))
                            .put("during", recorder.describePhase(getStartSecond(index), endSecond, logs))
                            .put("after", recorder.describePhase(endSecond, endSecond + PHASE_SECONDS, logs)));
        }
        return report.putAll(timeline.toReport());
    }

    private static int getStartSecond(int faultIndex) {
        return (3 * faultIndex + 1) * PHASE_SECONDS;
    }
}
