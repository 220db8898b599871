package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.testkit.StoreConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FsckTest {
    private final ShardFixture fixture = new ShardFixture(
            1,
            EngineOptions.DEFAULT
                    .withCheckpointInterval(Duration.ofMillis(100))
                    .withSweepInterval(Duration.ofMillis(100)));
    private final TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void reportsEveryDeletedObjectAndEveryChangedByte() {
        leader.execute(fixture.newCommit("first", "second"));
        TestNode successor = fixture.startLeader();
        fixture.environment.runFor(Duration.ofSeconds(90));
        leader.connection.holdRequests(".*");
        successor.connection.holdRequests(".*");
        fixture.environment.runFor(Duration.ofSeconds(1));
        FsckReport healthy = checkStore();
        assertThat(healthy.findings()).isEmpty();
        assertThat(healthy.blockCount()).isEqualTo(2);
        assertThat(healthy.garbageObjectCount()).isZero();
        List<String> keys = fixture.listPrefix("").stream()
                .filter(key -> !key.equals("cluster"))
                .toList();
        assertThat(healthy.objectCount()).isEqualTo(keys.size());

        long missingBlockCount = 0;
        for (String key : keys) {
            ByteString original = ByteString.copyFrom(fixture.readObject(key));
            fixture.store.delete(List.of(key)).join();
            FsckReport report = checkStore();
            assertDamage(report, FsckReport.Kind.MISSING, key);
            missingBlockCount += report.missingBlockCount();
            // An index file can begin with sections that a merge has replaced.
            int firstOffset = key.contains("/index/") ? original.size() - ObjectFormat.TRAILER_BYTES : 0;
            for (int offset = firstOffset; offset < original.size(); offset++) {
                byte[] bytes = original.toByteArray();
                bytes[offset] ^= 1;
                fixture.replaceObject(key, bytes);
                assertDamage(checkStore(), FsckReport.Kind.CORRUPT, key);
            }
            fixture.replaceObject(key, original.toByteArray());
        }
        assertThat(missingBlockCount).isEqualTo(2);
    }

    @Test
    void separatesOrphansFromUploadsThatCanStillBeRegistered() {
        fixture.replaceObject("shards/0/data/7/abc", new byte[10]);
        fixture.replaceObject("shards/0/unknown", new byte[10]);
        fixture.replaceObject("shards/0/pack/0/17-trial-1", new byte[1]);

        FsckReport report = checkStore();

        assertThat(report.isDamaged()).isFalse();
        assertThat(report.pendingUploadCount()).isEqualTo(1);
        assertThat(report.orphanObjectCount()).isEqualTo(1);
        assertThat(report.findings()).extracting(FsckReport.Finding::key).containsExactly("shards/0/unknown");
    }

    @ParameterizedTest
    @ValueSource(strings = {"get .*/index/.*", "get log/.*", "list .*"})
    void findsNothingWhenTheLeaderReclaimsObjectsDuringTheCheck(String heldRequests) {
        leader.execute(fixture.newCommit("first"));
        fixture.environment.runFor(Duration.ofSeconds(2));
        StoreConnection connection = fixture.connectStore();
        connection.holdRequests(heldRequests);
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        for (int index = 0; index < 20; index++) {
            leader.execute(fixture.newCommit("block-" + index));
            fixture.environment.runFor(Duration.ofSeconds(1));
        }
        assertThat(check).isNotDone();
        connection.releaseRequests();

        FsckReport report = fixture.environment.await(check);

        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).isPositive();
    }

    @Test
    void findsNothingWhenBlockIsReleasedBeforeItIsRead() {
        leader.execute(fixture.newCommit("first"));
        fixture.environment.runFor(Duration.ofSeconds(10));
        String key = leader.locateFirstBlock();
        StoreConnection connection = fixture.connectStore();
        connection.holdRequests("get " + key);
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        fixture.environment.runFor(Duration.ofSeconds(2));
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        fixture.environment.runFor(Duration.ofSeconds(10));
        assertThat(fixture.listKeys("pack/")).doesNotContain(key);
        assertThat(check).isNotDone();
        connection.releaseRequests();

        assertThat(fixture.environment.await(check).findings()).isEmpty();
    }

    @Test
    void scanChangesItsSnapshotWhileMissingObjectIsLookedUp() {
        IntStream.range(0, 24).forEach(index -> replaceBlocks(100, List.of()));
        List<String> keptKeys = fixture.listKeys("data/");
        replaceBlocks(1, List.of());
        fixture.environment.runFor(Duration.ofSeconds(10));
        StoreConnection connection = fixture.connectStore();
        connection.holdRequests("get .*/data/.*");
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        fixture.environment.runFor(Duration.ofSeconds(10));
        replaceBlocks(
                1,
                LongStream.rangeClosed(1101, 2401)
                        .filter(id -> id % 2 == 1)
                        .boxed()
                        .toList());
        fixture.environment.runFor(Duration.ofSeconds(60));

        for (String regex : List.of("get (" + String.join("|", keptKeys) + ")", "get .*/data/.*")) {
            connection.releaseRequests(regex);
            connection.holdRequests("get .*/root|(?!" + regex + ")get .*/data/.*");
            fixture.environment.runFor(Duration.ofSeconds(2));
        }
        connection.releaseRequests();

        assertThat(fixture.environment.await(check).isDamaged()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsDamagedBlockAfterChangeOfSnapshot(boolean isBlockRemoved) {
        IntStream.range(0, 24).forEach(index -> replaceBlocks(100, List.of()));
        List<String> intactKeys = fixture.listKeys("data/");
        replaceBlocks(1, List.of());
        String damagedKey = fixture.listKeys("data/").stream()
                .filter(key -> !intactKeys.contains(key))
                .findFirst()
                .orElseThrow();
        byte[] bytes = ByteString.copyFrom(fixture.readObject(damagedKey)).toByteArray();
        bytes[0] ^= 1;
        fixture.replaceObject(damagedKey, bytes);
        fixture.environment.runFor(Duration.ofSeconds(10));
        StoreConnection connection = fixture.connectStore();
        connection.holdRequests("get .*/data/.*");
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        fixture.environment.runFor(Duration.ofSeconds(10));

        // This repacks the other objects, and replaces the index files of the first snapshot.
        replaceBlocks(
                1,
                LongStream.rangeClosed(1, 2400)
                        .filter(id -> id % 2 == 1)
                        .boxed()
                        .toList());
        if (isBlockRemoved) {
            Request.Builder removal = fixture.newCommit();
            removal.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(2401);
            assertThat(leader.execute(removal).hasReceipt()).isTrue();
        }
        fixture.environment.runFor(Duration.ofSeconds(60));
        assertThat(fixture.listKeys("data/")).contains(damagedKey).doesNotContainAnyElementsOf(intactKeys);
        connection.releaseRequests();

        assertDamage(fixture.environment.await(check), FsckReport.Kind.CORRUPT, damagedKey);
    }

    @Test
    @Tag("slow")
    void slowCheckEndsWhileVersionsExpire() {
        int liveBlockCount = 2400;
        IntStream.range(0, liveBlockCount / 100).forEach(index -> replaceBlocks(100, List.of()));
        EventLoop eventLoop = fixture.environment.newEventLoop();
        ObjectStore connection = new ForwardingObjectStore(fixture.connectStore()) {
            @Override
            public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
                long delayMillis = key.contains("/data/")
                        ? fixture.environment.getRandom().nextLong(4000, 8000)
                        : key.endsWith("/root") ? 300 : 0;
                return CompletableFuture.completedFuture(range)
                        .thenComposeAsync(
                                delayed -> super.get(key, delayed),
                                task -> eventLoop.schedule(
                                        Duration.ofMillis(delayMillis).toNanos(), task));
            }
        };
        CompletableFuture<FsckReport> check = Fsck.checkStore(connection, fixture.environment);
        for (long firstId = 1; !check.isDone() && firstId < 4L * liveBlockCount; firstId += 100) {
            replaceBlocks(100, LongStream.range(firstId, firstId + 100).boxed().toList());
        }

        assertThat(check).succeedsWithin(Duration.ZERO).matches(report -> !report.isDamaged());
    }

    /** The blocks' metadata is large, so that a scan has several pages. */
    private void replaceBlocks(int addedCount, List<Long> removedIds) {
        Request.Builder commit =
                fixture.newCommit(Collections.nCopies(addedCount, "row").toArray(String[]::new));
        TableChange.Builder change = commit.getCommitBuilder().getChangesBuilder(0);
        change.addAllRemovedBlockIds(removedIds);
        change.getAddedBlocksBuilderList().forEach(block -> block.setMetadata(ByteString.copyFrom(new byte[16_000])));
        assertThat(leader.execute(leader.uploadBlocks(commit)).hasReceipt()).isTrue();
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        fixture.environment.runFor(Duration.ofMillis(500));
    }

    private static void assertDamage(FsckReport report, FsckReport.Kind kind, String key) {
        assertThat(report.isDamaged()).as(key).isTrue();
        assertThat(report.findings())
                .singleElement()
                .matches(finding -> finding.kind() == kind && key.matches(finding.key() + "(-\\d)?"));
    }

    private FsckReport checkStore() {
        return fixture.environment.await(Fsck.checkStore(fixture.store, fixture.environment));
    }
}
