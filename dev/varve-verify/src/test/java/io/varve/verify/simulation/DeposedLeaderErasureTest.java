package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.Cancellable;
import io.varve.simulator.Operation;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader loses the store during a write, and reaches it again after its successor has erased what it was writing (R16). */
final class DeposedLeaderErasureTest extends ErasureTestBase {
    enum Fault {
        STORE_OUTAGE,
        ISOLATION,
        PAUSE
    }

    @Test
    void deposedLeaderDoesNotRepeatTheWriteOfItsLastPack() {
        deposedLeaderDoesNotRepeatItsWrite("pack/", Fault.STORE_OUTAGE);
    }

    @ParameterizedTest
    @CsvSource({
        "pack/,ISOLATION",
        "pack/,PAUSE",
        "index/,ISOLATION",
        "index/,PAUSE",
        "log/,STORE_OUTAGE",
        "log/,ISOLATION",
        "log/,PAUSE"
    })
    void deposedLeaderDoesNotRepeatItsWrite(String directory, Fault fault) {
        runSeconds(2);
        SimulatedProcess leader = findLeader();
        List<Cancellable> faults = new ArrayList<>();
        storeFaults.addTrigger(
                request -> request.sender() == leader
                        && request.operation() == Operation.PUT
                        && request.key().contains(directory),
                trigger -> {
                    faults.add(failStoreRequests(request -> request.sender() == leader));
                    if (fault != Fault.STORE_OUTAGE) {
                        faults.add(isolateProcess(leader));
                    }
                    if (fault == Fault.PAUSE) {
                        environment.execute(leader.getEnvironment()::pause);
                        faults.add(leader.getEnvironment()::resume);
                    }
                });
        await(database.newCommit()
                .addBlock(TABLE, encodeText(SECRET), encodeMetadata(SECRET))
                .commitAsync());
        runSeconds(2);
        assertThat(faults).isNotEmpty();
        await(database.newCommit().truncateTable(TABLE).commitAsync());
        expireVersions();
        assertErased(startErasure(database));

        faults.forEach(Cancellable::cancel);

        for (int step = 0; step < 1000; step++) {
            environment.runFor(Duration.ofMillis(10));
            assertThat(findKeysWithSecret()).isEmpty();
        }
    }
}
