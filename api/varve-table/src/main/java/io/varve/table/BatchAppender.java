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
    private volatile @Nullable Target lastTarget;

    /** How a table with {@code metadata} stores rows that have {@code arrowSchema}. */
    private static final class Target {
        final Schema arrowSchema;
        final TableSchema schema;
        final List<Column> storedColumns;
        final byte[] metadata;

        Target(Schema arrowSchema, TableSchema schema, @Nullable TableSnapshot base) {
            this.arrowSchema = arrowSchema;
            this.schema = schema;
            storedColumns = base == null ? schema.columns() : base.mapToStoredColumns(schema);
            metadata = base == null ? schema.toMetadata() : base.getMetadata();
        }
    }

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
        Target target = getTarget(rows.getSchema());
        if (!BlockBuilder.fitsOneBlock(rows)) {
            try (TableTransaction transaction = new TableTransaction(job)) {
                transaction.newAppend(table, target.schema).writeImmutableRows(rows);
                transaction.commit(options);
                return CompletableFuture.completedFuture(job.getCommit().orElseThrow());
            }
        }
        ArrayValidator.checkNewMapKeys(rows);
        Run run;
        try (BufferAllocator allocator = new RootAllocator()) {
            run = new Run(
                    job, options, isBlocking, target, BlockBuilder.encodeBlocks(rows, target.storedColumns, allocator));
        }
        return run.sendCommit(target, null);
    }

    /** At first it assumes that the table has exactly the columns of the rows. */
    private Target getTarget(Schema arrowSchema) {
        Target target = lastTarget;
        if (target == null || !target.arrowSchema.equals(arrowSchema)) {
            TableSchema schema = ArrowRows.inferSchema(arrowSchema, ArrowRows.NO_DICTIONARIES);
            BlockWriter.checkFields(schema, arrowSchema.getFields());
            target = new Target(arrowSchema, schema, null);
            lastTarget = target;
        }
        return target;
    }

    private final class Run {
        private final Job job;
        private final WriteOptions options;
        private final boolean isBlocking;
        private final Target firstTarget;
        private final List<EncodedBlock> blocks;

        Run(Job job, WriteOptions options, boolean isBlocking, Target firstTarget, List<EncodedBlock> blocks) {
            this.job = job;
            this.options = options;
            this.isBlocking = isBlocking;
            this.firstTarget = firstTarget;
            this.blocks = blocks;
            List<String> arguments = TableWriter.listArguments("append", table, firstTarget.schema);
            if (job.isRepeatable()) {
                blocks.forEach(block -> arguments.add(block.hashRows()));
            }
            job.setArguments(options.addOffsetsTo(arguments));
            job.enableConflictRetries();
        }

        /** Creates the table if {@code snapshotWithoutTable} is not null. */
        CompletableFuture<CommitResult> sendCommit(Target target, @Nullable Snapshot snapshotWithoutTable) {
            CommitBuilder commit = options.applyTo(job.getDatabase().newCommit());
            if (snapshotWithoutTable == null) {
                commit.expectTableMetadata(table, target.metadata);
            } else {
                commit.expectTablesUnchanged(snapshotWithoutTable.getVersion(), table)
                        .setRequiredTableMetadata(table, target.metadata);
            }
            for (EncodedBlock block : blocks) {
                EncodedBlock stored = target.storedColumns.equals(firstTarget.storedColumns)
                        ? block
                        : block.renameColumns(target.storedColumns);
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
            return startCall(() -> snapshot.getTable(table), () -> snapshot.getTableAsync(table))
                    .handle((info, error) -> {
                        boolean isAbsent = error != null
                                && Futures.unwrapCause(error) instanceof NotFoundException absence
                                && absence.getCode() == FailureCode.TABLE_NOT_FOUND;
                        if (error != null && !isAbsent) {
                            return Futures.unwrapCause(error) instanceof VersionExpiredException
                                    ? retryCommit()
                                    : CompletableFuture.<CommitResult>failedFuture(error);
                        }
                        Target target = new Target(
                                firstTarget.arrowSchema,
                                firstTarget.schema,
                                isAbsent ? null : new TableSnapshot(snapshot, info));
                        lastTarget = target;
                        return sendCommit(target, isAbsent ? snapshot : null);
                    })
                    .thenCompose(result -> result);
        }
    }
}
