package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeCommitTest {
    private static final int BLOCK_COUNT = 10_000;

    private final ShardFixture fixture = new ShardFixture(7, EngineOptions.DEFAULT);
    private final VirtualEnvironment environment = fixture.environment;
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
    private final Request.Builder addition = fixture.newCommit(
            IntStream.range(0, BLOCK_COUNT).mapToObj(Integer::toString).toArray(String[]::new));
    private final List<ByteString> hashes = addition.getCommit().getChanges(0).getAddedBlocksList().stream()
            .map(NewBlock::getContentHash)
            .toList();

    @AfterEach
    void verifySmallSegmentsAndIntactStore() {
        assertThat(fixture.store.list("log/", null).join().entries())
                .isNotEmpty()
                .allMatch(entry -> entry.size() < 512 << 10);
        environment.runFor(Duration.ofMinutes(4));
        assertThat(environment
                        .await(Fsck.checkStore(fixture.store, environment))
                        .findings())
                .isEmpty();
    }

    @Test
    void manyTinyBlocksAreUploadedAddedAndRemoved() {
        addition.getCommitBuilder()
                .addChanges(fixture.newCommit("other")
                        .getCommitBuilder()
                        .getChangesBuilder(0)
                        .setTable("other"));
        assertThat(leader.execute(addition).getFailure().getCode()).isEqualTo(FailureCode.UPLOAD_REQUIRED);

        assertThat(leader.execute(leader.uploadBlocks(addition)).getReceipt().getAddedBlockCount())
                .isEqualTo(BLOCK_COUNT + 1);
        assertThat(leader.execute(newRemoval(1, BLOCK_COUNT)).getReceipt().getVersion())
                .isEqualTo(2);

        assertThat(leader.listHashes(1)).isEqualTo(hashes);
        assertThat(leader.listHashes(2)).isEmpty();
    }

    @Test
    void removalThatIsRefusedInItsLastStepHasNoEffectOnLaterVersions() {
        leader.execute(leader.uploadBlocks(addition));

        assertThat(leader.execute(newRemoval(1, BLOCK_COUNT + 1)).getFailure().getCode())
                .isEqualTo(FailureCode.BLOCK_NOT_FOUND);
        assertThat(leader.listHashes(1)).isEqualTo(hashes);

        leader.execute(newRemoval(1, 1));
        assertThat(leader.listHashes(2)).isEqualTo(hashes.subList(1, BLOCK_COUNT));
    }

    /** An older index file holds the undone removal in version 2, and a newer one the real removal in version 4. */
    @Test
    void undoneRemovalDoesNotReleaseTheBlocksOfARetainedVersion() {
        leader.execute(leader.uploadBlocks(addition));
        assertThat(leader.execute(newRemoval(1, BLOCK_COUNT + 1)).hasFailure()).isTrue();
        environment.runFor(Duration.ofMinutes(1));
        leader.execute(fixture.newCommit());
        leader.execute(fixture.newCommit());
        assertThat(leader.execute(newRemoval(1, BLOCK_COUNT)).getReceipt().getVersion())
                .isEqualTo(4);
        environment.runFor(Duration.ofMinutes(1));

        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(3)));
        environment.runFor(Duration.ofMinutes(4));

        assertThat(leader.listHashes(3)).hasSize(BLOCK_COUNT).isEqualTo(hashes);
        assertThat(leader.execute(fixture.newCommit()).hasReceipt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyTheSameRemovalContinuesAfterFailover(int firstBlockId) {
        leader.execute(leader.uploadBlocks(addition));
        ShardFixture.TestNode successor = replaceLeaderDuring(newRemoval(1, BLOCK_COUNT - 1));
        assertThat(successor.listHashes(successor.readLatestVersion())).isEqualTo(hashes);

        successor.execute(newRemoval(firstBlockId, BLOCK_COUNT - 1));

        assertThat(successor.listHashes(2)).containsExactly(hashes.get(firstBlockId == 1 ? BLOCK_COUNT - 1 : 0));
    }

    @Test
    void interruptedAdditionDoesNotReferenceItsReclaimedUpload() {
        ShardFixture.TestNode successor = replaceLeaderDuring(leader.uploadBlocks(addition));
        environment.runFor(Duration.ofMinutes(4));
        assertThat(fixture.listKeys("data/")).isEmpty();
        verifySmallSegmentsAndIntactStore();

        assertThat(successor
                        .execute(successor.uploadBlocks(addition))
                        .getReceipt()
                        .getVersion())
                .isEqualTo(1);

        assertThat(successor.listHashes(1)).isEqualTo(hashes);
    }

    @Test
    void stagedDigestIsCheckedAfterAnEarlierCommitHasVerifiedTheJournal() {
        leader.execute(leader.uploadBlocks(addition));
        TestTransaction transaction = new TestTransaction(fixture, leader);
        transaction.stageBatch(leader, 0, "staged");
        List<Long> removedIds =
                newRemoval(1, BLOCK_COUNT).getCommit().getChanges(0).getRemovedBlockIdsList();
        Request.Builder commit = transaction.newCommit(1, "staged");
        Request.Builder other = transaction.newCommit(1, "other");
        commit.getCommitBuilder().getChangesBuilder(0).addAllRemovedBlockIds(removedIds);
        other.getCommitBuilder().getChangesBuilder(0).addAllRemovedBlockIds(removedIds);
        ShardFixture.TestNode successor = replaceLeaderDuring(commit);

        assertThat(successor.execute(other).getFailure().getCode()).isEqualTo(FailureCode.JOURNAL_MISMATCH);
        assertThat(successor.readLatestVersion()).isEqualTo(1);
    }

    @Test
    void formatCheckCoversTheStepsOfAnEarlierCommit() {
        TestTransaction transaction = new TestTransaction(fixture, leader);
        int batchSize = 1000;
        String[] blocks =
                IntStream.range(0, BLOCK_COUNT).mapToObj(Integer::toString).toArray(String[]::new);
        for (int index = 0; index < BLOCK_COUNT / batchSize; index++) {
            Request.Builder stage =
                    transaction.newStage(index, Arrays.copyOfRange(blocks, index * batchSize, (index + 1) * batchSize));
            if (index > 0) {
                stage.getStageBatchBuilder()
                        .getBatchBuilder()
                        .getChangesBuilder(0)
                        .getFormatCheckBuilder()
                        .addColumnHashes(1);
            }
            assertThat(leader.execute(leader.uploadBlocks(stage)).hasFailure()).isFalse();
        }
        ShardFixture.TestNode successor = replaceLeaderDuring(transaction.newCommit(BLOCK_COUNT / batchSize, blocks));
        Request.Builder typedCommit = transaction.newCommit(BLOCK_COUNT / batchSize, blocks);
        typedCommit
                .getCommitBuilder()
                .getChangesBuilder(0)
                .getFormatCheckBuilder()
                .addColumnHashes(1);

        assertThat(successor.execute(typedCommit).getFailure().getCode()).isEqualTo(FailureCode.JOURNAL_MISMATCH);
    }

    private ShardFixture.TestNode replaceLeaderDuring(Request.Builder commit) {
        leader.shard.executeAsLeader(commit.build());
        environment.runFor(Duration.ofMillis(35));
        leader.connection.holdRequests(".*");
        return fixture.startLeader();
    }

    private Request.Builder newRemoval(long firstBlockId, int blockCount) {
        Request.Builder removal = fixture.newCommit();
        LongStream.range(firstBlockId, firstBlockId + blockCount)
                .forEach(removal.getCommitBuilder().getChangesBuilder(0)::addRemovedBlockIds);
        return removal;
    }
}
