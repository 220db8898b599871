package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Request;
import io.varve.storage.ListPage;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S5: a stopped store gets all objects of an earlier copy, and keeps the packs of the run that the copy lacks. */
class LeftoverPackTest {
    // The invariants of the scenario are not checked, because they assume one history.
    private final OldCopyTest scenario = new OldCopyTest();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void packOfDiscardedRunReplacesNoBlock(boolean isFlushedBySuccessor) {
        discardRun();

        StreamTestBase.Host leader = scenario.new Host("leader");
        if (isFlushedBySuccessor) {
            leader.connection.holdRequests("put .*/pack/.*");
        }
        commitBlock(leader, (byte) 2);
        scenario.runSeconds(5);
        assertThat(leader.shards.get(0).getStatus().epoch()).isPositive();
        scenario.environment.await(Backup.createBackup(
                scenario.reader.connection,
                new MemoryObjectStore(),
                "",
                scenario.reader.process.getEnvironment(),
                new BackupProgress(byteCount -> {})));
        leader.process.kill();
        scenario.second.takeOver(0);
        scenario.runSeconds(30);

        scenario.assertStoreIsIntact(1);
    }

    private void discardRun() {
        scenario.first.stepDown(0);
        scenario.first.process.kill();
        scenario.runSeconds(1);
        Map<String, ByteBuffer> copy = Maps.toMap(
                scenario.objects.list("", null).join().entries().stream()
                        .map(ListPage.Entry::key)
                        .toList(),
                scenario::readObject);
        StreamTestBase.Host discarded = scenario.new Host("discarded");
        commitBlock(discarded, (byte) 1);
        scenario.runSeconds(5);
        discarded.process.kill();
        scenario.runSeconds(1);
        copy.forEach(scenario::replaceObject);
    }

    private void commitBlock(StreamTestBase.Host host, byte content) {
        host.takeOver(0);
        Request.Builder request = scenario.newRequest();
        request.getCommitBuilder()
                .addChangesBuilder()
                .setTable("events")
                .addAddedBlocks(BlockCodec.compressBlock(new byte[] {content}));
        assertThat(scenario.awaitVersion(host.sendRequest(0, request))).isOne();
    }
}
