package io.varve.bench.run;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.verify.BlockSource;
import io.varve.bench.verify.Verification;
import io.varve.client.VarveClient;
import io.varve.localcluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What a workload does beside its open-loop load, such as stopping nodes. An instance serves one run. */
public interface Scenario {
    Scenario NONE = new Scenario() {};
    String WORKER_GROUP = "worker";

    /** Returns how many bytes the scenario adds to the store, for which the simulator preallocates memory. */
    default long getStoredBytes() {
        return 0;
    }

    /** Limits the reference writes a second, which stay in the simulator's memory. */
    default int getMaxReferenceRate() {
        return Integer.MAX_VALUE;
    }

    /** Returns further JVM options for the node {@code name}, or for all workers if it is {@link #WORKER_GROUP}. */
    default List<String> createJvmOptions(String name) {
        return List.of();
    }

    /** Returns the words that precede the command line of the node {@code nodeIndex}. */
    default List<String> createNodeLauncher(int nodeIndex) {
        return List.of();
    }

    /** Runs before the load starts. {@code directory} holds the logs of the run's processes. */
    default void prepareRun(Deployment deployment, Path directory) throws IOException {}

    /** Runs while the workers offer the load, from the start of the warm-up. */
    default void runBesideLoad(Deployment deployment, RunClock clock) {}

    /** Runs after the workers have stopped, while the nodes still run. */
    default void runAfterLoad(Deployment deployment) {}

    /** Returns those of {@code nodes} whose memory is measured after the load. All of them must still run. */
    default List<ServerProcess> selectMeasuredNodes(List<ServerProcess> nodes) {
        return nodes;
    }

    /** Checks the databases against {@code logs}, after the nodes have stopped. */
    default Verification verifyDatabases(
            VarveClient reader, LoadSpec spec, List<OperationLog> logs, BlockSource blocks) {
        return Verification.verifyDatabases(reader, spec, logs, blocks);
    }

    /** Returns the workload's own figures. */
    default Report createReport(List<OperationLog> logs) {
        return new Report();
    }
}
