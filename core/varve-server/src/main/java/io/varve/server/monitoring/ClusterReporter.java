package io.varve.server.monitoring;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.ActivitySample;
import io.varve.protocol.v1.ActivitySamples;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.InternalContext;
import io.varve.protocol.v1.NodeActivity;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.server.monitoring.BusiestDatabases.DatabaseRate;
import io.varve.server.security.Grant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/**
 * Collects the activity of all nodes, only while someone has the status page open. Otherwise it copies just the samples of the
 * next node by id. Thread-safe.
 */
final class ClusterReporter {
    static final int BUSIEST_DATABASE_COUNT = 10;

    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NODE_RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);

    record Report(
            String clusterId,
            String nodeId,
            HealthStatus verdict,
            int shardCount,
            List<NodeRow> nodes,
            Map<String, Long> mutationCounts,
            List<ChartSample> samples,
            List<DatabaseRate> busiestDatabases) {}

    private record KnownNode(NodeDescriptor node, long lastSeenNanos) {}

    private final Supplier<ClusterDescriptor> status;
    private final RequestHandler localHandler;
    private final Transport transport;
    private final ClassicHistogramBuckets latencyBounds;
    private final Executor executor;

    /** Confined to the executor. */
    private final Map<String, KnownNode> knownNodesByAddress = new HashMap<>();

    /** Confined to the executor. */
    private final PeerHistories peerHistories = new PeerHistories();

    /** Viewers with one token share a report, so that their number does not multiply the requests to other nodes. */
    private final LoadingCache<Grant, CompletableFuture<Report>> reports =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofMillis(900)).build(this::collectReport);

    /** {@code executor} must run one task at a time. */
    ClusterReporter(
            Supplier<ClusterDescriptor> status,
            RequestHandler localHandler,
            Transport transport,
            ClassicHistogramBuckets latencyBounds,
            Executor executor) {
        this.status = status;
        this.localHandler = localHandler;
        this.transport = transport;
        this.latencyBounds = latencyBounds;
        this.executor = executor;
    }

    CompletableFuture<Report> getReport(Grant grant) {
        return reports.get(grant);
    }

    /** Runs periodically on the executor, so that a node that fails while nobody looks is still listed. */
    void recordMembers() {
        long nowNanos = System.nanoTime();
        status.get()
                .getNodesList()
                .forEach(node -> knownNodesByAddress.put(node.getAddress(), new KnownNode(node, nowNanos)));
        knownNodesByAddress.values().removeIf(known -> nowNanos - known.lastSeenNanos() > NODE_RETENTION_NANOS);
    }

    /** Runs periodically on the executor. */
    void copyNextHistory() {
        ClusterDescriptor cluster = status.get();
        TreeMap<String, String> addresses = new TreeMap<>();
        cluster.getNodesList().forEach(node -> addresses.put(node.getId(), node.getAddress()));
        addresses.remove(cluster.getResponderId());
        if (addresses.isEmpty()) {
            return;
        }
        Map.Entry<String, String> next =
                Objects.requireNonNullElse(addresses.higherEntry(cluster.getResponderId()), addresses.firstEntry());
        Request.Builder request = Request.newBuilder().setInternal(InternalContext.getDefaultInstance());
        request.getGetClusterStatusBuilder().getActivityBuilder().setOnlySamples(true);
        requestActivity(next.getKey(), next.getValue(), request.build())
                .thenAcceptAsync(response -> recordSamples(response.getCluster()), executor);
    }

    /** Runs on the executor. */
    Map<String, ActivitySamples> listSilentPeers() {
        return peerHistories.listSilentPeers(
                Set.copyOf(Lists.transform(status.get().getNodesList(), NodeDescriptor::getId)), System.nanoTime());
    }

    private CompletableFuture<Response> requestActivity(String nodeId, String address, Request request) {
        return transport
                .send(address, request, RESPONSE_TIMEOUT_NANOS)
                .thenApply(response -> response.hasFailure()
                                || response.getCluster().getResponderId().equals(nodeId)
                        ? response
                        : Failures.newResponse(FailureCode.UNREACHABLE, "Another node answers at " + address));
    }

    private void recordSamples(ClusterDescriptor answer) {
        if (answer.hasActivity() && !answer.getResponderId().isEmpty()) {
            peerHistories.recordSamples(
                    answer.getResponderId(), answer.getActivity().getSamplesList(), System.nanoTime());
        }
    }

    /** Returns one history for each node that answered, or of which another node has a copy. */
    private static List<List<ActivitySample>> listHistories(List<Response> responses) {
        Map<String, List<ActivitySample>> copies = new HashMap<>();
        List<List<ActivitySample>> histories = new ArrayList<>();
        for (Response response : responses) {
            NodeActivity activity = response.getCluster().getActivity();
            histories.add(activity.getSamplesList());
            activity.getPeerSamplesMap()
                    .forEach((nodeId, copy) -> copies.merge(
                            nodeId,
                            copy.getSamplesList(),
                            BinaryOperator.minBy(
                                    Comparator.comparingLong(ClusterReporter::countTrailingEmptySamples))));
        }
        responses.forEach(response -> copies.remove(response.getCluster().getResponderId()));
        histories.addAll(copies.values());
        return histories;
    }

    private static long countTrailingEmptySamples(List<ActivitySample> samples) {
        return Lists.reverse(samples).stream()
                .takeWhile(ActivitySample.getDefaultInstance()::equals)
                .count();
    }

    private CompletableFuture<Report> collectReport(Grant grant) {
        Request.Builder builder = Request.newBuilder().setInternal(InternalContext.getDefaultInstance());
        builder.getGetClusterStatusBuilder()
                .getActivityBuilder()
                .addAllDatabases(grant.databases())
                .addAllDatabasePrefixes(grant.databasePrefixes());
        Request request = builder.build();
        ClusterDescriptor cluster = status.get();
        return Futures.collectResults(cluster.getNodesList().stream()
                        .map(node -> node.getId().equals(cluster.getResponderId())
                                ? localHandler.handle(request)
                                : requestActivity(node.getId(), node.getAddress(), request))
                        .toList())
                .thenApplyAsync(responses -> mergeResponses(cluster, responses), executor);
    }

    private Report mergeResponses(ClusterDescriptor cluster, List<Response> responses) {
        List<NodeActivity> activities =
                Lists.transform(responses, response -> response.getCluster().getActivity());
        responses.stream()
                .map(Response::getCluster)
                .filter(answer -> !answer.getResponderId().equals(cluster.getResponderId()))
                .forEach(this::recordSamples);
        Map<String, Long> mutationCounts = new HashMap<>();
        Map<String, Double> commitRates = new HashMap<>();
        for (NodeActivity activity : activities) {
            activity.getMutationCountsMap()
                    .forEach((outcome, count) -> mutationCounts.merge(outcome, count, Long::sum));
            activity.getCommitRatesMap().forEach((name, rate) -> commitRates.merge(name, rate, Double::sum));
        }
        List<ChartSample> samples =
                ChartSample.mergeHistories(listHistories(responses), latencyBounds, System.currentTimeMillis());
        List<NodeRow> nodes = listNodes(cluster, responses);
        return new Report(
                cluster.getClusterId(),
                cluster.getResponderId(),
                HealthStatus.evaluateCluster(
                        nodes, cluster.getShardsCount(), samples, HealthSignals.mergeActivities(activities)),
                cluster.getShardsCount(),
                nodes,
                mutationCounts,
                samples,
                commitRates.entrySet().stream()
                        .map(entry -> new DatabaseRate(entry.getKey(), entry.getValue()))
                        .sorted(DatabaseRate.BUSIEST_FIRST)
                        .limit(BUSIEST_DATABASE_COUNT)
                        .toList());
    }

    private List<NodeRow> listNodes(ClusterDescriptor cluster, List<Response> responses) {
        Multiset<String> leaderIds =
                HashMultiset.create(Lists.transform(cluster.getShardsList(), ShardDescriptor::getLeaderId));
        Map<String, KnownNode> goneNodes = new HashMap<>(knownNodesByAddress);
        List<NodeRow> rows = new ArrayList<>();
        for (int index = 0; index < responses.size(); index++) {
            NodeDescriptor node = cluster.getNodes(index);
            ClusterDescriptor answer = responses.get(index).getCluster();
            List<String> failedChecks = List.copyOf(answer.getActivity().getFailedChecksList());
            NodeRow.State state = !answer.hasActivity()
                    ? NodeRow.State.UNRESPONSIVE
                    : failedChecks.isEmpty() ? NodeRow.State.READY : NodeRow.State.NOT_READY;
            rows.add(new NodeRow(
                    node.getId(),
                    node.getAddress(),
                    node.getHttpAddress(),
                    state,
                    failedChecks,
                    leaderIds.count(node.getId()),
                    0));
            goneNodes.remove(node.getAddress());
        }
        goneNodes.forEach((address, gone) -> rows.add(new NodeRow(
                gone.node().getId(),
                address,
                gone.node().getHttpAddress(),
                NodeRow.State.GONE,
                List.of(),
                0,
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - gone.lastSeenNanos()))));
        return rows;
    }
}
