package io.varve.server.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardStatistics;
import io.varve.engine.shard.ShardStatus;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.server.placement.LeadershipCounts;
import io.varve.server.placement.NodeHealth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Converts the state of a node to metrics at the time of a scrape. What cannot be read in time is omitted. */
final class NodeMetrics {
    private static final long READ_TIMEOUT_SECONDS = 2;

    /** Another node waits a second for the report. */
    private static final long REPORT_TIMEOUT_MILLIS = 400;

    private static final long MAX_CHECKPOINT_MILLIS = 20_000;

    private NodeMetrics() {}

    static CompletableFuture<List<MetricSnapshot>> collectMetrics(MonitoredNode node) {
        List<CompletableFuture<Optional<ShardStatistics>>> reads = node.getShards().stream()
                .map(shard -> applyTimeout(shard.readStatistics()))
                .toList();
        return Futures.collectResults(reads).thenCombine(readHealth(node), (statistics, health) -> {
            List<MetricSnapshot> metrics = new ArrayList<>(describeCluster(node.getStatus()));
            metrics.addAll(describeLeaders(node.getShards()));
            metrics.addAll(describeStatistics(statistics));
            health.map(NodeMetrics::describeHealth).ifPresent(metrics::addAll);
            return metrics;
        });
    }

    /** Returns, by shard, the age in seconds of each checkpoint that is overdue. */
    static CompletableFuture<Map<Integer, Integer>> findCheckpointStalls(MonitoredNode node) {
        return Futures.collectResults(node.getShards().stream()
                        .map(shard -> shard.readStatistics()
                                .orTimeout(REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                                .exceptionally(error -> Optional.empty()))
                        .toList())
                .thenApply(shards -> {
                    Map<Integer, Integer> stalls = new HashMap<>();
                    for (int index = 0; index < shards.size(); index++) {
                        long millis = shards.get(index)
                                .map(ShardStatistics::checkpointAgeMillis)
                                .orElse(0L);
                        if (millis > MAX_CHECKPOINT_MILLIS) {
                            stalls.put(index, (int) (millis / 1000));
                        }
                    }
                    return stalls;
                });
    }

    static CompletableFuture<Optional<NodeHealth>> readHealth(MonitoredNode node) {
        return applyTimeout(node.readHealth().thenApply(Optional::of));
    }

    private static <T> CompletableFuture<Optional<T>> applyTimeout(CompletableFuture<Optional<T>> read) {
        return read.orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(error -> Optional.empty());
    }

    private static List<MetricSnapshot> describeCluster(ClusterDescriptor cluster) {
        long leaderlessCount = cluster.getShardsList().stream()
                .filter(shard -> shard.getLeaderId().isEmpty())
                .count();
        return List.of(
                newGauge("varve_cluster_nodes", "Live nodes in this node's view.", cluster.getNodesCount()),
                newGauge("varve_cluster_shards", "Shards of the cluster.", cluster.getShardsCount()),
                newGauge(
                        "varve_cluster_leaderless_shards",
                        "Shards without a live leader in this node's view.",
                        leaderlessCount));
    }

    private static List<MetricSnapshot> describeHealth(NodeHealth health) {
        LeadershipCounts counts = health.leadership();
        return List.of(
                newGauge(
                        "varve_store_impaired",
                        "1 if this node cannot write to the store.",
                        health.isStoreImpaired() ? 1 : 0),
                newGauge(
                        "varve_degraded", "1 if this node is much slower than its peers.", health.isDegraded() ? 1 : 0),
                newCounter("varve_takeovers", "Epochs that this node entered as leader.", counts.takeoverCount()),
                newCounter(
                        "varve_failover_attempts", "Takeovers attempted without a handover.", counts.failoverCount()),
                newCounter("varve_leadership_losses", "Epochs that ended without a handover.", counts.lossCount()));
    }

    static List<Integer> listLostHistoryShards(List<Shard> shards) {
        return IntStream.range(0, shards.size())
                .filter(index -> shards.get(index).hasLostHistory())
                .boxed()
                .toList();
    }

    private static List<MetricSnapshot> describeLeaders(List<Shard> shards) {
        List<Optional<ShardStatus>> statuses = shards.stream()
                .map(shard -> Optional.of(shard.getStatus()).filter(ShardStatus::isLeader))
                .toList();
        return List.of(
                newGauge(
                        "varve_led_shards",
                        "Shards that this node leads.",
                        statuses.stream().filter(Optional::isPresent).count()),
                newGauge(
                        "varve_log_redundancy_reduced",
                        "1 from the failure of a log store until no stream depends on it.",
                        shards.stream().anyMatch(Shard::isLogRedundancyReduced) ? 1 : 0),
                newGauge(
                        "varve_lost_history_shards",
                        "Shards whose log lacked a position that a client had seen, in the last 24 hours.",
                        listLostHistoryShards(shards).size()),
                newShardGauge("varve_shard_epoch", "The leader's epoch.", statuses, status -> (double) status.epoch()),
                newShardGauge(
                        "varve_shard_write_stall_seconds",
                        "Age of the oldest unconfirmed log write.",
                        statuses,
                        status -> Unit.nanosToSeconds(status.writeStallNanos())));
    }

    private static List<MetricSnapshot> describeStatistics(List<Optional<ShardStatistics>> shards) {
        return List.of(
                newShardGauge(
                        "varve_ledger_horizon_timestamp_seconds",
                        "The ledger covers requests issued from this time on.",
                        shards,
                        shard -> Unit.millisToSeconds(shard.ledgerHorizonMillis())),
                newShardGauge(
                        "varve_reclamation_delay_seconds",
                        "How long the oldest queued sweep has been due.",
                        shards,
                        shard -> Unit.millisToSeconds(shard.sweepDelayMillis())),
                newShardGauge(
                        "varve_shard_checkpoint_stall_seconds",
                        "Age of the checkpoint in progress.",
                        shards,
                        shard -> Unit.millisToSeconds(shard.checkpointAgeMillis())),
                newShardGauge(
                        "varve_reclamation_pending_databases",
                        "Databases with expired versions to release, up to 1000.",
                        shards,
                        ShardStatistics::pendingReleaseCount),
                newShardGauge(
                        "varve_shard_memory_table_bytes", "Index entries that await a checkpoint.", shards, shard ->
                                (double) shard.memoryTableBytes()));
    }

    private static MetricSnapshot newGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(
                        GaugeDataPointSnapshot.builder().value((double) value).build())
                .build();
    }

    private static MetricSnapshot newCounter(String name, String help, long value) {
        return CounterSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build();
    }

    private static <T> MetricSnapshot newShardGauge(
            String name, String help, List<Optional<T>> shards, ToDoubleFunction<T> getter) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        for (int index = 0; index < shards.size(); index++) {
            Labels labels = Labels.of("shard", Integer.toString(index));
            shards.get(index)
                    .ifPresent(shard -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(getter.applyAsDouble(shard))
                            .build()));
        }
        return gauge.build();
    }
}
