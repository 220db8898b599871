package io.varve.table;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.Transaction;
import org.jspecify.annotations.Nullable;

/** The blocks that one commit adds. A single block travels in the commit itself, and more are staged in a transaction. */
final class PendingBlocks implements AutoCloseable {
    private record TableBlock(String table, EncodedBlock block) {}

    private final Database database;
    private @Nullable TableBlock onlyBlock;
    private @Nullable Transaction transaction;

    PendingBlocks(Job job) {
        database = job.getDatabase();
    }

    void addBlock(String table, EncodedBlock block) {
        if (transaction == null) {
            TableBlock first = onlyBlock;
            if (first == null) {
                onlyBlock = new TableBlock(table, block);
                return;
            }
            transaction = database.beginTransaction();
            onlyBlock = null;
            addBlock(first.table(), first.block());
        }
        transaction.stageImmutableBlock(table, block.content, block.metadata, BlockSections::compressContent);
    }

    CommitBuilder newCommit() {
        CommitBuilder commit = transaction == null ? database.newCommit() : transaction.newCommit();
        return onlyBlock == null
                ? commit
                : commit.addBlock(
                        onlyBlock.table(),
                        onlyBlock.block().content,
                        onlyBlock.block().metadata,
                        BlockSections::compressContent);
    }

    /** Discards the blocks unless they are committed. */
    @Override
    public void close() {
        if (transaction != null) {
            transaction.close();
        }
    }
}
