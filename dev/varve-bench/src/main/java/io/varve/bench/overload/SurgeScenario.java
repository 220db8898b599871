package io.varve.bench.overload;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Offers half of the capacity, then three times the capacity, then half again. */
public final class SurgeScenario extends RestrictedCpuScenario {
    public static final double BASE_LOAD = 0.5;

    private static final double SURGE_LOAD = 3;
    private static final int BEFORE_SECONDS = 5;
    private static final int AFTER_SECONDS = 10;

    private final PhaseRecorder recorder;
    private final int endSecond;
    private final int surgeEndSecond;

    /** {@code spec} is a result of {@link #addSurge}. */
    public SurgeScenario(LoadSpec spec, int cpuCount) {
        super(spec, cpuCount);
        recorder = new PhaseRecorder(spec);
        endSecond = spec.rateFactors().size();
        surgeEndSecond = endSecond - AFTER_SECONDS;
    }

    /** Returns a run whose surge lasts as long as the window of {@code base}, which has the base load. */
    public static LoadSpec addSurge(LoadSpec base) {
        List<Double> factors = new ArrayList<>(Collections.nCopies(BEFORE_SECONDS + AFTER_SECONDS, 1.0));
        factors.addAll(BEFORE_SECONDS, Collections.nCopies((int) base.window().getSeconds(), SURGE_LOAD / BASE_LOAD));
        return base.withRateFactors(factors);
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        CompletableFuture<Void> restriction = CompletableFuture.runAsync(() -> super.runBesideLoad(deployment, clock));
        recorder.recordWindow(deployment, clock, List.of(0, BEFORE_SECONDS, surgeEndSecond, endSecond)::contains);
        restriction.join();
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        double capacity = spec.traffic().commitsPerSecond() / BASE_LOAD;
        Timeline timeline = new Timeline(spec.window(), logs);
        Report before = recorder.describePhase(0, BEFORE_SECONDS, logs);
        return new Report()
                .put(RampScenario.CAPACITY, capacity)
                .put("goodput_to_capacity_ratio", timeline.getGoodput(BEFORE_SECONDS, surgeEndSecond) / capacity)
                .put(
                        "recovery_seconds",
                        timeline.findRecoverySeconds(
                                surgeEndSecond, endSecond, before.getNumber("acknowledged_p99_ms")))
                .put("before", before)
                .put("during", recorder.describePhase(BEFORE_SECONDS, surgeEndSecond, logs))
                .put("after", recorder.describePhase(surgeEndSecond, endSecond, logs))
                .putAll(timeline.toReport());
    }
}
