package io.varve.bench;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.summary.TimeSeries;
import java.util.List;

/** Compares the start of a run without a warm-up with its end, when the processes are warm. */
record ColdStartScenario(LoadSpec spec) implements Scenario {
    private static final int PERIOD_SECONDS = 10;

    static boolean appliesTo(LoadSpec spec) {
        return spec.window().startMicros() == 0 && spec.window().getSeconds() >= 3 * PERIOD_SECONDS;
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        double warmP99Millis = findP99Millis(logs, (int) spec.window().getSeconds() - PERIOD_SECONDS);
        return new Report()
                .put(
                        "cold_start",
                        new Report()
                                .put("first_10s_commit_p99_ms", findP99Millis(logs, 0))
                                .put("second_10s_commit_p99_ms", findP99Millis(logs, PERIOD_SECONDS))
                                .put("last_10s_commit_p99_ms", warmP99Millis)
                                .put(
                                        "recovery_ms",
                                        TimeSeries.findRecoveryMillis(logs, spec.window(), 2 * warmP99Millis)));
    }

    private double findP99Millis(List<OperationLog> logs, int startSecond) {
        Window period = spec.window().sliceSeconds(startSecond, startSecond + PERIOD_SECONDS);
        return new LoadSummary(spec, period, logs).getCommitLatencies().getMillis(99);
    }
}
