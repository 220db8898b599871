package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.ShardLayout;
import io.varve.engine.shard.Leadership;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** S16: the store gets an old copy of a root between a candidate's read of the revision record and its swap. */
final class ConcurrentOldRootTest extends StreamTestBase {
    private static final String ROOT_KEY = ShardLayout.getRootKey(0);

    @Test
    void delayedSwapOfOldRootReusesNoVersion() {
        ByteBuffer oldRoot = readObject(ROOT_KEY);
        first.process.kill();
        reader.connection.holdRequests("put " + ROOT_KEY);
        CompletableFuture<Leadership> delayedTakeover = reader.startTakeover(0);
        runSeconds(1);
        second.holdCheckpoints();
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isOne();
        second.process.kill();
        ByteBuffer currentRoot = readObject(ROOT_KEY);
        replaceObject(ROOT_KEY, oldRoot);

        reader.connection.releaseRequests();
        runSeconds(2);

        assertThat(delayedTakeover).isDone();
        assertThat(environment.await(reader.startCommit(0)).hasFailure()).isTrue();
        assertThat(environment.await(reader.startLeaderRead()).hasFailure()).isTrue();
        assertThat(environment
                        .await(new Host("other").startStoreRead(0))
                        .getFailure()
                        .getMessage())
                .contains("is an old copy, or derives from one");
        replaceObject(ROOT_KEY, currentRoot);
        assertThat(awaitVersion(reader.startStoreRead(0))).isOne();
        reader.takeOver(0);
        assertThat(reader.commitBlock(0)).isEqualTo(2);
    }

    /** The candidate's root has the recorded revision, and descends from the recorded epoch, but not from its last checkpoint. */
    @Test
    void delayedSwapOfRootFromBeforeACheckpointIsRefused() {
        first.holdCheckpoints();
        first.commitBlock(0);
        runSeconds(5);
        ByteBuffer oldRoot = readObject(ROOT_KEY);
        reader.connection.holdRequests("put " + ROOT_KEY);
        reader.startTakeover(0);
        runSeconds(1);
        first.connection.releaseRequests();
        runSeconds(1);
        first.process.kill();
        assertThat(readObject(ROOT_KEY)).isNotEqualTo(oldRoot);
        replaceObject(ROOT_KEY, oldRoot);

        reader.connection.releaseRequests();
        runSeconds(2);

        assertThat(environment.await(reader.startCommit(0)).hasFailure()).isTrue();
    }

    /** The swap of the old copy is a regression, which the invariants of the store report. No client may see it. */
    @AfterEach
    @Override
    public void checkInvariants() {
        assertThat(cluster.getTrace().getViolations()).first().asString().startsWith("ROOT_REGRESSION");
    }
}
