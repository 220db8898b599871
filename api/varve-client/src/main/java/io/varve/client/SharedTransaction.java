package io.varve.client;

import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.TransactionHandle;
import java.util.Comparator;
import java.util.List;

/**
 * A transaction whose blocks other processes stage, each with a {@link TransactionWriter}. This process renews the lease, and
 * selects the writers whose blocks it commits. So a writer that fails, or that runs beside its replacement, adds nothing. Thread-safe.
 */
public final class SharedTransaction implements AutoCloseable {
    private static final Comparator<Batch> JOURNAL_ORDER =
            Comparator.comparing(Batch::getWriterId, Long::compareUnsigned).thenComparing(Batch::getIndex);

    private final Transaction transaction;
    private final TransactionHandle writerHandle;

    private SharedTransaction(Transaction transaction) {
        this.transaction = transaction;
        writerHandle = transaction.getHandle();
    }

    public static SharedTransaction begin(Database database, TransactionOptions options) {
        return new SharedTransaction(database.beginTransaction(options));
    }

    /** Returns what a {@link TransactionWriter} needs. It grants no permission. */
    public TransactionHandle getWriterHandle() {
        return writerHandle;
    }

    /**
     * Fences all writers, and discards the blocks of those that have none of {@code batches}. The others are committed in the order
     * of their writers' ids. After a failure it may be repeated.
     *
     * @param batches all that {@link TransactionWriter#finishBatches} returned to each selected writer
     */
    public void selectBatches(List<Batch> batches) {
        transaction.keepBatches(batches.stream().sorted(JOURNAL_ORDER).toList());
    }

    /** Like {@link Transaction#newCommit}, for the batches of {@link #selectBatches}. It is refused if the journal has others. */
    public CommitBuilder newCommit() {
        return transaction.newCommit();
    }

    /** See {@link Transaction#close}. */
    @Override
    public void close() {
        transaction.close();
    }
}
