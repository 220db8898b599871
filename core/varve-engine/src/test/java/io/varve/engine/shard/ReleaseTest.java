package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Restore;
import io.varve.storage.ListPage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseTest {
    private ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private TestNode leader = fixture.startLeaderWithDatabase();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restoresAndDropsLargeDatabaseInSmallSegments(long seed) {
        fixture = new ShardFixture(seed, EngineOptions.DEFAULT);
        leader = fixture.startLeaderWithDatabase();
        for (int index = 0; index < 10; index++) {
            leader.execute(leader.uploadBlocks(fixture.newCommit(
                    IntStream.range(0, 5000).mapToObj(Integer::toString).toArray(String[]::new))));
        }
        Request.Builder truncation = fixture.newCommit();
        truncation.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        leader.execute(truncation);
        fixture.environment.runFor(Duration.ofMinutes(2));
        long indexBytes = listSizes("shards/0/index/", List.of()).sum();
        List<String> oldSegments = fixture.listSlotKeys();

        assertThat(leader.execute(fixture.newRequest()
                                .setRestore(Restore.newBuilder().setVersion(10)))
                        .hasReceipt())
                .isTrue();
        assertThat(listSizes("log/", oldSegments).sum()).isBetween(1L, 1000L);

        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        for (int second = 0; second < 180; second++) {
            fixture.environment.runFor(Duration.ofSeconds(1));
            assertThat(listSizes("log/", oldSegments)).allMatch(size -> size < 64 << 10);
        }
        assertThat(fixture.readRoot().manifest().getRunsList().stream()
                        .flatMap(run -> run.getSectionsList().stream())
                        .mapToLong(section -> section.getLayout().getPagesSize())
                        .sum())
                .isLessThan(indexBytes / 50);
        assertThat(listSizes("", List.of()).sum()).isLessThan(indexBytes / 50);
    }

    @Test
    void doesNotRepackCorruptObject() {
        leader.execute(fixture.newCommit("retained", "expired"));
        fixture.environment.runFor(Duration.ofMinutes(1));
        String key = leader.locateFirstBlock();
        Request.Builder removal = fixture.newCommit();
        removal.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(2);
        leader.execute(removal);

        flipFirstBit(key);
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(2)));
        fixture.environment.runFor(Duration.ofMinutes(2));
        assertThat(fixture.listKeys("pack/")).contains(key);

        flipFirstBit(key);
        fixture.environment.runFor(Duration.ofMinutes(2));
        assertThat(fixture.listKeys("pack/")).doesNotContain(key);
        assertThat(leader.readTable(2)).containsExactly("retained");
    }

    /** Release 0.3.0 accepted this commit. The fixture does not validate it. */
    @Test
    void releasesBlocksThatWereStagedForDroppedTable() {
        leader.execute(fixture.newCommit());
        TestTransaction transaction = new TestTransaction(fixture, leader);
        transaction.stageBatch(leader, 0, "staged");
        Request.Builder commit = transaction.newCommit(1, "staged");
        commit.getCommitBuilder().getChangesBuilder(0).setDrop(true);
        long version = leader.execute(commit).getReceipt().getVersion();
        fixture.environment.runFor(Duration.ofMinutes(5));
        assertThat(fixture.listKeys("data/")).hasSize(1);
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(version)));
        fixture.environment.runFor(Duration.ofMinutes(5));
        assertThat(fixture.listKeys("data/")).isEmpty();
    }

    private void flipFirstBit(String key) {
        byte[] bytes = fixture.readObject(key);
        bytes[0] ^= 1;
        fixture.replaceObject(key, bytes);
    }

    private LongStream listSizes(String prefix, List<String> excludedKeys) {
        return fixture.store.list(prefix, null).join().entries().stream()
                .filter(entry -> !excludedKeys.contains(entry.key()))
                .mapToLong(ListPage.Entry::size);
    }
}
