package io.varve.tools.verify;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.ClientCounters;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.FinalRead;
import io.varve.verify.history.HistoryFile;
import io.varve.verify.history.Recorder;
import io.varve.verify.workload.Mix;
import io.varve.verify.workload.Workload;
import io.varve.verify.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record-history",
        description =
                "Runs one worker of the fault-test workload on an existing cluster, and saves its calls for 'varve check-history'.")
public final class RecordHistoryCommand extends Subcommand {
    // The workload drops databases, so it must not be able to name real ones.
    private static final String DATABASE_PREFIX = "varve-fault-test-";

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", description = "The history file to write.")
    private Path file = Path.of("");

    @Option(
            names = "--run",
            required = true,
            paramLabel = "NAME",
            description = "A new name that all workers of the run share. They create and drop the databases "
                    + DATABASE_PREFIX + "NAME-*.")
    private String runName = "";

    @Option(
            names = "--databases",
            paramLabel = "N",
            description = "The number of databases, equal in all workers. Default: 64.")
    private int databaseCount = 64;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Default: 30s.")
    private Duration duration = Duration.ofSeconds(30);

    @Option(names = "--concurrency", paramLabel = "N", description = "Concurrent actions. Default: 16.")
    private int concurrency = 16;

    @Option(names = "--mix", paramLabel = "MIX", description = "One of: ${COMPLETION-CANDIDATES}. Default: ALL.")
    private Mix mix = Mix.ALL;

    @Option(
            names = "--ledger-retention",
            paramLabel = "DURATION",
            description = "The nodes' setting, which the checker needs. Default: 7d.")
    private Duration ledgerRetention = Duration.ofMillis(CheckOptions.DEFAULT.ledgerRetentionMillis());

    @Option(
            names = "--final-read",
            description =
                    "Commits once to each database and reads everything back. Run it once, after all faults and workers have ended.")
    private boolean isFinalRead;

    @Override
    protected void runCommand() throws IOException {
        WorkloadOptions defaults = WorkloadOptions.DEFAULT;
        WorkloadOptions options = new WorkloadOptions(
                DATABASE_PREFIX + runName + "-",
                databaseCount,
                concurrency,
                defaults.thinkTime(),
                defaults.largeBlockBytes(),
                defaults.maxResendAge(),
                defaults.lease(),
                mix);
        try (HistoryFile history = HistoryFile.create(file);
                SystemEnvironment environment = new SystemEnvironment("workload", 1, 1);
                VarveClient client = cluster.openClient()) {
            client.getClusterStatus();
            history.addEvent(
                    CheckOptions.DEFAULT.withClientTimeout(cluster.getTimeout()).withLedgerRetention(ledgerRetention));
            long seed = environment.getRandom().nextLong();
            // Only the origin comes from the wall clock, so later jumps do not reorder the history.
            long offsetNanos = Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();
            Recorder recorder = new Recorder(Long.toHexString(seed), () -> System.nanoTime() + offsetNanos, history);
            Workload workload = new Workload(options, client, environment, recorder, seed);
            if (isFinalRead) {
                workload.commitToEachDatabase().join();
                FinalRead.readDatabases(client, options.getDatabaseNames(), recorder)
                        .join();
            } else {
                workload.start();
                Uninterruptibles.sleepUninterruptibly(duration);
                workload.stop().join();
            }
            ClientCounters counters = client.getCounters();
            printResult(new Fields()
                    .add("call_count", counters.callCount())
                    .add("uncertain_count", counters.uncertainCount()));
        }
    }
}
