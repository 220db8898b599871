package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import io.varve.storage.ListPage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs one shard's share of {@code bench steady} for an hour of virtual time, with blocks of a sixteenth of the size. */
@Tag("slow")
class SteadyStateTest {
    private static final int DATABASE_COUNT = 47;
    private static final int COMMITS_PER_SECOND = 8;
    private static final int BLOCK_BYTES = 4 << 10;
    private static final int PERIOD_SECONDS = 600;
    private static final int PERIOD_COUNT = 6;
    private static final int RETENTION_SECONDS = 10;

    /** The ledger keeps an entry for seven days, and a key's entry stays forever. */
    private static final int MAX_INDEX_BYTES_PER_COMMIT = 300;

    private record LiveBlock(long id, String content) {}

    private record Period(long meanBlockBytes, long indexBytes, long requestCount, long transferredBytes) {}

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final SplittableRandom random = new SplittableRandom(2);
    private final List<Queue<LiveBlock>> liveBlocks = new ArrayList<>();
    private final long[] versions = new long[DATABASE_COUNT];
    private TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void storeAndRequestsStayFlatForAnHour() {
        createDatabases();
        runPeriod();
        List<Period> periods = new ArrayList<>();
        for (int index = 0; index < PERIOD_COUNT; index++) {
            if (index == PERIOD_COUNT / 2) {
                leader = fixture.startLeader();
            }
            periods.add(runPeriod());
        }

        Period first = periods.get(0);
        assertThat(periods).allSatisfy(period -> {
            assertThat(period.meanBlockBytes()).isLessThan(first.meanBlockBytes() * 11 / 10);
            assertThat(period.requestCount()).isLessThan(first.requestCount() * 11 / 10);
            assertThat(period.transferredBytes()).isLessThan(first.transferredBytes() * 11 / 10);
        });
        assertThat(periods.get(PERIOD_COUNT - 1).indexBytes() - first.indexBytes())
                .isLessThan(
                        (long) MAX_INDEX_BYTES_PER_COMMIT * COMMITS_PER_SECOND * PERIOD_SECONDS * (PERIOD_COUNT - 1));
        for (int index = 0; index < DATABASE_COUNT; index++) {
            assertThat(leader.readTable(getName(index), versions[index]))
                    .isEqualTo(liveBlocks.get(index).stream()
                            .map(LiveBlock::content)
                            .toList());
        }
    }

    private void createDatabases() {
        SetPolicy.Builder policy = SetPolicy.newBuilder()
                .setDatabasePrefix("")
                .setSettings(PolicySettings.newBuilder().setRetentionMs(RETENTION_SECONDS * 1000));
        assertThat(leader.execute(fixture.newRequest().setSetPolicy(policy)).hasReceipt())
                .isTrue();
        IntStream.range(0, DATABASE_COUNT).forEach(index -> {
            leader.execute(fixture.newRequest()
                    .setDatabase(getName(index))
                    .setCreateDatabase(CreateDatabase.getDefaultInstance()));
            liveBlocks.add(new ArrayDeque<>());
        });
    }

    private Period runPeriod() {
        long startCount = leader.connection.getRequestCount();
        long startBytes = leader.connection.getByteCount();
        long blockByteSum = 0;
        for (int second = 0; second < PERIOD_SECONDS; second++) {
            for (int count = 0; count < COMMITS_PER_SECOND; count++) {
                long endNanos = fixture.environment.nanoTime() + 1_000_000_000 / COMMITS_PER_SECOND;
                replaceOldestBlock();
                fixture.environment.runFor(Duration.ofNanos(Math.max(0, endNanos - fixture.environment.nanoTime())));
            }
            blockByteSum += sumBytes("shards/0/pack/") + sumBytes("shards/0/data/") + sumBytes("log/");
        }
        return new Period(
                blockByteSum / PERIOD_SECONDS,
                sumBytes("shards/0/index/"),
                leader.connection.getRequestCount() - startCount,
                leader.connection.getByteCount() - startBytes);
    }

    /** A database's share falls with its index, and it keeps its blocks for about the retention, and at least one. */
    private void replaceOldestBlock() {
        int index = (int) Math.pow(DATABASE_COUNT + 1, random.nextDouble()) - 1;
        Queue<LiveBlock> blocks = liveBlocks.get(index);
        byte[] bytes = new byte[BLOCK_BYTES];
        random.nextBytes(bytes);
        String content = HexFormat.of().formatHex(bytes);
        Request.Builder commit = fixture.newCommit(content).setDatabase(getName(index));
        if (blocks.size() > 2 * RETENTION_SECONDS / (index + 1)) {
            commit.getCommitBuilder()
                    .getChangesBuilder(0)
                    .addRemovedBlockIds(blocks.remove().id());
        }
        if (random.nextInt(4) == 0) {
            commit.setIdempotencyKey(Long.toString(random.nextLong()))
                    .setLogPosition(leader.shard.getStatus().durablePosition());
        }
        Response response = leader.execute(commit);
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        versions[index] = response.getReceipt().getVersion();
        blocks.add(new LiveBlock(response.getReceipt().getFirstBlockId(), content));
    }

    private long sumBytes(String prefix) {
        long byteCount = 0;
        String continuation = null;
        do {
            ListPage page = fixture.store.list(prefix, continuation).join();
            byteCount += page.entries().stream().mapToLong(ListPage.Entry::size).sum();
            continuation = page.continuation();
        } while (continuation != null);
        return byteCount;
    }

    private static String getName(int index) {
        return "tenant-" + index;
    }
}
