package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogDamageTest {
    private static final int COMMIT_COUNT = 40;

    private final ShardFixture fixture =
            new ShardFixture(1, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofDays(1)));
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @ParameterizedTest
    @CsvSource({"0, 1", "13, 14", "38, 39", "3, 39"})
    void lostSegmentsAreRefusedUntilTheyAreRestored(int firstIndex, int endIndex) {
        List<List<String>> keysByCommit = commitBlocks(leader);
        fixture.environment.await(leader.shard.stepDown());

        assertLossIsRefused(keysByCommit.subList(firstIndex, endIndex).stream()
                .flatMap(List::stream)
                .toList());
    }

    @Test
    void lostLastSegmentOfEndedEpochIsRefused() {
        List<List<String>> keysByCommit = commitBlocks(leader);
        fixture.environment.await(leader.shard.stepDown());
        fixture.environment.await(fixture.startLeader().shard.stepDown());

        assertLossIsRefused(keysByCommit.get(COMMIT_COUNT - 1));
    }

    @Test
    void checkpointsResumeAfterDropOfBlockThatIsDamagedInItsSegment() {
        leader.execute(
                fixture.newRequest().setDatabase("other").setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.execute(fixture.newCommit("intact").setDatabase("other"));
        List<String> keys = commitBlocks(leader).get(1);

        leader.connection.holdRequests(".*");
        for (String key : keys) {
            byte[] bytes = fixture.readObject(key);
            bytes[0] ^= 1;
            fixture.replaceObject(key, bytes);
        }

        ShardFixture.TestNode successor = fixture.startLeader();
        successor.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        fixture.environment.runFor(Duration.ofMinutes(5));

        assertThat(fixture.readRoot().getCheckpoint()).isGreaterThan(COMMIT_COUNT);
        assertThat(successor.readTable("other", 1)).containsExactly("intact");
        assertThat(fixture.environment
                        .await(Fsck.checkStore(fixture.store, fixture.environment))
                        .findings())
                .isEmpty();
    }

    @Test
    void storeThatLostItsIdentityAndRootIsNotInitializedAgain() {
        fixture.environment.await(leader.shard.stepDown());
        fixture.store.delete(List.of("cluster", "shards/0/root")).join();
        List<String> expectedKeys = listAllKeys();

        assertThatThrownBy(() ->
                        fixture.environment.await(ClusterIdentity.readOrCreate(fixture.store, fixture.environment, 1)))
                .hasMessageContaining("'cluster'");
        assertThat(listAllKeys()).isEqualTo(expectedKeys);
    }

    private void assertLossIsRefused(List<String> lostKeys) {
        fixture.environment.runFor(Duration.ofSeconds(1));
        List<byte[]> objects = lostKeys.stream().map(fixture::readObject).toList();
        fixture.store.delete(lostKeys).join();
        List<String> expectedKeys = listAllKeys();

        assertThatThrownBy(() -> fixture.environment.await(fixture.startNode().startTakeover()))
                .hasMessageContaining("'" + lostKeys.get(0) + "'");
        Response response = fixture.startNode()
                .readFromStore(fixture.newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance()));
        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.CORRUPT_DATA);
        assertThat(fixture.environment
                        .await(Fsck.checkStore(fixture.store, fixture.environment))
                        .findings())
                .extracting(FsckReport.Finding::key)
                .containsExactly(lostKeys.get(0));
        fixture.environment.runFor(Duration.ofMinutes(2));
        assertThat(listAllKeys()).isEqualTo(expectedKeys);

        IntStream.range(0, lostKeys.size())
                .forEach(index -> fixture.replaceObject(lostKeys.get(index), objects.get(index)));
        assertThat(fixture.startLeader().readLatestVersion()).isEqualTo(COMMIT_COUNT);
    }

    /** Returns the keys that each commit created. */
    private List<List<String>> commitBlocks(ShardFixture.TestNode node) {
        // A late copy of an earlier segment must not count as a key of the first commit.
        fixture.environment.runFor(Duration.ofMillis(100));
        List<List<String>> keysByCommit = new ArrayList<>();
        for (int index = 0; index < COMMIT_COUNT; index++) {
            List<String> earlierKeys = listAllKeys();
            node.execute(fixture.newCommit("block-" + index));
            fixture.environment.runFor(Duration.ofMillis(100));
            keysByCommit.add(listAllKeys().stream()
                    .filter(key -> key.startsWith(StreamLayout.SLOT_PREFIX) && !earlierKeys.contains(key))
                    .sorted(Comparator.comparingInt(String::length))
                    .toList());
        }
        return keysByCommit;
    }

    /** Omits the stream records, because each candidate creates its own. */
    private List<String> listAllKeys() {
        return fixture.listPrefix("").stream()
                .filter(key -> !key.startsWith(StreamLayout.RECORD_PREFIX))
                .toList();
    }
}
