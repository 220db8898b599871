package io.varve.bench.overload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.security.Credentials;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.SimulatorControl;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Samples the cluster's counters once a second, and reports any whole seconds of the measured window as a phase. */
final class PhaseRecorder {
    private static final String COMMIT_ATTEMPTS = "varve_requests_total{operation=\"commit\"}";
    private static final String REFUSALS = "varve_request_failures_total{code=\"overloaded\"}";
    private static final String TAKEOVERS = "varve_takeovers_total";
    private static final String OLD_GENERATION_BYTES = "jvm_memory_pool_used_bytes{pool=\"G1 Old Gen\"}";

    private final LoadSpec spec;
    private final List<Long> storeRequestCounts = new ArrayList<>();

    /** By second, the metrics page of each node. */
    private final Map<Integer, CompletableFuture<List<String>>> metricPages = new HashMap<>();

    PhaseRecorder(LoadSpec spec) {
        this.spec = spec;
    }

    /** Blocks until the window ends. A scrape costs a node CPU time, so only seconds that start or end a phase get one. */
    void recordWindow(Deployment deployment, RunClock clock, IntPredicate isPhaseBoundary) {
        checkArgument(
                deployment.getCredentials().equals(Credentials.NONE),
                "overload reads metrics without a token, and excludes --tls");
        SimulatorControl simulator = deployment.findLocalCluster().orElseThrow().getSimulatorControl();
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        List<HttpRequest> scrapes = deployment.getClient().getClusterStatus().nodes().stream()
                .map(node -> HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + "/metrics"))
                        .build())
                .toList();
        Supplier<CompletableFuture<List<String>>> scraper = () -> Futures.collectResults(scrapes.stream()
                .map(scrape -> client.sendAsync(scrape, HttpResponse.BodyHandlers.ofString())
                        .thenApply(HttpResponse::body))
                .toList());
        // The first scrape loads classes on the nodes.
        scraper.get().join();
        for (int second = 0; second <= spec.window().getSeconds(); second++) {
            clock.waitUntil(spec.window().sliceSeconds(0, second).endMicros());
            if (isPhaseBoundary.test(second)) {
                metricPages.put(second, scraper.get());
            }
            // The run resets the simulator's counters at the start of the window.
            storeRequestCounts.add(
                    second == 0
                            ? 0
                            : simulator.getCounters().requests().stream()
                                    .filter(row -> row.keyClass() != KeyClass.REFERENCE)
                                    .mapToLong(Counters.Row::requestCount)
                                    .sum());
        }
    }

    Report describePhase(int startSecond, int endSecond, List<OperationLog> logs) {
        Window phase = spec.window().sliceSeconds(startSecond, endSecond);
        Latencies acknowledged = new Latencies();
        Latencies unacknowledged = new Latencies();
        logs.stream()
                .flatMap(List::stream)
                .filter(operation -> operation.isCommit() && phase.contains(operation.getScheduledMicros()))
                .filter(commit -> commit.getResult() != LoggedOperation.Result.UNANSWERED)
                .forEach(commit -> (commit.isAcknowledgedCommit() ? acknowledged : unacknowledged)
                        .recordMicros(commit.getCompletionMicros() - commit.getScheduledMicros()));
        ToLongFunction<String> increase =
                series -> readSeries(series, endSecond).sum()
                        - readSeries(series, startSecond).sum();
        LongSummaryStatistics storeRates = IntStream.range(startSecond, endSecond)
                .mapToLong(second -> storeRequestCounts.get(second + 1) - storeRequestCounts.get(second))
                .summaryStatistics();
        return new LoadSummary(spec, phase, logs)
                .toReport()
                .selectFields(
                        "commits_per_second",
                        "commit_p99_ms",
                        "read_p99_ms",
                        "failed_count",
                        "uncertain_count",
                        "failed_read_count",
                        "generator_lateness_p99_ms")
                .put("acknowledged_p50_ms", acknowledged.getMillis(50))
                .put("acknowledged_p99_ms", acknowledged.getMillis(99))
                .put("error_p50_ms", unacknowledged.getMillis(50))
                .put("error_p99_ms", unacknowledged.getMillis(99))
                .put("commit_attempts_per_second", increase.applyAsLong(COMMIT_ATTEMPTS) / phase.getSeconds())
                .put("node_refusal_count", increase.applyAsLong(REFUSALS))
                .put("takeover_count", increase.applyAsLong(TAKEOVERS))
                .put("store_requests_per_second", storeRates.getAverage())
                .put("max_store_requests_per_second", storeRates.getMax())
                .put(
                        "node_old_generation_mib",
                        readSeries(OLD_GENERATION_BYTES, endSecond).max().orElseThrow() >> 20);
    }

    /** Returns the value on each node. */
    private LongStream readSeries(String series, int second) {
        return requireNonNull(metricPages.get(second)).join().stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(series + " "))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(series.length())));
    }
}
