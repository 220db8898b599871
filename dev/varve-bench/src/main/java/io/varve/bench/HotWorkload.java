package io.varve.bench;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "hot", description = "2,000 commits/s of 1 KiB on one database, from up to 32 workers.")
final class HotWorkload extends Workload {
    @Override
    int getDefaultWorkerCount() {
        return Math.min(32, 2 * CORE_COUNT);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        return runTraffic(options, options.overrideTraffic(Traffic.ofAppends(2000, 1, BlockSizes.ofFixed(1 << 10))));
    }
}
