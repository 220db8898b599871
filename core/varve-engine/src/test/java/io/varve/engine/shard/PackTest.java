package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.backup.Backup;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.index.IndexOptions;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.WriteResult;
import io.varve.testkit.Testbed;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of packs, and the packs that busy databases have for themselves. */
class PackTest {
    private static final List<String> DATABASES = List.of("busy-0", "busy-1", "quiet-0", "quiet-1");

    private final Map<String, List<String>> blocksByDatabase = new HashMap<>();
    private final Map<String, Long> versionsByDatabase = new HashMap<>();
    private ShardFixture fixture;
    private ShardFixture.TestNode leader;
    private Random random;

    @ParameterizedTest
    @CsvSource({"64, 0, 4", "64, 256, 16", "1, 0, 16"})
    void packsAreLargeOnlyWithAFastLinkAndFreeMemory(int concurrency, long usedMebibytes, int expectedPackCount) {
        fixture = new ShardFixture(
                1,
                EngineOptions.DEFAULT
                        .withCheckpointInterval(Duration.ofHours(1))
                        .withIndex(new IndexOptions(16 << 10, 4 << 20, 4)));
        MemoryPool pool = new MemoryPool(1 << 30);
        leader = fixture.startNode(pool);
        fixture.environment.await(leader.startTakeover());
        leader.connection.setFixedLatency(Duration.ofMillis(20));
        pool.addBytes(MemoryPool.Stage.MEMORY_TABLES, usedMebibytes << 20);
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        commitLargeBlocks(concurrency);
        int earlierPackCount = fixture.listKeys("pack/").size();

        commitLargeBlocks(concurrency);

        assertThat(fixture.listKeys("pack/")).hasSize(earlierPackCount + expectedPackCount);
    }

    /** Hedged and failed writes share the chunks. With assertions enabled, one that is used after its release reads as zeros. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void segmentsAndPacksShareChunksAndReleaseThemAll(long seed) {
        fixture = new ShardFixture(seed, EngineOptions.DEFAULT);
        MemoryPool pool = new MemoryPool(1 << 30);
        leader = fixture.startNode(pool);
        fixture.environment.await(leader.startTakeover());
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        random = new Random(seed);
        leader.connection.mapWriteReplies(result ->
                random.nextInt(4) == 0 ? new WriteResult.Unknown(WriteResult.Reason.OTHER, "lost reply") : result);
        List<ByteString> blocks = new ArrayList<>();
        List<CompletableFuture<Response>> replies = new ArrayList<>();
        for (int count = 0; count < 60; count++) {
            Request.Builder commit = fixture.newCommit();
            // A small commit would make the leader refuse the inline blocks of the large ones.
            for (int size : List.of(random.nextInt(2000), random.nextInt(16 << 10, 120_000))) {
                byte[] content = new byte[size];
                random.nextBytes(content);
                NewBlock block = BlockCodec.compressBlock(content).build();
                commit.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(block);
                blocks.add(block.getData());
            }
            replies.add(leader.shard.executeAsLeader(commit.build()));
            fixture.environment.runFor(Duration.ofMillis(5));
        }
        assertThat(pool.getChunkPool().countUnreleasedChunks()).isPositive();
        assertThat(fixture.environment.await(Futures.collectResults(replies))).allMatch(Response::hasReceipt);
        assertThat(readStoredBlocks(blocks.size())).isEqualTo(blocks);

        fixture.environment.runFor(Duration.ofSeconds(60));

        assertThat(pool.getChunkPool().countUnreleasedChunks()).isZero();
        assertThat(readStoredBlocks(blocks.size())).isEqualTo(blocks);
    }

    /** Reads from segments or packs. Each version has two blocks. */
    private List<ByteString> readStoredBlocks(int blockCount) {
        return IntStream.rangeClosed(1, blockCount)
                .mapToObj(id -> leader.execute(Request.newBuilder()
                        .setDatabase(ShardFixture.DATABASE)
                        .setReadBlock(ReadBlock.newBuilder()
                                .setTable(ShardFixture.TABLE)
                                .setVersion(blockCount / 2)
                                .setBlockId(id))))
                .map(response -> fixture.readBlock(response.getLocatedBlock().getLocation()))
                .toList();
    }

    /** Commits 16 MiB, and waits for the full packs. */
    private void commitLargeBlocks(int concurrency) {
        byte[] content = new byte[256 << 10];
        new Random(1).nextBytes(content);
        NewBlock block = BlockCodec.compressBlock(content).build();
        for (int count = 0; count < 64; count += concurrency) {
            List<CompletableFuture<Response>> replies = Stream.generate(() -> {
                        Request.Builder commit = fixture.newCommit();
                        commit.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(block);
                        return leader.shard.executeAsLeader(commit.build());
                    })
                    .limit(concurrency)
                    .toList();
            assertThat(fixture.environment.await(Futures.collectResults(replies)))
                    .allMatch(Response::hasReceipt);
        }
        fixture.environment.runFor(Duration.ofSeconds(1));
    }

    @Test
    void busyDatabaseHasItsOwnPacksUntilItIsQuiet() {
        startShard(1);
        for (int round = 0; round < 20; round++) {
            commitConcurrently(List.of("busy-0", "busy-0", "busy-0", "quiet-0"));
        }
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(countPacks("busy-0")).isGreaterThan(10);
        assertThat(countPacks("busy-0", "quiet-0")).isOne();

        for (int round = 0; round < 2; round++) {
            commitConcurrently(List.of("busy-0", "quiet-0"));
            fixture.environment.runFor(Duration.ofMinutes(1));
        }

        assertThat(countPacks("busy-0", "quiet-0")).isGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void openPacksSurviveTakeoversBackupsAndExpiries(long seed) {
        startShard(seed);
        for (int round = 0; round < 12; round++) {
            if (random.nextBoolean()) {
                leader.connection.holdRequests("put .*/pack/.*");
            }
            for (int count = 3 + random.nextInt(6); count > 0; count--) {
                commitConcurrently(random.ints(6, 0, 10)
                        .mapToObj(number -> DATABASES.get(number < 8 ? number % 2 : number - 6))
                        .toList());
            }
            switch (random.nextInt(4)) {
                case 0 -> leader = fixture.startLeader();
                case 1 -> verifyBackup();
                case 2 -> expireBlocks(DATABASES.get(random.nextInt(DATABASES.size())));
                default -> ClusterBackupTest.assertHealthy(fixture);
            }
            verifyBlocks(leader);
            leader.connection.releaseRequests();
            fixture.environment.runFor(Duration.ofSeconds(random.nextInt(20)));
        }
        fixture.environment.runFor(Duration.ofMinutes(5));

        verifyBlocks(fixture.startLeader());
        ClusterBackupTest.assertHealthy(fixture);
    }

    private void startShard(long seed) {
        random = new Random(seed);
        fixture = new ShardFixture(seed, EngineOptions.DEFAULT.withIndex(new IndexOptions(1024, 4096, 4)));
        leader = fixture.startLeader();
        for (String database : DATABASES) {
            leader.execute(
                    fixture.newRequest().setDatabase(database).setCreateDatabase(CreateDatabase.getDefaultInstance()));
            blocksByDatabase.put(database, new ArrayList<>());
        }
    }

    private void commitConcurrently(List<String> databases) {
        List<CompletableFuture<Response>> replies = new ArrayList<>();
        for (String database : databases) {
            byte[] bytes = new byte[700];
            random.nextBytes(bytes);
            String block = HexFormat.of().formatHex(bytes);
            blocksByDatabase.get(database).addAll(List.of(getMarker(database), block));
            replies.add(leader.shard.executeAsLeader(fixture.newCommit(getMarker(database), block)
                    .setDatabase(database)
                    .build()));
        }
        for (int index = 0; index < replies.size(); index++) {
            Response response = fixture.environment.await(replies.get(index));
            assertThat(response.hasReceipt()).as("%s", response).isTrue();
            versionsByDatabase.merge(databases.get(index), response.getReceipt().getVersion(), Math::max);
        }
    }

    private void expireBlocks(String database) {
        Request.Builder commit = fixture.newCommit().setDatabase(database);
        commit.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        versionsByDatabase.put(database, leader.execute(commit).getReceipt().getVersion());
        blocksByDatabase.get(database).clear();
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase(database)
                                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)))
                        .hasReceipt())
                .isTrue();
    }

    private void verifyBackup() {
        Testbed backup = ClusterBackupTest.newTestbed(fixture);
        fixture.environment.await(Backup.createBackup(
                fixture.connectStore(),
                backup.connectStore("backup"),
                "",
                fixture.environment,
                ClusterBackupTest.newProgress()));
        ShardFixture restored = ClusterBackupTest.restoreCluster(fixture, backup);
        verifyBlocks(restored.startLeader());
        ClusterBackupTest.assertHealthy(restored);
    }

    private void verifyBlocks(ShardFixture.TestNode node) {
        versionsByDatabase.forEach((database, version) -> assertThat(node.readTable(database, version))
                .containsExactlyInAnyOrderElementsOf(blocksByDatabase.get(database)));
    }

    /** Counts the packs that hold blocks of all {@code databases}. */
    private long countPacks(String... databases) {
        return fixture.listKeys("pack/").stream()
                .map(key -> new String(fixture.readObject(key), StandardCharsets.ISO_8859_1))
                .filter(content ->
                        List.of(databases).stream().allMatch(database -> content.contains(getMarker(database))))
                .count();
    }

    /** Returns a block that is too short to be compressed. */
    private static String getMarker(String database) {
        return "<" + database + ">";
    }
}
