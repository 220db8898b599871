package io.varve.bench;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.ContentFormat;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Payload;
import io.varve.bench.load.Traffic;
import io.varve.bench.machines.FaultWindows;
import io.varve.bench.machines.MachineList;
import io.varve.bench.machines.MachinePlan;
import io.varve.bench.machines.MachineRun;
import io.varve.bench.machines.Preemption;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.MachineProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "machine",
        description = "Runs one machine's part of 40,000 commits/s of 64 KiB on 12,000 shared databases.")
final class MachineCommand extends ReportCommand {
    private static final Traffic TRAFFIC = FleetWorkload.TRAFFIC
            .withScale(
                    FleetWorkload.TRAFFIC.commitsPerSecond(),
                    FleetWorkload.TRAFFIC.databaseCount(),
                    BlockSizes.ofFixed(64 << 10))
            .withPayload(new Payload(ContentFormat.SPANS, /* usesPrecompression= */ true, /* discardsBodies= */ true));

    private static final int DEFAULT_CLIENTS_PER_WORKER = 8;

    private static final List<String> SUPPORTED_OPTIONS = List.of(
            "--output",
            "--duration",
            "--warmup",
            "--rate",
            "--databases",
            "--block-size",
            "--content",
            "--workers",
            "--clients-per-worker",
            "--seed",
            "--dir",
            "--shards",
            "--store-profile",
            "--node-jvm-option",
            "--node-argument",
            "--cacert",
            "--token-file");

    @Option(
            names = "--machines",
            required = true,
            paramLabel = "FILE",
            description = "One line for each machine: 'store HOST:PORT' or 'host HOST:PORT'.")
    private Path machinesFile = Path.of("");

    @Option(names = "--index", required = true, paramLabel = "N", description = "This machine's line, counted from 0.")
    private int machineIndex;

    @Option(
            names = "--link-mbit",
            required = true,
            paramLabel = "N",
            description = "The Mbit/s that this machine's link carries in each direction.")
    private double linkMbitPerSecond;

    @Option(
            names = "--phase-timeout",
            paramLabel = "TIME",
            description = "The longest wait for the other machines. Default: 10m.")
    private Duration phaseTimeout = Duration.ofMinutes(10);

    @Option(
            names = "--lost-host-timeout",
            paramLabel = "TIME",
            description = "A host that is silent for this long after the window is left out. Default: 20s.")
    private Duration lostHostTimeout = Duration.ofSeconds(20);

    @Option(
            names = "--preempt",
            paramLabel = "SIGNAL",
            description = "term or kill stops a random leader in each interval, and restarts it. Default: none.")
    private Preemption.Signal preemptionSignal = Preemption.Signal.NONE;

    @Option(names = "--preempt-interval", paramLabel = "TIME", description = "Default: 10s.")
    private Duration preemptionInterval = Duration.ofSeconds(10);

    @Option(
            names = "--preempt-window",
            paramLabel = "TIME",
            description = "Adds a window after that of --duration, and confines --preempt to it.")
    private Duration preemptWindow = Duration.ZERO;

    @Option(
            names = "--pause-kill-window",
            paramLabel = "TIME",
            description =
                    "Then adds a window in which a tenth of the nodes get SIGSTOP after 2 s, and SIGKILL and a restart after 10 s.")
    private Duration pauseKillWindow = Duration.ZERO;

    @Option(
            names = "--fault-window",
            paramLabel = "TIME",
            description =
                    "Adds a last window, for faults from outside. windows.csv in --dir has its time once the warm-up starts.")
    private Duration faultWindow = Duration.ZERO;

    @Option(
            names = "--log-dir",
            paramLabel = "DIRECTORY",
            description = "Takes the whole logs, so that --dir stays below 100 KB. Default: --dir.")
    private @Nullable Path logDirectory;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkSupportedOptions(SUPPORTED_OPTIONS);
        MachineList machines = MachineList.readFile(machinesFile);
        options.enableBodyDiscarding();
        if (!hasOption("--clients-per-worker")) {
            options.setClientsPerWorker(DEFAULT_CLIENTS_PER_WORKER);
        }
        Traffic total = options.overrideTraffic(TRAFFIC);
        LoadSpec load = options.createSpec(
                total.withRate(total.commitsPerSecond() / machines.getHosts().size()), 1, Duration.ofMinutes(5));
        MachinePlan plan = new MachinePlan(
                machines,
                machineIndex,
                load.withNamePrefix("bench"),
                linkMbitPerSecond,
                phaseTimeout,
                lostHostTimeout,
                new Preemption(preemptionSignal, preemptionInterval),
                new FaultWindows(preemptWindow, pauseKillWindow, faultWindow));
        return MachineRun.runPart(plan, new MachineProcesses(options, logDirectory), getProgressWriter());
    }
}
