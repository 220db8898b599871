package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.shard.Leadership;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.FailureCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S16: an old copy of a mutable object does not roll a shard back. */
final class OldCopyTest extends StreamTestBase {
    static final String ROOT_KEY = ShardLayout.getRootKey(0);

    @Test
    void rootFromBeforeTrimIsRefused() {
        ByteBuffer oldRoot = readObject(ROOT_KEY);
        first.commitBlock(0);
        runSeconds(5);
        first.process.kill();

        assertOldRootIsRefused(oldRoot);
    }

    @Test
    void rootOfEarlierEpochIsRefusedByStandbyThatKnowsNoLaterOne() {
        verifyStandbyRefusesRootOfEarlierEpoch(/* isReleased= */ false, /* delaySeconds= */ 1);
    }

    @Test
    void rootOfReleasedEpochIsRefusedByStandbyThatKnowsNoLaterOne() {
        verifyStandbyRefusesRootOfEarlierEpoch(/* isReleased= */ true, /* delaySeconds= */ 1);
    }

    @Test
    void rootOfReleasedEpochIsRefusedByTargetOfDelayedHandover() {
        environment.await(reader.shards.get(0).warmUp());

        verifyStandbyRefusesRootOfEarlierEpoch(/* isReleased= */ true, /* delaySeconds= */ 2);
    }

    @Test
    void rootOfReleasedEpochIsRefusedByTargetOfPromptHandover() {
        environment.await(reader.shards.get(0).warmUp());

        verifyStandbyRefusesRootOfEarlierEpoch(/* isReleased= */ true, /* delaySeconds= */ 1);
    }

    private void verifyStandbyRefusesRootOfEarlierEpoch(boolean isReleased, int delaySeconds) {
        ByteBuffer oldRoot = readObject(ROOT_KEY);
        environment.await(first.shards.get(0).encodeLogTail()).forEachRemaining(reader.shards.get(0)::applyUpdate);
        if (isReleased) {
            first.stepDown(0);
            awaitVersion(reader.startStoreRead(0));
        }
        first.process.kill();
        second.holdCheckpoints();
        second.takeOver(0);
        second.commitBlock(0);
        runSeconds(delaySeconds);
        second.process.kill();

        assertOldRootIsRefused(oldRoot);
    }

    @Test
    void streamRecordFromBeforeTrimIsRefused() {
        first.createDatabase(1);
        runSeconds(40);
        String key = StreamLayout.getRecordKey(environment
                .await(new ShardLog(reader.store, 0).readRoot())
                .extents()
                .get(0)
                .getStreamId());
        ByteBuffer oldRecord = readObject(key);
        first.commitBlock(0);
        runSeconds(5);
        first.holdCheckpoints();
        first.commitBlock(0);
        runSeconds(1);
        first.process.kill();
        ByteBuffer currentRecord = readObject(key);
        replaceObject(key, oldRecord);

        CompletableFuture<Leadership> idleShardTakeover = second.startTakeover(1);
        runSeconds(5);

        assertThat(idleShardTakeover).isCompletedExceptionally();
        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.CORRUPT_DATA);
        replaceObject(key, currentRecord);
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(3);
    }

    private void assertOldRootIsRefused(ByteBuffer oldRoot) {
        ByteBuffer currentRoot = readObject(ROOT_KEY);
        replaceObject(ROOT_KEY, oldRoot);

        CompletableFuture<Leadership> takeover = reader.shards.get(0).takeOver(1);
        runSeconds(30);
        assertThat(takeover).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining(ROOT_KEY);
        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.CORRUPT_DATA);
        assertThat(environment.await(Fsck.checkStore(objects, environment)).findings())
                .extracting(FsckReport.Finding::key)
                .containsExactly(ROOT_KEY);

        replaceObject(ROOT_KEY, currentRoot);
        Host successor = new Host("successor");
        successor.takeOver(0);
        assertThat(successor.commitBlock(0)).isEqualTo(2);
    }
}
