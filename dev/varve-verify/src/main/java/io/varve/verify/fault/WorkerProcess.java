package io.varve.verify.fault;

import io.varve.client.VarveClient;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.Event;
import io.varve.verify.history.HistoryFile;
import io.varve.verify.history.Recorder;
import io.varve.verify.workload.Workload;
import io.varve.verify.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The main class of a fault test's worker. It prints a line after its first commit, and stops at the first input. */
public final class WorkerProcess {
    private static final long FIRST_COMMIT_TIMEOUT_SECONDS = 120;

    private WorkerProcess() {}

    static List<String> formatArguments(
            FaultTestOptions options, String endpoints, String name, Path historyFile, long seed) {
        return List.of(
                options.scenario().name(),
                Integer.toString(options.concurrency()),
                endpoints,
                name,
                historyFile.toString(),
                Long.toString(seed));
    }

    public static void main(String[] arguments) throws IOException {
        Scenario scenario = Scenario.valueOf(arguments[0]);
        WorkloadOptions options = scenario.getWorkloadOptions(Integer.parseInt(arguments[1]));
        try (HistoryFile history = HistoryFile.create(Path.of(arguments[4]));
                SystemEnvironment environment = new SystemEnvironment("workload", 1, 1);
                VarveClient client = VarveClient.builder()
                        .endpoints(arguments[2])
                        .timeout(scenario.getClientTimeout())
                        .connectTimeout(scenario.getClientTimeout())
                        .build()) {
            CompletableFuture<Void> firstCommit = new CompletableFuture<>();
            // The processes of one machine share the monotonic clock.
            Recorder recorder = new Recorder(arguments[3], System::nanoTime, event -> {
                history.addEvent(event);
                if (event instanceof Event.Complete complete
                        && complete.result() instanceof CallResult.Receipt receipt
                        && receipt.addedBlockCount() > 0) {
                    firstCommit.complete(null);
                }
            });
            Workload workload = new Workload(options, client, environment, recorder, Long.parseLong(arguments[5]));
            client.getClusterStatusAsync().handle((status, error) -> status).join();
            workload.start();
            firstCommit
                    .orTimeout(FIRST_COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            System.out.println("started");
            System.in.read();
            workload.stop().join();
        }
    }
}
