package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Snapshot;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderlessReadTest extends ScenarioTestBase {
    @Test
    void readDoesNotWaitForBlockedTakeover() {
        await(newCommit(database, "a").commitAsync());
        SimulatedProcess leader = findLeader();
        storeFaults.addRule(FaultKind.INTERNAL_ERROR, () -> Duration.ZERO, request -> request.isWriteOf(KeyClass.LOG));
        leader.getEnvironment().pause();
        await(database.getSnapshotAsync());
        runSeconds(1);

        CompletableFuture<Snapshot> snapshot = database.getSnapshotAsync();
        // Virtual time: several store reads, but less than either hedge delay.
        environment.runFor(Duration.ofMillis(90));

        assertThat(snapshot).isCompletedWithValueMatching(value -> value.getVersion() == 1);
    }
}
