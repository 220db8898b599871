package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.members.MembersScenario;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "members",
        description = "300 small nodes: their start, their idle costs, a rolling restart and the loss of a third.")
final class MembersWorkload extends Workload {
    private static final int DEFAULT_NODE_COUNT = 300;
    private static final int DEFAULT_RATE = 500;
    private static final int NODE_HEAP_MIB = 160;
    private static final int NODE_CPU_COUNT = 2;
    private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(10);

    /** The optimizing compilers of ten nodes on each core would use all CPU time for minutes. */
    private static final List<String> NODE_JVM_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-BytecodeVerificationRemote",
            "-XX:G1HeapRegionSize=2m",
            "-XX:-UseTransparentHugePages");

    @Option(
            names = "--idle-duration",
            paramLabel = "TIME",
            description = "Time for which the idle cluster is measured. Default: 10s.")
    private Duration idleDuration = Duration.ofSeconds(10);

    @Override
    int getDefaultWorkerCount() {
        return 2;
    }

    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(45);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "members signals only nodes that it started, and excludes --endpoints");
        if (!hasOption("--nodes")) {
            options.setNodeCount(DEFAULT_NODE_COUNT);
        }
        if (!hasOption("--warmup")) {
            options.setWarmUp(DEFAULT_WARM_UP);
        }
        checkArgument(options.getNodeCount() >= 3, "--nodes is %s; members needs at least 3", options.getNodeCount());
        options.setNodeHeapMib(NODE_HEAP_MIB);
        options.setNodeCpuCount(NODE_CPU_COUNT);
        options.addNodeJvmOptions(NODE_JVM_OPTIONS);
        LoadSpec spec = createSpec(options, options.overrideTraffic(FleetWorkload.TRAFFIC.withRate(DEFAULT_RATE)));
        return LoadRun.runLoad(
                options, spec, new MembersScenario(spec, idleDuration, getProgressWriter()), getProgressWriter());
    }
}
