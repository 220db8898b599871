package io.varve.engine.transaction;

import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Keys;

/** Removes the open transactions from a backup. Each may commit in the source later, so its outcome must be uncertain (R8). */
public final class OpenTransactions {
    private OpenTransactions() {}

    /** Returns the records that delete every open transaction with its timer, its journal and its staged objects. */
    public static WriteBatch forgetAll(IndexView view) {
        WriteBatch batch = new WriteBatch();
        Cursor cursor = view.scan(Family.OPEN_TRANSACTIONS, Keys.encode(""), Keys.getNamesEnd());
        while (cursor.next()) {
            TransactionState transaction = new TransactionState(
                    Keys.decodeName(cursor.getKey(), 0), TransactionState.OPEN.parseValue(cursor.getValue()));
            batch.delete(Family.OPEN_TRANSACTIONS, cursor.getKey());
            batch.delete(Family.TRANSACTION_TIMERS, transaction.key.encodeTimerKey(transaction.entry.getTimerMs()));
            Journals.scanEntries(view, transaction.key, 0).forEachRemaining(entry -> {
                batch.delete(
                        Family.JOURNALS,
                        transaction.key.encodeBatchKey(entry.getBatch().getIndex()));
                entry.getUploadsList().forEach(upload -> batch.delete(Family.OBJECTS, Keys.encode(upload.getObject())));
            });
        }
        return batch;
    }
}
