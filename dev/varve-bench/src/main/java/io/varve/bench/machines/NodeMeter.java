package io.varve.bench.machines;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the CPU time of a node's threads from /proc, and some of its metrics. */
final class NodeMeter implements MachineReport.Meter {
    static final String THREAD_CPU_PREFIX = "thread_cpu_ms:";

    /** The time for which a thread was runnable, but had no CPU. */
    static final String THREAD_WAIT_PREFIX = "thread_wait_ms:";

    private static final int TIMEOUT_MILLIS = 1000;
    private static final Pattern THREAD_NUMBER = Pattern.compile("([-#]\\d*)+$");

    private static final Map<String, String> COUNTERS_BY_METRIC = Map.of(
            "varve_takeovers_total", "takeovers",
            "varve_failover_attempts_total", "failover_attempts",
            "varve_leadership_losses_total", "leadership_losses",
            "varve_requests_total", "client_requests",
            "varve_store_request_duration_seconds_count", "node_store_requests",
            "varve_store_errors_total", "node_store_errors",
            "jvm_gc_collection_seconds_sum", "gc_pause_ms");

    private final SupervisedNode node;
    private final URI metricsUri;
    private volatile long ledShardCount;

    NodeMeter(SupervisedNode node, String httpAddress) {
        this.node = node;
        metricsUri = URI.create("http://" + httpAddress + "/metrics");
    }

    @Override
    public synchronized void recordCounters(CounterTotals totals) throws IOException {
        try {
            recordProcess(totals);
        } catch (IOException e) {
            // The node has probably exited, and then leads nothing.
            recordLedShards(totals, 0);
            throw e;
        }
    }

    private void recordProcess(CounterTotals totals) throws IOException {
        long pid = node.getPid();
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            threads.forEach(thread -> recordThread(totals, thread));
        }
        for (String line : readMetrics()) {
            String series = line.substring(0, line.lastIndexOf(' '));
            String metric = Splitter.on('{').split(series).iterator().next();
            String value = line.substring(series.length() + 1);
            String counter = COUNTERS_BY_METRIC.get(metric);
            if (counter != null) {
                totals.recordCounter(
                        counter, pid + series, Double.parseDouble(value) * (counter.endsWith("_ms") ? 1e3 : 1));
            } else if (metric.equals("varve_led_shards")) {
                recordLedShards(totals, Double.parseDouble(value));
            } else if (metric.equals("varve_degraded")) {
                totals.setGauge("degraded_ms", Double.parseDouble(value));
            }
        }
    }

    /** Returns the value at the last reading. */
    long getLedShardCount() {
        return ledShardCount;
    }

    private void recordLedShards(CounterTotals totals, double shardCount) {
        ledShardCount = (long) shardCount;
        totals.setGauge("led_shard_ms", shardCount);
        totals.setGauge("leader_ms", Math.signum(shardCount));
    }

    private List<String> readMetrics() throws IOException {
        URLConnection connection = metricsUri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (InputStream input = connection.getInputStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("varve_") || line.startsWith("jvm_gc_"))
                    .toList();
        }
    }

    private static void recordThread(CounterTotals totals, Path thread) {
        try {
            String name = THREAD_NUMBER
                    .matcher(Files.readString(thread.resolve("comm")).strip())
                    .replaceAll("");
            List<String> nanos = Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat")));
            totals.recordCounter(THREAD_CPU_PREFIX + name, thread.toString(), Long.parseLong(nanos.get(0)) / 1e6);
            totals.recordCounter(THREAD_WAIT_PREFIX + name, thread.toString(), Long.parseLong(nanos.get(1)) / 1e6);
        } catch (IOException e) {
            // The thread has ended, or the kernel keeps no scheduler statistics.
        }
    }
}
