package io.varve.verify.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.simulator.LatencyProfile;
import io.varve.verify.check.CheckReport;
import io.varve.verify.check.Checker;
import io.varve.verify.history.History;
import io.varve.verify.history.Marker;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class FaultScenarioTest {
    /** A scenario mostly waits for leases and sweeps, so several run at once. */
    @ParameterizedTest
    @EnumSource(Scenario.class)
    @Execution(ExecutionMode.CONCURRENT)
    void keepsPromises(Scenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        FaultTestOptions options =
                new FaultTestOptions(scenario, Duration.ofSeconds(4), 1, 4, LatencyProfile.EXPRESS, 0, directory);

        History history = FaultTestRun.recordHistory(options, message -> {});
        history.writeTo(directory.resolve("history.jsonl"));
        CheckReport report = Checker.checkHistory(history, history.getOptions());
        long firstFaultNanos = history.getMarkers(Marker.Kind.FAULT).get(0).timeNanos();

        assertThat(report.violations())
                .as("Violations of the history in %s", directory)
                .isEmpty();
        assertThat(report.faultCount())
                .isGreaterThanOrEqualTo(scenario.getFaultGroups().size());
        assertThat(history.getCalls())
                .anyMatch(call -> call.process().startsWith("worker") && call.findReceipt() != null)
                .anyMatch(call -> call.process().startsWith("worker") && call.invokeNanos() > firstFaultNanos);
    }
}
