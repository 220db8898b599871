package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ExpiryRule;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Cancellable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StalledExpiryTest extends ScenarioTestBase {
    private final VarveClient operator = newClient("operator").build();

    @Test
    @ExpectedToFail(
            value = "The kept versions are counted from the late log position",
            withExceptions = AssertionError.class)
    void expiryOfIsolatedProcessCountsFromVersionAtItsStart() {
        await(newCommit(database, "a").commitAsync());
        Cancellable fault = isolateProcess(worker);
        CompletableFuture<Long> call = database.expireVersionsAsync(ExpiryRule.keepVersions(1));
        runSeconds(3);
        await(newCommit(operator.getDatabase(DATABASE), "b").commitAsync());
        fault.cancel();

        assertThat(await(call)).isEqualTo(1);
    }
}
