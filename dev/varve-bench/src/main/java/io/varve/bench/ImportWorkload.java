package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.imports.ImportScenario;
import io.varve.bench.imports.ImportSpec;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.client.TransactionOptions;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "import",
        sortOptions = false,
        description =
                "Stages 2 GB in 500 batches, beside a tenth of fleet. The import starts in the middle of the window.")
final class ImportWorkload extends Workload {
    @Option(names = "--imports", paramLabel = "N", description = "Number of concurrent imports. Default: 1.")
    private int importCount = 1;

    @Option(names = "--batches", paramLabel = "N", description = "Batches of each import. Default: 500.")
    private int batchCount = 500;

    @Option(
            names = "--batch-size",
            paramLabel = "BYTES",
            description = "Stored (compressed) size of a batch. Default: 4000000.")
    private int batchBytes = ImportSpec.MAX_BATCH_BYTES;

    @Option(names = "--batch-blocks", paramLabel = "N", description = "Blocks in each batch. Default: 1.")
    private int blocksPerBatch = 1;

    @Option(names = "--lease", paramLabel = "TIME", description = "Lease of each transaction. Default: 30s.")
    private Duration lease = TransactionOptions.DEFAULT.lease();

    @Option(
            names = "--faults",
            description =
                    "Adds rollbacks, kills a fifth of the owners and each node, makes store writes and deletes land up to three leases late, and waits for reclamation.")
    private boolean hasFaults;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(
                !hasFaults || !(options.hasEndpoints() || options.hasBlockSize()),
                "--faults excludes --endpoints and --block-size");
        Traffic fleet = FleetWorkload.TRAFFIC;
        LoadSpec load = createSpec(
                options,
                options.overrideTraffic(fleet.withScale(
                        fleet.commitsPerSecond() / 10, fleet.databaseCount() / 10, fleet.blockSizes())));
        ImportSpec imports = new ImportSpec(
                importCount,
                batchCount,
                batchBytes,
                blocksPerBatch,
                lease.toMillis(),
                hasFaults,
                load.namePrefix(),
                load.seed());
        return LoadRun.runLoad(
                options, load, new ImportScenario(load, imports, getProgressWriter()), getProgressWriter());
    }
}
