package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Snapshot;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queries return the rows of {@code varve sql} while the database's leader is killed. */
class FailoverTest extends TrinoTestBase {
    private static final int ROW_COUNT = 400_000;
    private static final int READER_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The first scan names the version, which the second must read too. */
    private static final String SQL = """
            SELECT (SELECT max(revision) FROM t), count(*), sum(amount), sum(id * amount), sum(length(note)), max(note) FROM t""";

    @Test
    void queriesContinueWhileLeadersAreKilled() throws Exception {
        importRows(
                database,
                "t",
                "SELECT id, 0 AS revision, 0 AS amount, repeat(md5(id::VARCHAR), 3) AS note FROM range(%d) AS ids(id)"
                        .formatted(ROW_COUNT));
        List<Snapshot> revisions = new ArrayList<>(List.of(database.getSnapshot()));
        Queue<List<Object>> results = new ConcurrentLinkedQueue<>();
        AtomicLong acknowledgedRevision = new AtomicLong();
        AtomicBoolean isStopped = new AtomicBoolean();

        try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
            List<Future<Void>> readers = IntStream.range(0, READER_COUNT)
                    .mapToObj(_ -> executor.<Void>submit(() -> {
                        while (!isStopped.get()) {
                            long minRevision = acknowledgedRevision.get();
                            List<Object> result = queryTrino(SQL).getFirst();
                            assertThat((int) result.getFirst()).isGreaterThanOrEqualTo((int) minRevision);
                            results.add(result);
                        }
                        return null;
                    }))
                    .toList();
            try {
                for (int revision = 1; revision <= 2; revision++) {
                    waitForMoreResults(results, readers);
                    ServerProcess leader = cluster.findLeader(Requests.getShard(database.getName(), SHARD_COUNT));
                    leader.getProcess().kill();
                    importRows(
                            database,
                            "t",
                            "SELECT * REPLACE (%1$d AS revision, (id + %1$d)::INTEGER AS amount) FROM t WHERE id %% 1000 = %1$d"
                                    .formatted(revision),
                            "id");
                    revisions.add(database.getSnapshot());
                    acknowledgedRevision.set(revision);
                    waitForMoreResults(results, readers);
                    leader.restart();
                    cluster.waitUntilSettled();
                }
            } finally {
                isStopped.set(true);
            }
            for (Future<Void> reader : readers) {
                reader.get();
            }
        }

        List<List<List<Object>>> expected =
                revisions.stream().map(snapshot -> queryVarve(snapshot, SQL)).toList();
        results.forEach(result -> assertSameRows(List.of(result), expected.get((int) result.getFirst())));
        assertThat(results.stream().map(List::getFirst)).contains(0, 1, 2);
    }

    /** One of that many results is from a query that started after this call. */
    private static void waitForMoreResults(Queue<List<Object>> results, List<Future<Void>> readers) {
        int count = results.size() + READER_COUNT + 1;
        Polling.waitUntil(
                "queries have finished",
                TIMEOUT,
                () -> results.size() >= count || readers.stream().anyMatch(Future::isDone));
    }
}
