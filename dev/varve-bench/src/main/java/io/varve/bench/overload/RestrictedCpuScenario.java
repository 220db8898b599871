package io.varve.bench.overload;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.Scenario;
import io.varve.localcluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Restricts each running node to a few CPUs of its own, so that one machine can offer a multiple of their capacity. Needs Linux. */
abstract class RestrictedCpuScenario implements Scenario {
    private static final long SETTLING_MICROS = 3_000_000;

    final LoadSpec spec;
    private final int cpuCount;

    RestrictedCpuScenario(LoadSpec spec, int cpuCount) {
        this.spec = spec;
        this.cpuCount = cpuCount;
    }

    /** The mean goodput of the window is about one and a half times the rate of the warm-up. */
    @Override
    public long getStoredBytes() {
        return (long) (spec.traffic().commitsPerSecond()
                * spec.traffic().blockSizes().getMeanBytes()
                * spec.window().getSeconds()
                / 2);
    }

    @Override
    public int getMaxReferenceRate() {
        return 100;
    }

    /** Waits until the warm-up has almost ended, because the compiler would otherwise need minutes. */
    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        clock.waitUntil(spec.window().startMicros() - SETTLING_MICROS);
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
