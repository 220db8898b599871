package io.varve.bench.overload;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.Scenario;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the capacity: the highest goodput of five consecutive seconds while the rate rises to ten times the first. */
public final class RampScenario implements Scenario {
    public static final String CAPACITY = "capacity_commits_per_second";
    public static final List<Double> RATE_FACTORS = IntStream.rangeClosed(1, 30)
            .mapToObj(second -> Math.pow(10, second / 30.0))
            .toList();

    private static final int AVERAGED_SECONDS = 5;

    private final LoadSpec spec;
    private final int cpuCount;

    public RampScenario(LoadSpec spec, int cpuCount) {
        this.spec = spec;
        this.cpuCount = cpuCount;
    }

    @Override
    public int getMaxReferenceRate() {
        return 100;
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        CpuAffinity.restrictNodes(deployment, clock, spec.window(), cpuCount);
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        Timeline timeline = new Timeline(spec.window(), logs);
        int lastStart = RATE_FACTORS.size() - AVERAGED_SECONDS;
        double capacity = IntStream.rangeClosed(0, lastStart)
                .mapToDouble(start -> timeline.getGoodput(start, start + AVERAGED_SECONDS))
                .max()
                .orElseThrow();
        checkState(
                capacity < spec.traffic().commitsPerSecond() * RATE_FACTORS.get(lastStart),
                "The nodes were not saturated at %s commits/s; give their capacity as --rate",
                Math.round(capacity));
        return timeline.toReport().put(CAPACITY, capacity);
    }
}
