package io.varve.engine.shard;

import static io.varve.engine.shard.ClusterBackupTest.assertHealthy;
import static io.varve.engine.shard.ClusterBackupTest.invertBit;
import static io.varve.engine.shard.ClusterBackupTest.newProgress;
import static io.varve.engine.shard.ClusterBackupTest.readObjects;
import static io.varve.engine.shard.ClusterBackupTest.replaceTable;
import static io.varve.engine.shard.ClusterBackupTest.restoreCluster;
import static io.varve.engine.shard.ClusterBackupTest.startRestore;
import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupOptions;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup may reuse, replace and delete in its destination. */
@ParameterizedClass(name = "trustsDestination={0}")
@ValueSource(booleans = {false, true})
class BackupDestinationTest extends BackupTestBase {
    private final Map<String, Instant> creationTimesByUri = new HashMap<>();

    @Parameter
    boolean trustsDestination;

    @Override
    boolean trustsDestination() {
        return trustsDestination;
    }

    @ParameterizedTest
    @ValueSource(strings = {"/data/", "/pack/", "/index/"})
    void failsInsteadOfReusingADamagedObject(String directory) {
        leader.execute(leader.uploadBlocks(fixture.newCommit("uploaded")));
        leader.execute(fixture.newCommit("inline"));
        fixture.environment.runFor(Duration.ofMinutes(1));
        fixture.environment.await(leader.shard.stepDown());
        createBackup("");
        Map<String, byte[]> objects = new TreeMap<>(readObjects(backupTestbed));
        String key = Iterables.find(objects.keySet(), name -> name.contains(directory));
        byte[] bytes = objects.get(key);

        for (byte[] damaged : List.of(
                invertBit(bytes, directory.equals("/index/") ? bytes.length - 24 : 0),
                Arrays.copyOf(bytes, bytes.length / 2))) {
            replaceObject(backupTestbed, key, damaged);
            assertThatThrownBy(() -> createBackup("")).hasMessageContaining(key);
        }

        backupTestbed.store().getObjects().delete(List.of(key)).join();
        createBackup("");
        assertHealthy(restoreCluster(fixture, backupTestbed));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void publishesNothingAfterTheDestinationHasLostANewObject(String scope) {
        leader.execute(fixture.newCommit("first"));
        createBackup(scope);
        Set<String> earlierKeys = readObjects(backupTestbed).keySet();
        replaceTable(fixture, leader);

        CompletableFuture<BackupReport> backup =
                startBackup(fixture, fixture.connectStore(), backupTestbed.connectStore("backup"), scope);
        loseNextObjects(backupTestbed, key -> !earlierKeys.contains(key));

        assertThatThrownBy(() -> fixture.environment.await(backup)).hasMessageContaining("The destination has lost");
        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", 1)).containsExactly("first");
    }

    @ParameterizedTest
    @ValueSource(strings = {"streams/", "/data/", "/index/1-"})
    void restoreCreatesNoClusterAfterTheDestinationHasLostAnObject(String directory) {
        replaceTable(fixture, leader);
        createBackup("");
        Set<String> backupKeys = readObjects(backupTestbed).keySet();
        Testbed destination = ClusterBackupTest.newTestbed(fixture);

        CompletableFuture<BackupReport> restore =
                startRestore(fixture, backupTestbed, destination.connectStore("restore"));
        loseNextObjects(
                destination, key -> key.contains(directory) && !(key.contains("/index/") && backupKeys.contains(key)));

        assertThatThrownBy(() -> fixture.environment.await(restore)).hasMessageContaining("The destination has lost");
        assertThat(readObjects(destination)).doesNotContainKey("cluster");
    }

    @Test
    void interruptedRunKeepsTheFormatVersionOfThePublishedBackup() {
        leader.execute(fixture.newCommit("first"));
        createBackup("");
        ObjectStore objects = backupTestbed.store().getObjects();
        Supplier<StoredObject> headReader =
                () -> objects.get("backup", ByteRange.all()).join().orElseThrow();
        ObjectFormat format = ObjectFormat.detectFormat("backup", headReader.get());
        ByteBuffer oldHead = format.encodeInFormatVersion(
                "backup",
                ObjectType.BACKUP,
                format.decodeFooter("backup", headReader.get()).bytes(),
                2);
        objects.compareAndSwap("backup", headReader.get().token(), oldHead).join();
        String oldToken = headReader.get().token();
        ObjectStore destination = backupTestbed.connectStore("backup");
        CompletableFuture<?> run = startBackup(fixture, fixture.connectStore(), destination, "");

        while (headReader.get().token().equals(oldToken)) {
            fixture.environment.runFor(Duration.ofNanos(100_000));
        }

        assertThat(ObjectFormat.getFormatVersion("backup", headReader.get())).isEqualTo(2);
        fixture.environment.await(run);
        assertThat(ObjectFormat.getFormatVersion("backup", headReader.get())).isEqualTo(ObjectFormat.FORMAT_VERSION);
    }

    @Test
    void restoreThatLostItsMarkerTooCanRunAgain() {
        replaceTable(fixture, leader);
        createBackup("");
        Testbed destination = ClusterBackupTest.newTestbed(fixture);
        CompletableFuture<BackupReport> restore =
                startRestore(fixture, backupTestbed, destination.connectStore("restore"));
        loseNextObjects(destination, key -> key.contains("/data/"));
        loseNextObjects(destination, key -> true);
        assertThatThrownBy(() -> fixture.environment.await(restore)).hasMessageContaining("; run the command again");

        fixture.environment.await(startRestore(fixture, backupTestbed, destination.connectStore("rerun")));

        assertHealthy(new ShardFixture(7, ClusterBackupTest.OPTIONS, readObjects(destination)));
        assertThat(readObjects(destination)).doesNotContainKey("restore");
    }

    @ParameterizedTest
    @ValueSource(strings = {"shards/", "shards/0/root"})
    void repeatedRestoreFailsIfTheDestinationHasLostAShard(String lostPrefix) {
        replaceTable(fixture, leader);
        createBackup("");
        Testbed destination = ClusterBackupTest.newTestbed(fixture);
        Supplier<BackupReport> restore = () ->
                fixture.environment.await(startRestore(fixture, backupTestbed, destination.connectStore("restore")));
        assertThat(restore.get().copiedObjectCount()).isPositive();
        assertThat(restore.get().copiedObjectCount()).isZero();
        loseNextObjects(destination, key -> key.startsWith(lostPrefix));
        Set<String> keys = readObjects(destination).keySet();

        assertThatThrownBy(restore::get).hasMessageContainingAll("has lost", "shards/0/root");

        assertThat(readObjects(destination)).containsOnlyKeys(keys);
    }

    private void loseNextObjects(Testbed testbed, Predicate<String> filter) {
        fixture.environment.runUntil(
                () -> readObjects(testbed).keySet().stream().anyMatch(filter), Duration.ofMinutes(1));
        testbed.store()
                .getObjects()
                .delete(readObjects(testbed).keySet().stream().filter(filter).toList())
                .join();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void copyThatContinuesTheBackupDoesNotReplaceIt(String scope) {
        backUpFrom("s3://production/varve?region=eu-west-1", "monday", scope, /* adoptsBackup= */ false);

        assertThatThrownBy(() -> backUpFrom("s3://staging/varve", "monday", scope, /* adoptsBackup= */ false))
                .hasMessageContaining("holds a backup of 's3://production/varve");
        assertThatThrownBy(() -> backUpFrom("s3://production/varve", "tuesday", scope, /* adoptsBackup= */ false))
                .hasMessageContaining("another copy");
        backUpFrom("s3://production/varve/?endpoint=http://gateway:9000", "monday", scope, /* adoptsBackup= */ false);
    }

    @Test
    void movedStoreAdoptsTheBackupOnce() {
        backUpFrom("s3://old", "monday", "", /* adoptsBackup= */ false);
        backUpFrom("s3://new", "tuesday", "", /* adoptsBackup= */ true);
        backUpFrom("s3://new", "tuesday", "", /* adoptsBackup= */ false);

        assertThatThrownBy(() -> backUpFrom("s3://old", "monday", "", /* adoptsBackup= */ false))
                .hasMessageContaining("another copy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void laterCopyDoesNotReplaceABackupWithoutLocation(String scope) {
        creationTimesByUri.put("s3://production", Instant.ofEpochMilli(fixture.environment.currentTimeMillis()));
        fixture.environment.runFor(Duration.ofSeconds(5));
        createBackup(scope);
        creationTimesByUri.put("s3://rehearsal", Instant.ofEpochMilli(fixture.environment.currentTimeMillis()));

        for (String uri : List.of("s3://rehearsal", "azure://undated")) {
            assertThatThrownBy(() -> backUpFrom(uri, "tuesday", scope, /* adoptsBackup= */ false))
                    .hasMessageContaining("later copy");
        }
        backUpFrom("s3://production", "monday", scope, /* adoptsBackup= */ false);
    }

    private void backUpFrom(String uri, String fingerprint, String scope, boolean adoptsBackup) {
        final class Source extends ForwardingObjectStore implements FingerprintedStore {
            Source() {
                super(fixture.connectStore());
            }

            @Override
            public CompletableFuture<String> readFingerprint(String key) {
                return CompletableFuture.completedFuture(fingerprint);
            }

            @Override
            public CompletableFuture<Optional<Instant>> readWriteTime(String key) {
                return CompletableFuture.completedFuture(Optional.ofNullable(creationTimesByUri.get(uri)));
            }
        }
        fixture.environment.await(Backup.createBackup(
                new Source(),
                uri,
                new BackupOptions(adoptsBackup, /* omitsBranches= */ false, trustsDestination),
                backupTestbed.connectStore("backup"),
                scope,
                fixture.environment,
                newProgress()));
    }

    @Test
    void replacesEachDamagedPage() {
        leader.execute(fixture.newCommit("first"));
        createBackup(DATABASE);
        Maps.filterKeys(readObjects(backupTestbed), key -> key.startsWith("pages/"))
                .forEach((key, bytes) -> replaceObject(backupTestbed, key, invertBit(bytes, 0)));

        createBackup(DATABASE);

        restoreDatabase("copy", Integer.MAX_VALUE);
        assertThat(leader.readTable("copy", 1)).containsExactly("first");
    }

    @Test
    void resumedRestoreVerifiesItsEarlierCopies() {
        replaceTable(fixture, leader);
        createBackup("");
        Testbed destination = ClusterBackupTest.newTestbed(fixture);
        StoreConnection killed = destination.connectStore("killed");
        killed.holdRequests("put cluster");
        startRestore(fixture, backupTestbed, killed);
        fixture.environment.runFor(Duration.ofSeconds(5));
        String key = leader.locateFirstBlock();
        replaceObject(destination, key, invertBit(readObjects(destination).get(key), 0));

        assertThatThrownBy(() -> fixture.environment.await(
                        startRestore(fixture, backupTestbed, destination.connectStore("restore"))))
                .hasMessageContaining(key);
    }

    @ParameterizedTest
    @CsvSource({"'',0", "'',2", "'',5", DATABASE + ",0", DATABASE + ",2", DATABASE + ",5"})
    void copyOfTheStoreNeverReplacesTheBackupOfTheOriginal(String scope, int copyCommitCount) {
        ShardFixture copy = copyStore();
        leader.execute(fixture.newCommit("first"));
        leader.execute(fixture.newCommit("second"));
        createBackup(scope);
        TestNode copyLeader = copy.startLeader();
        IntStream.range(0, copyCommitCount).forEach(index -> copyLeader.execute(copy.newCommit("rehearsal")));
        Testbed destination = copyBackup(backupTestbed, ClusterBackupTest.newTestbed(copy));

        assertThatThrownBy(() -> copy.environment.await(
                        startBackup(copy, copy.connectStore(), destination.connectStore("backup"), scope)))
                .hasMessageContaining("use another URI");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void refusesADestinationThatAlsoHoldsACluster(String scope) {
        createBackup(scope);
        fixture.listPrefix("").forEach(key -> replaceObject(backupTestbed, key, fixture.readObject(key)));
        Set<String> keys = readObjects(backupTestbed).keySet();

        assertThatThrownBy(() -> createBackup(scope)).hasMessageContaining("holds a cluster");

        assertThat(readObjects(backupTestbed)).containsOnlyKeys(keys);
    }

    @Test
    void noNodeStartsOnAStoreThatAlsoHoldsABackup() {
        createBackup("");
        fixture.listPrefix("").forEach(key -> replaceObject(backupTestbed, key, fixture.readObject(key)));

        assertThatThrownBy(() -> fixture.environment.await(
                        ClusterIdentity.readOrCreate(backupTestbed.connectStore("node"), fixture.environment, 1)))
                .hasMessageContaining("backup");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void deletesNoObjectOfAStoreUnderItsPrefix(String scope) {
        createBackup(scope);
        List<String> foreignKeys = new ArrayList<>();
        for (String prefix : List.of(
                "shards/0/", "shards/0/data/1/", "shards/0/snapshot/", "shards/0/pack/", "pages/", "pages/a-1/")) {
            Iterables.concat(fixture.listPrefix(""), readObjects(backupTestbed).keySet())
                    .forEach(key -> foreignKeys.add(prefix + key));
        }
        foreignKeys.forEach(key -> replaceObject(backupTestbed, key, new byte[1]));

        createBackup(scope);

        assertThat(readObjects(backupTestbed).keySet()).containsAll(foreignKeys);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DATABASE})
    void onlyTheOriginalReplacesABackupWhoseVersionHasExpired(String scope) {
        ShardFixture copy = copyStore();
        leader.execute(fixture.newCommit("first"));
        createBackup(scope);
        TestNode copyLeader = copy.startLeader();
        IntStream.range(0, 3).forEach(index -> {
            replaceTable(copy, copyLeader);
            replaceTable(fixture, leader);
        });
        Testbed destination = copyBackup(backupTestbed, ClusterBackupTest.newTestbed(copy));

        assertThatThrownBy(() -> copy.environment.await(
                        startBackup(copy, copy.connectStore(), destination.connectStore("backup"), scope)))
                .hasMessageContaining("use another URI");
        assertThat(createBackup(scope).copiedObjectCount()).isPositive();
    }
}
