package io.varve.table;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Job;
import io.varve.client.Snapshot;
import io.varve.client.VersionConflictException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Appends any number of rows as one version, in bounded memory. Closing it before the commit discards them. Not thread-safe. */
public final class TableAppender implements AutoCloseable {
    private final Job job;
    private final String table;
    private final TableSchema schema;
    private final List<Column> storedColumns;
    private final PendingBlocks blocks;
    private final BlockWriter writer;
    // The table, the columns and the hash of each block's rows. Whether the commit creates the table is not part of the
    // job.
    private final List<String> arguments;

    private @Nullable TableSnapshot base;
    private long baseVersion;
    private long rowCount;
    private boolean isWritable = true;

    TableAppender(Job job, String table, TableSchema schema) {
        this.job = job;
        this.table = table;
        this.schema = schema;
        // The commit of a committed job cannot execute, so it needs no base.
        if (job.beginRun().isEmpty()) {
            readBase();
        }
        arguments = new ArrayList<>(List.of("append", table));
        schema.columns()
                .forEach(column ->
                        arguments.add(column.name() + "=" + column.type().toSql()));
        storedColumns = base == null ? schema.columns() : base.mapToStoredColumns(schema);
        blocks = new PendingBlocks(job);
        writer = new BlockWriter(schema, storedColumns, this::addBlock);
    }

    /** Copies {@code rows}, which must have the names, types and column order of the appender's schema. */
    public void appendRows(VectorSchemaRoot rows) {
        writeRows(rows, false);
    }

    /** Like {@link #appendRows}, but copies later and in parallel. The caller may close {@code rows}, and must not change them. */
    public void appendImmutableRows(VectorSchemaRoot rows) {
        writeRows(rows, true);
    }

    private void writeRows(VectorSchemaRoot rows, boolean isImmutable) {
        beginOperation();
        rowCount += job.runSteps(() -> {
            writer.writeRows(rows, isImmutable);
            return rows.getRowCount();
        });
        isWritable = true;
    }

    public TableSchema getSchema() {
        return schema;
    }

    public long getRowCount() {
        return rowCount;
    }

    /**
     * Commits the rows, and creates the table if it was absent. It also throws what {@link CommitBuilder#commit} does.
     *
     * @param options its key and request id, if any, must be those that {@link Table#newAppender} got
     * @throws TableException if the table lacks a column of the appender's schema, or has another type for it
     */
    public CommitResult commit(WriteOptions options) {
        return options.newJob(job.getDatabase()).runSteps(() -> {
            beginOperation();
            writer.flushBlocks();
            job.setArguments(options.addOffsetsTo(arguments));
            job.enableConflictRetries();
            return sendCommit(options);
        });
    }

    @Override
    public void close() {
        isWritable = false;
        blocks.close();
        writer.close();
    }

    private CommitResult sendCommit(WriteOptions options) {
        while (true) {
            if (base != null) {
                base.checkStoredColumns(schema, storedColumns);
            }
            try {
                return options.applyTo(buildCommit(base == null)).commit();
            } catch (VersionConflictException e) {
                readBase();
            } catch (AlreadyCommittedException e) {
                // A key without arguments, as in store format 1, also records whether its commit created the table.
                return options.applyTo(buildCommit(base != null)).commit();
            }
        }
    }

    /** A table that existed and was dropped since is not created again. */
    private void readBase() {
        Snapshot snapshot = job.getDatabase().getSnapshot();
        base = base == null ? TableSnapshot.find(snapshot, table).orElse(null) : TableSnapshot.open(snapshot, table);
        baseVersion = snapshot.getVersion();
    }

    private void beginOperation() {
        checkState(isWritable, "The appender of table '%s' has committed, failed or been closed", table);
        isWritable = false;
    }

    private CommitBuilder buildCommit(boolean createsTable) {
        CommitBuilder commit =
                blocks.newCommit().expectTableMetadata(table, base == null ? new byte[0] : base.getMetadata());
        // Empty metadata does not prove that the table is absent, because a table of raw blocks has it too.
        return createsTable
                ? commit.expectTablesUnchanged(baseVersion, table).setRequiredTableMetadata(table, schema.toMetadata())
                : commit;
    }

    private void addBlock(EncodedBlock block) {
        if (job.isRepeatable()) {
            arguments.add(block.hashRows());
        }
        blocks.addBlock(table, block);
    }
}
