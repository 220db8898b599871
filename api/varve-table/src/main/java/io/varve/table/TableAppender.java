package io.varve.table;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.VersionConflictException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Appends any number of rows as one version, in bounded memory. Closing it before the commit discards them. Not thread-safe. */
public final class TableAppender implements AutoCloseable {
    private final Database database;
    private final String table;
    private final TableSchema schema;
    private final @Nullable String idempotencyKey;
    private final BlockWriter writer;
    private final List<Long> removedBlockIds = new ArrayList<>();
    private @Nullable TableSnapshot base;
    // A single block travels in the commit itself, so a small append needs no transaction.
    private @Nullable EncodedBlock onlyBlock;
    private @Nullable Transaction transaction;
    private long rowCount;
    private boolean isWritable = true;

    TableAppender(
            Database database,
            String table,
            @Nullable TableSnapshot base,
            TableSchema schema,
            @Nullable String idempotencyKey) {
        this.database = database;
        this.table = table;
        this.base = base;
        this.schema = schema;
        this.idempotencyKey = idempotencyKey;
        writer = new BlockWriter(schema, this::addBlock);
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
        writer.writeRows(rows, isImmutable);
        rowCount += rows.getRowCount();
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
     * @throws TableException if the table lacks a column of the appender's schema, or has another type for it
     */
    public CommitResult commit(WriteOptions options) {
        beginOperation();
        writer.flushBlocks();
        while (true) {
            checkSchema();
            try {
                return options.sendCommit(buildCommit(base == null));
            } catch (VersionConflictException e) {
                base = TableSnapshot.open(database.getSnapshot(), table);
            } catch (AlreadyCommittedException e) {
                // The key is taken, so this cannot execute. It replays a run that differs only in having created the
                // table.
                return options.sendCommit(buildCommit(base != null));
            }
        }
    }

    @Override
    public void close() {
        isWritable = false;
        if (transaction != null) {
            transaction.close();
        }
        writer.close();
    }

    void removeBlock(long blockId) {
        removedBlockIds.add(blockId);
    }

    int getRemovedBlockCount() {
        return removedBlockIds.size();
    }

    private void beginOperation() {
        checkState(isWritable, "The appender of table '%s' has committed, failed or been closed", table);
        isWritable = false;
    }

    private void checkSchema() {
        try {
            if (base != null) {
                base.checkColumns(schema);
            }
        } catch (TableException e) {
            // R11: a keyed job may have committed under an earlier schema.
            if (!resolveKey(database, idempotencyKey)) {
                throw e;
            }
        }
    }

    /** Returns whether the idempotency key is committed, and fences it otherwise. */
    static boolean resolveKey(Database database, @Nullable String idempotencyKey) {
        return idempotencyKey != null
                && database.resolve(RequestIdentity.ofIdempotencyKey(idempotencyKey))
                        .commit()
                        .isPresent();
    }

    private CommitBuilder buildCommit(boolean createsTable) {
        CommitBuilder commit = transaction == null ? database.newCommit() : transaction.newCommit();
        commit.expectTableMetadata(table, base == null ? new byte[0] : base.getMetadata());
        if (createsTable) {
            commit.setRequiredTableMetadata(table, schema.toMetadata());
        }
        if (onlyBlock != null) {
            commit.addBlock(table, onlyBlock.content, onlyBlock.metadata);
        }
        if (idempotencyKey != null) {
            commit.idempotencyKey(idempotencyKey);
        }
        removedBlockIds.forEach(blockId -> commit.removeBlock(table, blockId));
        return commit;
    }

    private void addBlock(EncodedBlock block) {
        if (transaction == null) {
            if (onlyBlock == null) {
                onlyBlock = block;
                return;
            }
            transaction = database.beginTransaction(
                    idempotencyKey == null
                            ? TransactionOptions.DEFAULT
                            : TransactionOptions.DEFAULT.withIdempotencyKey(idempotencyKey));
            transaction.stageImmutableBlock(table, onlyBlock.content, onlyBlock.metadata);
            onlyBlock = null;
        }
        transaction.stageImmutableBlock(table, block.content, block.metadata);
    }
}
