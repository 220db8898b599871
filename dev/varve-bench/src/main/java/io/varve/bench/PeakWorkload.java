package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "peak",
        description =
                "The highest rate of 1 KiB commits on 120,000 databases with p99 under twice one store write's. With --rate, only that rate.")
final class PeakWorkload extends Workload {
    private static final int FIRST_RATE_PER_CORE = 12_500;
    private static final double RESOLUTION = 1.25;
    private static final int MAX_STEP_COUNT = 7;
    private static final String IS_SUSTAINED = "sustained";

    @Override
    int getDefaultWorkerCount() {
        return Math.max(2, CORE_COUNT / 4);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        Traffic traffic = options.overrideTraffic(
                Traffic.ofAppends(FIRST_RATE_PER_CORE * CORE_COUNT, 120_000, BlockSizes.ofFixed(1 << 10)));
        checkArgument(
                options.hasSimulator(), "peak compares commits with store writes, so --endpoints needs --simulator");
        if (!options.hasRate()) {
            options.checkRepeatable("--rate");
        }
        List<Report> steps = new ArrayList<>();
        Report best = new Report();
        double sustainedRate = 0;
        double excessiveRate = Double.POSITIVE_INFINITY;
        do {
            double rate = traffic.commitsPerSecond();
            Report step = runTraffic(options, traffic);
            boolean isSustained = step.getNumber("commit_to_put_p99_ratio") < 2;
            steps.add(new Report()
                    .put("offered_commits_per_second", rate)
                    .put(IS_SUSTAINED, isSustained)
                    .putAll(step.selectFields(
                            "commits_per_second",
                            "commit_p50_ms",
                            "commit_p99_ms",
                            "generator_lateness_p99_ms",
                            "store_put_p99_ms",
                            "commits_per_node_cpu_second",
                            "violation_count")));
            if (isSustained || sustainedRate == 0) {
                best = step.put(IS_SUSTAINED, isSustained);
            }
            sustainedRate = isSustained ? rate : sustainedRate;
            excessiveRate = isSustained ? excessiveRate : rate;
            traffic = traffic.withRate(selectNextRate(sustainedRate, excessiveRate));
        } while (!options.hasRate() && steps.size() < MAX_STEP_COUNT && excessiveRate > sustainedRate * RESOLUTION);
        long violationCount = steps.stream()
                .mapToLong(step -> (long) step.getNumber("violation_count"))
                .sum();
        return best.put("violation_count", violationCount).put("steps", steps);
    }

    private static double selectNextRate(double sustainedRate, double excessiveRate) {
        if (Double.isInfinite(excessiveRate)) {
            return sustainedRate * RESOLUTION;
        }
        return Math.ceil(sustainedRate == 0 ? excessiveRate / 2 : Math.sqrt(sustainedRate * excessiveRate));
    }
}
