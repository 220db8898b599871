package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexCache;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.log.LogReplica;
import io.varve.engine.log.ShardLog;
import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.engine.state.Keys;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.engine.stream.WritePolicy;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.ReleaseEstimatePage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Restore;
import io.varve.protocol.v1.TableChange;
import io.varve.testkit.StoreConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks P4 under a random mix of history operations and failovers. {@code -Dvarve.seedCount} runs more seeds. */
@ParameterizedClass
@MethodSource("getSeeds")
class HistoryModelTest {
    private static final int STEP_COUNT = 150;

    private final SplittableRandom random;
    private final ShardFixture fixture;
    private final List<DatabaseModel> models =
            List.of(new DatabaseModel("a"), new DatabaseModel("ab"), new DatabaseModel("b"));
    private final List<ByteString> writtenBlocks = new ArrayList<>();
    private final List<CompletableFuture<FsckReport>> concurrentChecks = new ArrayList<>();
    private TestNode leader;

    HistoryModelTest(long seed) {
        random = new SplittableRandom(seed);
        fixture = new ShardFixture(
                seed,
                new EngineOptions(
                        Duration.ofDays(1),
                        Duration.ofMillis(100),
                        Duration.ofMillis(300),
                        1 << 20,
                        seed % 2 == 0 ? IndexOptions.TINY : IndexOptions.DEFAULT,
                        WritePolicy.HEDGED,
                        EngineOptions.DEFAULT.segmentBytes(),
                        List.of()));
        leader = fixture.startLeader();
        models.forEach(this::createDatabase);
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("varve.seedCount", 6));
    }

    @Test
    void keepsExactlyTheBlocksOfRetainedVersions() {
        for (int step = 1; step <= STEP_COUNT; step++) {
            runStep(models.get(random.nextInt(models.size())));
        }
        verifyFinalState();
    }

    /** Most restores have a recent source, so that lineages are long and their searches use skip pointers. */
    @Test
    void keepsExactlyTheBlocksOfRestoredTables() {
        for (int step = 1; step <= 2 * STEP_COUNT; step++) {
            DatabaseModel model = models.get(random.nextInt(8) == 0 ? 1 : 0);
            long version = random.nextInt(8) == 0
                    ? selectVersion(model)
                    : Math.max(model.horizon, model.versions.lastKey() - random.nextInt(3));
            switch (random.nextInt(6)) {
                case 0 -> restoreVersion(model, version);
                case 1, 2 -> restoreTables(model, version);
                default -> runStep(model);
            }
        }
        verifyFinalState();
    }

    private void verifyFinalState() {
        fixture.environment.runFor(Duration.ofMinutes(3));

        TestNode reader = fixture.startNode();
        Set<ByteString> retainedBlocks = new HashSet<>();
        for (DatabaseModel model : models) {
            new HistoryVerifier(fixture, reader::readFromStore, model).verifyDatabase();
            retainedBlocks.addAll(model.getRetainedBlocks());
            Response usage = reader.readFromStore(newRequest(model).setGetUsage(GetUsage.getDefaultInstance()));
            assertThat(usage.getDatabasePage().getDatabases(0).getUsage().getStoredBytes())
                    .isEqualTo(model.getRetainedBlocks().stream()
                            .mapToLong(ByteString::size)
                            .sum());
        }
        verifyStoredBlocks(retainedBlocks);
        concurrentChecks.forEach(check -> assertThat(check.join().findings())
                .allMatch(finding -> finding.kind() == FsckReport.Kind.ORPHAN
                        && finding.key().contains("/data/")));

        models.forEach(this::dropDatabase);
        fixture.environment.runFor(Duration.ofMinutes(3));
        verifyStoredBlocks(new HashSet<>());
        verifyIndexIsEmpty();
    }

    private void runStep(DatabaseModel model) {
        switch (random.nextInt(26)) {
            case 0, 1, 2 -> restoreVersion(model, selectVersion(model));
            case 3, 4, 5, 6 -> toggleTag(model);
            case 7, 8 -> expireVersions(model);
            case 9 -> replaceLeader();
            case 10 -> concurrentChecks.add(Fsck.checkStore(fixture.connectStore(), fixture.environment));
            case 11 -> new HistoryVerifier(fixture, leader::execute, model).verifyDatabase();
            case 12 -> {
                if (random.nextInt(3) == 0) {
                    dropDatabase(model);
                    createDatabase(model);
                }
            }
            case 13, 14 -> sendRefusedRemoval(model);
            default -> commitToAllDatabases();
        }
    }

    /** The commits are concurrent, so the databases share segments. */
    private void commitToAllDatabases() {
        List<CompletableFuture<Void>> commits = new ArrayList<>();
        for (DatabaseModel model : models) {
            Request.Builder request = newRequest(model).setCommit(Commit.getDefaultInstance());
            Stream.of("t", "tt", "u")
                    .filter(table -> random.nextBoolean())
                    .forEach(table -> request.getCommitBuilder().addChanges(newChange(model, table)));
            commits.add(leader.shard
                    .executeAsLeader(request.build())
                    .thenAccept(response -> model.applyCommit(request.getCommit(), getReceipt(response))));
        }
        fixture.environment.await(Futures.collectResults(commits));
    }

    private TableChange.Builder newChange(DatabaseModel model, String name) {
        TableChange.Builder change = TableChange.newBuilder().setTable(name);
        DatabaseModel.Table table = model.getLatestTables().get(name);
        int choice = random.nextInt(12);
        if (choice == 0 && table != null) {
            return change.setDrop(true);
        } else if (choice == 1) {
            change.setTruncate(true);
        } else if (choice == 2) {
            change.setMetadata(ByteString.copyFromUtf8("schema-" + random.nextInt(3)));
        } else if (choice < 7 && table != null) {
            table.blocks().keySet().stream()
                    .filter(id -> random.nextInt(3) == 0)
                    .forEach(change::addRemovedBlockIds);
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            byte[] content = new byte[random.nextInt(16, 64)];
            random.nextBytes(content);
            NewBlock block = BlockCodec.compressBlock(content).build();
            writtenBlocks.add(block.getData());
            change.addAddedBlocks(block);
        }
        return change.setExpectedMetadata(table == null ? ByteString.EMPTY : table.metadata());
    }

    /** With tiny index files, this leaves steps that the next version must undo. */
    private void sendRefusedRemoval(DatabaseModel model) {
        Commit.Builder commit = Commit.newBuilder();
        model.getLatestTables()
                .forEach((name, table) -> commit.addChangesBuilder()
                        .setTable(name)
                        .addAllRemovedBlockIds(table.blocks().keySet()));
        if (commit.getChangesCount() > 0) {
            commit.getChangesBuilder(commit.getChangesCount() - 1).addRemovedBlockIds(Integer.MAX_VALUE);
            assertThat(leader.execute(newRequest(model).setCommit(commit))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.BLOCK_NOT_FOUND);
        }
    }

    private void restoreVersion(DatabaseModel model, long version) {
        Response response =
                leader.execute(newRequest(model).setRestore(Restore.newBuilder().setVersion(version)));
        if (isAccepted(model, version, response)) {
            model.addVersion(response.getReceipt(), model.versions.get(version).tables());
        }
    }

    private void restoreTables(DatabaseModel model, long version) {
        NavigableMap<String, DatabaseModel.Table> source =
                model.versions.get(version).tables();
        NavigableMap<String, DatabaseModel.Table> tables = new TreeMap<>(model.getLatestTables());
        List<String> names = Sets.union(source.keySet(), tables.keySet()).stream()
                .filter(name -> random.nextInt(3) == 0)
                .toList();
        if (names.isEmpty()) {
            return;
        }
        Restore.Builder restore = Restore.newBuilder();
        restore.getTablesBuilder().setVersion(version).addAllNames(names);
        Response response = leader.execute(newRequest(model).setRestore(restore));
        if (isAccepted(model, version, response)) {
            names.forEach(name -> tables.compute(name, (unused, latest) -> source.get(name)));
            model.addVersion(response.getReceipt(), tables);
        }
    }

    private void toggleTag(DatabaseModel model) {
        String tag = "tag-" + random.nextInt(5);
        if (model.tags.containsKey(tag)) {
            Response response = leader.execute(
                    newRequest(model).setDeleteTag(DeleteTag.newBuilder().setName(tag)));
            assertThat(getReceipt(response).getVersion()).isEqualTo(model.tags.remove(tag));
            return;
        }
        long version = selectVersion(model);
        if (isAccepted(
                model,
                version,
                leader.execute(newRequest(model)
                        .setCreateTag(CreateTag.newBuilder().setName(tag).setVersion(version))))) {
            model.tags.put(tag, version);
        }
    }

    private void expireVersions(DatabaseModel model) {
        long beforeVersion = selectVersion(model) + 1;
        verifyEstimate(
                model,
                EstimateRelease.newBuilder().setBeforeVersion(beforeVersion),
                () -> model.horizon = Math.max(model.horizon, Math.min(beforeVersion, model.versions.lastKey())));
        Response response = leader.execute(
                newRequest(model).setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(beforeVersion)));
        assertThat(getReceipt(response).getVersion()).isEqualTo(model.horizon);
    }

    private void dropDatabase(DatabaseModel model) {
        DropDatabase.Builder drop = DropDatabase.newBuilder();
        if (!model.tags.isEmpty()) {
            assertThat(leader.execute(newRequest(model).setDropDatabase(drop))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.DATABASE_IN_USE);
            drop.setForce(true);
        }
        verifyEstimate(model, EstimateRelease.newBuilder().setDrop(true), model.versions::clear);
        model.tags.clear();
        getReceipt(leader.execute(newRequest(model).setDropDatabase(drop)));
    }

    private void createDatabase(DatabaseModel model) {
        model.addVersion(
                getReceipt(leader.execute(newRequest(model).setCreateDatabase(CreateDatabase.getDefaultInstance()))),
                new TreeMap<>());
        model.horizon = model.versions.firstKey();
    }

    /** The writes and deletions of the old leader land up to a minute late. */
    private void replaceLeader() {
        StoreConnection connection = leader.connection;
        connection.holdRequests("(put|delete) .*");
        fixture.environment.schedule(TimeUnit.SECONDS.toNanos(random.nextInt(1, 60)), connection::releaseRequests);
        leader = fixture.startLeader();
    }

    private void verifyEstimate(DatabaseModel model, EstimateRelease.Builder estimate, Runnable modelUpdate) {
        Set<ByteString> releasedBlocks = model.getRetainedBlocks();
        int versionCount = model.getRetainedVersions().size();
        modelUpdate.run();
        releasedBlocks.removeAll(model.getRetainedBlocks());
        long storedBytes = 0;
        do {
            ReleaseEstimatePage page = leader.execute(newRequest(model).setEstimateRelease(estimate))
                    .getReleaseEstimate();
            assertThat(page.getVersionCount())
                    .isEqualTo(versionCount - model.getRetainedVersions().size());
            storedBytes += page.getStoredBytes();
            estimate.setContinuation(page.getContinuation());
        } while (!estimate.getContinuation().isEmpty());
        assertThat(storedBytes)
                .isEqualTo(releasedBlocks.stream().mapToLong(ByteString::size).sum());
    }

    private void verifyStoredBlocks(Set<ByteString> expectedBlocks) {
        List<ByteString> storedBlocks = new ArrayList<>();
        for (String key :
                Iterables.concat(fixture.listSlotKeys(), fixture.listKeys("pack/"), fixture.listKeys("data/"))) {
            byte[] object = fixture.readObject(key);
            writtenBlocks.stream()
                    .filter(block -> Bytes.indexOf(object, block.toByteArray()) >= 0)
                    .forEach(storedBlocks::add);
        }
        assertThat(storedBlocks).hasSameSizeAs(expectedBlocks).allMatch(expectedBlocks::contains);
        FsckReport report = fixture.environment.await(Fsck.checkStore(fixture.store, fixture.environment));
        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).isEqualTo(expectedBlocks.size());
    }

    private void verifyIndexIsEmpty() {
        ObjectFormat format = fixture.environment
                .await(ClusterIdentity.read(fixture.store, fixture.environment))
                .orElseThrow()
                .format();
        StoreClient client = new StoreClient(fixture.store, format, fixture.environment);
        LogReplica replica = new LogReplica(
                new ShardLog(client, 0),
                new Streams(client, StreamOptions.READ_ONLY, new StoredRoots()),
                new IndexCache(1 << 20, fixture.environment));
        assertThat(List.of(
                        Family.BLOCKS,
                        Family.REMOVED_BLOCKS,
                        Family.MANIFESTS,
                        Family.TABLE_HEADS,
                        Family.TABLE_DEFINITIONS,
                        Family.OBJECTS,
                        Family.RESTORES,
                        Family.TABLE_RESTORES,
                        Family.TAGS,
                        Family.TAGGED_VERSIONS,
                        Family.RELEASES,
                        Family.REPACKS,
                        Family.RELOCATIONS))
                .noneMatch(family -> fixture.environment.await(replica.readLatest(view ->
                        view.scan(family, new byte[0], Keys.getNamesEnd()).next())));
    }

    private long selectVersion(DatabaseModel model) {
        List<Long> candidates =
                random.nextInt(5) == 0 ? List.copyOf(model.versions.keySet()) : model.getRetainedVersions();
        return candidates.get(random.nextInt(candidates.size()));
    }

    private static boolean isAccepted(DatabaseModel model, long version, Response response) {
        assertThat(
                        model.isRetained(version)
                                ? response.hasReceipt()
                                : Failures.hasCode(response, FailureCode.VERSION_EXPIRED))
                .as("%s", response)
                .isTrue();
        return response.hasReceipt();
    }

    private static CommitReceipt getReceipt(Response response) {
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt();
    }

    private Request.Builder newRequest(DatabaseModel model) {
        return fixture.newRequest().setDatabase(model.name);
    }
}
