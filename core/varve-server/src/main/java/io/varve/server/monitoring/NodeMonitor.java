package io.varve.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.shard.Shard;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.ActivityFilter;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NodeActivity;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.http.HttpCall;
import io.varve.server.http.HttpReply;
import io.varve.server.http.HttpRoutes;
import io.varve.server.routing.ErrorResponses;
import io.varve.server.rpc.GuardedHandler;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Grant;
import io.varve.server.security.Permission;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the metrics, health checks and status page of one node. Thread-safe. */
public final class NodeMonitor implements AutoCloseable {

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final BusiestDatabases busiestDatabases = new BusiestDatabases();
    private final OutcomeLog outcomeLog = new OutcomeLog();
    private final RequestMetrics requestMetrics = new RequestMetrics(registry, busiestDatabases, outcomeLog);
    private final WriteStall writeStall = new WriteStall();
    private final EventCounts storeRequests = new EventCounts();
    private final ActivityHistory history = new ActivityHistory(requestMetrics, storeRequests);
    private final Readiness readiness = new Readiness();
    private final ScheduledExecutorService sampler =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("varve-monitor")
                    .setDaemon(true)
                    .build());
    /** Reading the statistics of all shards is too costly for each report. */
    private final Supplier<CompletableFuture<Map<Integer, Integer>>> checkpointStalls =
            Suppliers.memoizeWithExpiration(this::findCheckpointStalls, Duration.ofSeconds(5));

    private volatile @Nullable MonitoredNode node;
    private volatile @Nullable ClusterReporter reporter;
    private long intervalStartNanos = System.nanoTime();

    public NodeMonitor() {
        // Thread metrics are omitted, because their deadlock detection stops all threads at each scrape.
        JvmMemoryMetrics.builder().register(registry);
        JvmBufferPoolMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }

    public GuardedHandler.ResponseListener getResponseListener() {
        return requestMetrics;
    }

    /** Returns {@code response}, with the store as its reason if that made the node shed {@code request}. */
    public Response explainResponse(Request request, Response response) {
        return writeStall.explainResponse(request, response);
    }

    public ObjectStore instrumentStore(ObjectStore store) {
        return new InstrumentedStore(store, registry, storeRequests, writeStall);
    }

    public void observeMemory(MemoryPool pool, UnreadResponses unreadResponses) {
        GaugeWithCallback.builder()
                .name("varve_memory_pool_bytes")
                .help("Memory that each stage has reserved from the node's pool.")
                .labelNames("stage")
                .callback(callback -> Arrays.stream(Stage.values())
                        .forEach(stage ->
                                callback.call((double) pool.getUsedBytes(stage), Instruments.formatLabel(stage))))
                .register(registry);
        GaugeWithCallback.builder()
                .name("varve_unread_response_bytes")
                .help("Memory reserved for responses that clients have not read.")
                .callback(callback -> callback.call((double) unreadResponses.getUsedBytes()))
                .register(registry);
        CounterWithCallback.builder()
                .name("varve_stalled_reader_disconnections_total")
                .help("Connections closed because they read no responses above the memory high watermark.")
                .callback(callback -> callback.call((double) unreadResponses.getDisconnectionCount()))
                .register(registry);
    }

    public void startSampling(MonitoredNode openedNode, Transport peerTransport) {
        reporter = new ClusterReporter(
                openedNode::getStatus, this::reportActivity, peerTransport, requestMetrics.getCommitBuckets(), sampler);
        node = openedNode;
        sampler.scheduleWithFixedDelay(this::finishInterval, 1, 1, TimeUnit.SECONDS);
        sampler.scheduleWithFixedDelay(reporter::copyNextHistory, 2, 2, TimeUnit.SECONDS);
    }

    /** Large replies are formatted on the monitor's own thread, where they wait for no tenant's work. */
    public void addRoutes(HttpRoutes routes, Authorizer authorizer) {
        routes.addPublicGet("/livez", call -> CompletableFuture.completedFuture(HttpReply.ofText(200, "ok\n")));
        routes.addPublicGet(
                "/readyz",
                call -> checkReadiness()
                        .thenApply(checks -> Readiness.formatReply(
                                checks, call.findParameter("verbose").isPresent())));
        routes.addGet("/metrics", call -> collectNodeMetrics().thenApplyAsync(this::formatMetrics, sampler));
        addDocumentRoute(
                routes, "/status/report", call -> requireNonNull(reporter).getReport(call.grant()));
        DatabaseSearch search = new DatabaseSearch(authorizer);
        addDocumentRoute(
                routes,
                "/status/databases",
                call -> search.findDatabases(
                        call.grant(),
                        requireNonNull(node).getStatus().getShardsCount(),
                        call.findParameter("prefix").orElse(""),
                        call.findParameter("after").orElse(""),
                        DatabaseSearch.Order.parseName(
                                call.findParameter("order").orElse(""))));
        addDocumentRoute(
                routes,
                "/status/outcome",
                call -> OutcomeLookup.findAnswer(
                        request -> authorizer.executeRequest(call.grant(), request),
                        call.findParameter("database").orElse(""),
                        call.findParameter("field").filter("request_id"::equals).isPresent(),
                        call.findParameter("identity").orElse("")));
        StatusPage.addFileRoutes(routes);
    }

    private void finishInterval() {
        long nowNanos = System.nanoTime();
        double durationSeconds = (nowNanos - intervalStartNanos) / 1e9;
        intervalStartNanos = nowNanos;
        history.finishInterval(durationSeconds);
        requireNonNull(reporter).recordMembers();
        busiestDatabases.finishInterval(durationSeconds);
        outcomeLog.flushEntries();
    }

    /** For a temporary node, whose mutations concern no user. */
    public void disableOutcomeLog() {
        outcomeLog.disableEntries();
    }

    private CompletableFuture<List<Readiness.Check>> checkReadiness() {
        MonitoredNode current = node;
        return current == null
                ? CompletableFuture.completedFuture(
                        readiness.runChecks(Optional.empty(), ClusterDescriptor.getDefaultInstance()))
                : NodeMetrics.readHealth(current).thenApply(health -> readiness.runChecks(health, current.getStatus()));
    }

    private CompletableFuture<List<MetricSnapshot>> collectNodeMetrics() {
        MonitoredNode current = node;
        return current == null ? CompletableFuture.completedFuture(List.of()) : NodeMetrics.collectMetrics(current);
    }

    private HttpReply formatMetrics(List<MetricSnapshot> nodeMetrics) {
        List<MetricSnapshot> metrics = new ArrayList<>(nodeMetrics);
        registry.scrape().forEach(metrics::add);
        ByteString.Output output = ByteString.newOutput();
        try {
            PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new HttpReply(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteString());
    }

    private void addDocumentRoute(HttpRoutes routes, String path, Function<HttpCall, CompletableFuture<?>> loader) {
        routes.addGet(
                path,
                call -> node == null
                        ? CompletableFuture.completedFuture(HttpReply.ofText(503, "The node is starting\n"))
                        : loader.apply(call)
                                .handleAsync(
                                        (document, error) -> error == null
                                                ? StatusPage.formatReply(document)
                                                : HttpReply.ofResponse(ErrorResponses.describeError(error)),
                                        sampler));
    }

    /** Answers a node that collects the cluster's activity. */
    public CompletableFuture<Response> reportActivity(Request request) {
        ActivityFilter filter = request.getGetClusterStatus().getActivity();
        if (node == null) {
            return CompletableFuture.completedFuture(
                    Failures.newResponse(FailureCode.UNREACHABLE, "The node is starting"));
        }
        if (filter.getOnlySamples()) {
            return CompletableFuture.completedFuture(
                    wrapActivity(NodeActivity.newBuilder().addAllSamples(history.getSamples())));
        }
        Grant viewer =
                new Grant("viewer", Permission.READ, filter.getDatabasesList(), filter.getDatabasePrefixesList());
        return checkReadiness()
                .thenCombineAsync(
                        checkpointStalls.get(),
                        (checks, stalls) -> {
                            NodeActivity.Builder activity = NodeActivity.newBuilder()
                                    .addAllSamples(history.getSamples())
                                    .putAllCheckpointStallSeconds(stalls)
                                    .addAllLostHistoryShards(NodeMetrics.listLostHistoryShards(
                                            requireNonNull(node).getShards()))
                                    .setIsLogRedundancyReduced(requireNonNull(node).getShards().stream()
                                            .anyMatch(Shard::isLogRedundancyReduced))
                                    .putAllPeerSamples(requireNonNull(reporter).listSilentPeers());
                            checks.stream()
                                    .filter(check -> !check.passed())
                                    .forEach(check -> activity.addFailedChecks(check.name()));
                            for (MutationOutcome outcome : MutationOutcome.values()) {
                                activity.putMutationCounts(
                                        Instruments.formatLabel(outcome), requestMetrics.getMutationCount(outcome));
                            }
                            busiestDatabases
                                    .listBusiest(viewer::coversDatabase, ClusterReporter.BUSIEST_DATABASE_COUNT)
                                    .forEach(rate -> activity.putCommitRates(rate.name(), rate.commitRate()));
                            return wrapActivity(activity);
                        },
                        sampler);
    }

    private Response wrapActivity(NodeActivity.Builder activity) {
        return Response.newBuilder()
                .setCluster(ClusterDescriptor.newBuilder()
                        .setResponderId(requireNonNull(node).getId())
                        .setActivity(activity))
                .build();
    }

    private CompletableFuture<Map<Integer, Integer>> findCheckpointStalls() {
        return NodeMetrics.findCheckpointStalls(requireNonNull(node));
    }

    @Override
    public void close() {
        sampler.shutdown();
        outcomeLog.flushEntries();
    }
}
