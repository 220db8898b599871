package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.RESTORED_ID;
import static io.varve.engine.shard.ShardFixture.SOURCE_ID;
import static io.varve.engine.shard.ShardFixture.issueIn;
import static io.varve.engine.shard.ShardFixture.receiveIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.ClusterRestore;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.AbortTransaction;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionHandle;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.Testbed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterBackupTest {
    static final EngineOptions OPTIONS = EngineOptions.DEFAULT
            .withCheckpointInterval(Duration.ofMillis(200))
            .withSweepInterval(Duration.ofMillis(500));

    private final ShardFixture source = new ShardFixture(1, OPTIONS);
    private final TestNode leader = source.startLeaderWithDatabase();
    private final Testbed backupTestbed = newTestbed(source);

    @Test
    void copiesOnlyNewObjects() {
        leader.execute(leader.uploadBlocks(source.newCommit("uploaded")));
        leader.execute(source.newCommit("settled").setIdempotencyKey("job"));
        source.environment.runFor(Duration.ofMinutes(1));
        createBackup();
        assertThat(createBackup().copiedObjectCount()).as("only the snapshot").isEqualTo(1);
        leader.execute(source.newCommit("unsettled"));
        createBackup();
        leader.execute(source.newCommit("same pack"));
        source.environment.runFor(Duration.ofMinutes(1));
        assertThat(createBackup().reusedObjectCount()).isGreaterThanOrEqualTo(2);
        leader.execute(source.newCommit("last"));
        createBackup();

        ShardFixture restored = restoreCluster(source, backupTestbed);
        TestNode node = restored.startLeader();
        assertThat(node.execute(restored.newCommit("settled").setIdempotencyKey("job"))
                        .getReplayed())
                .isTrue();
        node.execute(restored.newCommit("new"));
        restored.environment.runFor(Duration.ofMinutes(1));
        assertThat(node.readTable(1)).containsExactly("uploaded");
        assertThat(node.readTable(6)).containsExactly("uploaded", "settled", "unsettled", "same pack", "last", "new");
        assertHealthy(restored);
    }

    @Test
    void reportsUnknownRequestsAsUncertain() {
        Request.Builder known = issueIn(SOURCE_ID, source.newCommit("before"));
        leader.execute(receiveIn(SOURCE_ID, known));
        Request.Builder begin =
                issueIn(SOURCE_ID, source.newRequest()).setBeginTransaction(BeginTransaction.getDefaultInstance());
        leader.execute(receiveIn(SOURCE_ID, begin));
        createBackup();
        Request.Builder lost = issueIn(SOURCE_ID, source.newCommit("after")).setIdempotencyKey("job");
        assertThat(leader.execute(receiveIn(SOURCE_ID, lost)).hasReceipt()).isTrue();

        ShardFixture restored = restoreCluster(source, backupTestbed);
        TestNode node = restored.startLeader();
        assertThat(node.execute(receiveIn(RESTORED_ID, known)).getReplayed()).isTrue();
        for (Request.Builder request : List.of(
                lost,
                lost.clone().setResolve(Resolve.getDefaultInstance()),
                lost.clone().clearIdempotencyKey().setGetOutcome(GetOutcome.getDefaultInstance()),
                begin.clone().setResolve(Resolve.getDefaultInstance()),
                begin.clone().setIdempotencyKey("import").setResolve(Resolve.getDefaultInstance()),
                restored.newRequest()
                        .setIdempotencyKey("import")
                        .setResolve(Resolve.newBuilder().setTransactionId(begin.getRequestId())),
                restored.newRequest()
                        .setAbortTransaction(AbortTransaction.newBuilder()
                                .setTransaction(TransactionHandle.newBuilder().setId(begin.getRequestId()))))) {
            assertThat(node.execute(receiveIn(RESTORED_ID, request))
                            .getFailure()
                            .getCode())
                    .as("%s", request)
                    .isEqualTo(FailureCode.LEDGER_EXPIRED);
        }
        assertThat(node.execute(restored.newCommit("after").setIdempotencyKey("job"))
                        .getReceipt()
                        .getVersion())
                .isEqualTo(2);
    }

    @Test
    void reportsLostRequestsFromAClockThatIsAheadAsUncertain() {
        long leadMillis = Duration.ofHours(1).toMillis();
        createBackup();
        Request.Builder lost =
                issueIn(SOURCE_ID, source.newCommit("lost").setRequestId(generateId(source, leadMillis)));
        Request.Builder begin = issueIn(SOURCE_ID, source.newRequest().setRequestId(generateId(source, leadMillis)))
                .setBeginTransaction(BeginTransaction.getDefaultInstance());
        assertThat(leader.execute(receiveIn(SOURCE_ID, lost)).hasReceipt()).isTrue();
        leader.execute(receiveIn(SOURCE_ID, begin));
        ShardFixture restored = restoreCluster(source, backupTestbed);
        TestNode node = restored.startLeader();
        List<Request.Builder> requests = List.of(
                lost,
                lost.clone().setResolve(Resolve.getDefaultInstance()),
                lost.clone().setGetOutcome(GetOutcome.getDefaultInstance()),
                restored.newRequest()
                        .setAbortTransaction(AbortTransaction.newBuilder()
                                .setTransaction(TransactionHandle.newBuilder().setId(begin.getRequestId()))));

        // In the second round, the issue times are in the past.
        for (int round = 1; round <= 2; round++) {
            assertThat(requests)
                    .allSatisfy(request -> assertThat(node.execute(receiveIn(RESTORED_ID, request))
                                    .getFailure()
                                    .getCode())
                            .isEqualTo(FailureCode.LEDGER_EXPIRED));
            Request.Builder fresh =
                    issueIn(RESTORED_ID, restored.newCommit("new").setRequestId(generateId(restored, leadMillis)));
            assertThat(node.execute(receiveIn(RESTORED_ID, fresh)).getReceipt().getVersion())
                    .isEqualTo(round);
            restored.environment.runFor(Duration.ofMillis(2 * leadMillis));
        }
    }

    private static String generateId(ShardFixture fixture, long leadMillis) {
        return RequestId.generate(fixture.environment.currentTimeMillis() + leadMillis, fixture.environment.getRandom())
                .toString();
    }

    @Test
    void keepsThePreviousBackupWhenKilledAfterEachRequest() {
        createBackup();
        long publishedVersion = 0;
        boolean isDone = false;
        for (int requestCount = 1; !isDone; requestCount++) {
            long version = replaceTable(source, leader);
            source.environment.runFor(Duration.ofSeconds(2));
            StoreConnection killed = backupTestbed.connectStore("killed");
            isDone = killAfterRequests(source, killed, requestCount, startBackup(source, killed));

            ShardFixture restored = restoreCluster(source, backupTestbed);
            assertThat(restored.startNode().readLatestVersion()).isIn(publishedVersion, version);
            assertHealthy(restored);
            createBackup();
            publishedVersion = version;
        }
        assertThat(backupTestbed
                        .store()
                        .getObjects()
                        .list("shards/0/data/", null)
                        .join()
                        .entries())
                .hasSize(1);
    }

    @Test
    void resumesARestoreThatIsKilledAfterEachRequest() {
        replaceTable(source, leader);
        leader.execute(source.newCommit("inline"));
        createBackup();
        boolean isDone = false;
        for (int requestCount = 1; !isDone; requestCount++) {
            Testbed destination = newTestbed(source);
            StoreConnection killed = destination.connectStore("killed");
            killAfterRequests(source, killed, requestCount, startRestore(source, backupTestbed, killed));
            isDone = source.environment
                    .await(ClusterIdentity.read(destination.connectStore("node"), source.environment))
                    .isPresent();
            if (!isDone) {
                source.environment.await(startRestore(source, backupTestbed, destination.connectStore("restore")));
            }
            ShardFixture restored = openCopy(source, destination);
            assertThat(restored.startLeader().readTable(2)).containsExactly("replacement", "inline");
            assertHealthy(restored);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"get .*/index/.*", "get .*/data/.*", "get .*/pack/.*", "get log/.*"})
    void continuesWhenTheLeaderReclaimsItsSnapshot(String heldRequests) {
        replaceTable(source, leader);
        source.environment.runFor(Duration.ofMinutes(1));
        leader.execute(source.newCommit("inline"));
        StoreConnection connection = source.connectStore();
        connection.holdRequests(heldRequests);
        CompletableFuture<BackupReport> backup = Backup.createBackup(
                connection, backupTestbed.connectStore("backup"), "", source.environment, newProgress());
        source.environment.runFor(Duration.ofSeconds(2));
        long version = replaceTable(source, leader);
        source.environment.runFor(Duration.ofMinutes(1));
        assertThat(backup).isNotDone();
        connection.releaseRequests();
        source.environment.await(backup);

        ShardFixture restored = restoreCluster(source, backupTestbed);
        assertThat(restored.startNode().readTable(version)).containsExactly("replacement");
        assertHealthy(restored);
    }

    /** The deletions of so many batches go to an index file of the backup. */
    @Test
    void omitsALongJournal() {
        leader.execute(source.newCommit("settled"));
        TestTransaction transaction = new TestTransaction(source, leader);
        assertThat(source.environment.await(Futures.collectResults(IntStream.range(0, 1000)
                        .mapToObj(index -> leader.startUpload(transaction.newStage(index, "staged" + index))
                                .thenCompose(leader.shard::executeAsLeader))
                        .toList())))
                .noneMatch(Response::hasFailure);
        leader.execute(source.newCommit("unsettled"));

        for (int run = 1; run <= 2; run++) {
            createBackup();
            assertThat(readObjects(backupTestbed).keySet()).noneMatch(key -> key.contains("/data/"));
            assertThat(readObjects(backupTestbed).get("shards/0/snapshot/" + run))
                    .hasSizeLessThan(4 << 10);
        }

        ShardFixture restored = restoreCluster(source, backupTestbed);
        assertHealthy(restored);
        TestNode node = restored.startLeader();
        restored.environment.runFor(Duration.ofMinutes(1));
        assertThat(node.readTable(2)).containsExactly("settled", "unsettled");
        assertThat(node.execute(transaction.newCommit(0)).getFailure().getCode())
                .isEqualTo(FailureCode.LEDGER_EXPIRED);
        assertHealthy(restored);
    }

    @Test
    void refusesToPublishASupersededRun() {
        StoreConnection paused = backupTestbed.connectStore("paused");
        paused.holdRequests("put .*/snapshot/.*");
        CompletableFuture<BackupReport> superseded = startBackup(source, paused);
        source.environment.runFor(Duration.ofSeconds(2));
        long version = replaceTable(source, leader);
        createBackup();
        paused.releaseRequests();
        assertThatThrownBy(() -> source.environment.await(superseded)).hasMessageContaining("superseded");
        assertThat(restoreCluster(source, backupTestbed).startNode().readLatestVersion())
                .isEqualTo(version);
    }

    @Test
    void refusesToPublishInADestinationThatWasEmptied() {
        StoreConnection destination = backupTestbed.connectStore("backup");
        destination.holdRequests("put .*/snapshot/.*");
        CompletableFuture<BackupReport> backup = startBackup(source, destination);
        source.environment.runFor(Duration.ofSeconds(2));
        backupTestbed
                .store()
                .getObjects()
                .delete(List.copyOf(readObjects(backupTestbed).keySet()))
                .join();
        // MinIO confirms the swap of an absent key.
        destination.mapWriteReplies(reply -> new WriteResult.Applied("token", OptionalLong.empty()));
        destination.releaseRequests();

        assertThatThrownBy(() -> source.environment.await(backup)).hasMessageContaining("'backup' was deleted");
    }

    @Test
    void restoreThatLosesToANodeLeavesNoMarker() {
        createBackup();
        Testbed destination = newTestbed(source);
        StoreConnection connection = destination.connectStore("restore");
        connection.holdRequests("put restore");
        CompletableFuture<BackupReport> restore = startRestore(source, backupTestbed, connection);
        source.environment.runFor(Duration.ofSeconds(1));
        source.environment.await(ClusterIdentity.readOrCreate(destination.connectStore("node"), source.environment, 1));
        connection.releaseRequests();

        assertThatThrownBy(() -> source.environment.await(restore))
                .hasMessageContaining("A node has created a cluster");
        assertThat(readObjects(destination)).containsOnlyKeys("cluster", "shards/0/root", "revisions/0");
    }

    @Test
    void refusesDamagedObjectsAndUsedStores() {
        replaceTable(source, leader);
        String key = leader.locateFirstBlock();
        byte[] bytes = source.readObject(key);
        byte[] corruptBytes = bytes.clone();
        corruptBytes[0] ^= 1;
        source.replaceObject(key, corruptBytes);
        assertThatThrownBy(this::createBackup).hasMessageContaining(key);
        source.store.delete(List.of(key)).join();
        assertThatThrownBy(this::createBackup).hasMessageContaining(key);
        assertThatThrownBy(() -> restoreCluster(source, backupTestbed)).hasMessageContaining("no complete backup");

        source.replaceObject(key, bytes);
        createBackup();
        assertThatThrownBy(() -> source.environment.await(startBackup(source, source.store)))
                .hasMessageContaining("must be empty");
        assertThatThrownBy(() -> source.environment.await(startRestore(source, backupTestbed, source.store)))
                .hasMessageContaining("already holds a cluster");
    }

    @Test
    void neverCopiesADamagedIndexFile() {
        String key = writeIndexFile();
        byte[] bytes = source.readObject(key);
        for (int offset = 0; offset < bytes.length; offset += 37) {
            source.replaceObject(key, invertBit(bytes, offset));
            assertThatThrownBy(this::createBackup).as("offset %s", offset).hasMessageContaining(key);
        }
        source.replaceObject(key, bytes);
        createBackup();
        assertHealthy(restoreCluster(source, backupTestbed));
    }

    @Test
    void neverRestoresADamagedIndexFile() {
        String key = writeIndexFile();
        createBackup();
        ObjectStore backup = backupTestbed.store().getObjects();
        byte[] bytes = readObjects(backupTestbed).get(key);
        for (int offset = 0; offset < bytes.length; offset += 37) {
            backup.delete(List.of(key)).join();
            backup.putIfAbsent(key, ByteBuffer.wrap(invertBit(bytes, offset))).join();
            assertThatThrownBy(() -> restoreCluster(source, backupTestbed))
                    .as("offset %s", offset)
                    .hasMessageContaining(key);
        }
    }

    /** Release 0.2.0 could publish such a file, and a run reuses the files of the previous one. */
    @Test
    void verifiesTheIndexFilesOfAnUnverifiedBackup() {
        String key = writeIndexFile();
        createBackup();
        ObjectStore backup = backupTestbed.store().getObjects();
        StoredObject head = backup.get("backup", ByteRange.all()).join().orElseThrow();
        ObjectFormat format = ObjectFormat.detectFormat("backup", head);
        BackupFooter footer = format.decodeFooter("backup", head).parse(ObjectType.BACKUP, BackupFooter.parser());
        ByteString oldFooter = BackupFooter.newBuilder()
                .setStartedRun(footer.getStartedRun())
                .setPublishedRun(footer.getPublishedRun())
                .setShardCount(footer.getShardCount())
                .build()
                .toByteString();
        backup.delete(List.of("backup", key)).join();
        backup.putIfAbsent("backup", format.encodeObject("backup", ObjectType.BACKUP, List.of(), oldFooter))
                .join();
        backup.putIfAbsent(key, ByteBuffer.wrap(invertBit(source.readObject(key), 0)))
                .join();

        assertThatThrownBy(this::createBackup).hasMessageContaining(key);
        backup.delete(List.of(key)).join();
        createBackup();
        assertHealthy(restoreCluster(source, backupTestbed));
    }

    @Test
    void erasesTheIndexFilesThatCameFromTheBackup() {
        for (int count = 0; count < 3; count++) {
            source.environment.await(leader.shard.stepDown());
            source.environment.await(leader.startTakeover());
        }
        Request.Builder commit = source.newCommit("block");
        commit.getCommitBuilder().setMessage("secret message");
        leader.execute(commit);
        source.environment.runFor(Duration.ofSeconds(10));
        createBackup();
        ShardFixture restored = restoreCluster(source, backupTestbed);
        assertThat(findText(restored, "secret message")).isNotEmpty();

        TestNode node = restored.startLeader();
        node.execute(restored.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        restored.environment.runFor(Duration.ofMinutes(1));
        assertThat(node.execute(restored.newRequest().setGetErasure(GetErasure.getDefaultInstance()))
                        .getErasure()
                        .hasPendingPosition())
                .isFalse();
        assertThat(findText(restored, "secret message")).isEmpty();
    }

    @Test
    void initializesNoClusterInABackupOrAnUnfinishedRestore() {
        createBackup();
        Testbed databaseBackup = newTestbed(source);
        source.environment.await(Backup.createBackup(
                source.connectStore(),
                databaseBackup.connectStore("backup"),
                ShardFixture.DATABASE,
                source.environment,
                newProgress()));
        Testbed destination = newTestbed(source);
        StoreConnection killed = destination.connectStore("killed");
        killed.holdRequests("put streams/.*");
        startRestore(source, backupTestbed, killed);
        source.environment.runFor(Duration.ofSeconds(1));

        Map.of(backupTestbed, "holds a backup", databaseBackup, "holds a backup", destination, "unfinished restore")
                .forEach((testbed, message) -> assertThatThrownBy(() -> source.environment.await(
                                ClusterIdentity.readOrCreate(testbed.connectStore("node"), source.environment, 1)))
                        .hasMessageContaining(message));
        assertThat(readObjects(destination)).containsOnlyKeys("restore", "shards/0/root");
    }

    @Test
    void restoresTheSegmentsOfFormatVersion1() throws IOException {
        ShardFixture migrated =
                new ShardFixture(2, EngineOptions.DEFAULT, ShardFixture.readArchive("crashed-0.1.0.zip"));
        TestNode node = migrated.startLeader();
        while (migrated.readRoot().legacyCheckpoint() != null) {
            migrated.environment.runFor(Duration.ofSeconds(1));
        }
        Testbed testbed = newTestbed(migrated);
        migrated.environment.await(startBackup(migrated, testbed.connectStore("backup")));
        ShardFixture restored = restoreCluster(migrated, testbed);
        assertThat(restored.startLeader().readTable(42)).hasSize(42).isEqualTo(node.readTable(42));
        assertHealthy(restored);
    }

    /** Returns the key of the only index file, after the shard has become idle. */
    @Test
    void reportsALostCommitAsUncertainIfTheRestoringClockIsBehind() {
        createBackup();
        Request.Builder lost = source.newCommit("lost");
        leader.execute(lost);
        source.environment.runFor(Duration.ofSeconds(5));
        Testbed destination = restoreWithClockOffset(Duration.ofMinutes(-4));

        Response response =
                openCopy(source, destination).startLeader().execute(lost.setResolve(Resolve.getDefaultInstance()));
        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.LEDGER_EXPIRED);
    }

    @Test
    void runsNewRequestsAfterARestoreWithAClockThatIsFarAhead() {
        createBackup();
        ShardFixture restored = openCopy(source, restoreWithClockOffset(Duration.ofHours(8)));

        assertThat(restored.startLeader().execute(restored.newCommit("new")).hasReceipt())
                .isTrue();
    }

    @Test
    void finishesARestoreThatCouldNotDeleteItsMarker() {
        createBackup();
        Testbed destination = newTestbed(source);
        StoreConnection killed = destination.connectStore("killed");
        killed.holdRequests("delete .*");
        CompletableFuture<BackupReport> unused = startRestore(source, backupTestbed, killed);
        source.environment.runFor(Duration.ofSeconds(5));
        assertThat(readObjects(destination)).containsKeys(ClusterIdentity.KEY, ClusterIdentity.RESTORE_KEY);

        source.environment.await(startRestore(source, backupTestbed, destination.connectStore("restore")));
        assertThat(readObjects(destination)).doesNotContainKey(ClusterIdentity.RESTORE_KEY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsALongOpenPackFromItsSegmentsOnlyIfTheLeaderDoesNotStoreIt(boolean isPackStored) {
        ShardFixture fixture = new ShardFixture(2, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofHours(1)));
        TestNode node = fixture.startLeaderWithDatabase();
        List<String> blocks =
                IntStream.range(0, 300).mapToObj(Integer::toString).toList();
        blocks.forEach(block -> node.execute(fixture.newCommit(block)));
        StoreConnection connection = fixture.connectStore();
        Testbed backup = newTestbed(fixture);
        CompletableFuture<BackupReport> run =
                Backup.createBackup(connection, backup.connectStore("backup"), "", fixture.environment, newProgress());
        fixture.environment.runFor(Duration.ofSeconds(5));
        byte[] content = new byte[500_000];
        new Random(1).nextBytes(content);
        for (int count = 0; isPackStored && count < 17; count++) {
            Request.Builder filler = fixture.newCommit();
            filler.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(BlockCodec.compressBlock(content));
            node.execute(filler);
        }
        fixture.environment.await(run);

        assertThat(connection.getRequestCount() < 2 * blocks.size()).isEqualTo(isPackStored);
        TestNode restored = restoreCluster(fixture, backup).startLeader();
        assertThat(restored.readLatestVersion()).isEqualTo(blocks.size());
        assertThat(restored.readTable(blocks.size())).isEqualTo(blocks);
    }

    private Testbed restoreWithClockOffset(Duration offset) {
        Testbed destination = newTestbed(source);
        ProcessEnvironment host = destination.startProcess("host").getEnvironment();
        host.setWallOffsetMillis(offset.toMillis());
        StoreConnection store = destination.connectStore("restore");
        store.mapWriteReplies(reply -> reply instanceof WriteResult.Applied applied
                ? new WriteResult.Applied(applied.token(), OptionalLong.of(source.environment.currentTimeMillis()))
                : reply);
        source.environment.await(
                ClusterRestore.restoreCluster(backupTestbed.connectStore("restore"), store, host, newProgress()));
        return destination;
    }

    private String writeIndexFile() {
        leader.execute(source.newCommit("block"));
        source.environment.await(leader.shard.stepDown());
        TestNode successor = source.startLeader();
        while (source.readRoot().manifest().getRunsCount() == 0) {
            source.environment.runFor(Duration.ofMillis(50));
        }
        source.environment.await(successor.shard.stepDown());
        return ShardLayout.getObjectKey(
                0,
                Iterables.getOnlyElement(IndexWriter.getFiles(source.readRoot().manifest())));
    }

    static byte[] invertBit(byte[] bytes, int offset) {
        byte[] damaged = bytes.clone();
        damaged[offset] ^= 1;
        return damaged;
    }

    static List<String> findText(ShardFixture fixture, String text) {
        return fixture.listPrefix("").stream()
                .filter(key -> new String(fixture.readObject(key), StandardCharsets.ISO_8859_1).contains(text))
                .toList();
    }

    private BackupReport createBackup() {
        return source.environment.await(startBackup(source, backupTestbed.connectStore("backup")));
    }

    static CompletableFuture<BackupReport> startBackup(ShardFixture fixture, ObjectStore destination) {
        return Backup.createBackup(fixture.connectStore(), destination, "", fixture.environment, newProgress());
    }

    static CompletableFuture<BackupReport> startRestore(ShardFixture fixture, Testbed backup, ObjectStore destination) {
        return ClusterRestore.restoreCluster(
                backup.connectStore("restore"), destination, fixture.environment, newProgress());
    }

    static ShardFixture restoreCluster(ShardFixture fixture, Testbed backup) {
        Testbed destination = newTestbed(fixture);
        fixture.environment.await(startRestore(fixture, backup, destination.connectStore("restore")));
        return openCopy(fixture, destination);
    }

    /** Returns a fixture with the objects of {@code testbed}, whose clock is just ahead of that of {@code fixture}. */
    static ShardFixture openCopy(ShardFixture fixture, Testbed testbed) {
        ShardFixture copy = new ShardFixture(3, OPTIONS, readObjects(testbed));
        copy.environment.runFor(
                Duration.ofMillis(fixture.environment.currentTimeMillis() + 1 - copy.environment.currentTimeMillis()));
        return copy;
    }

    static Map<String, byte[]> readObjects(Testbed testbed) {
        ObjectStore store = testbed.store().getObjects();
        return store.list("", null).join().entries().stream()
                .collect(Collectors.toMap(
                        ListPage.Entry::key,
                        entry -> ByteString.copyFrom(store.get(entry.key(), ByteRange.all())
                                        .join()
                                        .orElseThrow()
                                        .bytes())
                                .toByteArray()));
    }

    /** Replaces all blocks with an uploaded one, expires all earlier versions, and returns the new version. */
    static long replaceTable(ShardFixture fixture, TestNode node) {
        Request.Builder commit = fixture.newCommit("replacement");
        commit.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        Response response = node.execute(node.uploadBlocks(commit));
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        node.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        return response.getReceipt().getVersion();
    }

    /** Returns whether {@code task} completed with the first {@code requestCount} requests of {@code connection}. */
    static boolean killAfterRequests(
            ShardFixture fixture, StoreConnection connection, int requestCount, CompletableFuture<?> task) {
        fixture.environment.runUntil(
                () -> task.isDone() || connection.getRequestCount() >= requestCount, Duration.ofMinutes(1));
        connection.holdRequests(".*");
        fixture.environment.runFor(Duration.ofSeconds(1));
        assertThat(task).isNotCompletedExceptionally();
        return task.isDone();
    }

    static void assertHealthy(ShardFixture fixture) {
        assertThat(fixture.environment
                        .await(Fsck.checkStore(fixture.store, fixture.environment))
                        .findings())
                .isEmpty();
    }

    static Testbed newTestbed(ShardFixture fixture) {
        return Testbed.create(fixture.environment, request -> TimeUnit.MILLISECONDS.toNanos(20));
    }

    static BackupProgress newProgress() {
        return new BackupProgress(byteCount -> {});
    }
}
