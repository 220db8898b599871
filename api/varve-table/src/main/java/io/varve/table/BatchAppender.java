package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Appends up to one block of rows with one call. The commit names the table's last known metadata, and only the leader's
 * refusal of that makes it read the table. Thread-safe.
 */
final class BatchAppender {
    private static final Executor BLOCKING_EXECUTOR = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("varve-append-%d")
            .setDaemon(true)
            .build());

    private final Database database;
    private final String table;
    private volatile @Nullable AppendTarget lastTarget;

    private record CallStart(Instant time, Stopwatch timer) {}

    BatchAppender(Database database, String table) {
        this.database = database;
        this.table = table;
    }

    CompletableFuture<CommitResult> appendRows(VectorSchemaRoot rows, WriteOptions options) {
        Job job = options.newJob(database);
        return job.runStepsAsync(() -> startAppend(job, rows, options, /* isBlocking= */ false));
    }

    /**
     * Like {@link #appendRows}, with blocking calls, which need no thread of the client's callback executor. They run on another
     * thread, so that an interrupt of the caller does not abort them.
     */
    CommitResult appendWithoutCallbacks(VectorSchemaRoot rows, WriteOptions options) {
        Job job = options.newJob(database);
        return joinResult(CompletableFuture.supplyAsync(
                () -> job.runSteps(() -> joinResult(startAppend(job, rows, options, /* isBlocking= */ true))),
                BLOCKING_EXECUTOR));
    }

    private static CommitResult joinResult(CompletableFuture<CommitResult> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Futures.unwrapCause(e));
            throw e;
        }
    }

    private CompletableFuture<CommitResult> startAppend(
            Job job, VectorSchemaRoot rows, WriteOptions options, boolean isBlocking) {
        CallStart callStart = new CallStart(Instant.now(), Stopwatch.createStarted());
        AppendTarget rememberedTarget = lastTarget;
        boolean isRemembered =
                rememberedTarget != null && rememberedTarget.arrowSchema().equals(rows.getSchema());
        AppendTarget target = isRemembered ? requireNonNull(rememberedTarget) : assumeTarget(rows.getSchema());
        if (!BlockBuilder.fitsOneBlock(rows)) {
            try (TableTransaction transaction = new TableTransaction(job)) {
                transaction.newAppend(table, target.schema()).writeImmutableRows(rows);
                transaction.commit(options);
                return CompletableFuture.completedFuture(job.getCommit().orElseThrow());
            }
        }
        ArrayValidator.checkNewMapKeys(rows, target.schema());
        Run run;
        try (BufferAllocator allocator = new RootAllocator()) {
            run = new Run(
                    job,
                    options,
                    isBlocking,
                    callStart,
                    target,
                    isRemembered,
                    BlockBuilder.encodeBlocks(rows, target.storedColumns(), allocator));
        }
        return run.sendCommit(target, null);
    }

    /** At first it assumes that the table has exactly the columns of the rows. */
    private AppendTarget assumeTarget(Schema arrowSchema) {
        TableSchema schema = ArrowRows.inferSchema(arrowSchema, ArrowRows.NO_DICTIONARIES);
        BlockWriter.checkFields(schema, arrowSchema.getFields());
        AppendTarget target = AppendTarget.ofNewTable(arrowSchema, schema);
        lastTarget = target;
        return target;
    }

    private final class Run {
        private final Job job;
        private final WriteOptions options;
        private final boolean isBlocking;
        private final CallStart callStart;
        private final AppendTarget firstTarget;
        private final boolean isRemembered;
        private final List<EncodedBlock> blocks;

        Run(
                Job job,
                WriteOptions options,
                boolean isBlocking,
                CallStart callStart,
                AppendTarget firstTarget,
                boolean isRemembered,
                List<EncodedBlock> blocks) {
            this.job = job;
            this.options = options;
            this.isBlocking = isBlocking;
            this.callStart = callStart;
            this.firstTarget = firstTarget;
            this.isRemembered = isRemembered;
            this.blocks = blocks;
            List<String> arguments = TableWriter.listArguments("append", table, firstTarget.schema());
            if (job.isRepeatable()) {
                blocks.forEach(block -> arguments.add(block.hashRows()));
            }
            job.setArguments(options.addOffsetsTo(arguments));
            job.enableConflictRetries();
        }

        /** Creates the table if {@code snapshotWithoutTable} is not null. */
        CompletableFuture<CommitResult> sendCommit(AppendTarget target, @Nullable Snapshot snapshotWithoutTable) {
            CommitBuilder commit = options.applyTo(job.getDatabase().newCommit());
            if (snapshotWithoutTable == null) {
                commit.expectTableMetadata(table, target.metadata());
            } else {
                commit.expectTablesUnchanged(snapshotWithoutTable.getVersion(), table)
                        .setRequiredTableMetadata(table, target.metadata());
            }
            for (EncodedBlock block : blocks) {
                EncodedBlock stored = target.storedColumns().equals(firstTarget.storedColumns())
                        ? block
                        : block.renameColumns(target.storedColumns());
                commit.addBlock(table, stored.content, stored.metadata, BlockSections::compressContent);
            }
            return startCall(commit::commit, commit::commitAsync)
                    .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof VersionConflictException
                            ? retryCommit()
                            : CompletableFuture.failedFuture(error));
        }

        private <T> CompletableFuture<T> startCall(Supplier<T> blockingCall, Supplier<CompletableFuture<T>> asyncCall) {
            return isBlocking ? CompletableFuture.supplyAsync(blockingCall, Runnable::run) : asyncCall.get();
        }

        private CompletableFuture<CommitResult> retryCommit() {
            return this.<Snapshot>startCall(database::getSnapshot, database::getSnapshotAsync)
                    .thenCompose(this::retryCommit);
        }

        private CompletableFuture<CommitResult> retryCommit(Snapshot snapshot) {
            return readTable(snapshot)
                    .handle((latest, error) -> {
                        if (error == null) {
                            return selectTarget(latest).thenCompose(target -> sendCommit(target, null));
                        }
                        if (Futures.unwrapCause(error) instanceof NotFoundException absence
                                && absence.getCode() == FailureCode.TABLE_NOT_FOUND) {
                            return sendCommit(rememberTarget(null), snapshot);
                        }
                        return Futures.unwrapCause(error) instanceof VersionExpiredException
                                ? retryCommit()
                                : CompletableFuture.<CommitResult>failedFuture(error);
                    })
                    .thenCompose(result -> result);
        }

        private CompletableFuture<TableSnapshot> readTable(Snapshot snapshot) {
            return startCall(() -> snapshot.getTable(table), () -> snapshot.getTableAsync(table))
                    .thenApply(info -> new TableSnapshot(snapshot, info));
        }

        /** The names of the rows are those of the table at the start of the call, or the remembered ones if that has expired. */
        private CompletableFuture<AppendTarget> selectTarget(TableSnapshot latest) {
            return findStartSnapshot()
                    .thenCompose(start -> start.getVersion() < latest.getVersion()
                            ? readTable(start)
                            : CompletableFuture.completedFuture(latest))
                    .handle((earlier, error) -> {
                        if (error == null) {
                            return followColumns(earlier, latest);
                        }
                        Throwable cause = Futures.unwrapCause(error);
                        if (cause instanceof VersionExpiredException) {
                            return isRemembered ? followColumns(firstTarget.base(), latest) : rememberTarget(latest);
                        }
                        if (cause instanceof NotFoundException || cause instanceof TableException) {
                            // No typed table had this name then.
                            return rememberTarget(latest);
                        }
                        throw new CompletionException(cause);
                    });
        }

        /** The age omits the latency of its own request. This host's clock corrects that, by at most the request's duration. */
        private CompletableFuture<Snapshot> findStartSnapshot() {
            Duration callAge = callStart.timer().elapsed();
            Instant startTime = callStart.time();
            return startCall(() -> database.getSnapshotByAge(callAge), () -> database.getSnapshotByAgeAsync(callAge))
                    .thenCompose(snapshot -> {
                        Instant maxCommitTime =
                                startTime.plus(callStart.timer().elapsed().minus(callAge));
                        return snapshot.getCommitTime().isAfter(startTime)
                                        && !snapshot.getCommitTime().isAfter(maxCommitTime)
                                ? startCall(
                                        () -> database.getSnapshot(startTime),
                                        () -> database.getSnapshotAsync(startTime))
                                : CompletableFuture.completedFuture(snapshot);
                    });
        }

        /** A clock chose {@code earlier}, so it never overrides a name that {@code latest} has. */
        private AppendTarget followColumns(@Nullable TableSnapshot earlier, TableSnapshot latest) {
            firstTarget.findReusedName(earlier, latest).ifPresent(name -> {
                lastTarget = null;
                throw new TableException(
                        "Another column of table '%s' took the name '%s' during the append; repeat it with the current names"
                                .formatted(table, name));
            });
            Optional<AppendTarget> followed = firstTarget.followRenames(earlier, latest);
            if (followed.isEmpty()) {
                return rememberTarget(latest);
            }
            // Later calls must use the new names.
            lastTarget = null;
            return followed.get();
        }

        private AppendTarget rememberTarget(@Nullable TableSnapshot latest) {
            AppendTarget target = firstTarget.resolveNames(latest);
            lastTarget = target;
            return target;
        }
    }
}
