package io.varve.bench.run;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Payload;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.peer.Peer;
import io.varve.bench.report.Report;
import io.varve.bench.summary.LoadSummary;
import io.varve.localcluster.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.function.Function;

/** Offers a run's commits to a peer, on the same simulator, after the nodes have stopped. */
final class PeerRun {
    private final Peer peer;
    private final LoadSpec spec;
    private final Function<Path, JavaCommand> commandFactory;

    /** Builds the driver, so that a failure to fetch it comes before the run. */
    PeerRun(Peer peer, Map<String, String> settings, LoadSpec varveSpec) throws IOException {
        Traffic traffic = varveSpec.traffic();
        this.peer = peer;
        this.spec = varveSpec.withOneWorker(
                Traffic.ofAppends(traffic.commitsPerSecond(), traffic.databaseCount(), traffic.blockSizes())
                        .withPayload(new Payload(traffic.payload().format(), false, false)));
        this.commandFactory = peer.buildDriver(settings);
    }

    Report runLoad(Deployment deployment, Path directory) throws IOException {
        try (WorkerGroup worker =
                new WorkerGroup(commandFactory, deployment.getSimulatorEndpoints(), spec, directory.resolve("peer"))) {
            worker.waitUntilReady();
            Instant startTime = Instant.now();
            worker.startLoad(startTime);
            StoreUsage usage = new StoreUsage(deployment, new RunClock(startTime), spec.window());
            WorkerGroup.Results results = worker.waitForResults();
            LoadSummary load = new LoadSummary(spec, results.logs());
            return new Report()
                    .put("name", peer.toString())
                    .put("operation", peer.getOperation())
                    .putAll(load.toReport())
                    .putAll(usage.toReport(load.getAcknowledgedCount(), (double) load.getAcknowledgedNominalBytes()))
                    .putAll(results.driverReport());
        }
    }
}
