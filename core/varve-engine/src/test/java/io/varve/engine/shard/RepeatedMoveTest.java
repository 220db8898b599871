package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import io.varve.protocol.v1.SnapshotDescriptor;
import io.varve.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R19 and R88: what the earlier life of a name may remove from a tenant that is moved to it. */
class RepeatedMoveTest {
    private static final Duration RETENTION = Duration.ofMinutes(2);

    private final TenantCluster first = new TenantCluster(1, ClusterBackupTest.OPTIONS);
    private final TenantCluster second = new TenantCluster(2, ClusterBackupTest.OPTIONS);

    enum Predecessor {
        DROPPED_COPY,
        FORMER_SOURCE,
        DROPPED_SOURCE
    }

    RepeatedMoveTest() {
        first.createDatabase();
        first.commit(first.newCommit("one"));
        first.commit(first.newCommit("two"));
    }

    @ParameterizedTest
    @EnumSource
    void delayedRemovalSparesTenantThatWasMovedAtTheSameVersion(Predecessor predecessor) {
        boolean isCopy = predecessor == Predecessor.DROPPED_COPY;
        TenantCluster source = isCopy ? first : second;
        TenantCluster target = isCopy ? second : first;
        if (isCopy) {
            second.updateDatabase(first.createBackup(), DATABASE);
        } else {
            moveTenant(first, second);
        }
        SnapshotDescriptor seen = readSnapshot(target);
        if (predecessor != Predecessor.FORMER_SOURCE) {
            target.dropDatabase(DATABASE);
        }

        target.updateDatabase(source.createBackup(), DATABASE);
        moveTenant(source, target);

        assertRemovalsRefused(target, seen.getVersion(), seen.getImportId());
        assertRemovalsRefused(target, seen.getVersion(), 0);
        SnapshotDescriptor current = readSnapshot(target);
        target.commit(target.newCommit("three"));
        assertRemovalsRefused(target, seen.getVersion(), 0);
        listRemovals(target, current.getVersion(), current.getImportId()).forEach(target::commit);
    }

    @Test
    void removalOfACopySparesItsLaterCommits() {
        second.updateDatabase(first.createBackup(), DATABASE);
        moveTenant(first, second);
        second.commit(listRemovals(second, 2, 0).get(0));

        second.commit(second.newCommit("three"));

        assertRemovalsRefused(second, 2, 0);
        listRemovals(second, 3, 0).forEach(second::commit);
    }

    @Test
    void copyKeepsVersionsUntilItsSourceExpiresThem() {
        setRetention(first, RETENTION);
        second.updateDatabase(first.createBackup(), DATABASE);
        setRetention(first, Duration.ofDays(1));
        runClusters(RETENTION.multipliedBy(2));

        moveTenant(first, second);

        assertThat(second.leader.readTable(DATABASE, 1)).containsExactly("one");
    }

    @Test
    void moveBackIsRefusedIfTheFormerSourceLacksARetainedVersion() {
        setRetention(first, RETENTION);
        moveTenant(first, second);
        setRetention(second, Duration.ofDays(1));
        runClusters(RETENTION.multipliedBy(2));

        assertThatThrownBy(() -> moveTenant(second, first))
                .hasMessageContainingAll("UPDATE_REFUSED", "versions 0 to 1");

        first.dropDatabase(DATABASE);
        moveTenant(second, first);
        assertThat(first.leader.readTable(DATABASE, 1)).containsExactly("one");
    }

    @Test
    void moveBackAcceptsVersionsThatExpiredSinceTheBackup() {
        setRetention(first, RETENTION);
        moveTenant(first, second);
        second.setReadOnly(true);
        ObjectStore backup = second.createBackup();
        runClusters(RETENTION.multipliedBy(2));
        assertThat(first.execute(first.newRequest(DATABASE)
                                .setGetSnapshot(GetSnapshot.newBuilder().setVersion(1)))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.VERSION_EXPIRED);

        assertThat(first.updateDatabase(backup, DATABASE).isFinal()).isTrue();
    }

    private void runClusters(Duration duration) {
        List.of(first, second).forEach(cluster -> cluster.fixture.environment.runFor(duration));
    }

    private static void moveTenant(TenantCluster source, TenantCluster target) {
        source.setReadOnly(true);
        target.updateDatabase(source.createBackup(), DATABASE);
        target.setReadOnly(false);
    }

    private static void setRetention(TenantCluster cluster, Duration retention) {
        cluster.commit(cluster.newRequest(DATABASE)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setRetentionMs(retention.toMillis()))));
    }

    private static SnapshotDescriptor readSnapshot(TenantCluster cluster) {
        return cluster.execute(cluster.newRequest(DATABASE).setGetSnapshot(GetSnapshot.getDefaultInstance()))
                .getSnapshot();
    }

    private static void assertRemovalsRefused(TenantCluster cluster, long version, long importId) {
        assertThat(listRemovals(cluster, version, importId))
                .extracting(removal -> cluster.execute(removal).getFailure().getCode())
                .containsOnly(FailureCode.VERSION_CONFLICT);
    }

    /** Returns an expiry and a drop. */
    private static List<Request.Builder> listRemovals(TenantCluster cluster, long version, long importId) {
        return List.of(
                cluster.newRequest(DATABASE)
                        .setExpireVersions(ExpireVersions.newBuilder()
                                .setBeforeVersion(version)
                                .setObservedVersion(version)
                                .setObservedImportId(importId)),
                cluster.newRequest(DATABASE)
                        .setDropDatabase(DropDatabase.newBuilder()
                                .setObservedVersion(version)
                                .setObservedImportId(importId)));
    }
}
