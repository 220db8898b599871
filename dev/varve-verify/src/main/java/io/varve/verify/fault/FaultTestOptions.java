package io.varve.verify.fault;

import io.varve.simulator.LatencyProfile;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The arguments of a fault test.
 *
 * @param duration how long new faults begin
 * @param seed selects the faults and the workers' actions. Real timing varies, so a run does not repeat exactly
 * @param concurrency the number of actions that each worker runs at once
 * @param directory receives the logs and the histories of all processes
 */
public record FaultTestOptions(
        Scenario scenario,
        Duration duration,
        long seed,
        int concurrency,
        LatencyProfile profile,
        int logZoneCount,
        Path directory) {
    public FaultTestOptions {
        // Refuses an invalid concurrency before any process starts.
        scenario.getWorkloadOptions(concurrency);
    }
}
