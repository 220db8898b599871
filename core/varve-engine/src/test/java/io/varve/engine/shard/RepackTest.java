package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the bytes that repacking writes for databases that share packs, and searches the store for their erased blocks. */
class RepackTest {
    private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private enum Urgency {
        EXPEDITED_READ,
        EXPIRY_WITHOUT_EFFECT,
        LATER_EXPIRY,
        DROP
    }

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final Random random = new Random(1);
    private final List<String> databases =
            IntStream.range(0, 16).mapToObj(index -> "tenant-" + index).toList();
    private final Map<String, Integer> blockCountsByDatabase = new HashMap<>();
    private final Map<String, Long> versionsByDatabase = new HashMap<>();
    private final Set<String> repackedKeys = new HashSet<>();
    private ShardFixture.TestNode leader = fixture.startLeader();
    private long committedBytes;
    private long repackedBytes;

    @ParameterizedTest
    @ValueSource(ints = {2 << 10, 64 << 10})
    void expiringDatabasesInTurnRewritesTheirBytesOnce(int blockBytes) {
        commitBlocks(16, blockBytes);

        for (String database : databases) {
            truncateTable(database);
            execute(newRequest(database)
                    .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
            awaitErasure(database, /* isExpedited= */ false);
            verifyDatabases();
        }

        assertThat(repackedBytes).isBetween(committedBytes * 9 / 10, committedBytes);
        assertThat(listBlockKeys()).isEmpty();
    }

    @Test
    void databasesWithEqualRetentionReleaseTheirPacksWithoutRepacking() {
        databases.forEach(this::createDatabase);
        databases.forEach(this::setRetention);
        commitBlocks(16, 4 << 10);
        databases.forEach(this::truncateTable);

        runFor(RETENTION.plus(ERASURE_TIMEOUT));

        assertThat(listBlockKeys()).isEmpty();
        assertThat(repackedBytes).isZero();
        assertThat(databases).noneMatch(database -> readStatus(database).hasPendingPosition());
    }

    @Test
    void releaseByPolicyWaitsUntilHalfOfThePackIsFree() {
        commitBlocks(4, 4 << 10);
        expireByPolicy(databases.subList(0, 7));
        assertThat(repackedBytes).isZero();
        assertThat(databases.subList(0, 7))
                .allMatch(database -> readStatus(database).hasPendingPosition());

        expireByPolicy(databases.subList(7, 9));

        databases.subList(0, 9).forEach(database -> awaitErasure(database, /* isExpedited= */ false));
        assertThat(repackedKeys).hasSize(1);
        assertThat(repackedBytes).isLessThan(committedBytes / 2);
        verifyDatabases();
    }

    @Test
    void releaseByPolicyIsErasedWithinADayDespiteTakeovers() {
        commitBlocks(4, 4 << 10);
        String database = databases.get(0);
        expireByPolicy(List.of(database));

        for (int index = 0; index < 2; index++) {
            fixture.environment.runFor(Duration.ofHours(11));
            leader = fixture.startLeader();
            assertThat(readStatus(database).hasPendingPosition()).isTrue();
            assertThat(containsBlock(database)).isTrue();
        }
        fixture.environment.runFor(Duration.ofHours(1));

        awaitErasure(database, /* isExpedited= */ false);
        verifyDatabases();
    }

    @ParameterizedTest
    @EnumSource
    void callerEndsTheDeferral(Urgency urgency) {
        commitBlocks(4, 4 << 10);
        String database = databases.get(0);
        expireByPolicy(List.of(database));
        assertThat(containsBlock(database)).isTrue();

        if (urgency == Urgency.LATER_EXPIRY) {
            truncateTable(database);
        }
        if (urgency == Urgency.DROP) {
            execute(newRequest(database).setDropDatabase(DropDatabase.getDefaultInstance()));
            blockCountsByDatabase.remove(database);
        } else if (urgency != Urgency.EXPEDITED_READ) {
            execute(newRequest(database)
                    .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1)));
        }
        leader = fixture.startLeader();

        awaitErasure(database, urgency == Urgency.EXPEDITED_READ);
        verifyDatabases();
    }

    @Test
    void expeditedReadDoesNotCoverLaterExpiries() {
        commitBlocks(4, 4 << 10);
        String database = databases.get(0);
        long earlierPosition = readStatus(database).getLogPosition();
        expireByPolicy(List.of(database));

        execute(newRequest(database).setGetErasure(GetErasure.newBuilder().setExpeditedPosition(earlierPosition)));
        runFor(ERASURE_TIMEOUT);

        assertThat(repackedBytes).isZero();
    }

    @Test
    void deferredErasureStaysPendingUntilItsRepackedPackIsDeleted() {
        commitBlocks(4, 4 << 10);
        String database = databases.get(0);
        expireByPolicy(List.of(database));
        leader.connection.holdRequests("delete .*/pack/.*");

        execute(newRequest(databases.get(1)).setDropDatabase(DropDatabase.getDefaultInstance()));
        runFor(ERASURE_TIMEOUT);
        assertThat(repackedBytes).isPositive();
        assertThat(readStatus(database).hasPendingPosition()).isTrue();

        leader.connection.releaseRequests();
        awaitErasure(database, /* isExpedited= */ false);
    }

    private void createDatabase(String database) {
        if (blockCountsByDatabase.putIfAbsent(database, 0) == null) {
            execute(newRequest(database).setCreateDatabase(CreateDatabase.getDefaultInstance()));
        }
    }

    /** Each of {@code roundCount} rounds commits one incompressible block to each database, in a random order. */
    private void commitBlocks(int roundCount, int blockBytes) {
        databases.forEach(this::createDatabase);
        List<String> order = new ArrayList<>(databases);
        for (int round = 0; round < roundCount; round++) {
            Collections.shuffle(order, random);
            for (String database : order) {
                byte[] content = new byte[blockBytes];
                random.nextBytes(content);
                ByteString.copyFromUtf8(getMarker(database)).copyTo(content, 0);
                NewBlock block = BlockCodec.compressBlock(content).build();
                Request.Builder commit = fixture.newCommit().setDatabase(database);
                commit.getCommitBuilder().getChangesBuilder(0).addAddedBlocks(block);
                versionsByDatabase.put(database, execute(commit).getReceipt().getVersion());
                blockCountsByDatabase.merge(database, 1, Integer::sum);
                committedBytes += block.getData().size();
            }
        }
    }

    private void truncateTable(String database) {
        Request.Builder commit = fixture.newCommit().setDatabase(database);
        commit.getCommitBuilder().getChangesBuilder(0).setTruncate(true);
        versionsByDatabase.put(database, execute(commit).getReceipt().getVersion());
        blockCountsByDatabase.put(database, 0);
    }

    private void setRetention(String database) {
        execute(newRequest(database)
                .setSetPolicy(SetPolicy.newBuilder()
                        .setSettings(PolicySettings.newBuilder().setRetentionMs(RETENTION.toMillis()))));
    }

    /** Returns once an erasure that is not deferred would be complete. */
    private void expireByPolicy(List<String> names) {
        names.forEach(this::truncateTable);
        fixture.environment.runFor(RETENTION);
        names.forEach(this::setRetention);
        runFor(ERASURE_TIMEOUT);
    }

    /** A repacked object exists for longer than one of these steps, so none is missed. */
    private void runFor(Duration duration) {
        for (long second = 0; second < duration.toSeconds(); second++) {
            fixture.environment.runFor(Duration.ofSeconds(1));
            for (String key : fixture.listKeys("data/")) {
                repackedBytes += repackedKeys.add(key) ? fixture.readObject(key).length : 0;
            }
        }
    }

    private void awaitErasure(String database, boolean isExpedited) {
        long deadlineNanos = fixture.environment.nanoTime() + ERASURE_TIMEOUT.toNanos();
        GetErasure.Builder check = GetErasure.newBuilder();
        if (isExpedited) {
            check.setExpeditedPosition(readStatus(database).getLogPosition());
        }
        while (execute(newRequest(database).setGetErasure(check)).getErasure().hasPendingPosition()) {
            assertThat(fixture.environment.nanoTime()).isLessThan(deadlineNanos);
            runFor(Duration.ofSeconds(1));
        }
        assertThat(containsBlock(database)).isFalse();
    }

    private ErasureStatus readStatus(String database) {
        return leader.readFromStore(newRequest(database).setGetErasure(GetErasure.getDefaultInstance()))
                .getErasure();
    }

    private void verifyDatabases() {
        assertThat(fixture.environment
                        .await(Fsck.checkStore(fixture.store, fixture.environment))
                        .findings())
                .isEmpty();
        blockCountsByDatabase.forEach(
                (database, blockCount) -> assertThat(leader.readTable(database, versionsByDatabase.get(database)))
                        .hasSize(blockCount)
                        .allMatch(content -> content.startsWith(getMarker(database))));
    }

    private boolean containsBlock(String database) {
        return Stream.concat(listBlockKeys().stream(), fixture.listSlotKeys().stream())
                .anyMatch(key ->
                        new String(fixture.readObject(key), StandardCharsets.ISO_8859_1).contains(getMarker(database)));
    }

    private List<String> listBlockKeys() {
        return Stream.concat(fixture.listKeys("pack/").stream(), fixture.listKeys("data/").stream())
                .toList();
    }

    private static String getMarker(String database) {
        return "<block of " + database + ">";
    }

    private Request.Builder newRequest(String database) {
        return fixture.newRequest().setDatabase(database);
    }

    private Response execute(Request.Builder request) {
        Response response = leader.execute(request);
        assertThat(response.hasFailure()).as("%s", response).isFalse();
        return response;
    }
}
