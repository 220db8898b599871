package io.varve.bench.isolation;

import static java.util.Objects.requireNonNull;

import io.varve.bench.load.ClientDriver;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.verify.Verification;
import io.varve.client.VarveClient;
import io.varve.localcluster.JavaCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Offers commits to one database at a fixed rate. */
final class OpenLoopFlooder implements Flooder {
    private final LoadSpec spec;
    private @Nullable WorkerGroup workers;
    private List<OperationLog> logs = List.of();

    OpenLoopFlooder(LoadSpec spec) {
        this.spec = spec;
    }

    @Override
    public long getStoredBytes() {
        Traffic traffic = spec.traffic();
        return (long) (traffic.commitsPerSecond()
                * traffic.blockSizes().getMeanBytes()
                * spec.window().endMicros()
                / 1e6);
    }

    @Override
    public void prepareFlood(Deployment deployment, Path filePrefix) throws IOException {
        deployment.createDatabases(Stream.of(spec.getDatabaseName(0)));
        workers = new WorkerGroup(
                logFile ->
                        new JavaCommand(ClientDriver.class.getName(), logFile).credentials(deployment.getCredentials()),
                deployment.getEndpoints(),
                spec,
                filePrefix);
        workers.waitUntilReady();
    }

    @Override
    public Report runFlood() throws IOException {
        try (WorkerGroup group = requireNonNull(workers)) {
            group.startLoad(Instant.now());
            logs = group.waitForResults().logs();
        }
        Latencies refusals = new Latencies();
        logs.stream()
                .flatMap(OperationLog::stream)
                .filter(commit -> commit.getResult() == LoggedOperation.Result.CONFLICT
                        && spec.window().contains(commit.getScheduledMicros()))
                .forEach(commit -> refusals.recordMicros(commit.getCompletionMicros() - commit.getScheduledMicros()));
        return new LoadSummary(spec, logs)
                .toReport()
                .selectFields(
                        "commits_per_second",
                        "commit_p50_ms",
                        "commit_p99_ms",
                        "conflict_count",
                        "failed_count",
                        "uncertain_count")
                .putAll(refusals.getCount() == 0 ? new Report() : refusals.toReport("refusal"));
    }

    @Override
    public Report verifyDatabase(VarveClient reader, PrintWriter progress) {
        Verification verification = Verification.verifyDatabases(reader, spec, logs);
        verification.getMessages().forEach(progress::println);
        return verification.toReport().selectFields("violation_count", "verified_version_count");
    }

    @Override
    public void close() {
        if (workers != null) {
            workers.close();
        }
    }
}
