package io.varve.bench.steady;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.scale.Calls;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Removes the old rows of typed tables, whose block ids no worker knows after compaction. It visits the databases in turn. */
final class TableTruncator {
    /** Long enough for the busy tables to be compacted several times. */
    private static final int BLOCK_LIFETIMES_PER_ROUND = 4;

    private static final int MAX_CONCURRENT_COUNT = 4096;

    private final LoadSpec spec;
    private final AtomicLongArray lastVersions;

    TableTruncator(LoadSpec spec) {
        this.spec = spec;
        lastVersions = new AtomicLongArray(spec.traffic().databaseCount());
    }

    /** Blocks until the end of the load. A failed truncation fails the run. */
    void truncateTables(VarveClient client, RunClock clock) {
        double gapMicros = BLOCK_LIFETIMES_PER_ROUND
                * spec.traffic().lifecycle().blockLifetimeSeconds()
                * 1e6
                / lastVersions.length();
        Calls.runClosedLoop((int) (spec.window().endMicros() / gapMicros), MAX_CONCURRENT_COUNT, step -> {
            clock.waitUntil((long) (step * gapMicros));
            int index = step % lastVersions.length();
            Database database = client.getDatabase(spec.getDatabaseName(index));
            // A truncation would create an absent table without a schema.
            return database.getSnapshotAsync()
                    .thenCompose(snapshot -> snapshot.getTableAsync(LoadSpec.TABLE))
                    .thenCompose(table ->
                            database.newCommit().truncateTable(LoadSpec.TABLE).commitAsync())
                    .thenAccept(result -> lastVersions.accumulateAndGet(index, result.version(), Math::max))
                    .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof NotFoundException
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(error));
        });
    }

    /** Returns, by database, the version of its last truncation, or 0. */
    long[] getLastVersions() {
        return IntStream.range(0, lastVersions.length())
                .mapToLong(lastVersions::get)
                .toArray();
    }
}
