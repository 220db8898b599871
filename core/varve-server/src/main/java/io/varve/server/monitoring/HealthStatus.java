package io.varve.server.monitoring;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The health of the whole cluster, with its reasons, the most severe first. */
record HealthStatus(Level level, List<String> reasons) {
    enum Level {
        HEALTHY,
        /** Every shard commits, but a node or some commits have trouble. */
        DEGRADED,
        /** At least one shard cannot commit, or most block reads fail. */
        FAILING
    }

    private static final int RECENT_SAMPLE_COUNT = 3;
    private static final double MAX_UNAVAILABLE_SHARE = 0.01;
    private static final double FAILING_READ_SHARE = 0.5;
    private static final double MAX_P99_MILLIS = 1000;
    private static final Set<String> STORE_CHECKS = Set.of("store", "latency");
    private static final long RECENT_DEPARTURE_SECONDS = 300;

    static HealthStatus evaluateCluster(
            List<NodeRow> nodes, int shardCount, List<ChartSample> samples, HealthSignals signals) {
        List<String> failures = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        int leaderlessCount =
                shardCount - nodes.stream().mapToInt(NodeRow::shardCount).sum();
        if (leaderlessCount > 0) {
            failures.add(leaderlessCount + " of " + shardCount + " shards have no leader");
        }
        boolean blamesStore = addStoreProblem(nodes, signals, failures, warnings);
        for (NodeRow node : nodes) {
            if (blamesStore
                    && STORE_CHECKS.containsAll(node.failedChecks())
                    && node.state() == NodeRow.State.NOT_READY) {
                continue;
            }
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

        if (signals.failedReadShare() > MAX_UNAVAILABLE_SHARE) {
            (signals.failedReadShare() > FAILING_READ_SHARE ? failures : warnings)
                    .add(formatPercent(signals.failedReadShare()) + " of block reads fail");
        }
        signals.lostHistoryShards()
                .forEach(shard -> warnings.add("Shard " + shard
                        + " lacks a log position that a client has seen, so the store may have lost commits"));
        signals.checkpointStallSeconds()
                .forEach((shard, seconds) -> warnings.add(
                        "Shard " + shard + " has not finished a checkpoint for " + seconds + " s, so the log grows"));
        if (signals.isLogRedundancyReduced()) {
            warnings.add("A log store has failed, and the log has not regained full redundancy");
        }
        List<ChartSample> recent = samples.subList(Math.max(0, samples.size() - RECENT_SAMPLE_COUNT), samples.size());
        double unavailableRate =
                recent.stream().mapToDouble(ChartSample::unavailableRate).sum();
        double totalRate = unavailableRate
                + recent.stream().mapToDouble(ChartSample::commitRate).sum();
        if (unavailableRate > MAX_UNAVAILABLE_SHARE * totalRate) {
            warnings.add(formatPercent(unavailableRate / totalRate) + " of attempts are shed or uncertain");
        }
        if (recent.stream().anyMatch(sample -> Objects.requireNonNullElse(sample.p99Ms(), 0.0) > MAX_P99_MILLIS)) {
            warnings.add("The 99th percentile of commit latency exceeds 1 s");
        }
        Level level = !failures.isEmpty() ? Level.FAILING : warnings.isEmpty() ? Level.HEALTHY : Level.DEGRADED;
        failures.addAll(warnings);
        return new HealthStatus(level, failures);
    }

    /** Returns whether the store explains failed store checks: it throttles, or no node of several can write to it. */
    private static boolean addStoreProblem(
            List<NodeRow> nodes, HealthSignals signals, List<String> failures, List<String> warnings) {
        List<NodeRow> answering = nodes.stream()
                .filter(node -> node.state() == NodeRow.State.READY || node.state() == NodeRow.State.NOT_READY)
                .toList();
        List<NodeRow> stalled = answering.stream()
                .filter(node -> node.failedChecks().contains("store"))
                .toList();
        List<String> problems = stalled.stream().anyMatch(node -> node.shardCount() > 0) ? failures : warnings;
        if (signals.throttledShare() > MAX_UNAVAILABLE_SHARE) {
            problems.add(0, "The store throttles " + formatPercent(signals.throttledShare()) + " of requests");
            return true;
        }
        if (stalled.size() > 1 && stalled.size() == answering.size()) {
            problems.add(0, "The store confirms no node's writes");
            return true;
        }
        return false;
    }

    private static String formatPercent(double share) {
        return Math.round(100 * share) + "%";
    }
}
