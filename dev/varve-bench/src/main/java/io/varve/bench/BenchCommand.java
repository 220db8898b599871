package io.varve.bench;

import io.varve.bench.run.BenchOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code varve bench}. Each workload is a subcommand that extends {@link Workload}. */
@Command(
        name = "bench",
        description = "Measures a workload and verifies its data. Starts its own cluster unless given --endpoints.",
        synopsisSubcommandLabel = "WORKLOAD",
        abbreviateSynopsis = true,
        sortOptions = false,
        subcommands = {
            FleetWorkload.class,
            HotWorkload.class,
            BlocksWorkload.class,
            SteadyWorkload.class,
            SizesWorkload.class,
            PeakWorkload.class,
            FailoverWorkload.class,
            DisturbanceWorkload.class,
            LinksWorkload.class,
            MembersWorkload.class,
            OverloadWorkload.class,
            ImportWorkload.class,
            IsolationWorkload.class,
            OperationsWorkload.class,
            ReadWorkload.class,
            AgedWorkload.class,
            IndexWorkload.class,
            SoakWorkload.class,
            QueriesCommand.class,
            UpsertWorkload.class,
            MergeCommand.class,
            MachineCommand.class,
            MergeMachinesCommand.class
        })
public final class BenchCommand {
    enum Format {
        TABLE,
        JSON
    }

    @Option(
            names = "--output",
            scope = ScopeType.INHERIT,
            paramLabel = "FORMAT",
            description = "table or json. Default: table.")
    Format format = Format.TABLE;

    @Mixin
    BenchOptions options = new BenchOptions();
}
