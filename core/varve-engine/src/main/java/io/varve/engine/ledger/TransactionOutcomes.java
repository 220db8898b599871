package io.varve.engine.ledger;

import io.varve.engine.format.ChangedTables;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.protocol.v1.TransactionDescriptor;
import org.jspecify.annotations.Nullable;

/** The part of an outcome that is recorded with a transaction, and not in the ledger. */
public interface TransactionOutcomes {
    /** Returns the transaction {@code id}, or null if it never began or has been forgotten. */
    @Nullable
    TransactionDescriptor findTransaction(IndexView view, String database, String id);

    /** Returns the tables that the committed transaction {@code id} changed. There are none if release 0.3.0 committed it. */
    ChangedTables getChangedTables(IndexView view, String database, String id);

    /** Returns the id of the open transaction that has {@code owner}, or an empty string. */
    String findOwnedTransaction(IndexView view, String database, String owner);

    /** {@code id} may be empty. */
    default boolean isOpen(IndexView view, String database, String id) {
        TransactionDescriptor transaction = id.isEmpty() ? null : findTransaction(view, database, id);
        return transaction != null && transaction.getState() == TransactionDescriptor.State.OPEN;
    }

    /** Aborts the open transaction {@code id}. */
    void abortTransaction(Decision decision, String database, String id);
}
