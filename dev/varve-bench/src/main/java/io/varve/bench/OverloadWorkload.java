package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.overload.RampScenario;
import io.varve.bench.overload.StalledReaderScenario;
import io.varve.bench.overload.StoreFaultScenario;
import io.varve.bench.overload.SurgeScenario;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        description = "Three times the capacity of nodes with few CPUs, stalled readers and store faults.")
final class OverloadWorkload extends Workload {
    enum Part {
        COMMITS,
        BLOCKS,
        READERS,
        STORE
    }

    private static final int DATABASE_COUNT = 1000;

    @Option(
            names = "--parts",
            split = ",",
            paramLabel = "PART",
            description = "commits (1 KiB), blocks (64 KiB), readers or store. Default: all.")
    private List<Part> parts = List.of(Part.values());

    @Option(names = "--cpus", paramLabel = "N", description = "CPUs of each node in commits and blocks. Default: 1.")
    private int cpuCount = 1;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(
                !options.hasEndpoints(), "overload impairs only a cluster that it started, and excludes --endpoints");
        long totalCpuCount = (long) cpuCount * options.getNodeCount();
        checkArgument(
                cpuCount >= 1 && totalCpuCount <= CORE_COUNT,
                "--cpus times --nodes is %s; expected 1 to %s",
                totalCpuCount,
                CORE_COUNT);
        if (parts.size() > 1 || !options.hasRate()) {
            options.checkRepeatable("--rate and one of --parts");
        }
        Report report = new Report();
        long violationCount = 0;
        for (Part part : parts) {
            options.setNodeCpuCount(part == Part.COMMITS || part == Part.BLOCKS ? cpuCount : 0);
            Report result = switch (part) {
                case COMMITS ->
                    runSurge(
                            options,
                            Traffic.ofAppends(20_000.0 * totalCpuCount, DATABASE_COUNT, BlockSizes.ofFixed(1 << 10)));
                case BLOCKS ->
                    runSurge(
                            options,
                            Traffic.ofAppends(4000.0 * totalCpuCount, DATABASE_COUNT, BlockSizes.ofFixed(64 << 10)));
                case READERS ->
                    runBesideFleet(options, StalledReaderScenario.DURATION_SECONDS, StalledReaderScenario::new);
                case STORE -> runBesideFleet(options, StoreFaultScenario.DURATION_SECONDS, StoreFaultScenario::new);
            };
            violationCount += (long) result.getNumber("violation_count");
            report.put(part.name().toLowerCase(Locale.ROOT), result);
        }
        return report.put("violation_count", violationCount);
    }

    /** Takes {@code --rate} as the capacity, or else measures it in a first run that starts at {@code initialTraffic}. */
    private Report runSurge(BenchOptions options, Traffic initialTraffic) throws IOException {
        Traffic traffic = options.overrideTraffic(initialTraffic);
        Report report = new Report();
        double capacity = traffic.commitsPerSecond();
        if (!options.hasRate()) {
            LoadSpec ramp = createSpec(options, traffic).withRateFactors(RampScenario.RATE_FACTORS);
            Report result = LoadRun.runLoad(options, ramp, new RampScenario(ramp, cpuCount), getProgressWriter());
            capacity = result.getNumber(RampScenario.CAPACITY);
            report.put("ramp", result.selectFields(RampScenario.CAPACITY, "acknowledged_by_second", "violation_count"));
        }
        LoadSpec spec =
                SurgeScenario.addSurge(createSpec(options, traffic.withRate(capacity * SurgeScenario.BASE_LOAD)));
        return LoadRun.runLoad(options, spec, new SurgeScenario(spec, cpuCount), getProgressWriter())
                .putAll(report);
    }

    private Report runBesideFleet(BenchOptions options, int seconds, Function<LoadSpec, Scenario> scenarioFactory)
            throws IOException {
        Traffic traffic = options.overrideTraffic(FleetWorkload.TRAFFIC.withRate(4000));
        LoadSpec spec =
                options.createSpec(traffic, 2, getDefaultDuration()).withRateFactors(Collections.nCopies(seconds, 1.0));
        return LoadRun.runLoad(options, spec, scenarioFactory.apply(spec), getProgressWriter());
    }
}
