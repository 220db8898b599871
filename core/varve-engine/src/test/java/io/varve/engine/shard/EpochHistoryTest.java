package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.log.EpochHistory;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.EpochPosition;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R44: a shard answers HISTORY_LOST exactly if its log lacks a position that the caller has seen. */
class EpochHistoryTest extends BackupTestBase {
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void leaderAndReaderReportLostPositionHoweverFarTheNewLogHasGrown(int laterCommitCount) {
        EpochPosition kept = commitBlock(fixture, leader);
        ShardFixture rolledBack = copyStore();
        EpochPosition lost = commitBlock(fixture, leader);

        TestNode successor = rolledBack.startLeader();
        for (int index = 0; index < laterCommitCount; index++) {
            commitBlock(rolledBack, successor);
        }
        TestNode reader = rolledBack.startNode();
        assertThat(successor.execute(newRead(kept)).hasSnapshot()).isTrue();
        assertThat(reader.readFromStore(newRead(kept)).hasSnapshot()).isTrue();
        assertThat(successor.shard.hasLostHistory()).isFalse();

        assertHistoryIsLost(successor.execute(newRead(lost)));
        assertHistoryIsLost(successor.execute(rolledBack.newCommit("refused").addWitnessedPositions(lost)));
        assertHistoryIsLost(reader.readFromStore(newRead(lost)));
        assertThat(successor.shard.hasLostHistory()).isTrue();
        assertThat(successor.readLatestVersion()).isEqualTo(1 + laterCommitCount);
    }

    @Test
    void suffixDistinguishesALostEpochFromTheOneThatRepeatsItsNumber() {
        ShardFixture rolledBack = copyStore();
        EpochPosition lost = commitBlock(fixture, fixture.startLeader());

        TestNode successor = rolledBack.startLeader();
        EpochPosition latest = lost;
        for (int index = 0; index < 10; index++) {
            latest = commitBlock(rolledBack, successor);
        }

        assertThat(latest.getEpoch()).isEqualTo(lost.getEpoch());
        assertThat(latest.getPosition()).isGreaterThan(lost.getPosition());
        assertHistoryIsLost(successor.execute(newRead(lost)));
    }

    @Test
    void releaseOfAnEpochWithoutDecisionsHidesNoLoss() {
        fixture.environment.runFor(Duration.ofMinutes(1));
        ShardFixture rolledBack = copyStore();
        EpochPosition lost = commitBlock(fixture, leader);

        TestNode idle = rolledBack.startLeader();
        idle.shard.observeEpoch(Long.MAX_VALUE);
        rolledBack.environment.runFor(Duration.ofSeconds(1));

        assertHistoryIsLost(rolledBack.startLeader().execute(newRead(lost)));
    }

    @Test
    void positionFromAReaderRevealsARollback() {
        ShardFixture rolledBack = copyStore();
        commitBlock(fixture, leader);
        EpochPosition seen = fixture.startNode().readFromStore(newRead()).getEpochPosition();

        assertHistoryIsLost(rolledBack.startLeader().execute(newRead(seen)));
    }

    @Test
    void deposedLeaderReportsNoLossOfItsSuccessorsPosition() {
        commitBlock(fixture, leader);
        leader.connection.holdRequests(".*");
        EpochPosition later = commitBlock(fixture, fixture.startLeader());

        CompletableFuture<Response> answer =
                leader.shard.executeAsLeader(newRead(later).build());
        fixture.environment.runFor(Duration.ofMillis(100));
        leader.connection.releaseRequests();

        assertThat(fixture.environment.await(answer).getFailure().getCode()).isEqualTo(FailureCode.NOT_LEADER);
        assertThat(leader.shard.hasLostHistory()).isFalse();
    }

    @Test
    void standbyThatIsBehindCatchesUpInPlaceOfAnAlarm() {
        TestNode standby = fixture.startNode();
        leader.standby = standby;
        commitBlock(fixture, leader);
        standby.readFromStore(newRead());
        commitBlock(fixture, leader);
        leader.standby = null;
        EpochPosition latest = commitBlock(fixture, leader);

        Request read = newRead(latest)
                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(1))
                .build();

        assertThat(fixture.environment.await(standby.shard.readAsStandby(read)).hasSnapshot())
                .isTrue();
        assertThat(standby.shard.hasLostHistory()).isFalse();
    }

    @Test
    void everyPositionStaysValidAcrossMoreEpochsThanTheHistoryHolds() {
        List<EpochPosition> positions = new ArrayList<>();
        TestNode current = leader;
        for (int index = 0; index < 2 * EpochHistory.MAX_EPOCH_COUNT; index++) {
            // Some epochs end before they write anything.
            positions.add(
                    index % 4 == 0 ? current.execute(newRead()).getEpochPosition() : commitBlock(fixture, current));
            if (index % 3 == 0) {
                fixture.environment.await(current.shard.stepDown());
            }
            current = fixture.startLeader();
        }

        TestNode reader = fixture.startNode();
        for (EpochPosition position : positions) {
            assertThat(current.execute(newRead(position)).hasSnapshot()).isTrue();
            assertThat(reader.readFromStore(newRead(position)).hasSnapshot()).isTrue();
        }
        EpochPosition latest = positions.get(positions.size() - 1);
        assertHistoryIsLost(
                current.execute(newRead(latest.toBuilder().setEpochSuffix(1).build())));
    }

    @Test
    void forgedPositionStopsNoOtherCaller() {
        EpochPosition seen = commitBlock(fixture, leader);

        for (long position : List.of(seen.getPosition() + 1000, -1L)) {
            assertHistoryIsLost(leader.execute(
                    newRead(seen.toBuilder().setPosition(position).build())));
        }

        assertThat(leader.execute(fixture.newCommit("next").addWitnessedPositions(seen))
                        .getEpochPosition()
                        .getEpoch())
                .isEqualTo(seen.getEpoch());
    }

    @Test
    void restoredClusterAcceptsItsOwnPositionsAlthoughItsEpochNumbersStartAgain() {
        for (int index = 0; index < 4; index++) {
            commitBlock(fixture, fixture.startLeader());
        }
        createBackup("");
        ShardFixture restored = ClusterBackupTest.restoreCluster(fixture, backupTestbed);
        TestNode first = restored.startLeader();
        EpochPosition seen = commitBlock(restored, first);

        assertThat(restored.startLeader().execute(newRead(seen)).hasSnapshot()).isTrue();
    }

    @Test
    void positionsAreNoPartOfARequestsContent() {
        Request.Builder tag = fixture.newRequest();
        tag.getCreateTagBuilder().setName("first").setVersion(0);
        EpochPosition seen = leader.execute(tag).getEpochPosition();

        assertThat(leader.execute(tag.addWitnessedPositions(seen)).getReplayed())
                .isTrue();
    }

    private static EpochPosition commitBlock(ShardFixture cluster, TestNode node) {
        Response response = node.execute(cluster.newCommit("block"));
        assertThat(response.hasReceipt() && response.hasEpochPosition())
                .as("%s", response)
                .isTrue();
        return response.getEpochPosition();
    }

    private Request.Builder newRead(EpochPosition... positions) {
        return fixture.newRequest()
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .addAllWitnessedPositions(List.of(positions));
    }

    private static void assertHistoryIsLost(Response response) {
        assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(FailureCode.HISTORY_LOST);
        assertThat(response.getFailure().getOutcomeClass()).isEqualTo(OutcomeClass.UNCERTAIN);
    }
}
