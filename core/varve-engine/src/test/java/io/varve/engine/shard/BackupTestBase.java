package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupOptions;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.DropDatabase;
import io.varve.storage.ObjectStore;
import io.varve.testkit.Testbed;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shard with one database, and a store for its backup. */
abstract class BackupTestBase {
    final ShardFixture fixture = new ShardFixture(1, ClusterBackupTest.OPTIONS);
    final TestNode leader = fixture.startLeaderWithDatabase();
    final Testbed backupTestbed = ClusterBackupTest.newTestbed(fixture);

    void dropDatabase(String name) {
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase(name)
                                .setDropDatabase(DropDatabase.getDefaultInstance()))
                        .hasReceipt())
                .isTrue();
        fixture.environment.runFor(Duration.ofMinutes(1));
    }

    BackupReport createBackup(String scope) {
        return fixture.environment.await(
                startBackup(fixture, fixture.connectStore(), backupTestbed.connectStore("backup"), scope));
    }

    /** Returns the {@link BackupOptions#trustsDestination} of the test's backups. */
    boolean trustsDestination() {
        return true;
    }

    CompletableFuture<BackupReport> startBackup(
            ShardFixture cluster, ObjectStore source, ObjectStore destination, String scope) {
        BackupOptions options =
                new BackupOptions(/* adoptsBackup= */ false, /* omitsBranches= */ true, trustsDestination());
        return Backup.createBackup(source, "", options, destination, scope, cluster.environment, newProgress());
    }

    DatabaseRestore.PageSender newPageSender(int maxPageCount) {
        return (database, page) -> {
            checkState(page.getIndex() < maxPageCount, "The restore was killed");
            return leader.startUpload(fixture.newRequest().setDatabase(database).setRestorePage(page))
                    .thenCompose(leader.shard::executeAsLeader)
                    .thenApply(response -> {
                        checkState(response.hasReceipt(), "%s", response);
                        return (int) response.getReceipt().getVersion();
                    });
        };
    }

    BackupReport restoreDatabase(String name, int maxPageCount) {
        String clusterId = HexFormat.of()
                .toHexDigits(fixture.environment
                        .await(ClusterIdentity.read(fixture.store, fixture.environment))
                        .orElseThrow()
                        .format()
                        .clusterId());
        return restoreDatabase(new DatabaseRestore.Destination(clusterId, name, newPageSender(maxPageCount)));
    }

    void restoreToOtherCluster(DatabaseRestore.PageSender sender) {
        restoreDatabase(new DatabaseRestore.Destination("other", null, sender));
    }

    BackupReport restoreDatabase(DatabaseRestore.Destination destination) {
        return fixture.environment.await(DatabaseRestore.restoreDatabase(
                backupTestbed.connectStore("restore"), DATABASE, destination, fixture.environment, newProgress()));
    }

    /** Returns a cluster on a copy of the store, which has the same cluster id. */
    ShardFixture copyStore() {
        ShardFixture copy =
                new ShardFixture(7, ClusterBackupTest.OPTIONS, Maps.toMap(fixture.listPrefix(""), fixture::readObject));
        copy.environment.runFor(Duration.ofMinutes(10));
        return copy;
    }

    static Testbed copyBackup(Testbed original, Testbed copy) {
        ClusterBackupTest.readObjects(original).forEach((key, bytes) -> replaceObject(copy, key, bytes));
        return copy;
    }

    static void replaceObject(Testbed testbed, String key, byte[] bytes) {
        ObjectStore store = testbed.store().getObjects();
        store.delete(List.of(key)).join();
        store.putIfAbsent(key, ByteBuffer.wrap(bytes)).join();
    }
}
