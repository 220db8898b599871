package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableDescriptor;
import io.varve.protocol.v1.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations on a database whose history is much larger than its latest version. */
class LongHistoryTest {
    private final ShardFixture fixture = new ShardFixture(3, EngineOptions.DEFAULT);
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
    private final LongHistory history = new LongHistory(fixture, leader);

    @Test
    void listingsFindTheirOnlyEntryBehindManyTurnsOfSkippedOnes() {
        history.addDroppedTables(10_000);
        history.addRemovedBlocks(20_000);
        long version = leader.execute(fixture.newCommit("kept")).getReceipt().getVersion();
        Request.Builder listTables =
                fixture.newRequest().setListTables(ListTables.newBuilder().setVersion(version));

        assertThat(List.of(leader.execute(listTables), fixture.startNode().readFromStore(listTables)))
                .allSatisfy(response -> assertThat(response.getTablePage().getTablesList())
                        .extracting(TableDescriptor::getName)
                        .containsExactly(ShardFixture.TABLE));
        assertThat(leader.listHashes(version)).hasSize(1);
        assertThat(leader.readTable(version)).containsExactly("kept");
    }

    @Test
    void listingStopsAtItsDeadline() {
        history.addDroppedTables(10_000);
        Request.Builder listTables =
                fixture.newRequest().setListTables(ListTables.newBuilder().setVersion(history.getVersion()));
        ShardFixture.TestNode successor = startColdLeader();

        assertThat(successor.execute(listTables.setTimeoutMs(150)).getFailure().getMessage())
                .contains("timeout_ms");
    }

    @Test
    void lineageOfManyRollbacksKeepsExactlyTheCommitsBetweenThem() {
        List<String> expected = new ArrayList<>();
        for (int count = 0; count < 40; count++) {
            expected.add("kept" + count);
            leader.execute(fixture.newCommit("kept" + count));
            history.addRollbacks(count);
        }

        assertThat(leader.readTable(history.getVersion())).isEqualTo(expected);
    }

    @Test
    void pageOfLargeManifestsStartsAtTheOldest() {
        for (int count = 0; count < 10; count++) {
            Request.Builder commit = history.newTableCommit(0, Limits.MAX_TABLES_PER_COMMIT, TableChange.newBuilder());
            commit.getCommitBuilder()
                    .getChangesBuilderList()
                    .forEach(change -> change.setTable(change.getTable() + "x".repeat(240)));
            leader.execute(commit);
        }

        HistoryPage page = leader.execute(fixture.newRequest().setWatch(Watch.getDefaultInstance()))
                .getHistoryPage();

        assertThat(page.getManifestsList()).extracting(Manifest::getVersion).startsWith(1L, 2L, 3L);
        assertThat(page.getHasMore()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {4 << 10, Limits.MAX_TABLE_METADATA_BYTES})
    void truncationNeitherCopiesNorLosesTableMetadata(int metadataBytes) {
        ByteString metadata = ByteString.copyFrom(new byte[metadataBytes]);
        history.changeTables(0, 20, TableChange.newBuilder().setMetadata(metadata));
        leader.execute(history.newRestore(1));
        ShardFixture.TestNode successor = startColdLeader();

        long version = successor
                .execute(history.newTableCommit(
                        0, 20, TableChange.newBuilder().setTruncate(true).setExpectedMetadata(metadata)))
                .getReceipt()
                .getVersion();

        assertThat(fixture.environment
                        .await(successor.shard.readStatistics())
                        .orElseThrow()
                        .memoryTableBytes())
                .isLessThan(20 << 10);
        successor.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(version)));
        fixture.environment.runFor(Duration.ofMinutes(2));
        assertThat(successor
                        .execute(fixture.newRequest()
                                .setListTables(ListTables.newBuilder().setVersion(version)))
                        .getTablePage()
                        .getTablesList())
                .isNotEmpty()
                .allMatch(table -> table.getMetadata().equals(metadata));
    }

    private ShardFixture.TestNode startColdLeader() {
        fixture.environment.runFor(Duration.ofMinutes(1));
        ShardFixture.TestNode successor = fixture.startLeader();
        successor.connection.setFixedLatency(Duration.ofMillis(100));
        return successor;
    }
}
