package io.varve.verify.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualEnvironment;
import io.varve.verify.check.CheckReport;
import io.varve.verify.check.Checker;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.FinalRead;
import io.varve.verify.history.History;
import io.varve.verify.history.HistoryFile;
import io.varve.verify.history.Marker;
import io.varve.verify.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    private static final Transport NO_PEERS = new Transport() {
        @Override
        public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
            return CompletableFuture.completedFuture(Failures.newResponse(FailureCode.UNREACHABLE, address));
        }

        @Override
        public void close() {}
    };

    @Tag("slow")
    @ParameterizedTest
    @EnumSource(Mix.class)
    void faultFreeNodeHasNoViolation(Mix mix) {
        CheckReport report = Checker.checkHistory(recordHistory(mix, 1), CheckOptions.DEFAULT);

        assertThat(report.violations()).isEmpty();
        assertThat(report.acknowledgedCount()).isGreaterThan(100);
        assertThat(report.replayedCount()).isPositive();
        assertThat(report.rejectedCount()).isPositive();
    }

    @Tag("slow")
    @Test
    void historyDependsOnlyOnSeed() {
        assertThat(recordHistory(Mix.ALL, 2).getCalls())
                .isEqualTo(recordHistory(Mix.ALL, 2).getCalls());
    }

    @Test
    void savedHistoryEqualsRecordedOne(@TempDir Path directory) throws IOException {
        History history = recordHistory(Mix.ALL, 3);
        Path file = directory.resolve("history.jsonl");
        history.writeTo(file);
        Files.writeString(file, "{\"type\":\"Invoke\",\"proc", StandardOpenOption.APPEND);

        History loaded = new History();
        HistoryFile.readEvents(file, loaded);

        assertThat(new HashSet<>(loaded.getCalls())).isEqualTo(new HashSet<>(history.getCalls()));
        assertThat(loaded.getMarkers(Marker.Kind.FINAL_READ)).hasSize(1);
    }

    private static History recordHistory(Mix mix, long seed) {
        VirtualEnvironment environment = new VirtualEnvironment(seed);
        NodeRuntime runtime = new NodeRuntime(environment, new MemoryObjectStore(), NO_PEERS, "node:1");
        Node node = environment.await(
                Node.open(runtime, NodeOptions.builder().shardCount(2).build()));
        environment.await(node.joinCluster());
        VarveClient client =
                VarveClient.builder().handler(node).environment(environment).build();
        History history = new History();
        WorkloadOptions options = WorkloadOptions.DEFAULT
                .withMix(mix)
                .withLargeBlockBytes(10_000)
                .withLease(Duration.ofSeconds(1))
                .withConcurrency(mix == Mix.LEASES ? 32 : 4);
        List<Workload> workloads = IntStream.range(0, 3)
                .mapToObj(index -> new Workload(
                        options,
                        client,
                        environment,
                        new Recorder("worker-" + index, environment::nanoTime, history),
                        seed * 3 + index))
                .toList();
        workloads.forEach(Workload::start);
        environment.runFor(Duration.ofSeconds(5));
        workloads.stream().map(Workload::stop).toList().forEach(environment::await);
        environment.runFor(Duration.ofSeconds(30));
        environment.await(FinalRead.readDatabases(
                client, options.getDatabaseNames(), new Recorder("harness", environment::nanoTime, history)));
        return history;
    }
}
