package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.varve.engine.stream.WritePolicy;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.ListHistory;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.ListTags;
import io.varve.protocol.v1.ListTransactions;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Prints each operation's cost after {@code -Dvarve.historySize} hidden entries and after ten times as many: the real
 * time of all its turns and of the longest one with a warm cache, and its store round trips with a cold cache.
 */
class HistoryCostBenchmark {
    private static final int SIZE = Integer.getInteger("varve.historySize", 10_000);
    private static final Duration STORE_LATENCY = Duration.ofMillis(25);
    private static final int REPEAT_COUNT = 15;

    @Test
    void printCosts() {
        Map<String, ObjIntConsumer<LongHistory>> histories = new LinkedHashMap<>();
        histories.put("dropped_tables", LongHistory::addDroppedTables);
        histories.put("removed_blocks", LongHistory::addRemovedBlocks);
        histories.put("restores", LongHistory::addRestoresOfFirstVersion);
        histories.put("rollbacks", LongHistory::addRollbacks);
        histories.put("deleted_tags", LongHistory::addDeletedTags);
        histories.put("dropped_databases", LongHistory::addDroppedDatabases);
        histories.put(
                "closed_transactions", (history, count) -> history.addTransactions(count, Limits.MIN_LEASE_MILLIS));
        histories.put("open_transactions", (history, count) -> history.addTransactions(count, Limits.MAX_LEASE_MILLIS));
        System.out.println("history,size,operation,warm_ms,longest_turn_ms,cold_round_trips");
        histories.forEach(
                (name, builder) -> IntStream.of(SIZE, 10 * SIZE).forEach(size -> measureHistory(name, builder, size)));
    }

    private static void measureHistory(String name, ObjIntConsumer<LongHistory> builder, int size) {
        ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT.withWritePolicy(WritePolicy.SERIAL));
        fixture.indexCacheBytes = 128 << 20;
        ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
        leader.connection.setFixedLatency(Duration.ofMillis(1));
        leader.execute(fixture.newCommit("first"));
        LongHistory history = new LongHistory(fixture, leader);
        builder.accept(history, size);
        long version = history.getVersion();
        for (Request.Builder operation : List.of(
                fixture.newRequest().setListTables(ListTables.newBuilder().setVersion(version)),
                fixture.newRequest()
                        .setListBlocks(ListBlocks.newBuilder()
                                .setTable(ShardFixture.TABLE)
                                .setVersion(version)),
                fixture.newRequest()
                        .setReadBlock(ReadBlock.newBuilder()
                                .setTable(ShardFixture.TABLE)
                                .setVersion(version)
                                .setBlockId(1)),
                fixture.newRequest().setListHistory(ListHistory.newBuilder().setLimit(10)),
                fixture.newRequest().setListTags(ListTags.getDefaultInstance()),
                fixture.newRequest().setListDatabases(ListDatabases.getDefaultInstance()),
                fixture.newRequest().setListTransactions(ListTransactions.getDefaultInstance()),
                fixture.newRequest()
                        .setEstimateRelease(EstimateRelease.newBuilder().setBeforeVersion(version)),
                fixture.newRequest().setExpireVersions(ExpireVersions.getDefaultInstance()),
                fixture.newCommit("next"),
                history.newRestore(version))) {
            fixture.environment.runFor(Duration.ofSeconds(40));
            fixture.environment.await(leader.shard.stepDown());
            leader = fixture.startLeader();
            leader.connection.setFixedLatency(STORE_LATENCY);
            System.out.println(name + "," + size + "," + measureOperation(fixture, leader, operation));
        }
    }

    /** Takes the best of several runs, because background tasks and collections share the thread. */
    private static String measureOperation(
            ShardFixture fixture, ShardFixture.TestNode leader, Request.Builder request) {
        long startNanos = fixture.environment.nanoTime();
        timeTasks(fixture, leader, request);
        long roundTripCount = (fixture.environment.nanoTime() - startNanos) / STORE_LATENCY.toNanos();
        List<LongSummaryStatistics> runs = Stream.generate(() -> timeTasks(fixture, leader, request))
                .limit(REPEAT_COUNT)
                .toList();
        return String.format(
                Locale.ROOT,
                "%s,%.2f,%.2f,%d",
                request.getOperationCase(),
                runs.stream().mapToLong(LongSummaryStatistics::getSum).min().orElseThrow() / 1e6,
                runs.stream().mapToLong(LongSummaryStatistics::getMax).min().orElseThrow() / 1e6,
                roundTripCount);
    }

    private static LongSummaryStatistics timeTasks(
            ShardFixture fixture, ShardFixture.TestNode leader, Request.Builder request) {
        CompletableFuture<Response> response = leader.shard.executeAsLeader(
                request.setRequestId(fixture.newRequest().getRequestId()).build());
        LongSummaryStatistics taskNanos = new LongSummaryStatistics();
        Stopwatch stopwatch = Stopwatch.createStarted();
        fixture.environment.runUntil(
                () -> {
                    taskNanos.accept(stopwatch.elapsed().toNanos());
                    stopwatch.reset().start();
                    return response.isDone();
                },
                Duration.ofMinutes(2));
        assertThat(response.join().getFailure().getMessage()).isEmpty();
        return taskNanos;
    }
}
