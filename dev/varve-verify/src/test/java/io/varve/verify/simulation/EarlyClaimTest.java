package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.shard.Leadership;
import io.varve.engine.shard.Shard;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S19 and S20: {@code second} claims epoch 2 of shard 0 before epoch 1 has ended. */
final class EarlyClaimTest extends StreamTestBase {
    private static final String ROOT_WRITES = "put shards/0/root";

    private final Shard successor = second.shards.get(0);

    @Test
    void handoverNeedsNoWriteBetweenReleaseAndFirstSegment() {
        claimShard();
        second.connection.holdRequests(ROOT_WRITES + "|put revisions/.*");
        assertThat(first.commitBlock(0)).isEqualTo(2);
        long endSlot = environment.await(first.shards.get(0).stepDown()).orElseThrow();

        environment.await(successor.takeOverReleased(1, endSlot));

        assertThat(second.commitBlock(0)).isEqualTo(3);
    }

    @Test
    void readerFollowsClaimOnlyAfterRelease() {
        claimShard();
        first.commitBlock(0);
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(2);
        first.commitBlock(0);
        completeHandover();

        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(4);
        assertStoreIsIntact(4);
    }

    @Test
    void readerFollowsLateClaimAfterFinalCheckpointHasCoveredRelease() {
        Host zonalLeader = new Host("zonalLeader", SimulatedZones.URIS.subList(0, 3));
        first.stepDown(0);
        zonalLeader.takeOver(0);
        runSeconds(5);
        zonalLeader.holdCheckpoints();
        zonalLeader.commitBlock(0);
        CompletableFuture<OptionalLong> release = zonalLeader.shards.get(0).stepDownWithoutSuccessor();
        environment.runFor(Duration.ofMillis(200));
        // The successor reads the release before the final checkpoint covers it.
        assertThat(awaitVersion(second.startStoreRead(0))).isOne();
        zonalLeader.connection.releaseRequests();
        long endSlot = environment.await(release).orElseThrow();

        environment.await(successor.claimShard(2));
        environment.await(successor.takeOverReleased(2, endSlot));
        second.connection.holdRequests(ROOT_WRITES);
        assertThat(second.commitBlock(0)).isEqualTo(2);

        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(2);
    }

    @Test
    void readerFollowsClaimAfterPublishedEnd() {
        failOver();

        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(2);
    }

    @Test
    void laterCandidateKeepsCommitsOfClaimedEpoch() {
        failOver();
        second.process.kill();

        reader.takeOver(0);

        assertThat(reader.commitBlock(0)).isEqualTo(3);
    }

    @Test
    void secondClaimDoesNotReplaceTheFirst() {
        claimShard();
        environment.await(first.shards.get(0).encodeLogTail()).forEachRemaining(reader.shards.get(0)::applyUpdate);
        Root claimed = readRoot();

        environment.await(reader.shards.get(0).claimShard(1));

        assertThat(readRoot()).isEqualTo(claimed);
    }

    @Test
    void streamThatOnlyClaimNamesIsKept() {
        failOver();
        second.process.kill();

        reader.streams.scheduleFullCollection();
        runSeconds(120);

        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(2);
    }

    @Test
    void claimantStartsItsEpochAfterTimeoutWithoutEndingItsOthers() {
        second.createDatabase(1);
        replicateCommit();
        first.process.kill();
        second.connection.holdRequests("(list|get) (log|streams)/.*");
        CompletableFuture<Leadership> attempt = successor.takeOver(1);
        runSeconds(25);
        assertThat(attempt).isCompletedExceptionally();
        assertThat(environment.await(reader.shards.get(0).takeOver(1)))
                .isEqualTo(new Leadership(2, "second", "second"));
        second.connection.releaseRequests();

        assertThat(environment.await(successor.takeOver(2)).epoch()).isEqualTo(2);

        assertThat(second.commitBlock(0)).isEqualTo(2);
        assertThat(second.commitBlock(1)).isOne();
    }

    @Test
    void claimedEpochDoesNotStartAgainAfterItsRelease() {
        claimShard();
        completeHandover();
        second.connection.releaseRequests();
        second.stepDown(0);

        assertThat(environment.await(successor.takeOver(2)).epoch()).isEqualTo(3);
    }

    @Test
    void leaderServesBrieflyAfterClaimHasFailedItsCheckpoint() {
        claimShard();
        for (int round = 0; round < 15; round++) {
            first.commitBlock(0);
            environment.runFor(Duration.ofMillis(100));
        }
        runSeconds(3);
        assertThat(first.shards.get(0).getStatus().isLeader()).isFalse();

        assertThat(environment.await(successor.takeOver(1)).epoch()).isEqualTo(2);
        assertThat(second.commitBlock(0)).isEqualTo(17);
    }

    /** The successor writes index files before its first swap, so the root can still name the old leader. */
    @Test
    void oldLeaderKeepsIndexFilesOfClaimedEpoch() {
        claimShard();
        first.holdCheckpoints();
        String key = ShardLayout.getShardPrefix(0)
                + ShardLayout.getIndexDirectory(readRoot().getLatestEpoch()) + "1";
        objects.putIfAbsent(key, ByteBuffer.allocate(1)).join();

        runSeconds(60);

        assertThat(objects.get(key, ByteRange.all()).join()).isPresent();
    }

    @Test
    void newLeaderNamesItselfInTheRoot() {
        replicateCommit();
        first.process.kill();
        environment.await(successor.takeOver(1));

        runSeconds(1);

        assertThat(readRoot().claim()).isNull();
        assertThat(readRoot().leaderId()).isEqualTo("second");
    }

    private void replicateCommit() {
        first.commitBlock(0);
        runSeconds(2);
        environment.await(first.shards.get(0).encodeLogTail()).forEachRemaining(successor::applyUpdate);
    }

    private void claimShard() {
        replicateCommit();
        environment.await(successor.claimShard(1));
    }

    /** Like {@link #failOver}, it leaves a commit of epoch 2 under a root that only claims that epoch. */
    private void completeHandover() {
        second.connection.holdRequests(ROOT_WRITES);
        long endSlot = environment.await(first.shards.get(0).stepDown()).orElseThrow();
        environment.await(successor.takeOverReleased(1, endSlot));
        second.commitBlock(0);
        assertThat(readRoot().claim()).isNotNull();
    }

    private void failOver() {
        replicateCommit();
        first.process.kill();
        environment.await(successor.takeOver(1));
        second.connection.holdRequests(ROOT_WRITES);
        assertThat(second.commitBlock(0)).isEqualTo(2);
        assertThat(readRoot().claim()).isNotNull();
    }

    private Root readRoot() {
        return environment.await(new ShardLog(reader.store, 0).readRoot());
    }
}
