package io.varve.table;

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
    private final ColumnBindings bindings;
    /** It agrees with {@link #bindings}, because both change under the lock of this object. */
    private volatile @Nullable AppendTarget lastTarget;

    BatchAppender(Database database, String table, ColumnBindings bindings) {
        this.database = database;
        this.table = table;
        this.bindings = bindings;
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

    private CompletableFuture<CommitResult> startAppend(
            Job job, VectorSchemaRoot rows, WriteOptions options, boolean isBlocking) {
        AppendTarget remembered = lastTarget;
        boolean isRemembered = remembered != null && remembered.arrowSchema().equals(rows.getSchema());
        AppendTarget target = remembered != null && isRemembered ? remembered : assumeTarget(rows.getSchema());
        if (!BlockBuilder.fitsOneBlock(rows)) {
            try (TableTransaction transaction = new TableTransaction(job).useBindings(table, bindings)) {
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
                    target,
                    BlockBuilder.encodeBlocks(rows, target.storedColumns(), allocator));
        }
        if (isRemembered) {
            return run.retryOnConflict(run.sendCommit(target, null));
        }
        return bindings.mayHaveOriginalNames(target.schema().columns())
                ? run.retryOnConflict(run.sendCommit(target, null).thenCompose(run::confirmAssumption))
                : run.commitToLatestTable();
    }

    /** At first it assumes that the table has exactly the columns of the rows. */
    private static AppendTarget assumeTarget(Schema arrowSchema) {
        TableSchema schema = ArrowRows.inferSchema(arrowSchema, ArrowRows.NO_DICTIONARIES);
        BlockWriter.checkFields(schema, arrowSchema.getFields());
        return AppendTarget.ofNewTable(arrowSchema, schema);
    }

    /** Returns the target of the rows of {@code earlier} in {@code latest}, which is empty if the table is absent. */
    private synchronized AppendTarget bindTarget(AppendTarget earlier, Optional<TableSnapshot> latest) {
        List<Column> columns = earlier.schema().columns();
        AppendTarget target;
        if (latest.isPresent()) {
            target = earlier.withTable(bindings.bindNames(columns, latest.get()));
        } else {
            bindings.bindOriginalNames(columns);
            target = AppendTarget.ofNewTable(earlier.arrowSchema(), earlier.schema());
        }
        lastTarget = target;
        return target;
    }

    private static <T> T joinResult(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Futures.unwrapCause(e));
            throw e;
        }
    }

    /** {@code table} is empty if {@code snapshot} lacks it. */
    private record LatestTable(Snapshot snapshot, Optional<TableSnapshot> table) {}

    private final class Run {
        private final Job job;
        private final WriteOptions options;
        private final boolean isBlocking;
        private final AppendTarget firstTarget;
        private final List<EncodedBlock> blocks;

        Run(Job job, WriteOptions options, boolean isBlocking, AppendTarget firstTarget, List<EncodedBlock> blocks) {
            this.job = job;
            this.options = options;
            this.isBlocking = isBlocking;
            this.firstTarget = firstTarget;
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
            return startCall(commit::commit, commit::commitAsync);
        }

        CompletableFuture<CommitResult> retryOnConflict(CompletableFuture<CommitResult> attempt) {
            return attempt.exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof VersionConflictException
                    ? commitToLatestTable()
                    : CompletableFuture.failedFuture(error));
        }

        CompletableFuture<CommitResult> commitToLatestTable() {
            return readLatestTable()
                    .thenCompose(latest -> retryOnConflict(sendCommit(
                            bindTarget(firstTarget, latest.table), latest.table.isEmpty() ? latest.snapshot : null)));
        }

        /** Binds the names of an append that committed without a read of the table. */
        CompletableFuture<CommitResult> confirmAssumption(CommitResult commit) {
            if (!commit.replayed() || !job.isRepeatable()) {
                bindTarget(firstTarget, Optional.empty());
            } else if (!bindings.areBound(firstTarget.schema().columns())) {
                // The leader did not compare the metadata. The rows are committed, so no failure of this read fails the
                // call.
                return readLatestTable()
                        .thenAccept(latest -> bindTarget(firstTarget, latest.table))
                        .handle((ignored, error) -> commit);
            }
            return CompletableFuture.completedFuture(commit);
        }

        private CompletableFuture<LatestTable> readLatestTable() {
            return this.<Snapshot>startCall(database::getSnapshot, database::getSnapshotAsync)
                    .thenCompose(snapshot -> startCall(
                                    () -> snapshot.getTable(table), () -> snapshot.getTableAsync(table))
                            .thenApply(
                                    info -> new LatestTable(snapshot, Optional.of(new TableSnapshot(snapshot, info))))
                            .exceptionallyCompose(error -> handleReadError(snapshot, Futures.unwrapCause(error))));
        }

        private CompletableFuture<LatestTable> handleReadError(Snapshot snapshot, Throwable error) {
            if (error instanceof NotFoundException absence && absence.getCode() == FailureCode.TABLE_NOT_FOUND) {
                return CompletableFuture.completedFuture(new LatestTable(snapshot, Optional.empty()));
            }
            return error instanceof VersionExpiredException ? readLatestTable() : CompletableFuture.failedFuture(error);
        }

        private <T> CompletableFuture<T> startCall(Supplier<T> blockingCall, Supplier<CompletableFuture<T>> asyncCall) {
            return isBlocking ? CompletableFuture.supplyAsync(blockingCall, Runnable::run) : asyncCall.get();
        }
    }
}
