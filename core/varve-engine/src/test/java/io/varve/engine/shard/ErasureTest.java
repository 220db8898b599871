package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import io.varve.engine.index.IndexOptions;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.CreateTag;
import io.varve.protocol.v1.DeleteTag;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ListPage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches the bytes of the store, and those of its zstd frames, at the moment that an erasure is reported complete. */
class ErasureTest {
    private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(10);
    private static final String SECRET = "secret-";
    private static final String NEIGHBOR = "neighbor";
    private static final String ZSTD_MAGIC =
            new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);
    /** Tenures of increasing length end in different stages of the erasure. */
    private static final Set<Integer> FAILOVER_SECONDS = Set.of(0, 5, 18, 33, 50, 70, 95, 125, 165, 205, 245, 285);

    private enum Load {
        IDLE,
        BUSY,
        BUSY_WITH_FAILOVERS
    }

    private ShardFixture fixture;
    private ShardFixture.TestNode leader;
    private final List<String> neighborBlocks = new ArrayList<>();

    static Stream<Arguments> getScenarios() {
        return Stream.of(Load.values())
                .flatMap(load -> Stream.of(IndexOptions.DEFAULT, IndexOptions.TINY)
                        .flatMap(index -> LongStream.range(0, Long.getLong("varve.erasure.seeds", 1))
                                .mapToObj(seed -> Arguments.of(load, index, seed))));
    }

    @ParameterizedTest
    @MethodSource("getScenarios")
    void erasesExpiredVersions(Load load, IndexOptions index, long seed) {
        startShard(seed, index);
        long version = commitSecrets();
        execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));

        awaitErasure(ShardFixture.DATABASE, load);

        assertThat(findObjects(SECRET)).isEmpty();
        assertThat(leader.readTable(1)).containsExactly("tagged");
        assertThat(leader.readTable(version)).containsExactly("tagged", "replacement");
        verifyNeighbor();
    }

    @ParameterizedTest
    @MethodSource("getScenarios")
    void erasesDroppedDatabaseWithOpenTransaction(Load load, IndexOptions index, long seed) {
        startShard(seed, index);
        String offsetValue = commitOffset();
        commitSecrets();
        stageSecret("open");
        assertThat(findObjects(offsetValue)).anyMatch(key -> key.contains("/index/"));
        execute(fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true)));

        awaitErasure(ShardFixture.DATABASE, load);

        assertThat(findObjects(SECRET)).isEmpty();
        assertThat(findObjects(offsetValue)).isEmpty();
        verifyNeighbor();
    }

    @Test
    void erasesVersionWithItsLastTag() {
        startShard(1, IndexOptions.DEFAULT);
        execute(newSecretCommit("tagged"));
        execute(fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("tag").setVersion(1)));
        Request.Builder truncation = fixture.newCommit("replacement");
        truncation.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        execute(truncation);
        execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(2)));
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);
        assertThat(leader.readTable(1)).containsExactly(SECRET + "tagged");

        execute(fixture.newRequest().setDeleteTag(DeleteTag.newBuilder().setName("tag")));
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);

        assertThat(findObjects(SECRET)).isEmpty();
    }

    @Test
    void completesDespiteLaterExpiries() {
        startShard(1, IndexOptions.TINY);
        commitSecrets();
        Runnable expiry = () -> {
            execute(fixture.newCommit("later"));
            execute(fixture.newRequest()
                    .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        };
        expiry.run();

        awaitErasure(ShardFixture.DATABASE, second -> expiry.run());

        assertThat(findObjects(SECRET)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "pack", "index", "data"})
    void staysPendingWhileDeletionsHang(String directory) {
        startShard(1, IndexOptions.DEFAULT);
        commitSecrets();
        leader.connection.holdRequests("delete (.*/)?" + directory + "/.*");
        execute(fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true)));
        fixture.environment.runFor(ERASURE_TIMEOUT);
        assertThat(getStatus(ShardFixture.DATABASE).hasPendingPosition()).isTrue();

        leader.connection.releaseRequests();
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);

        assertThat(findObjects(SECRET)).isEmpty();
    }

    /**
     * Release 0.1.0 wrote this store. Each database imported the rows {@code other} and {@code secret-<database>}. Then
     * {@code deleted} and {@code expired} deleted the second, {@code expired} kept one version, and {@code dropped} was dropped.
     */
    @Test
    void erasesValuesInStoreOfFirstRelease() throws IOException {
        fixture = new ShardFixture(1, EngineOptions.DEFAULT, ShardFixture.readArchive("erasure-0.1.0.zip"));
        assertThat(List.of("deleted", "expired", "dropped"))
                .noneMatch(name -> findObjects(SECRET + name).isEmpty());
        leader = fixture.startNode();
        assertThat(getStatus("expired").hasPendingPosition()).isTrue();
        leader = fixture.startLeader();

        awaitErasure("expired", Load.IDLE);
        assertThat(findObjects(SECRET + "expired")).isEmpty();
        assertThat(findObjects(SECRET + "dropped")).isEmpty();
        assertThat(findObjects("Delete where email='secret-deleted'")).isNotEmpty();

        execute(fixture.newRequest()
                .setDatabase("deleted")
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        awaitErasure("deleted", Load.IDLE);
        assertThat(findObjects(SECRET)).isEmpty();
    }

    @Test
    void erasesPredicateThatCommandOfFirstReleaseSentAfterUpgrade() {
        startShard(1, IndexOptions.DEFAULT);
        execute(prepareDeletion());
        execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);

        assertThat(findObjects(SECRET)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEqualMessageOfJobOrRawCommit(boolean isJob) {
        startShard(1, IndexOptions.DEFAULT);
        Request.Builder deletion = prepareDeletion();
        if (isJob) {
            deletion.getJobBuilder().setRetriesConflicts(true);
        } else {
            deletion.getCommitBuilder().getChangesBuilder(0).clearExpectedMetadata();
        }
        execute(deletion);
        execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);

        assertThat(findObjects(SECRET)).isNotEmpty();
    }

    /** Commits a table with metadata, and returns the request with which release 0.1.0 deletes its row. */
    private Request.Builder prepareDeletion() {
        ByteString schema = ByteString.copyFromUtf8("schema");
        Request.Builder creation = fixture.newCommit("row");
        creation.getCommitBuilder().getChangesBuilder(0).setMetadata(schema);
        execute(creation);
        fixture.environment.runFor(Duration.ofMinutes(1));
        Request.Builder deletion = fixture.newCommit();
        deletion.getCommitBuilder()
                .setMessage("Delete where email='" + SECRET + "'")
                .getChangesBuilder(0)
                .setExpectedMetadata(schema)
                .addRemovedBlockIds(1);
        return deletion;
    }

    @Test
    void staysPendingWhilePackIsCorrupt() {
        startShard(1, IndexOptions.DEFAULT);
        commitSecrets();
        String key = leader.locateFirstBlock();
        byte[] intact = fixture.readObject(key);
        byte[] corrupt = intact.clone();
        corrupt[0] ^= 1;
        fixture.replaceObject(key, corrupt);
        execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        fixture.environment.runFor(ERASURE_TIMEOUT);
        assertThat(getStatus(ShardFixture.DATABASE).hasPendingPosition()).isTrue();

        fixture.replaceObject(key, intact);
        awaitErasure(ShardFixture.DATABASE, Load.IDLE);

        assertThat(fixture.listKeys("pack/")).doesNotContain(key);
    }

    @Test
    void repacksLongBacklogOverSeveralRounds() {
        startShard(1, new IndexOptions(128, 1 << 20, 4));
        for (int index = 0; index < 600; index++) {
            execute(fixture.newCommit("a", "b", "c", "d", "e").setDatabase(NEIGHBOR));
        }
        commitSecrets();
        execute(fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true)));

        awaitErasure(ShardFixture.DATABASE, Load.BUSY);

        assertThat(findObjects(SECRET)).isEmpty();
    }

    @Test
    void refusesUnknownDatabase() {
        startShard(1, IndexOptions.DEFAULT);
        assertThat(leader.execute(fixture.newRequest()
                                .setDatabase("unknown")
                                .setGetErasure(GetErasure.getDefaultInstance()))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.DATABASE_NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 25})
    void erasesSharedUploadThatALaterCommitRegisters(int delaySeconds) {
        startShard(0, IndexOptions.DEFAULT);
        List<Request.Builder> commits = leader.uploadSharedObject(newSecretCommit("shared"), fixture.newCommit("kept"));
        execute(commits.get(0));
        execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        fixture.environment.runFor(Duration.ofSeconds(delaySeconds));
        long version = execute(commits.get(1)).getReceipt().getVersion();

        awaitErasure(ShardFixture.DATABASE, Load.BUSY_WITH_FAILOVERS);

        assertThat(findObjects(SECRET)).isEmpty();
        assertThat(leader.readTable(version)).containsExactly("kept");
    }

    private void startShard(long seed, IndexOptions index) {
        fixture = new ShardFixture(seed, EngineOptions.DEFAULT.withIndex(index));
        leader = fixture.startLeaderWithDatabase();
        execute(fixture.newRequest().setDatabase(NEIGHBOR).setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    /** Writes secrets by every path, after a tagged version. Returns the version that removes them. */
    private long commitSecrets() {
        execute(fixture.newCommit("tagged"));
        execute(fixture.newRequest()
                .setCreateTag(CreateTag.newBuilder().setName("tag").setVersion(1)));
        Request.Builder inline = newSecretCommit("inline");
        inline.getCommitBuilder()
                .getChangesBuilder(0)
                .setMetadata(ByteString.copyFromUtf8((SECRET + "schema").repeat(500)));
        executeWithNeighbor(inline);
        // The first upload is that of an attempt whose request was lost.
        leader.uploadBlocks(newSecretCommit("uploaded"));
        Request.Builder uploaded = newSecretCommit("uploaded");
        uploaded.getCommitBuilder().getChangesBuilder(0).setMetadata(ByteString.copyFromUtf8(SECRET + "schema"));
        executeWithNeighbor(leader.uploadBlocks(uploaded));
        executeWithNeighbor(stageSecret("aborted").newAbort());
        executeWithNeighbor(stageSecret("staged").newCommit(1, SECRET + "staged"));
        for (int index = 0; index < 20; index++) {
            Request.Builder upsert = newSecretCommit("flushed" + index);
            upsert.getCommitBuilder()
                    .getChangesBuilder(0)
                    .getInsertionBuilder()
                    .addBoundsBuilder()
                    .setLower(ByteString.copyFromUtf8(SECRET + "key"));
            executeWithNeighbor(upsert);
            fixture.environment.runFor(Duration.ofSeconds(index < 19 ? 10 : 0));
        }
        assertThat(List.of("log/", "/pack/", "/index/", "/data/"))
                .allMatch(directory -> findObjects(SECRET).stream().anyMatch(key -> key.contains(directory)));
        Request.Builder removal = fixture.newCommit("replacement");
        removal.getCommitBuilder()
                .getChangesBuilder(0)
                .setMetadata(ByteString.EMPTY)
                .addAllRemovedBlockIds(LongStream.rangeClosed(2, 24).boxed().toList());
        return executeWithNeighbor(removal).getReceipt().getVersion();
    }

    private Request.Builder newSecretCommit(String suffix) {
        Request.Builder request = fixture.newCommit(SECRET + suffix);
        request.getCommitBuilder()
                .setMessage(SECRET + "message")
                .getChangesBuilder(0)
                .getAddedBlocksBuilder(0)
                .setMetadata(ByteString.copyFromUtf8(SECRET + "bounds"));
        return request;
    }

    /** Returns the stored bytes of the value. */
    private String commitOffset() {
        long value = 0x0123456789abcdefL;
        Request.Builder request = fixture.newRequest();
        request.getCommitBuilder().addOffsetsBuilder().setName("offset").setValue(value);
        execute(request);
        return UInt64Value.of(value).toByteString().substring(1).toString(StandardCharsets.ISO_8859_1);
    }

    private TestTransaction stageSecret(String suffix) {
        TestTransaction transaction = new TestTransaction(fixture, leader);
        Request.Builder stage = transaction.newStage(0);
        stage.getStageBatchBuilder()
                .getBatchBuilder()
                .setChanges(0, newSecretCommit(suffix).getCommit().getChanges(0));
        executeWithNeighbor(leader.uploadBlocks(stage));
        return transaction;
    }

    /** Executes {@code request} in a segment and a pack that it shares with another database. */
    private Response executeWithNeighbor(Request.Builder request) {
        startNeighborCommit();
        CompletableFuture<Response> reply = leader.shard.executeAsLeader(request.build());
        fixture.environment.await(startNeighborCommit());
        return checkSuccess(fixture.environment.await(reply));
    }

    private CompletableFuture<Response> startNeighborCommit() {
        String block = "neighbor-" + neighborBlocks.size();
        neighborBlocks.add(block);
        return leader.shard.executeAsLeader(
                fixture.newCommit(block).setDatabase(NEIGHBOR).build());
    }

    private Response execute(Request.Builder request) {
        return checkSuccess(leader.execute(request));
    }

    private static Response checkSuccess(Response response) {
        assertThat(response.hasFailure()).as("%s", response).isFalse();
        return response;
    }

    private void awaitErasure(String database, Load load) {
        awaitErasure(database, second -> {
            if (load != Load.IDLE) {
                checkSuccess(fixture.environment.await(startNeighborCommit()));
            }
            if (load == Load.BUSY_WITH_FAILOVERS && FAILOVER_SECONDS.contains(second)) {
                leader = fixture.startLeader();
            }
        });
    }

    private void awaitErasure(String database, IntConsumer secondAction) {
        long deadlineNanos = fixture.environment.nanoTime() + ERASURE_TIMEOUT.toNanos();
        ErasureStatus status = getStatus(database);

        long logPosition = status.getLogPosition();
        for (int second = 0; status.hasPendingPosition() && status.getPendingPosition() <= logPosition; second++) {
            assertThat(fixture.environment.nanoTime()).isLessThan(deadlineNanos);
            secondAction.accept(second);
            fixture.environment.runFor(Duration.ofSeconds(1));
            status = getStatus(database);
        }
    }

    private ErasureStatus getStatus(String database) {
        return checkSuccess(leader.readFromStore(
                        fixture.newRequest().setDatabase(database).setGetErasure(GetErasure.getDefaultInstance())))
                .getErasure();
    }

    private void verifyNeighbor() {
        assertThat(leader.readTable(NEIGHBOR, neighborBlocks.size())).isEqualTo(neighborBlocks);
    }

    private List<String> findObjects(String text) {
        List<String> keys = new ArrayList<>();
        String continuation = null;
        do {
            ListPage page = fixture.store.list("", continuation).join();
            page.entries().stream()
                    .map(ListPage.Entry::key)
                    .filter(key -> containsText(fixture.readObject(key), text))
                    .forEach(keys::add);
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    private static boolean containsText(byte[] bytes, String text) {
        String content = new String(bytes, StandardCharsets.ISO_8859_1);
        for (int offset = content.indexOf(ZSTD_MAGIC); offset >= 0; offset = content.indexOf(ZSTD_MAGIC, offset + 1)) {
            if (containsText(Zstd.decompressFrame(bytes, offset), text)) {
                return true;
            }
        }
        return content.contains(text);
    }
}
