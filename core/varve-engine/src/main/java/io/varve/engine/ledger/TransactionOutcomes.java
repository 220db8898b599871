package io.varve.engine.ledger;

import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.protocol.v1.TransactionDescriptor;
import org.jspecify.annotations.Nullable;

/** The part of an outcome that is recorded with a transaction, and not in the ledger. */
public interface TransactionOutcomes {
    /** Returns the transaction {@code id}, or null if it never began or has been forgotten. */
    @Nullable
    TransactionDescriptor findTransaction(IndexView view, String database, String id);

    /** Aborts the open transaction {@code id}. */
    void abortTransaction(Decision decision, String database, String id);
}
