package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ExpiryRule;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StalledExpiryTest extends ScenarioTestBase {
    private final VarveClient operator = newClient("operator").build();

    @Test
    void expiryOfIsolatedProcessCountsFromVersionAtItsStart() {
        await(newCommit(database, "a").commitAsync());
        Cancellable fault = isolateProcess(worker);
        CompletableFuture<Long> call = database.expireVersionsAsync(ExpiryRule.keepVersions(1));
        runSeconds(3);
        await(newCommit(operator.getDatabase(DATABASE), "b").commitAsync());
        fault.cancel();

        assertThat(await(call)).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "Only the log position binds a call that is at most a second old",
            withExceptions = AssertionError.class)
    void expiryAfterShortStallCountsFromVersionAtItsStart() {
        await(newCommit(operator.getDatabase(DATABASE), "a").commitAsync());
        Cancellable fault = messageFaults.addRule(
                MessageFault.DELAY,
                () -> Duration.ofMillis(500),
                message -> message.source().equals(worker.getAddress()));
        CompletableFuture<Long> call = database.expireVersionsAsync(ExpiryRule.keepVersions(1));
        await(newCommit(operator.getDatabase(DATABASE), "b").commitAsync());
        fault.cancel();

        assertThat(await(call)).isEqualTo(1);
    }
}
