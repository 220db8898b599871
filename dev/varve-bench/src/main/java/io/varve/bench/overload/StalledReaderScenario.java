package io.varve.bench.overload;

import com.google.protobuf.util.JsonFormat;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.Latencies;
import io.varve.client.ClusterStatus;
import io.varve.client.CommitResult;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Connects {@link StalledReaders} to one node, while one Java client and one HTTP client read the same block from it. */
public final class StalledReaderScenario implements Scenario {
    public static final int DURATION_SECONDS = 20;

    private static final int BEFORE_SECONDS = 5;
    private static final int BLOCK_BYTES = 4_000_000;
    private static final long READ_INTERVAL_MICROS = 100_000;

    private final LoadSpec spec;
    private final PhaseRecorder recorder;
    private final Report readerReport = new Report();

    public StalledReaderScenario(LoadSpec spec) {
        this.spec = spec;
        recorder = new PhaseRecorder(spec);
    }

    @Override
    public int getMaxReferenceRate() {
        return 100;
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        CompletableFuture<Void> recording = CompletableFuture.runAsync(
                () -> recorder.recordWindow(deployment, clock, List.of(0, BEFORE_SECONDS, DURATION_SECONDS)::contains));
        ClusterStatus.NodeInfo node =
                deployment.getClient().getClusterStatus().nodes().get(0);
        String name = spec.namePrefix() + "-large";
        byte[] content = new byte[BLOCK_BYTES];
        new SplittableRandom(spec.seed()).nextBytes(content);
        try (VarveClient client = VarveClient.connect(node.address());
                StalledReaders stalledReaders = new StalledReaders()) {
            client.createDatabase(name);
            CommitResult commit = client.getDatabase(name)
                    .newCommit()
                    .addBlock(LoadSpec.TABLE, content)
                    .commit();
            Snapshot snapshot = client.getDatabase(name).getSnapshot();
            Request read = Request.newBuilder()
                    .setDatabase(name)
                    .setReadBlock(ReadBlock.newBuilder()
                            .setVersion(commit.version())
                            .setTable(LoadSpec.TABLE)
                            .setBlockId(commit.firstBlockId()))
                    .build();
            String json = JsonFormat.printer().print(read);
            HttpClient httpClient =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
            HttpRequest httpRead = HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + "/v1/execute"))
                    .headers("Content-Type", "application/json", "Accept", "application/octet-stream")
                    .POST(HttpRequest.BodyPublishers.ofString(json))
                    .build();
            CompletableFuture<Report> grpcReader = LoadRun.runInThread(() -> measureReads(
                    clock, () -> Arrays.equals(content, snapshot.readBlock(LoadSpec.TABLE, commit.firstBlockId()))));
            CompletableFuture<Report> httpReader = LoadRun.runInThread(() -> measureReads(
                    clock,
                    () -> Arrays.equals(
                            content,
                            httpClient
                                    .sendAsync(httpRead, HttpResponse.BodyHandlers.ofByteArray())
                                    .join()
                                    .body())));

            clock.waitUntil(getStallWindow().startMicros());
            stalledReaders.openConnections(node, read, json);
            readerReport.put("grpc_reader", grpcReader.join()).put("http_reader", httpReader.join());
            recording.join();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot connect the stalled readers to " + node.address(), e);
        }
    }

    /** Reports the time from the first attempt of each read until {@code reader} returns true. */
    private Report measureReads(RunClock clock, BooleanSupplier reader) {
        Window window = getStallWindow();
        Latencies latencies = new Latencies();
        while (clock.getMicros() < window.endMicros()) {
            long startMicros = clock.waitUntil(clock.getMicros() + READ_INTERVAL_MICROS);
            while (!reader.getAsBoolean() && clock.getMicros() < window.endMicros()) {
                clock.waitUntil(clock.getMicros() + READ_INTERVAL_MICROS);
            }
            if (clock.getMicros() >= window.startMicros()) {
                latencies.recordMicros(clock.getMicros() - startMicros);
            }
        }
        return new Report()
                .put("read_count", latencies.getCount())
                .put("read_p50_ms", latencies.getMillis(50))
                .put("read_max_ms", latencies.getMillis(100));
    }

    private Window getStallWindow() {
        return spec.window().sliceSeconds(BEFORE_SECONDS, DURATION_SECONDS);
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return readerReport
                .put("before", recorder.describePhase(0, BEFORE_SECONDS, logs))
                .put("during", recorder.describePhase(BEFORE_SECONDS, DURATION_SECONDS, logs));
    }
}
