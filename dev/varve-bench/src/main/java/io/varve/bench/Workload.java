package io.varve.bench;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import java.io.IOException;
import java.time.Duration;

/** A workload that consists of runs of open-loop traffic. */
abstract class Workload extends ReportCommand {
    static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Small machines get fewer workers, because every JVM needs CPU time to warm up. */
    int getDefaultWorkerCount() {
        return Math.max(2, CORE_COUNT / 8);
    }

    Duration getDefaultDuration() {
        return Duration.ofSeconds(20);
    }

    final LoadSpec createSpec(BenchOptions options, Traffic traffic) {
        return options.createSpec(traffic, getDefaultWorkerCount(), getDefaultDuration());
    }

    /** Returns one shard's share of {@code fleet}, for a workload whose scenario sends the requests of interest. */
    final LoadSpec createBackgroundSpec(BenchOptions options) {
        return options.createSpec(
                options.overrideTraffic(FleetWorkload.TRAFFIC.withRate(1250)), 1, getDefaultDuration());
    }

    final Report runTraffic(BenchOptions options, Traffic traffic) throws IOException {
        return LoadRun.runLoad(options, createSpec(options, traffic), Scenario.NONE, getProgressWriter());
    }
}
