package io.varve.engine.shard;

import static io.varve.engine.shard.ShardFixture.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.stream.WritePolicy;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockPage;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.HistoryPage;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.ListTags;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.OffsetDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableRestore;
import io.varve.protocol.v1.TagDescriptor;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Moves a database with a random history back and forth, and refreshes a staging copy of it. Updates are killed at random steps, their
 * requests arrive late, and leaders fail. {@code -Dvarve.seedCount} runs more seeds.
 */
@ParameterizedClass
@MethodSource("getSeeds")
class MoveModelTest {
    private static final int STEP_COUNT = 80;
    private static final int BLOCK_ROW_COUNT = 64;
    private static final String STAGING = "staging";

    private final SplittableRandom random;
    private final Map<TenantCluster, ObjectStore> backups = new HashMap<>();
    private final Map<String, Long> versionsByKey = new LinkedHashMap<>();

    /** What each version number has ever read as, for the database and for the staging copy of each cluster. */
    private final Map<String, String> contentsByVersion = new HashMap<>();

    private TenantCluster source;
    private TenantCluster target;

    MoveModelTest(long seed) {
        random = new SplittableRandom(seed);
        EngineOptions options = new EngineOptions(
                Duration.ofDays(1),
                Duration.ofMillis(100),
                Duration.ofMillis(300),
                1 << 20,
                seed % 2 == 0 ? IndexOptions.TINY : IndexOptions.DEFAULT,
                WritePolicy.HEDGED,
                EngineOptions.DEFAULT.segmentBytes(),
                List.of());
        source = new TenantCluster(2 * seed, options);
        target = new TenantCluster(2 * seed + 1, options);
        source.createDatabase();
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("varve.seedCount", 4));
    }

    @Test
    void copiesEqualTheirSourceAndNoVersionChanges() {
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(24)) {
                case 0, 1 -> updateCopy(DATABASE);
                case 2 -> updateCopy(STAGING);
                case 3 -> interruptUpdate(random.nextBoolean() ? DATABASE : STAGING);
                case 4 -> moveDatabase();
                case 5 -> target.execute(newCommit(target, STAGING));
                case 6 -> expireVersions(random.nextBoolean() ? source : target);
                case 7 -> restoreVersion();
                case 12, 13 -> restoreTable();
                case 8, 9 -> toggleTag();
                case 10 -> sendRefusedRemoval();
                case 11 -> target.leader = target.fixture.startLeader();
                default -> commitJob();
            }
        }
        moveDatabase();
        updateCopy(STAGING);

        for (TenantCluster cluster : List.of(source, target)) {
            for (String name : List.of(DATABASE, STAGING)) {
                tryDrop(cluster, name);
            }
            cluster.fixture.environment.runFor(Duration.ofMinutes(3));
            FsckReport report = checkStore(cluster);
            assertThat(report.findings()).isEmpty();
            assertThat(report.blockCount()).isZero();
        }
    }

    private void moveDatabase() {
        source.setReadOnly(true);
        interruptUpdate(DATABASE);
        updateCopy(DATABASE);
        target.setReadOnly(false);
        TenantCluster previous = source;
        source = target;
        target = previous;
        versionsByKey.forEach((key, version) ->
                assertThat(findKeyVersion(source, DATABASE, key)).isEqualTo(version));
    }

    private void interruptUpdate(String name) {
        ObjectStore backup = createBackup();
        runAfterDropIfRefused(name, () -> target.tryUpdateDatabase(backup, name, random.nextInt(8)));
        readVersions(target, name);
        assertThat(checkStore(target).findings())
                .allMatch(finding -> finding.key().contains("/data/") && finding.kind() == FsckReport.Kind.ORPHAN);
        if (random.nextInt(4) == 0) {
            tryDrop(target, name);
        }
    }

    private void updateCopy(String name) {
        ObjectStore backup = createBackup();
        runAfterDropIfRefused(name, () -> target.updateDatabase(backup, name));
        // A late BEGIN or first page would start another attempt, as the killed command was entitled to.
        target.delayedRequests.removeIf(
                request -> request.getRestorePage().getUpdate().getUpdateId() == 0);
        target.delayedRequests.forEach(target::execute);
        target.delayedRequests.clear();
        // The copy must be whole after its release too.
        target.fixture.environment.runFor(Duration.ofSeconds(random.nextInt(40)));

        long offset = target.getVersion(name) - source.getVersion(DATABASE);
        assertThat(offset == 0 || name.equals(STAGING)).isTrue();
        Map<Long, String> expected = readVersions(source, DATABASE);
        Map<Long, String> actual = readVersions(target, name);
        assertThat(actual).containsKey(target.getVersion(name));
        actual.forEach((version, content) -> assertThat(content).isEqualTo(expected.get(version - offset)));
        assertThat(Maps.transformValues(listTags(target, name), version -> version - offset))
                .isEqualTo(listTags(source, DATABASE));
        assertThat(actual.keySet()).containsAll(listTags(target, name).values());
        versionsByKey.forEach(
                (key, version) -> assertThat(findKeyVersion(target, name, key)).isEqualTo(version + offset));
    }

    /** Follows the advice of a refusal. */
    private void runAfterDropIfRefused(String name, Runnable update) {
        try {
            update.run();
        } catch (RuntimeException e) {
            assertThat(e).hasMessageContainingAll("UPDATE_REFUSED", "varve db drop");
            target.dropDatabase(name);
            update.run();
        }
    }

    private ObjectStore createBackup() {
        return random.nextInt(4) == 0
                ? source.createBackup(new MemoryObjectStore(), "")
                : source.createBackup(backups.computeIfAbsent(source, cluster -> new MemoryObjectStore()), DATABASE);
    }

    private void commitJob() {
        String key = "job-" + versionsByKey.size();
        Request.Builder job =
                source.newJob(key).setCommit(newCommit(source, DATABASE).getCommit());
        versionsByKey.put(key, source.commit(job).getVersion());
    }

    private Request.Builder newCommit(TenantCluster cluster, String name) {
        Request.Builder request = cluster.newRequest(name);
        Commit.Builder commit = request.getCommitBuilder();
        long version = cluster.execute(cluster.newRequest(name).setGetSnapshot(GetSnapshot.getDefaultInstance()))
                .getSnapshot()
                .getVersion();
        for (String table : List.of("t", "u")) {
            if (random.nextInt(3) > 0) {
                commit.addChanges(newChange(table, listBlocks(cluster, name, table, version)));
            }
        }
        if (random.nextBoolean()) {
            String offset = "offset-" + random.nextInt(2);
            long value = listOffsets(cluster, name, version).getOrDefault(offset, 0L);
            commit.addOffsetsBuilder().setName(offset).setExpectedValue(value).setValue(value + 1);
        }
        return request;
    }

    private TableChange.Builder newChange(String table, BlockPage page) {
        TableChange.Builder change = TableChange.newBuilder().setTable(table);
        int choice = random.nextInt(14);
        if (choice == 0 && page.hasTable()) {
            return change.setDrop(true);
        } else if (choice == 1) {
            change.setTruncate(true);
        } else if (choice == 2) {
            // The larger metadata has an entry of its own.
            change.setMetadata(ByteString.copyFromUtf8(("schema-" + random.nextInt()).repeat(random.nextInt(1, 600))));
        } else {
            for (BlockDescriptor block : page.getBlocksList()) {
                int row = random.nextInt(BLOCK_ROW_COUNT);
                if (random.nextInt(6) == 0) {
                    change.addRemovedBlockIds(block.getId())
                            .addRemovedVectorVersions(block.getDeletionVector().getVersion());
                } else if (random.nextInt(4) == 0
                        && !block.getDeletionVector().getRowsList().contains(row)) {
                    change.addMarksBuilder().setBlockId(block.getId()).addRows(row);
                }
            }
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            byte[] content = new byte[32];
            random.nextBytes(content);
            change.addAddedBlocks(
                    BlockCodec.compressBlock(content).setMetadata(DeletionVectorTest.encodeHeader(BLOCK_ROW_COUNT)));
        }
        return change;
    }

    /** With tiny index files, this leaves the steps of an unfinished commit. */
    private void sendRefusedRemoval() {
        Request.Builder request = source.newRequest(DATABASE);
        TableChange.Builder change =
                request.getCommitBuilder().addChangesBuilder().setTable("t");
        listBlocks(source, DATABASE, "t", source.getVersion(DATABASE))
                .getBlocksList()
                .forEach(block -> change.addRemovedBlockIds(block.getId())
                        .addRemovedVectorVersions(block.getDeletionVector().getVersion()));
        change.addRemovedBlockIds(Integer.MAX_VALUE).addRemovedVectorVersions(0);
        assertThat(source.execute(request).hasFailure()).isTrue();
    }

    private void restoreVersion() {
        source.commit(
                source.newRequest(DATABASE).setRestore(Restore.newBuilder().setVersion(selectVersion())));
    }

    /** It is refused if neither version has the table. */
    private void restoreTable() {
        Request.Builder request = source.newRequest(DATABASE);
        TableRestore.Builder restore = request.getRestoreBuilder().getTablesBuilder();
        restore.setVersion(selectVersion())
                .addNames("t")
                .addRestoredOffsets("offset-0")
                .addKeptOffsets("offset-1");
        Response response = source.execute(request);
        assertThat(response.hasReceipt() || Failures.hasCode(response, FailureCode.TABLE_NOT_FOUND))
                .as("%s", response)
                .isTrue();
    }

    private void toggleTag() {
        String tag = "tag-" + random.nextInt(4);
        Request.Builder request = source.newRequest(DATABASE);
        source.commit(
                listTags(source, DATABASE).containsKey(tag)
                        ? request.setDeleteTag(DeleteTag.newBuilder().setName(tag))
                        : request.setCreateTag(
                                CreateTag.newBuilder().setName(tag).setVersion(selectVersion())));
    }

    /** A copy that is absent or is being updated refuses it. */
    private void expireVersions(TenantCluster cluster) {
        cluster.execute(cluster.newRequest(DATABASE)
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(selectVersion())));
        cluster.fixture.environment.runFor(Duration.ofSeconds(random.nextInt(40)));
    }

    private long selectVersion() {
        List<Long> versions = listVersions(source, DATABASE);
        return versions.get(random.nextInt(versions.size()));
    }

    private static void tryDrop(TenantCluster cluster, String name) {
        Response response = cluster.execute(cluster.newRequest(name)
                .setDropDatabase(DropDatabase.newBuilder().setForce(true)));
        assertThat(response.hasReceipt() || Failures.hasCode(response, FailureCode.DATABASE_NOT_FOUND))
                .as("%s", response)
                .isTrue();
    }

    /** Returns the content of each retained version, and checks it against all earlier reads of that number. */
    private Map<Long, String> readVersions(TenantCluster cluster, String name) {
        Map<Long, String> contents = new TreeMap<>();
        for (long version : listVersions(cluster, name)) {
            StringBuilder content =
                    new StringBuilder(listOffsets(cluster, name, version).toString());
            for (String table : List.of("t", "u")) {
                BlockPage page = listBlocks(cluster, name, table, version);
                content.append(page.getTable().hashCode());
                page.getBlocksList()
                        .forEach(block -> content.append(HexFormat.of()
                                        .formatHex(block.getContentHash().toByteArray()))
                                .append(version - block.getAddedVersion())
                                .append(block.getDeletionVector().getRowsList()));
            }
            contents.put(version, content.toString());
            String versionKey = (name.equals(STAGING) ? cluster.clusterId : "") + "/" + version;
            assertThat(contentsByVersion.computeIfAbsent(versionKey, key -> content.toString()))
                    .isEqualTo(content.toString());
        }
        return contents;
    }

    private static List<Long> listVersions(TenantCluster cluster, String name) {
        List<Long> versions = new ArrayList<>();
        ListHistory.Builder list = ListHistory.newBuilder().setOldestFirst(true);
        HistoryPage page;
        do {
            page = cluster.execute(cluster.newRequest(name).setListHistory(list))
                    .getHistoryPage();
            for (Manifest manifest : page.getManifestsList()) {
                versions.add(manifest.getVersion());
                list.setMinVersion(manifest.getVersion() + 1);
            }
        } while (page.getHasMore());
        return versions;
    }

    private static BlockPage listBlocks(TenantCluster cluster, String name, String table, long version) {
        BlockPage page = cluster.execute(cluster.newRequest(name)
                        .setListBlocks(ListBlocks.newBuilder()
                                .setTable(table)
                                .setVersion(version)
                                .setAcceptsDeletionVectors(true)))
                .getBlockPage();
        assertThat(page.getHasMore()).isFalse();
        return page;
    }

    private static Map<String, Long> listOffsets(TenantCluster cluster, String name, long version) {
        return cluster
                .execute(cluster.newRequest(name)
                        .setListOffsets(ListOffsets.newBuilder().setVersion(version)))
                .getOffsetPage()
                .getOffsetsList()
                .stream()
                .collect(Collectors.toMap(OffsetDescriptor::getName, OffsetDescriptor::getValue));
    }

    private static Map<String, Long> listTags(TenantCluster cluster, String name) {
        return cluster
                .execute(cluster.newRequest(name).setListTags(ListTags.getDefaultInstance()))
                .getTagPage()
                .getTagsList()
                .stream()
                .collect(Collectors.toMap(TagDescriptor::getName, TagDescriptor::getVersion));
    }

    private static long findKeyVersion(TenantCluster cluster, String name, String key) {
        return cluster.execute(Request.newBuilder()
                        .setDatabase(name)
                        .setIdempotencyKey(key)
                        .setGetOutcome(GetOutcome.getDefaultInstance()))
                .getOutcome()
                .getResponse()
                .getReceipt()
                .getVersion();
    }

    private static FsckReport checkStore(TenantCluster cluster) {
        return cluster.fixture.environment.await(Fsck.checkStore(cluster.fixture.store, cluster.fixture.environment));
    }
}
