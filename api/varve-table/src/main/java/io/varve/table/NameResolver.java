package io.varve.table;

import com.google.common.base.Throwables;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Matches the column names of one write with the table as it was at {@code callStart}. */
record NameResolver(Database database, CallStart callStart, boolean isBlocking) {
    /** Returns {@code latest} with the names that the columns of {@code schema} had at the start of the call. */
    TableSnapshot revertRenames(TableSchema schema, TableSnapshot latest) {
        return joinResult(followColumns(
                        AppendTarget.ofNewTable(schema.toArrowSchema(), schema), /* isRemembered= */ false, latest))
                .map(target -> latest.withNames(schema, target.storedColumns()))
                .orElse(latest);
    }

    /**
     * Returns empty if no column of {@code target} was renamed during the call. Fails with {@link TableException} if another
     * column took one of its names: a clock chooses the start's version, so that never overrides a name that {@code latest} has.
     */
    CompletableFuture<Optional<AppendTarget>> followColumns(
            AppendTarget target, boolean isRemembered, TableSnapshot latest) {
        return findStartSnapshot()
                .thenCompose(start -> start.getVersion() < latest.getVersion()
                        ? readTable(start, latest.getName())
                        : CompletableFuture.completedFuture(latest))
                .handle((startTable, error) -> {
                    TableSnapshot earlier =
                            error == null ? startTable : selectSubstitute(isRemembered ? target.base() : latest, error);
                    target.findReusedName(earlier, latest).ifPresent(name -> {
                        throw new TableException(
                                "Another column of table '%s' took the name '%s' during the append; repeat it with the current names"
                                        .formatted(latest.getName(), name));
                    });
                    return target.followRenames(earlier, latest);
                });
    }

    CompletableFuture<TableSnapshot> readTable(Snapshot snapshot, String table) {
        return startCall(() -> snapshot.getTable(table), () -> snapshot.getTableAsync(table))
                .thenApply(info -> new TableSnapshot(snapshot, info));
    }

    <T> CompletableFuture<T> startCall(Supplier<T> blockingCall, Supplier<CompletableFuture<T>> asyncCall) {
        return isBlocking ? CompletableFuture.supplyAsync(blockingCall, Runnable::run) : asyncCall.get();
    }

    static <T> T joinResult(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Futures.unwrapCause(e));
            throw e;
        }
    }

    /** Returns {@code knownTable} after an expiry. Null means that each name denotes the column that was created with it. */
    private static @Nullable TableSnapshot selectSubstitute(@Nullable TableSnapshot knownTable, Throwable error) {
        Throwable cause = Futures.unwrapCause(error);
        if (cause instanceof VersionExpiredException) {
            return knownTable;
        }
        if (cause instanceof NotFoundException || cause instanceof TableException) {
            // No typed table had this name then.
            return null;
        }
        throw new CompletionException(cause);
    }

    private CompletableFuture<Snapshot> findStartSnapshot() {
        Duration age = callStart.timer().elapsed();
        return startCall(() -> database.getSnapshotByAge(age), () -> database.getSnapshotByAgeAsync(age))
                .thenCompose(snapshot -> {
                    // Commit times that are ahead of the leader's clock date nothing.
                    Instant time = snapshot.getAgeTime()
                            .map(ageTime -> snapshot.getCommitTime().isAfter(ageTime)
                                    ? snapshot.getCommitTime()
                                    : callStart.estimateLeaderTime(age, ageTime))
                            .orElse(callStart.time());
                    return snapshot.getCommitTime().isAfter(time)
                            ? startCall(() -> database.getSnapshot(time), () -> database.getSnapshotAsync(time))
                            : CompletableFuture.completedFuture(snapshot);
                });
    }
}
