package io.varve.bench;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "fleet", description = "40,000 mixed commits/s and 4,000 reads/s on 12,000 databases.")
final class FleetWorkload extends Workload {
    static final Traffic TRAFFIC = new Traffic(
            /* commitsPerSecond= */ 40_000,
            /* readsPerCommit= */ 0.1,
            /* databaseCount= */ 12_000,
            new BlockSizes(BlockSizes.Shape.LOGNORMAL, 2 << 10, 16 << 10),
            /* keyedShare= */ 0.25,
            /* replacingShare= */ 0.05,
            /* expectsVersions= */ true);

    @Override
    Report createReport(BenchOptions options) throws IOException {
        return runTraffic(options, options.overrideTraffic(TRAFFIC));
    }
}
