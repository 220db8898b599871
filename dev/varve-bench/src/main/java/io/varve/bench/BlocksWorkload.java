package io.varve.bench;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "blocks",
        description =
                "2,000 commits/s of 64 KiB on one database. Then, unless given --block-size, a tenth of that rate with 64 KiB to 4 MiB.")
final class BlocksWorkload extends Workload {
    private static final BlockSizes MIXED_SIZES =
            new BlockSizes(BlockSizes.Shape.LOG_UNIFORM, 64 << 10, BlockSizes.MAX_BYTES);

    @Override
    Report createReport(BenchOptions options) throws IOException {
        Traffic fixed = options.overrideTraffic(Traffic.ofAppends(2000, 1, BlockSizes.ofFixed(64 << 10)));
        if (options.hasBlockSize()) {
            return runTraffic(options, fixed);
        }
        options.checkRepeatable("--block-size");
        Traffic mixed = fixed.withScale(fixed.commitsPerSecond() / 10, fixed.databaseCount(), MIXED_SIZES);
        return runTraffic(options, fixed).put("mixed", runTraffic(options, mixed));
    }
}
