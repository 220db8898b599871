package io.varve.table;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.SharedTransaction;
import io.varve.client.Snapshot;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.Failures;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the rows of many processes to one table, in one version. Each task writes a part with the {@link #getPlan plan}, and returns the
 * result to this process. The commit has exactly the parts that it names, whatever other tasks have written or still write.
 * It is one {@link Job}, and has its outcomes. Closing it before the commit discards everything. Not thread-safe.
 */
public final class DistributedAppend implements AutoCloseable {
    private static final int MAX_ATTEMPTS = 100;

    /** Outlasts a garbage collection of a large driver process. */
    private static final Duration LEASE = Duration.ofMinutes(2);

    private final Job job;
    private final TableEdit edit;
    private final TableSchema sourceSchema;
    private final TableSchema targetSchema;
    private final List<Column> storedColumns;
    private final SharedTransaction transaction;
    private boolean isOpen = true;

    private DistributedAppend(Job job, String table, TableSchema sourceSchema) {
        this.job = job;
        this.sourceSchema = sourceSchema;
        edit = new TableEdit(job.getDatabase(), table, new PendingBlocks(job));
        job.getDatabase().readLatestVersion(snapshot -> {
            edit.readBase(snapshot, /* mayCreate= */ true);
            return edit;
        });
        TableSnapshot base = edit.getBase();
        targetSchema = new TableSchema(sourceSchema.columns().stream()
                .map(column -> base == null ? createColumn(column) : findTargetColumn(base, column))
                .toList());
        storedColumns = edit.mapToStoredColumns(targetSchema);
        transaction = SharedTransaction.begin(job.getDatabase(), TransactionOptions.DEFAULT.withLease(LEASE));
    }

    /**
     * Begins an append of rows that have {@code sourceSchema}. Its columns are any of the table's, regardless of case, and each value
     * must fit the column's type exactly. The commit creates an absent table.
     *
     * @param idempotencyKey with it, a later append of the same rows returns the first one's result, in whatever order and parts
     * @throws TableException if the table lacks a column, or no value of the column's source type fits it
     */
    public static DistributedAppend begin(
            Database database, String table, TableSchema sourceSchema, @Nullable String idempotencyKey) {
        Job job = database.newJob(idempotencyKey, null);
        job.beginRun();
        return job.runSteps(() -> new DistributedAppend(job, table, sourceSchema));
    }

    public AppendPlan getPlan() {
        return getPlan(/* hashesRows= */ false);
    }

    /** With {@code hashesRows}, each part has its {@link AppendPart#rowHash} even without an idempotency key. */
    public AppendPlan getPlan(boolean hashesRows) {
        return new AppendPlan(
                job.getDatabase().getName(),
                edit.getName(),
                transaction.getWriterHandle(),
                AppendPlan.describeColumns(sourceSchema, storedColumns),
                hashesRows || job.isRepeatable());
    }

    /**
     * Commits the rows of {@code parts}, in the order of their writers' ids. It also throws what {@link CommitBuilder#commit} does.
     *
     * @param truncatesTable whether they replace all rows that the table has at the commit
     * @throws TableException if a written column was dropped or replaced since {@link #begin}
     */
    public CommitResult commit(List<AppendPart> parts, boolean truncatesTable, WriteOptions options) {
        checkState(isOpen, "The append to table '%s' has committed, failed or been closed", edit.getName());
        isOpen = false;
        long rowCount = parts.stream().mapToLong(AppendPart::rowCount).sum();
        // A key stores the digest of these forever, so their text must not change between releases.
        List<String> arguments = TableWriter.listArguments(
                truncatesTable ? "distributed overwrite" : "distributed append", edit.getName(), sourceSchema);
        arguments.add(
                rowCount + " " + parts.stream().mapToLong(AppendPart::rowHash).sum());
        try {
            return options.newJob(job.getDatabase())
                    .runOnce(options.addOffsetsTo(arguments), () -> {
                        job.enableConflictRetries();
                        job.setResult(RewriteResult.encodeValues(0, 0, rowCount, 0));
                        transaction.selectBatches(parts.stream()
                                .flatMap(part -> part.batches().stream())
                                .toList());
                        return retryOnConflict(truncatesTable, options);
                    })
                    .orElseThrow();
        } catch (UncertainOutcomeException e) {
            if (job.isRepeatable()) {
                // The key's commit may be that of other rows. Only a repeated run compares them.
                throw e;
            }
            return resolveCommit(e);
        }
    }

    @Override
    public void close() {
        isOpen = false;
        transaction.close();
    }

    /** An engine wraps all failures alike, so an outcome stays uncertain only if this fails too. */
    private CommitResult resolveCommit(UncertainOutcomeException uncertain) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            return job.getDatabase()
                    .resolve(uncertain.request())
                    .commit()
                    .orElseThrow(() -> new TableException(
                            "The write to table '%s' had no effect: its commit got no answer (%s), and was cancelled"
                                    .formatted(edit.getName(), uncertain.getCode())));
        } catch (RejectedException e) {
            // This says only that the resolve had no effect.
            uncertain.addSuppressed(e);
            throw uncertain;
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private CommitResult retryOnConflict(boolean truncatesTable, WriteOptions options) {
        for (int attempt = 1; ; attempt++) {
            try {
                return buildCommit(job.getDatabase().getSnapshot(), truncatesTable, options)
                        .commit();
            } catch (RejectedException e) {
                if (!(Failures.isConflict(e.getCode()) || e instanceof VersionExpiredException)
                        || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private CommitBuilder buildCommit(Snapshot snapshot, boolean truncatesTable, WriteOptions options) {
        String table = edit.getName();
        edit.readBase(snapshot, /* mayCreate= */ true);
        CommitBuilder commit = options.applyTo(transaction.newCommit());
        edit.expectSchema(commit);
        TableSnapshot base = edit.getBase();
        if (base == null) {
            // Empty metadata does not prove that a table is absent, because a table of raw blocks has it too.
            return commit.setRequiredTableMetadata(table, targetSchema.toMetadata())
                    .expectTablesUnchanged(snapshot.getVersion(), table);
        }
        base.checkStoredColumns(targetSchema, storedColumns);
        return truncatesTable ? commit.truncateTable(table) : commit;
    }

    private static Column createColumn(Column source) {
        return new Column(
                source.name(),
                source.type().mapTypes(type -> type.getKind() == ColumnType.Kind.NULL ? ColumnType.VARCHAR : type));
    }

    private static Column findTargetColumn(TableSnapshot table, Column source) {
        Column target = table.getSchema().getColumn(source.name());
        if (!RowCodec.isConvertible(source.type(), target.type())) {
            throw new TableException("Column '%s' of table '%s' has the type %s, which cannot hold values of type %s"
                    .formatted(target.name(), table.getName(), target.type(), source.type()));
        }
        return target;
    }
}
