package io.varve.server.monitoring;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The health of the whole cluster, with its reasons, the most severe first. */
record Verdict(Level level, List<String> reasons) {
    enum Level {
        HEALTHY,
        /** Every shard commits, but a node or some commits have trouble. */
        DEGRADED,
        /** At least one shard cannot commit. */
        FAILING
    }

    private static final int RECENT_SAMPLE_COUNT = 3;
    private static final double MAX_UNAVAILABLE_SHARE = 0.01;
    private static final double MAX_P99_MILLIS = 1000;
    private static final long RECENT_DEPARTURE_SECONDS = 300;

    static Verdict evaluateCluster(List<NodeRow> nodes, int shardCount, List<ChartSample> samples) {
        List<String> failures = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        int leaderlessCount =
                shardCount - nodes.stream().mapToInt(NodeRow::shardCount).sum();
        if (leaderlessCount > 0) {
            failures.add(leaderlessCount + " of " + shardCount + " shards have no leader");
        }
        for (NodeRow node : nodes) {
            List<String> commitProblems = node.shardCount() > 0 ? failures : warnings;
            String subject = "Node " + node.address();
            if (node.state() == NodeRow.State.UNRESPONSIVE) {
                commitProblems.add(subject + " does not answer");
            } else if (node.failedChecks().contains("store")) {
                commitProblems.add(subject + " cannot write to the store");
            } else if (node.state() == NodeRow.State.NOT_READY) {
                warnings.add(subject + " fails readiness checks: " + String.join(", ", node.failedChecks()));
            } else if (node.state() == NodeRow.State.GONE && node.absentSeconds() < RECENT_DEPARTURE_SECONDS) {
                warnings.add(subject + " failed or was stopped");
            }
        }

        List<ChartSample> recent = samples.subList(Math.max(0, samples.size() - RECENT_SAMPLE_COUNT), samples.size());
        double unavailableRate =
                recent.stream().mapToDouble(ChartSample::unavailableRate).sum();
        double totalRate = unavailableRate
                + recent.stream().mapToDouble(ChartSample::commitRate).sum();
        if (unavailableRate > MAX_UNAVAILABLE_SHARE * totalRate) {
            warnings.add(String.format(
                    Locale.ROOT, "%.0f%% of attempts are shed or uncertain", 100 * unavailableRate / totalRate));
        }
        if (recent.stream().anyMatch(sample -> Objects.requireNonNullElse(sample.p99Ms(), 0.0) > MAX_P99_MILLIS)) {
            warnings.add("The 99th percentile of commit latency exceeds 1 s");
        }
        Level level = !failures.isEmpty() ? Level.FAILING : warnings.isEmpty() ? Level.HEALTHY : Level.DEGRADED;
        failures.addAll(warnings);
        return new Verdict(level, failures);
    }
}
