package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreMigration;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.shard.Leadership;
import io.varve.engine.store.MigrationMark;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import io.varve.storage.ListPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R40: a store in the previous format is migrated while its nodes run, as they do after a pause. Shard 1 has never had a leader. */
final class StoreMigrationTest extends StreamTestBase {
    private static final String ROOT_KEY = ShardLayout.getRootKey(0);
    private static final ImmutableList<String> ZONE_URIS = SimulatedZones.URIS.subList(0, 3);

    StoreMigrationTest() {
        first.process.kill();
        environment.await(ClusterIdentity.updateFooter(
                reader.store,
                footer -> CompletableFuture.completedFuture(
                        footer.toBuilder().clearMigratedFormatVersion().build())));
        objects.delete(List.of(RevisionRecord.getKey(0), RevisionRecord.getKey(1)))
                .join();
        for (ListPage.Entry entry : objects.list("", null).join().entries()) {
            replaceObject(entry.key(), OldReleaseStore.addToVersion(readObject(entry.key()), -1));
        }
    }

    @Test
    void oldLeaderCommitsNothingAfterMigration() {
        verifyOldLeaderIsFenced(startOldLeader("old", List.of()));
    }

    @Test
    void oldLeaderOfZonalLogCommitsNothingAfterMigration() {
        verifyOldLeaderIsFenced(startOldLeader("old", ZONE_URIS));
    }

    @Test
    void migrationNeedsOnlyTwoZones() {
        Host old = startOldLeader("old", ZONE_URIS);
        second.zoneConnections.get(0).holdRequests(".*");

        verifyOldLeaderIsFenced(old);
    }

    @Test
    void shardWithLostSegmentContinuesOnceItIsRestored() {
        Host old = startOldLeader("old", List.of());
        runSeconds(1);
        old.process.kill();
        Map<String, ByteBuffer> segments = Maps.toMap(listSegmentKeys(), this::readObject);
        objects.delete(List.copyOf(segments.keySet())).join();

        environment.await(startMigration(second));

        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.CORRUPT_DATA);
        segments.forEach(this::replaceObject);
        verifyNewLeaderContinuesAfter(1);
    }

    @Test
    void oldNodeTakesOverNoShardAfterMigration() {
        environment.await(startMigration(second));
        Host old = new Host("old", List.of(), OldReleaseStore::new);

        List<CompletableFuture<Leadership>> takeovers = List.of(old.startTakeover(0), old.startTakeover(1));
        runSeconds(30);

        assertThat(takeovers).allMatch(CompletableFuture::isCompletedExceptionally);
        // Releases before 0.4.0 read no revision record, so the root itself must stop them.
        assertThatThrownBy(() -> environment.await(old.shards.get(1).readLeadership()))
                .hasMessageContaining("has format version");
    }

    @Test
    void oldNodeThatTakesOverDuringMigrationIsFencedToo() {
        startOldLeader("old", List.of()).stepDown(0);
        Host successor = new Host("successor", List.of(), OldReleaseStore::new);
        successor.connection.holdRequests("put " + ROOT_KEY);
        CompletableFuture<Leadership> takeover = successor.startTakeover(0);
        runSeconds(1);
        second.connection.holdRequests("put " + ROOT_KEY);
        CompletableFuture<Void> migration = startMigration(second);
        runSeconds(1);
        successor.connection.releaseRequests();
        environment.await(takeover);
        assertThat(successor.commitBlock(0)).isEqualTo(2);

        second.connection.releaseRequests();
        environment.await(migration);

        assertThat(environment.await(successor.startCommit(0)).hasFailure()).isTrue();
        verifyNewLeaderContinuesAfter(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migrationSurvivesCrashAfterEachStoreRequest(boolean isZonal) {
        int crashCount = 0;
        for (boolean isComplete = false; !isComplete; crashCount++) {
            StoreMigrationTest scenario = new StoreMigrationTest();
            isComplete = scenario.crashMigration(crashCount, isZonal ? ZONE_URIS : List.of());
            scenario.checkInvariants();
        }

        assertThat(crashCount).isGreaterThan(15);
    }

    /** Returns whether the migration was complete before the crash. */
    private boolean crashMigration(int requestCount, List<String> logStores) {
        Host old = startOldLeader("old", logStores);
        Host crashed = new Host("crashed");
        CompletableFuture<Void> migration = startMigration(crashed);
        environment.runUntil(
                () -> migration.isDone() || crashed.connection.getRequestCount() > requestCount, Duration.ofMinutes(1));
        boolean isComplete = migration.isDone();
        crashed.process.kill();
        Response response = environment.await(old.startCommit(0));
        long acknowledgedVersion = response.hasReceipt() ? response.getReceipt().getVersion() : 1;
        assertThat(awaitVersion(reader.startStoreRead(0))).isGreaterThanOrEqualTo(acknowledgedVersion);

        environment.await(CompletableFuture.allOf(startMigration(second), startMigration(reader)));

        assertThat(environment.await(old.startCommit(0)).hasFailure()).isTrue();
        long version = awaitVersion(reader.startStoreRead(0));
        assertThat(version).isBetween(acknowledgedVersion, 2L);
        verifyNewLeaderContinuesAfter(version);
        return isComplete;
    }

    @Test
    void lateMigrationLeavesNewLeaderAlone() {
        startOldLeader("old", List.of());
        Host late = new Host("late");
        late.connection.holdRequests("put .*");
        CompletableFuture<Void> lateMigration = startMigration(late);
        runSeconds(1);
        environment.await(startMigration(second));
        second.takeOver(0);
        long epoch = second.shards.get(0).getStatus().epoch();

        late.connection.releaseRequests();
        environment.await(lateMigration);
        environment.await(startMigration(late));

        assertThat(second.commitBlock(0)).isEqualTo(2);
        runSeconds(5);
        assertThat(second.shards.get(0).getStatus().epoch()).isEqualTo(epoch);
    }

    @Test
    void storeWithoutRevisionRecordsIsReadableBeforeMigration() {
        assertThat(awaitVersion(reader.startStoreRead(0))).isZero();
        assertStoreIsIntact(0);
    }

    @Test
    void rootFromBeforeMigrationIsRefused() {
        ByteBuffer oldRoot = readObject(ROOT_KEY);
        environment.await(startMigration(second));

        replaceObject(ROOT_KEY, oldRoot);

        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getMessage())
                .contains("is an old copy");
    }

    @Test
    void lostRootStopsOnlyItsShard() {
        objects.delete(List.of(ROOT_KEY)).join();

        environment.await(startMigration(second));

        second.createDatabase(1);
        assertThat(second.commitBlock(1)).isOne();
        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.CORRUPT_DATA);
    }

    @Test
    void storeIsNotMarkedWhileARootCannotBeSwapped() {
        second.connection.holdRequests("put " + ShardLayout.getRootKey(1));

        startMigration(second);
        runSeconds(30);

        assertThat(environment.await(MigrationMark.readIsMigrated(reader.store)))
                .isFalse();
    }

    private Host startOldLeader(String name, List<String> logStores) {
        Host old = new Host(name, logStores, OldReleaseStore::new);
        old.holdCheckpoints();
        old.takeOver(0);
        assertThat(old.commitBlock(0)).isOne();
        return old;
    }

    private void verifyOldLeaderIsFenced(Host old) {
        environment.await(startMigration(second));

        assertThat(environment.await(old.startCommit(0)).hasFailure()).isTrue();
        assertThat(environment.await(old.startLeaderRead()).hasFailure()).isTrue();
        verifyNewLeaderContinuesAfter(1);
    }

    private void verifyNewLeaderContinuesAfter(long version) {
        assertThat(environment.await(MigrationMark.readIsMigrated(reader.store)))
                .isTrue();
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(version);
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(version + 1);
        assertStoreIsIntact(version + 1);
    }

    private CompletableFuture<Void> startMigration(Host host) {
        return StoreMigration.migrateStore(host.store, host.streams, 2);
    }
}
