package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.tables.DataSet;
import io.varve.bench.tables.UpsertScenario;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "upserts",
        sortOptions = false,
        description =
                "Upserts 1,000 random keys into a large typed table: alone, and then beside eight other upserters, appends and compaction.")
final class UpsertWorkload extends Workload {
    @Option(
            names = "--data",
            paramLabel = "NAME",
            description =
                    "orders, in the order of their keys, or profiles, which are wide and have random text keys. Default: orders.")
    private DataSet data = DataSet.ORDERS;

    @Option(names = "--rows", paramLabel = "N", description = "Rows of the table. Default: 20000000.")
    private int rowCount = 20_000_000;

    @Option(names = "--upserts", paramLabel = "N", description = "Upserts that run alone. Default: 10.")
    private int upsertCount = 10;

    @Option(
            names = "--contention",
            paramLabel = "TIME",
            description = "Length of the concurrent phase, or 0s to omit it. Default: 20s.")
    private Duration contention = Duration.ofSeconds(20);

    @Option(
            names = "--checkpoint-delay",
            paramLabel = "TIME",
            description =
                    "The wait before each count of the written bytes. A shorter one misses a checkpoint's. Default: 32s.")
    private Duration checkpointDelay = Duration.ofSeconds(32);

    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(1);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "upserts counts the bytes of its own store, and excludes --endpoints");
        checkArgument(
                rowCount >= UpsertScenario.KEY_COUNT && upsertCount >= 1,
                "--rows must be at least %s, and --upserts at least 1",
                UpsertScenario.KEY_COUNT);
        LoadSpec spec = options.createSpec(
                options.overrideTraffic(FleetWorkload.TRAFFIC.withScale(10, 10, FleetWorkload.TRAFFIC.blockSizes())),
                1,
                getDefaultDuration());
        return LoadRun.runLoad(
                options,
                spec,
                new UpsertScenario(spec, data, rowCount, upsertCount, contention, checkpointDelay, getProgressWriter()),
                getProgressWriter());
    }
}
