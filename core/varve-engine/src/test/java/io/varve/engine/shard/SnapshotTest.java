package io.varve.engine.shard;

import static io.varve.engine.shard.LedgerTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.index.IndexOptions;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private static final Duration SHORT_INTERVAL = Duration.ofMillis(20);

    private final ShardFixture fixture = new ShardFixture(
            3,
            EngineOptions.DEFAULT
                    .withCheckpointInterval(SHORT_INTERVAL)
                    .withSweepInterval(SHORT_INTERVAL)
                    .withIndex(IndexOptions.TINY));
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void everyVersionMatchesModelAcrossRemovalsTruncationsAndFailovers() {
        RandomGenerator random = new SplittableRandom(3);
        NavigableMap<Long, String> liveBlocks = new TreeMap<>();
        Map<Long, List<String>> expectedTables = new TreeMap<>();
        ShardFixture.TestNode current = leader;
        for (int index = 0; index < 150; index++) {
            Request.Builder commit = fixture.newCommit("block-" + index);
            TableChange.Builder change = commit.getCommitBuilder().getChangesBuilder(0);
            if (random.nextInt(25) == 0) {
                change.setTruncate(true);
                liveBlocks.clear();
            } else if (!liveBlocks.isEmpty() && random.nextBoolean()) {
                long blockId = List.copyOf(liveBlocks.keySet()).get(random.nextInt(liveBlocks.size()));
                change.addRemovedBlockIds(blockId);
                liveBlocks.remove(blockId);
            }
            current = index % 40 == 39 ? fixture.startLeader() : current;
            CommitReceipt receipt = current.execute(commit).getReceipt();
            liveBlocks.put(receipt.getFirstBlockId(), "block-" + index);
            expectedTables.put(receipt.getVersion(), List.copyOf(liveBlocks.values()));
        }

        ShardFixture.TestNode reader = fixture.startNode();
        assertThat(expectedTables)
                .hasSize(150)
                .allSatisfy((version, expected) ->
                        assertThat(reader.readTable(version)).isEqualTo(expected));
    }

    @Test
    void removingBlockTwiceIsRefusedWithoutEffect() {
        long blockId = leader.execute(fixture.newCommit("a")).getReceipt().getFirstBlockId();
        Supplier<Response> replacement = () -> {
            Request.Builder commit = fixture.newCommit("b");
            commit.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(blockId);
            return leader.execute(commit);
        };
        assertThat(replacement.get().hasReceipt()).isTrue();

        assertFailure(replacement.get(), FailureCode.BLOCK_NOT_FOUND);
        assertThat(leader.readTable(leader.readLatestVersion())).containsExactly("b");
    }

    @Test
    void tablePreconditionIgnoresOtherTables() {
        leader.execute(fixture.newCommit("a"));
        Function<String, Response> commitIfUnchanged = table -> {
            Request.Builder commit = fixture.newCommit("b");
            commit.getCommitBuilder()
                    .getTablesUnchangedBuilder()
                    .setSinceVersion(0)
                    .addTables(table);
            return leader.execute(commit);
        };

        assertFailure(commitIfUnchanged.apply(ShardFixture.TABLE), FailureCode.VERSION_CONFLICT);
        assertThat(commitIfUnchanged.apply("other").getReceipt().getVersion()).isEqualTo(2);
    }

    @Test
    void recreatedDatabaseContinuesVersionsAndHidesOldData() {
        leader.execute(fixture.newCommit("old"));
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        assertFailure(leader.execute(fixture.newCommit("lost")), FailureCode.DATABASE_NOT_FOUND);

        Response created = leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.execute(fixture.newCommit("new"));

        assertThat(created.getReceipt().getVersion()).isEqualTo(2);
        assertThat(leader.readTable(3)).containsExactly("new");
        assertThat(leader.execute(fixture.newRequest()
                                .setListTables(ListTables.newBuilder().setVersion(2)))
                        .getTablePage()
                        .getTablesList())
                .isEmpty();
        assertFailure(
                leader.execute(fixture.newRequest()
                        .setGetSnapshot(GetSnapshot.newBuilder().setVersion(1))),
                FailureCode.VERSION_NOT_FOUND);
    }

    @Test
    void historyAndSearchByTimeAgreeWithReceipts() {
        List<CommitReceipt> receipts = Stream.generate(
                        () -> leader.execute(fixture.newCommit()).getReceipt())
                .limit(70)
                .toList();

        for (CommitReceipt receipt : receipts) {
            assertThat(findVersionAsOf(receipt.getCommitTimeMs())).isEqualTo(receipt.getVersion());
            assertThat(findVersionAsOf(receipt.getCommitTimeMs() - 1)).isEqualTo(receipt.getVersion() - 1);
        }
        assertThat(listVersions(ListHistory.newBuilder().setLimit(3))).containsExactly(70L, 69L, 68L);
        assertThat(listVersions(ListHistory.newBuilder().setLimit(3).setOldestFirst(true)))
                .containsExactly(0L, 1L, 2L);
        assertThat(listVersions(ListHistory.newBuilder().setMinVersion(4).setMaxVersion(5)))
                .containsExactly(5L, 4L);
    }

    @Test
    void refusesCommitAfterLaterRestore() {
        leader.execute(fixture.newRequest().setRestore(Restore.newBuilder().setVersion(0)));
        Request.Builder refused = fixture.newCommit();
        refused.getCommitBuilder().setMaxRestoreVersion(0);
        Request.Builder accepted = fixture.newCommit();
        accepted.getCommitBuilder().setMaxRestoreVersion(1);

        assertThat(leader.execute(refused).getFailure().getCode()).isEqualTo(FailureCode.VERSION_CONFLICT);
        assertThat(leader.execute(accepted).getReceipt().getVersion()).isEqualTo(2);
    }

    @Test
    void selectsVersionByAge() {
        leader.execute(fixture.newCommit());
        fixture.environment.runFor(Duration.ofSeconds(10));
        leader.execute(fixture.newCommit());

        assertThat(Stream.of(0, 5000)
                        .map(ageMillis -> leader.execute(fixture.newRequest()
                                        .setGetSnapshot(GetSnapshot.newBuilder().setAsOfAgeMs(ageMillis)))
                                .getSnapshot()
                                .getVersion()))
                .containsExactly(2L, 1L);
    }

    @Test
    void reportsTimeOfAge() {
        long startMillis = fixture.environment.currentTimeMillis();
        long ageTimeMillis = leader.execute(fixture.newRequest()
                        .setGetSnapshot(GetSnapshot.newBuilder().setAsOfAgeMs(0)))
                .getSnapshot()
                .getAgeTimeMs();

        assertThat(ageTimeMillis).isBetween(startMillis, fixture.environment.currentTimeMillis());
    }

    private long findVersionAsOf(long timeMillis) {
        return leader.execute(fixture.newRequest()
                        .setGetSnapshot(GetSnapshot.newBuilder().setAsOfTimeMs(timeMillis)))
                .getSnapshot()
                .getVersion();
    }

    private List<Long> listVersions(ListHistory.Builder list) {
        return leader.execute(fixture.newRequest().setListHistory(list)).getHistoryPage().getManifestsList().stream()
                .map(Manifest::getVersion)
                .toList();
    }
}
