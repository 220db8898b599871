package io.varve.bench.overload;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.run.Deployment;
import io.varve.cluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Restricts each running node to a few CPUs of its own, so that one machine can offer a multiple of their capacity. Needs Linux. */
final class CpuAffinity {
    private static final long SETTLING_MICROS = 3_000_000;

    private CpuAffinity() {}

    /** Waits until the warm-up has almost ended, because the compiler would otherwise need minutes. */
    static void restrictNodes(Deployment deployment, RunClock clock, Window window, int cpuCount) {
        clock.waitUntil(window.startMicros() - SETTLING_MICROS);
        int firstCpu = 0;
        for (ServerProcess node : deployment.findLocalCluster().orElseThrow().getNodes()) {
            String pid = Long.toString(node.getProcess().getPid());
            String cpus = firstCpu + "-" + (firstCpu + cpuCount - 1);
            firstCpu += cpuCount;
            try {
                Process process = new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", cpus, pid)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start();
                String errors = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
                checkState(process.onExit().join().exitValue() == 0, "Cannot restrict %s: %s", node.getName(), errors);
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot run taskset", e);
            }
        }
    }
}
