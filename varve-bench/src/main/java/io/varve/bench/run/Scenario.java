package io.varve.bench.run;

import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import java.util.List;

/** What a workload does beside its open-loop load, such as stopping nodes. An instance serves one run. */
public interface Scenario {
    Scenario NONE = new Scenario() {};

    /** Runs while the workers offer the load, from the start of the warm-up. */
    default void runBesideLoad(Deployment deployment, RunClock clock) {}

    /** Returns the workload's own figures. */
    default Report createReport(List<OperationLog> logs) {
        return new Report();
    }
}
