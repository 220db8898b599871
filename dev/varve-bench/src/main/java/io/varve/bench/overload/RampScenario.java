package io.varve.bench.overload;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the capacity: the highest goodput of five consecutive seconds while the rate rises from half to three times
 * that of the warm-up.
 */
public final class RampScenario extends RestrictedCpuScenario {
    public static final String CAPACITY = "capacity_commits_per_second";
    public static final List<Double> RATE_FACTORS = IntStream.rangeClosed(1, 30)
            .mapToObj(second -> 0.5 * Math.pow(6, second / 30.0))
            .toList();

    public RampScenario(LoadSpec spec, int cpuCount) {
        super(spec, cpuCount);
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        Timeline timeline = new Timeline(spec.window(), logs);
        int lastStart = RATE_FACTORS.size() - Timeline.PEAK_SECONDS;
        double capacity = timeline.findPeakGoodput();
        checkState(
                capacity < spec.traffic().commitsPerSecond() * RATE_FACTORS.get(lastStart),
                "The nodes were not saturated at %s commits/s; give their capacity as --rate",
                Math.round(capacity));
        return timeline.toReport().put(CAPACITY, capacity);
    }
}
