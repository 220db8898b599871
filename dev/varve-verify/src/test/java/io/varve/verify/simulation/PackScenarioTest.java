package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.simulator.KeyClass;
import io.varve.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A shard with several open packs (S5). They are full at 2 KiB here. */
final class PackScenarioTest extends ScenarioTestBase {
    @Test
    void successorFlushesEveryOpenPack() {
        VarveClient client = cluster.newClient(worker, 0).build();
        await(client.createDatabaseAsync("neighbor"));
        SimulatedProcess leader = findLeader();
        failStoreRequests(request -> request.sender() == leader && request.isWriteOf(KeyClass.INDEX));
        runSeconds(1);
        List<String> blocks = new ArrayList<>();
        List<String> neighborBlocks = new ArrayList<>();
        Database busy = client.getDatabase(DATABASE);
        for (int index = 0; index < 8; index++) {
            byte[] bytes = new byte[700];
            environment.getRandom().nextBytes(bytes);
            blocks.add(HexFormat.of().formatHex(bytes));
            // The last commits close the busy database's pack and open its next, while the shared one stays open.
            CompletableFuture<?> commit = newCommit(busy, blocks.get(index)).commitAsync();
            if (index < 5) {
                neighborBlocks.add("neighbor " + index);
                await(newCommit(client.getDatabase("neighbor"), neighborBlocks.get(index))
                        .commitAsync());
            }
            await(commit);
        }

        leader.kill();
        runSeconds(10);

        assertThat(readTable()).isEqualTo(blocks);
        assertThat(readTable(await(client.getDatabase("neighbor").getSnapshotAsync())))
                .isEqualTo(neighborBlocks);
        assertThat(await(Fsck.checkStore(cluster.getStoredObjects(), environment))
                        .findings())
                .isEmpty();
    }

    /** Most of the concurrent commits share a segment, whatever the store's latency is. */
    @Test
    void successorSeparatesPacksThatShareASegment() {
        VarveClient client = cluster.newClient(worker, 0).build();
        await(client.createDatabaseAsync("neighbor"));
        SimulatedProcess leader = findLeader();
        failStoreRequests(request -> request.sender() == leader && request.isWriteOf(KeyClass.INDEX));
        runSeconds(1);
        List<String> blocks = new ArrayList<>();
        Database busy = client.getDatabase(DATABASE);
        // These fill a pack, so the database gets one of its own.
        for (int index = 0; index < 4; index++) {
            byte[] bytes = new byte[700];
            environment.getRandom().nextBytes(bytes);
            blocks.add(HexFormat.of().formatHex(bytes));
            await(newCommit(busy, blocks.get(index)).commitAsync());
        }
        List<String> neighborBlocks = new ArrayList<>();
        List<CompletableFuture<?>> commits = new ArrayList<>();
        Database neighbor = client.getDatabase("neighbor");
        for (int index = 0; index < 10; index++) {
            blocks.add("busy " + index);
            neighborBlocks.add("neighbor " + index);
            commits.add(newCommit(busy, "busy " + index).commitAsync());
            commits.add(newCommit(neighbor, "neighbor " + index).commitAsync());
        }
        commits.forEach(this::await);

        leader.kill();
        runSeconds(10);

        assertThat(readTable()).containsExactlyInAnyOrderElementsOf(blocks);
        assertThat(readTable(await(neighbor.getSnapshotAsync()))).containsExactlyInAnyOrderElementsOf(neighborBlocks);
        assertThat(await(Fsck.checkStore(cluster.getStoredObjects(), environment))
                        .findings())
                .isEmpty();
    }
}
