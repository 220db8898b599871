package io.varve.engine.transaction;

import io.varve.engine.format.ChangedTables;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.TransactionOutcomes;
import io.varve.engine.state.Decision;
import io.varve.protocol.v1.TransactionDescriptor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets a lookup or a resolve of a transaction's id answer for all of its commit attempts (R13). */
public enum StoredTransactionOutcomes implements TransactionOutcomes {
    INSTANCE;

    @Override
    public @Nullable TransactionDescriptor findTransaction(IndexView view, String database, String id) {
        TransactionState transaction = TransactionState.find(view, new TransactionKey(database, id));
        return transaction == null ? null : transaction.descriptor.build();
    }

    @Override
    public ChangedTables getChangedTables(IndexView view, String database, String id) {
        return TransactionState.load(view, new TransactionKey(database, id))
                .entry
                .getChangedTables();
    }

    @Override
    public String findOwnedTransaction(IndexView view, String database, String owner) {
        if (owner.isEmpty()) {
            return "";
        }
        // The first owner is the transaction's id, so only the owner from a resume needs the scan.
        TransactionState begun = TransactionState.find(view, new TransactionKey(database, owner));
        return (begun == null ? TransactionState.scanOpen(view, database, "") : Stream.of(begun))
                .filter(transaction -> transaction.isOpen() && transaction.hasOwner(owner))
                .map(transaction -> transaction.key.id())
                .findFirst()
                .orElse("");
    }

    @Override
    public void abortTransaction(Decision decision, String database, String id) {
        TransactionState.load(decision.getView(), new TransactionKey(database, id))
                .closeAs(decision, TransactionDescriptor.State.ABORTED);
    }
}
