package io.varve.table;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, upserts and appends rows of several typed tables, in one version. It is one {@link Job}, and has its outcomes.
 * After a conflict the commit applies the operations to the latest version again, so concurrent transactions take effect
 * one after the other. That is the order of their versions, except that an append, or any write beside a transaction of only
 * deletes, may count as if it came later, so that its rows are kept.
 *
 * <p>For each table, deletes come first, then at most one upsert, then appends. Closing it before the commit discards
 * everything. Not thread-safe.
 */
public final class TableTransaction implements AutoCloseable {
    private static final int MAX_ATTEMPTS = 100;
    private static final int MAX_IMMEDIATE_ATTEMPTS = 16;
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Job job;
    private final PendingBlocks blocks;
    private final TableRewriter rewriter;
    private final Map<String, TableEdit> edits = new LinkedHashMap<>();
    /** Each returns the arguments of one operation. A key stores their digest forever, so they must not change. */
    private final List<Supplier<List<String>>> operations = new ArrayList<>();

    /** The commit of a committed job cannot execute, so it reads no table. */
    private final boolean isCommitted;

    private @Nullable Snapshot snapshot;

    private boolean isOpen = true;

    TableTransaction(Job job) {
        this.job = job;
        isCommitted = job.beginRun().isPresent();
        blocks = new PendingBlocks(job);
        rewriter = new TableRewriter(job.getDatabase(), blocks);
    }

    /** With an {@code idempotencyKey}, a later transaction with the same operations returns the first one's result. */
    public static TableTransaction begin(Database database, @Nullable String idempotencyKey) {
        return begin(database, idempotencyKey, null);
    }

    /** Like {@link #begin(Database, String)}, with a {@code requestId} that the caller saved. */
    public static TableTransaction begin(
            Database database, @Nullable String idempotencyKey, @Nullable RequestId requestId) {
        return new TableTransaction(database.newJob(idempotencyKey, requestId));
    }

    /** Deletes the rows that {@code filter} selects. A following append thus replaces them. */
    public void deleteRows(String table, RowFilter filter) {
        runStep(() -> {
            getEdit(table).addFilter(filter);
            return operations.add(() -> filter.identity().isEmpty()
                    ? List.of("delete", table)
                    : List.of("delete", table, filter.identity()));
        });
    }

    /** Starts an append of rows that have {@code schema}: any of the table's columns. It creates an absent table. */
    public TableWriter newAppend(String table, TableSchema schema) {
        return addWriter(table, schema, null, null);
    }

    /**
     * Like {@link #newAppend}, but each row replaces all rows with equal values in {@code keyColumns}. A key that is
     * repeated or has a null fails the transaction, as does a replaced row with a value in a column or a struct field that {@code schema} lacks.
     */
    public TableWriter newUpsert(String table, TableSchema schema, List<String> keyColumns) {
        return addWriter(table, schema, keyColumns, null);
    }

    /**
     * Like {@link #newUpsert(String, TableSchema, List)}, but a row is skipped if the table or the upsert has a row with its key and a greater
     * value in {@code orderColumn}. Of the upsert's rows with one key and equal values, the last counts. The rows stay in memory until
     * the commit, and the transaction must not also delete rows of {@code table}.
     */
    public TableWriter newUpsert(String table, TableSchema schema, List<String> keyColumns, String orderColumn) {
        return addWriter(table, schema, keyColumns, orderColumn);
    }

    /**
     * Commits all operations. It makes no version if they are only deletes that select nothing. It also throws what {@link
     * CommitBuilder#commit} does.
     *
     * @param options its key and request id, if any, must be those that {@link #begin} got
     * @throws TableException if a table lacks a column that an operation needs, or has another type for it
     */
    public RewriteResult commit(WriteOptions options) {
        return runStep(options.newJob(job.getDatabase()), () -> {
            List<String> arguments = options.addOffsetsTo(operations.stream()
                    .flatMap(operation -> operation.get().stream())
                    .toList());
            try {
                job.runOnce(arguments, () -> isCommitted ? compareWithCommit(options) : retryOnConflict(options));
            } catch (AlreadyCommittedException e) {
                if (!repeatsTextEncodedAppend(e.getExistingCommit(), arguments)) {
                    throw e;
                }
            } finally {
                edits.values().forEach(TableEdit::endEvaluation);
            }
            return RewriteResult.fromJob(job, snapshot == null ? 0 : snapshot.getVersion());
        });
    }

    @Override
    public void close() {
        isOpen = false;
        blocks.close();
        edits.values().forEach(TableEdit::close);
    }

    /** Makes the column names of the operations on {@code table} denote the columns that a {@link Table} handle has bound. */
    TableTransaction useBindings(String table, ColumnBindings bindings) {
        getEdit(table).setBindings(bindings);
        return this;
    }

    /** Merges the small blocks of {@code tables}, which must have no other operation. */
    void compactTables(List<String> tables) {
        tables.forEach(table -> getEdit(table).addCompaction(TableEdit.Compaction.SMALL_BLOCKS));
        operations.add(() -> List.of("compact"));
        operations.add(() -> tables);
    }

    /** Sorts all rows of {@code table}, which must have no other operation. */
    void sortTable(String table, List<String> columns) {
        getEdit(table).addSort(columns);
        operations.add(() -> List.of("sort", table));
        operations.add(() -> columns);
    }

    /** Rewrites blocks of {@code table} that have a dropped column. It must have no other operation. */
    void removeDroppedColumns(String table) {
        getEdit(table).addCompaction(TableEdit.Compaction.DROPPED_COLUMNS);
        operations.add(() -> List.of("remove-dropped-columns", table));
    }

    /** Rewrites the blocks of {@code tables} that have marked rows. They must have no other operation. */
    void removeMarkedRows(List<String> tables) {
        tables.forEach(table -> getEdit(table).addCompaction(TableEdit.Compaction.MARKED_ROWS));
        rewriter.limitCompaction(MarkedRows.MAX_REWRITTEN_BLOCKS, Long.MAX_VALUE);
        operations.add(() -> List.of("remove-marked-rows"));
        operations.add(() -> tables);
    }

    TableRewriter getRewriter() {
        return rewriter;
    }

    Job getJob() {
        return job;
    }

    /** Runs {@code step}. After a failure the transaction can only be closed. */
    <T> T runStep(Supplier<T> step) {
        T result = runStep(job, step);
        isOpen = true;
        return result;
    }

    private <T> T runStep(Job sameJob, Supplier<T> step) {
        checkState(isOpen, "The write to the tables %s has committed, failed or been closed", edits.keySet());
        isOpen = false;
        return sameJob.runSteps(step::get);
    }

    private TableEdit getEdit(String table) {
        return edits.computeIfAbsent(table, name -> new TableEdit(job.getDatabase(), name, blocks));
    }

    private Snapshot getSnapshot() {
        if (snapshot == null) {
            snapshot = job.getDatabase().getSnapshot();
        }
        return snapshot;
    }

    /** {@code keyColumns} is null for an append. */
    private TableWriter addWriter(
            String table, TableSchema schema, @Nullable List<String> keyColumns, @Nullable String orderColumn) {
        return runStep(() -> {
            TableEdit edit = getEdit(table);
            if (keyColumns != null) {
                edit.checkUnwritten();
            }
            checkState(
                    orderColumn == null || edit.getFilters().isEmpty(),
                    "The transaction deletes rows of table '%s', so its upsert cannot have an order column",
                    table);
            if (!isCommitted) {
                edit.addUsedColumns(schema);
                retrySteps(
                        () -> {
                            edit.readBase(getSnapshot(), /* mayCreate= */ true);
                            return edit;
                        },
                        /* retriesExpiry= */ true);
            }
            TableWriter writer = new TableWriter(this, edit, schema, keyColumns, orderColumn);
            edit.addWriter(writer);
            operations.add(writer::flushBlocks);
            return writer;
        });
    }

    /** Only the leader can compare a job that was committed without arguments, as in store format 1. */
    private CommitResult compareWithCommit(WriteOptions options) {
        job.enableConflictRetries();
        try {
            return buildCommit(options, /* createsTables= */ true).commit();
        } catch (AlreadyCommittedException e) {
            // Its digest also records whether it created the table.
            return buildCommit(options, /* createsTables= */ false).commit();
        }
    }

    private boolean repeatsTextEncodedAppend(CommitResult commit, List<String> arguments) {
        return isCommitted
                && edits.size() == 1
                && TextEncodedAppend.computeArguments(
                                job.getDatabase(), edits.keySet().iterator().next(), commit)
                        .equals(Optional.of(arguments));
    }

    private Optional<CommitResult> retryOnConflict(WriteOptions options) {
        job.enableConflictRetries();
        edits.values().forEach(TableEdit::beginEvaluation);
        boolean writesRows = edits.values().stream().anyMatch(TableEdit::writesRows);
        boolean selectsRows = edits.values().stream().anyMatch(TableEdit::selectsRows);
        boolean isDelete = selectsRows && !writesRows;
        if (selectsRows && blocks.isStaged()) {
            // After a long upload, an attempt on the first snapshot would probably be wasted.
            snapshot = null;
        }
        return retrySteps(
                () -> {
                    for (TableEdit edit : edits.values()) {
                        edit.readBase(getSnapshot(), edit.writesRows());
                        edit.checkColumns();
                    }
                    rewriter.rewriteTables(edits.values(), isDelete);
                    long removedBlockCount = rewriter.countRemovedBlocks();
                    if (!writesRows
                            && removedBlockCount == 0
                            && options.offsets().isEmpty()) {
                        return Optional.empty();
                    }
                    CommitBuilder commit = buildCommit(options, /* createsTables= */ true);
                    if (writesRows && selectsRows) {
                        edits.values()
                                .forEach(edit ->
                                        edit.declareBounds(commit, getSnapshot().getVersion()));
                    }
                    job.setResult(RewriteResult.encodeValues(
                            rewriter.getDeletedRowCount(),
                            removedBlockCount,
                            edits.values().stream()
                                    .mapToLong(TableEdit::countWrittenRows)
                                    .sum(),
                            edits.values().stream()
                                    .flatMap(edit -> Stream.ofNullable(edit.getOrderedRows()))
                                    .mapToLong(OrderedRows::getSkippedRowCount)
                                    .sum()));
                    return Optional.of(commit.commit());
                },
                !isDelete);
    }

    /** Runs {@code steps} again on a new snapshot after a conflict or, with {@code retriesExpiry}, after its expiry. */
    private <T> T retrySteps(Supplier<T> steps, boolean retriesExpiry) {
        for (int attempt = 1; ; attempt++) {
            long startNanos = System.nanoTime();
            try {
                return steps.get();
            } catch (RejectedException e) {
                if (!(Failures.isConflict(e.getCode()) || (retriesExpiry && e instanceof VersionExpiredException))
                        || attempt == MAX_ATTEMPTS) {
                    throw e;
                }
            }
            snapshot = null;
            if (!rewriter.hasReadBlocks() && attempt <= MAX_IMMEDIATE_ATTEMPTS) {
                // The next attempt copies nothing either. A delay would only favor the writers that came later.
                continue;
            }
            // Of the writers that start an attempt on one block together, only one can succeed.
            long maxDelayNanos =
                    Math.min(MAX_BACKOFF_NANOS, (System.nanoTime() - startNanos) * Math.min(attempt - 1, 8));
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(maxDelayNanos + 1));
        }
    }

    private CommitBuilder buildCommit(WriteOptions options, boolean createsTables) {
        CommitBuilder commit = options.applyTo(blocks.newCommit(/* namesSchemas= */ !isCommitted));
        List<String> createdTables = new ArrayList<>();
        for (TableEdit edit : edits.values()) {
            if (rewriter.addChanges(edit, commit) || edit.writesRows()) {
                edit.expectSchema(commit);
            }
            if (createsTables && edit.writesRows() && edit.getBase() == null) {
                edit.createTable(commit);
                createdTables.add(edit.getName());
            }
        }
        // Empty metadata does not prove that a table is absent, because a table of raw blocks has it too.
        return createdTables.isEmpty()
                ? commit
                : commit.expectTablesUnchanged(
                        snapshot == null ? 0 : snapshot.getVersion(), createdTables.toArray(String[]::new));
    }
}
