package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneReadBurstTest {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};
    private static final int BLOCK_COUNT = 1200;
    private static final Duration READ_DELAY = Duration.ofSeconds(3);

    @Test
    void slowBlockReadsDoNotDelayCommits() {
        MultiStoreFixture fixture = new MultiStoreFixture();
        fixture.startNode("a", "main", ZONES);
        VarveClient client = fixture.createDatabases("a:7400");
        Database database = client.getDatabase(MultiStoreFixture.DATABASES.get(0));
        // Without a checkpoint, the blocks are read from their segment.
        fixture.getStore("main")
                .getFaults()
                .addRule(
                        FaultKind.HANG,
                        request -> TimeUnit.SECONDS.toNanos(20),
                        request -> request.isWriteOf(KeyClass.ROOT));
        CommitBuilder commit = database.newCommit();
        IntStream.range(0, BLOCK_COUNT).forEach(index -> commit.addBlock("events", new byte[1]));
        long firstBlockId = fixture.environment.await(commit.commitAsync()).firstBlockId();
        Snapshot snapshot = fixture.environment.await(database.getSnapshotAsync());
        for (String zone : ZONES) {
            fixture.getStore(zone)
                    .getFaults()
                    .addRule(
                            FaultKind.HANG,
                            request -> READ_DELAY.toNanos(),
                            request -> request.operation() == Operation.GET && request.keyClass() == KeyClass.LOG);
        }
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            reads.add(snapshot.readBlockAsync("events", firstBlockId + index));
            // Simultaneous reads would share a request.
            fixture.environment.runFor(Duration.ofNanos(2_200_000));
        }

        CompletableFuture<CommitResult> otherCommit =
                MultiStoreFixture.startCommit(client, MultiStoreFixture.DATABASES.get(1));
        fixture.environment.runFor(Duration.ofMillis(100));

        assertThat(otherCommit).isCompleted();
        reads.forEach(fixture.environment::await);
    }
}
