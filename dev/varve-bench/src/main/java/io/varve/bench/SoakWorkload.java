package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(
        name = "soak",
        description = "30 minutes of small commits and failovers, with memory and index runs over time.")
final class SoakWorkload extends Workload {
    /** Caches are a share of the heap. They fill this one within minutes, so that later growth is a leak. */
    private static final int NODE_HEAP_MIB = 512;

    private static final Traffic TRAFFIC = new Traffic(
            /* commitsPerSecond= */ 2000,
            /* readsPerCommit= */ 0.5,
            /* databaseCount= */ 12_000,
            BlockSizes.ofFixed(256),
            /* keyedShare= */ 0.25,
            /* replacingShare= */ 0.05,
            /* expectsVersions= */ true);

    @Override
    int getDefaultWorkerCount() {
        return 1;
    }

    @Override
    Duration getDefaultDuration() {
        return Duration.ofMinutes(30);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "soak signals only nodes that it started, and excludes --endpoints");
        options.setNodeHeapMib(NODE_HEAP_MIB);
        LoadSpec spec = createSpec(options, options.overrideTraffic(TRAFFIC));
        return LoadRun.runLoad(
                options, spec, new SoakScenario(spec.window(), getProgressWriter()), getProgressWriter());
    }
}
